#include "notification/change.h"

#include <algorithm>

namespace godwit::notification {
namespace {

// FNV-1a, whose state after a prefix is that prefix's hash.
constexpr std::uint64_t kInitialHash = 0xCBF2'9CE4'8422'2325;

constexpr std::uint64_t AddToHash(std::uint64_t hash, char character) {
  return (hash ^ static_cast<unsigned char>(character)) * 0x100'0000'01B3;
}

}  // namespace

std::size_t Change::GetByteCount() const {
  return sizeof(Change) + path.size() + new_name.size() +
         ancestors.size() * sizeof(access::DescriptorPointer);
}

PathHash HashPath(std::string_view path) {
  std::uint64_t hash = kInitialHash;
  for (const char character : path) hash = AddToHash(hash, character);
  return PathHash{hash};
}

boost::container::small_vector<PathHash, 16> HashAncestors(std::string_view path) {
  boost::container::small_vector<PathHash, 16> hashes;
  std::uint64_t hash = kInitialHash;
  for (const char character : path) {
    if (character == '/') hashes.push_back(PathHash{hash});
    hash = AddToHash(hash, character);
  }
  std::ranges::reverse(hashes);
  return hashes;
}

std::size_t EstimateByteCount(const access::SecurityDescriptor& descriptor) {
  return sizeof(descriptor) + ((descriptor.dacl ? descriptor.dacl->size() : 0) +
                               (descriptor.sacl ? descriptor.sacl->size() : 0)) *
                                  sizeof(access::Ace);
}

}  // namespace godwit::notification
