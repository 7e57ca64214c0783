#pragma once

#include <map>

#include "effects/environment.h"
#include "effects/wait_queue.h"
#include "files/handles/handle.h"

namespace godwit::files {

// Lets a direct descriptor use this host's page cache if its handle only reads and denies writing.
// The storage's own invalidation depends on timestamps, so the first such handle of a file discards
// the cached data. Writes stay direct: a page whose writeback fails can stay dirty, no call
// discards it, and it would land over the data of the file's next holder.
//
// Where a discard has no effect (see Mount::sees_direct_writes), the cache is compared with the
// storage.
class PageCachePolicy {
 public:
  PageCachePolicy(Environment environment, Storage& storage)
      : environment_(environment), storage_(storage), completion_(environment.scheduler) {}

  // Both require that the handle holds its share mode.
  void AddDescriptor(CachedDescriptor& entry);
  void RemoveDescriptor(CachedDescriptor& entry);

  // Precedes each read. Opens the descriptor again, buffered, if that is permitted and likely to
  // repay its calls. After a failure it stays direct. Requires: `entry` is pinned.
  Task<> PrepareTransfer(CachedDescriptor& entry, std::uint64_t length);

 private:
  // Exists while a descriptor of the file permits caching, during which no other host writes it.
  struct File {
    std::size_t descriptor_count = 0;
    bool is_cache_valid = false;
    bool was_compared = false;
  };

  Environment environment_;
  Storage& storage_;
  std::map<records::RecordKey, File> files_;
  WaitQueue completion_;
};

}  // namespace godwit::files
