#pragma once

#include <optional>
#include <span>
#include <string>
#include <tuple>
#include <vector>

#include "effects/call_groups.h"
#include "file_store/entry_value.h"
#include "namespace/resolution/directory_descriptors.h"
#include "volumes/volume_callbacks.h"

namespace godwit::files {

struct StoredEntry {
  std::string name;
  EntryValue value;
  bool is_confirmed =
      false;  // `value` is a cached one, which the storage's metadata has confirmed.
};

struct ReadOptions {
  bool needs_directory_times = true;
  // If the read opens the only spelling, which it does on FUSE, and that is a regular file, the
  // empty `*file` gets that descriptor.
  OwnedDescriptor* file = nullptr;
};

// Reads what a directory's record lacks from the storage, with the daemon's credentials. Each
// method fails with kRetry if the directory has been renamed or removed.
class EntryReader {
 public:
  EntryReader(Scheduler& scheduler, Storage& storage, DescriptorCloser& closer,
              EntryDecoder& decoder, DirectoryDescriptors& descriptors,
              const VolumeCallbacks& volumes)
      : scheduler_(scheduler),
        storage_(storage),
        closer_(closer),
        decoder_(decoder),
        descriptors_(descriptors),
        volumes_(volumes) {}

  // Returns those spellings of `entry` that exist, with their permissions. One call suffices if it
  // confirms the entry's expired value. Otherwise concurrent requests share their calls, and only
  // the one that makes them gets `options.file`.
  Task<Result<std::vector<StoredEntry>>> ReadEntry(const Tree& tree, const Directory& directory,
                                                   const names::Entry& entry,
                                                   ReadOptions options = {});

  // Does the same for each of `entries`, concurrently. An entry lacks its permissions unless
  // `needs_permissions`, and if the daemon may not read them. A subdirectory that has a value only
  // gets its current times. Concurrent equal requests share their calls.
  Task<Result<std::vector<std::vector<StoredEntry>>>> ReadEntries(
      const Tree& tree, const Directory& directory, std::span<const names::Entry* const> entries,
      bool needs_permissions);

  // Precedes ReadEntries for `needed_count` of the directory's `entry_count` entries. On CephFS it
  // replaces their requests to the metadata server with one, unless the directory is much larger.
  Task<> PrefetchEntries(const Tree& tree, const Directory& directory, std::size_t needed_count,
                         std::optional<std::size_t> entry_count);

  // Gives the cached `entry` of a subdirectory its current times. Returns false, and leaves it as
  // it is, if more than its entries may have changed.
  Task<bool> UpdateTimes(const Tree& tree, const Directory& directory, StoredEntry& entry);

  // Returns the sorted union of `scan_count` scans.
  Task<Result<std::vector<names::ScannedName>>> ScanDirectory(const Tree& tree,
                                                              const Directory& directory,
                                                              int scan_count);

  // Returns the keys that the two latest entries had in common; see ExtendedAttributes::Prefetch.
  KeySet GetExpectedKeys() const { return latest_keys_ & previous_keys_; }

 private:
  using Page = Result<std::vector<std::vector<StoredEntry>>>;
  // The tree's root, the directory's path and inode number, `needs_permissions`, and all spellings.
  using ReadKey = std::tuple<const ShareRoot*, std::string, std::uint64_t, bool, std::string>;

  static ReadKey MakeReadKey(const Tree& tree, const Directory& directory,
                             std::span<const names::Entry* const> entries, bool needs_permissions);
  Task<Result<std::vector<StoredEntry>>> ReadSpellings(
      const Tree& tree, const Directory& directory, const names::Spellings& spellings,
      const std::optional<EntryValue>& expired_value, ReadOptions options);
  Task<Page> ReadPage(const Tree& tree, const Directory& directory,
                      std::span<const names::Entry* const> entries, bool needs_permissions);
  // Returns the expired value, if unchanged metadata would prove that all of it is unchanged.
  std::optional<EntryValue> DecodeConfirmableValue(const Tree& tree, const names::Entry& entry,
                                                   bool needs_permissions,
                                                   bool needs_directory_times);
  void MarkMissingMounts(const Directory& directory, std::vector<StoredEntry>& entries) const;
  Status ToDirectoryStatus(const Directory& directory, std::errc error);

  Scheduler& scheduler_;
  Storage& storage_;
  DescriptorCloser& closer_;
  EntryDecoder& decoder_;
  DirectoryDescriptors& descriptors_;
  const VolumeCallbacks& volumes_;
  CallGroups<ReadKey, Result<std::vector<StoredEntry>>> entry_reads_{scheduler_};
  CallGroups<ReadKey, Page> page_reads_{scheduler_};
  CallGroups<const ShareRoot*, Status> session_checks_{scheduler_};
  KeySet latest_keys_ = 0;
  KeySet previous_keys_ = 0;
};

}  // namespace godwit::files
