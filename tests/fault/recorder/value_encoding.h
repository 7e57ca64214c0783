#pragma once

// How every protocol stores a Value in a slot, a key or a name.

#include <cstring>
#include <string>
#include <string_view>

#include "fault/history/operation.h"

namespace godwit::fault {

inline std::string EncodeValue(Value value) {
  return {reinterpret_cast<const char*>(&value), sizeof(value)};
}

inline Value DecodeValue(std::string_view bytes) {
  Value value;
  if (bytes.empty()) return value;
  if (bytes.size() != sizeof(value)) return kMalformedValue;
  std::memcpy(&value, bytes.data(), sizeof(value));
  return value;
}

inline Value DecodeName(const std::string& name) {
  return {.count = static_cast<std::uint32_t>(std::stoul(name))};
}

inline std::uint32_t GetReadSize(const Operation& read) {
  return read.kind == OperationKind::kReadLarge ? kLargeFileSize : sizeof(Value);
}

// The first byte that a read, write, lock or unlock covers.
inline std::uint64_t GetOffset(const Operation& operation) {
  const bool is_padding = operation.kind == OperationKind::kWritePadding;
  return operation.slot * kSlotSize + (is_padding ? sizeof(Value) : 0);
}

}  // namespace godwit::fault
