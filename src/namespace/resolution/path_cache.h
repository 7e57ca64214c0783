#pragma once

#include <memory>
#include <string>
#include <utility>

#include <absl/container/flat_hash_set.h>
#include <boost/unordered/unordered_map.hpp>

#include "base/segmented_lru.h"
#include "namespace/resolution/name_lookup.h"

namespace godwit::files {

// A name in the middle of a path.
struct PathEntry : StoredEntry {
  // The users whom the storage's own permissions have let traverse it; see PathResolver.
  mutable absl::flat_hash_set<std::uint32_t> admitted_uids;
};

using PathEntryPointer = std::shared_ptr<const PathEntry>;  // Null for an absent name.

// The directories on the paths that this node uses, so that a request needs a message only for its
// last name. Each is cached under a hold, which its master recalls before the directory is renamed
// or removed, or gets other permissions.
class PathCache {
 public:
  PathCache(Environment environment, names::NameService& names, NameLookup& lookup,
            std::size_t capacity);

  // Returns null unless `name` is a cached directory of `parent`.
  PathEntryPointer FindEntry(const Tree& tree, const Directory& parent, std::string_view name);

  // Looks the name up, and caches a directory. Concurrent calls share a lookup. Fails with kRetry
  // if `parent` has been renamed or removed.
  Task<Result<PathEntryPointer>> LoadEntry(const Tree& tree, const Directory& parent,
                                           std::string name, bool bypasses_cache);

  void DiscardVolume(std::uint32_t file_system_id);

 private:
  using Key = std::pair<records::RecordKey, std::string>;  // The record, and the folded name.

  struct Load {
    std::string name;
    bool bypasses_cache = false;
    std::optional<Result<PathEntryPointer>> result;
  };

  // A slot has one load at a time. Otherwise one load could release the hold that another has got.
  struct Slot : SegmentedLruHook {
    explicit Slot(Scheduler& scheduler) : load_completion(scheduler) {}

    const Key* key = nullptr;
    PathEntryPointer entry;
    names::Stamp stamp;
    // The spelling that was looked up. If it is not the stored one, no other name is equivalent.
    std::string requested_name;
    std::shared_ptr<Load> latest_load;
    std::size_t task_count = 0;  // The tasks that load, or wait for a load.
    bool is_loading = false;
    bool is_recalled = false;  // During the load.
    WaitQueue load_completion;
  };

  static Key MakeKey(const Directory& parent, std::string_view name);
  bool IsUsable(const Slot& slot, std::string_view name, Duration max_age) const;
  void MarkUsed(Slot& slot);
  Task<Result<PathEntryPointer>> RunLoad(Slot& slot, const Tree& tree, const Directory& parent,
                                         std::string name, LookupOptions options);
  void DiscardEntry(Slot& slot);
  // Erases the slot unless it has an entry or a task.
  void ReleaseSlot(Slot& slot);
  void DiscardIdleEntries();

  Environment environment_;
  names::NameService& names_;
  NameLookup& lookup_;
  std::size_t capacity_;
  boost::unordered_map<Key, Slot> slots_;
  SegmentedLru<Slot> use_order_;  // The slots with an entry.
  Timer idle_timer_;
};

}  // namespace godwit::files
