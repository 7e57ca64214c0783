#pragma once

#include <optional>
#include <span>
#include <string>
#include <vector>

#include "file_store/entry_value.h"
#include "namespace/resolution/directory_descriptors.h"
#include "volumes/volume_callbacks.h"

namespace godwit::files {

struct StoredEntry {
  std::string name;
  EntryValue value;
};

// Reads what a directory's record lacks from the storage, with the daemon's credentials. Each
// method fails with kRetry if the directory has been renamed or removed.
class EntryReader {
 public:
  EntryReader(Scheduler& scheduler, Storage& storage, DescriptorCloser& closer,
              DirectoryDescriptors& descriptors, const VolumeCallbacks& volumes)
      : scheduler_(scheduler),
        storage_(storage),
        closer_(closer),
        descriptors_(descriptors),
        volumes_(volumes) {}

  // Returns those of `spellings` that exist, with their permissions. If it opens the only one,
  // which it does on FUSE, and that is a regular file, the empty `*file` gets that descriptor.
  Task<Result<std::vector<StoredEntry>>> ReadEntry(const Tree& tree, const Directory& directory,
                                                   const names::Spellings& spellings,
                                                   OwnedDescriptor* file = nullptr);

  // Does the same for each of `entries`, concurrently. An entry lacks its permissions unless
  // `needs_permissions`, and if the daemon may not read them.
  Task<Result<std::vector<std::vector<StoredEntry>>>> ReadEntries(
      const Tree& tree, const Directory& directory,
      std::span<const names::Spellings* const> entries, bool needs_permissions);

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
  void MarkMissingMounts(const Directory& directory, std::vector<StoredEntry>& entries) const;
  Status ToDirectoryStatus(const Directory& directory, std::errc error);

  Scheduler& scheduler_;
  Storage& storage_;
  DescriptorCloser& closer_;
  DirectoryDescriptors& descriptors_;
  const VolumeCallbacks& volumes_;
  KeySet latest_keys_ = 0;
  KeySet previous_keys_ = 0;
};

}  // namespace godwit::files
