#include "records/record_key.h"

#include <bit>

#define XXH_INLINE_ALL
#include <xxhash.h>

namespace godwit::records {

std::size_t hash_value(const RecordKey& key) {
  static_assert(std::endian::native == std::endian::little);
  const std::uint64_t seed = std::uint64_t{key.file_system_id} << 32 | key.name_hash;
  return XXH3_64bits_withSeed(&key.inode, sizeof key.inode, seed);
}

}  // namespace godwit::records
