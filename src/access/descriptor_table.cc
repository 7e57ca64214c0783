#include "access/descriptor_table.h"

namespace godwit::access {

DescriptorPointer DescriptorTable::InternDescriptor(std::string_view bytes, std::size_t offset) {
  if (offset > bytes.size()) return nullptr;
  std::pair key(std::string(bytes), offset);
  std::fill_n(key.first.begin(), offset, '\0');
  if (const auto entry = descriptors_.find(key); entry != descriptors_.end()) return entry->second;
  auto decoded = DecodeDescriptor(key.first, offset);
  if (!decoded) return nullptr;
  byte_count_ += bytes.size();
  if (byte_count_ > max_byte_count_) {
    descriptors_.clear();
    byte_count_ = bytes.size();
  }
  return descriptors_[std::move(key)] =
             std::make_shared<const SecurityDescriptor>(std::move(decoded->values));
}

}  // namespace godwit::access
