#pragma once

#include <optional>
#include <string>

#include "namespace/resolution/entry_locks.h"
#include "namespace/resolution/entry_reader.h"
#include "namespace/resolution/record_filler.h"

namespace godwit::files {

// A lookup that keeps losing races with other nodes' changes fails after so many attempts.
inline constexpr int kMaxLookupRaceCount = 64;

struct LookupOptions {
  Duration max_age{};
  bool bypasses_cache = false;    // The storage is read, and the record corrected.
  bool requests_hold = false;     // See names::NameService::LookUpName.
  bool can_lock_name = false;     // Requires: the caller holds no entry lock.
  bool keeps_descriptor = false;  // See ReadOptions::file.
  EntryLock* lock = nullptr;      // If it covers the name, its grant is the master's first answer.
};

struct LookupResult {
  std::optional<StoredEntry> entry;  // With its permissions. Absent if the name is.
  names::Stamp stamp;
  bool is_held = false;       // Also: the entry has been unchanged since the hold began.
  bool is_ambiguous = false;  // Another stored name is equivalent.
  bool is_directory_empty = false;
  OwnedDescriptor descriptor;
};

// Finds a name in a directory, ignoring case: in the directory's record, or on the storage if the
// record lacks it. What it reads there, it stores in the record.
class NameLookup {
 public:
  NameLookup(Scheduler& scheduler, Storage& storage, EntryLocks& locks, names::NameService& names,
             EntryClaims& claims, EntryDecoder& decoder, DirectoryDescriptors& descriptors,
             EntryReader& reader, RecordFiller& filler)
      : scheduler_(scheduler),
        storage_(storage),
        locks_(locks),
        names_(names),
        claims_(claims),
        decoder_(decoder),
        descriptors_(descriptors),
        reader_(reader),
        filler_(filler) {}

  // Fails with kRetry if the directory has been renamed or removed.
  Task<Result<LookupResult>> LookUpName(const Tree& tree, const Directory& directory,
                                        const std::string& name, LookupOptions options);

  // Returns the entry's cached value, unless a stat or listing must read it from the storage.
  std::optional<EntryValue> DecodeValue(const names::Entry& entry);

 private:
  std::optional<EntryValue> DecodePathValue(const names::Entry& entry, Duration max_age);
  Task<Result<LookupResult>> AskMaster(const Tree& tree, const Directory& directory,
                                       const std::string& name, LookupOptions options);

  Scheduler& scheduler_;
  Storage& storage_;
  EntryLocks& locks_;
  names::NameService& names_;
  EntryClaims& claims_;
  EntryDecoder& decoder_;
  DirectoryDescriptors& descriptors_;
  EntryReader& reader_;
  RecordFiller& filler_;
};

}  // namespace godwit::files
