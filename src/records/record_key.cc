#include "records/record_key.h"

#include <bit>
#include <type_traits>

#define XXH_INLINE_ALL
#include <xxhash.h>

namespace godwit::records {

std::size_t hash_value(const RecordKey& key) {
  static_assert(std::has_unique_object_representations_v<RecordKey>);
  static_assert(std::endian::native == std::endian::little);
  return XXH3_64bits(&key, sizeof key);
}

}  // namespace godwit::records
