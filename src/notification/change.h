#pragma once

// A change of a file, as watches receive it.

#include <cstddef>
#include <cstdint>
#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include <boost/container/small_vector.hpp>

#include "access/security_descriptor.h"
#include "base/ids.h"
#include "base/time.h"

namespace godwit::notification {

// The values are those of MS-FSCC 2.7.1.
enum class Action : std::uint8_t {
  kAdded = 1,
  kRemoved,
  kModified,
  kRenamedFrom,
  kRenamedTo,
  kStreamAdded,
  kStreamRemoved,
  kStreamModified,
};

// The values are those of the SMB2 CompletionFilter field.
enum class Filter : std::uint16_t {
  kNone = 0,
  kFileName = 0x1,
  kDirectoryName = 0x2,
  kAttributes = 0x4,
  kSize = 0x8,
  kLastWrite = 0x10,
  kLastAccess = 0x20,
  kCreation = 0x40,
  kExtendedAttributes = 0x80,
  kSecurity = 0x100,
  kStreamName = 0x200,
  kStreamSize = 0x400,
  kStreamWrite = 0x800,
  kAll = 0xFFF,
  // Not on the wire. In a watch's filter, it requests Change::descriptor.
  kNeedsDescriptor = 0x1000,
};

// Drops the other bits of `bits`.
constexpr Filter ToFilter(std::uint32_t bits) {
  return static_cast<Filter>(bits & ToInteger(Filter::kAll));
}
constexpr Filter operator|(Filter left, Filter right) {
  return static_cast<Filter>(ToInteger(left) | ToInteger(right));
}
constexpr bool HasAny(Filter filter, Filter other) {
  return (ToInteger(filter) & ToInteger(other)) != 0;
}

using Descriptors = std::vector<access::DescriptorPointer>;

struct Change {
  // Estimates the memory, without that of the descriptors themselves.
  std::size_t GetByteCount() const;
  bool IsModification() const {
    return action == Action::kModified || action == Action::kStreamModified;
  }

  Action action = Action::kModified;  // Not kRenamedTo.
  Filter filter = Filter::kNone;
  std::string path;      // Absolute, with '/' before each name, and equal on every node.
  std::string new_name;  // With kRenamedFrom. A move to another directory is two changes.
  // Of the directory that has the name, of its parent, and so on. They decide who may see the
  // change, so they are read when it happens: by its delivery, the directories can be gone.
  Descriptors ancestors;
  WallTime time;                         // By the clock of the node that made the change.
  access::DescriptorPointer descriptor;  // Of the file itself. Null unless requested and known.
};

using ChangePointer = std::shared_ptr<const Change>;

// Equal on every node. A collision costs a needless message or overflow, and reveals no name.
enum class PathHash : std::uint64_t {};

PathHash HashPath(std::string_view path);

// Returns the hashes of the directories above `path`. The index of each is its *distance*: zero for
// the directory that has the name.
boost::container::small_vector<PathHash, 16> HashAncestors(std::string_view path);

std::size_t EstimateByteCount(const access::SecurityDescriptor& descriptor);

}  // namespace godwit::notification
