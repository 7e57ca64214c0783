#pragma once

// Bounds-checked access to wire structures, and the Windows encodings of text and time.

#include <cstddef>
#include <cstdint>
#include <cstring>
#include <optional>
#include <string>
#include <string_view>
#include <type_traits>

#include <boost/endian/arithmetic.hpp>
#include <fmt/format.h>

#include "base/time.h"

namespace godwit::frontend::smb {

// Little-endian and unaligned, so a structure of them has its wire layout on every host.
using Le16 = boost::endian::little_uint16_t;
using Le32 = boost::endian::little_uint32_t;
using Le64 = boost::endian::little_uint64_t;

template <typename Value>
concept WireStructure = std::is_trivially_copyable_v<Value> && alignof(Value) == 1;

// Holds a typical message without allocating. resize() does not initialize the added bytes.
using Buffer = fmt::basic_memory_buffer<char, 256>;

inline std::string_view GetBytes(const Buffer& buffer) { return {buffer.data(), buffer.size()}; }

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

// `output` is a Buffer or a std::string.
void AppendStructure(auto& output, const WireStructure auto& value) {
  output.append(GetBytes(value));
}

// Requires: the range is inside `output`.
void StoreStructure(auto& output, std::size_t offset, const WireStructure auto& value) {
  std::memcpy(output.data() + offset, &value, sizeof(value));
}

constexpr std::size_t AlignTo8(std::size_t size) { return (size + 7) & ~std::size_t{7}; }

void PadTo8(auto& output) {
  while (output.size() % 8 != 0) output.push_back('\0');
}

// For sizes and offsets that are known to fit.
inline Le16 ToLe16(std::size_t value) { return static_cast<std::uint16_t>(value); }
inline Le32 ToLe32(std::size_t value) { return static_cast<std::uint32_t>(value); }

// Converts UTF-16LE to UTF-8. Returns nullopt for an odd size or an unpaired surrogate.
std::optional<std::string> DecodeUtf16(std::string_view bytes);
std::string EncodeUtf16(std::string_view text);

// A FILETIME counts 100 ns intervals since 1601. ToWallTime saturates.
std::uint64_t ToFileTime(WallTime time);
WallTime ToWallTime(std::uint64_t file_time);

}  // namespace godwit::frontend::smb
