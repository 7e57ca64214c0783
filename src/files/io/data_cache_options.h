#pragma once

#include <cstddef>

namespace godwit::files {

// See DataCache.
struct DataCacheOptions {
  std::size_t max_byte_count = std::size_t{128} << 20;
  std::size_t max_file_count = 32768;
  // A miss reads whole blocks. Network storage needs about as long for one as for a single byte.
  std::size_t block_size = std::size_t{64} << 10;
};

}  // namespace godwit::files
