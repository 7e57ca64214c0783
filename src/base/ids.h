#pragma once

#include <compare>
#include <cstddef>
#include <cstdint>
#include <type_traits>

namespace godwit {

// A node's configured number, below kMaxNodeCount.
enum class NodeId : std::uint16_t {};
inline constexpr std::size_t kMaxNodeCount = 1024;

// One execution of a node's daemon. Random, nonzero and unordered.
enum class Incarnation : std::uint64_t {};

// The cluster log index of a view. Zero precedes every view.
enum class Generation : std::uint64_t {};

// A record's sequence number, which increases with every change and migration.
enum class SequenceNumber : std::uint64_t {};

// Identifies a client's session in the cluster. Random, and neither zero nor all ones.
enum class SessionId : std::uint64_t {};

// One incarnation of one node.
struct Member {
  NodeId id{};
  Incarnation incarnation{};

  friend auto operator<=>(const Member&, const Member&) = default;
};

// Orders the changes of one record and never repeats for its key. A grant's version is the
// client's fencing token.
struct Version {
  Generation generation{};
  SequenceNumber sequence_number{};

  friend auto operator<=>(const Version&, const Version&) = default;
};

template <typename Enum>
  requires std::is_enum_v<Enum>
constexpr std::underlying_type_t<Enum> ToInteger(Enum value) {
  return static_cast<std::underlying_type_t<Enum>>(value);
}

// fmt prints these types as integers.
constexpr auto format_as(NodeId value) { return ToInteger(value); }
constexpr auto format_as(Incarnation value) { return ToInteger(value); }
constexpr auto format_as(Generation value) { return ToInteger(value); }
constexpr auto format_as(SequenceNumber value) { return ToInteger(value); }

}  // namespace godwit
