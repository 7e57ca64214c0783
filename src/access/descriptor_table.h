#pragma once

#include <cstddef>
#include <string>
#include <string_view>
#include <utility>

#include <absl/container/flat_hash_map.h>

#include "access/security_descriptor.h"

namespace godwit::access {

// Interns decoded descriptors: a tree of millions of files has few distinct ones.
class DescriptorTable {
 public:
  // The table is emptied when the encoded size of its descriptors would exceed `max_byte_count`.
  explicit DescriptorTable(std::size_t max_byte_count) : max_byte_count_(max_byte_count) {}

  // Returns what DecodeDescriptor does, or null if that fails. Equal descriptors with equal offsets
  // give one pointer, whatever precedes them in `bytes`.
  DescriptorPointer InternDescriptor(std::string_view bytes, std::size_t offset);

 private:
  std::size_t max_byte_count_;
  // A key is the encoding, with zeros in place of the bytes before the offset, and that offset.
  absl::flat_hash_map<std::pair<std::string, std::size_t>, DescriptorPointer> descriptors_;
  std::size_t byte_count_ = 0;
};

}  // namespace godwit::access
