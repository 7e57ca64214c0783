#pragma once

// Bounds-checked access to the little-endian structures of Windows and Samba.

#include <cstddef>
#include <cstdint>
#include <cstring>
#include <optional>
#include <string_view>
#include <type_traits>

#include <boost/endian/arithmetic.hpp>

namespace godwit {

// Little-endian and unaligned, so a structure of them has its wire layout on every host.
using Le16 = boost::endian::little_uint16_t;
using Le32 = boost::endian::little_uint32_t;
using Le64 = boost::endian::little_uint64_t;

template <typename Value>
concept WireStructure = std::is_trivially_copyable_v<Value> && alignof(Value) == 1;

// For sizes and offsets that are known to fit.
inline Le16 ToLe16(std::size_t value) { return static_cast<std::uint16_t>(value); }
inline Le32 ToLe32(std::size_t value) { return static_cast<std::uint32_t>(value); }

template <WireStructure Value>
std::string_view GetBytes(const Value& value) {
  return {reinterpret_cast<const char*>(&value), sizeof(value)};
}

// Returns nullopt unless the range is empty or inside `bytes`.
inline std::optional<std::string_view> ReadBytes(std::string_view bytes, std::size_t offset,
                                                 std::size_t size) {
  if (size == 0) return bytes.substr(0, 0);
  if (offset > bytes.size() || size > bytes.size() - offset) return std::nullopt;
  return bytes.substr(offset, size);
}

template <WireStructure Value>
std::optional<Value> ReadStructure(std::string_view bytes, std::size_t offset = 0) {
  const auto source = ReadBytes(bytes, offset, sizeof(Value));
  if (!source) return std::nullopt;
  Value value;
  std::memcpy(&value, source->data(), source->size());
  return value;
}

// `output` is a std::string or a similar buffer.
void AppendStructure(auto& output, const WireStructure auto& value) {
  output.append(GetBytes(value));
}

// Requires: the range is inside `output`.
void StoreStructure(auto& output, std::size_t offset, const WireStructure auto& value) {
  std::memcpy(output.data() + offset, &value, sizeof(value));
}

}  // namespace godwit
