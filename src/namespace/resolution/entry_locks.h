#pragma once

#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "file_store/location.h"
#include "file_store/tree.h"
#include "namespace/intents/recovery_gate.h"
#include "namespace/resolution/entry_claims.h"
#include "namespace/resolution/entry_reader.h"

namespace godwit::files {

using names::LockMode;

// Two locks of each directory that have no entry. An addition requests one of them shared, together
// with its entry. A change of the directory that additions depend on requests them exclusively:
// its deletion needs both, and a change of its permissions only the second.
inline constexpr char kNewNameLock[] = "/names";  // For a rename or a hard link.
inline constexpr char kNewFileLock[] = "/files";  // For a creation, which inherits permissions.

struct EntryRequest {
  const Directory& directory;  // Only its ID and its path are used.
  std::string name;            // In any case. An exclusive holder may create this spelling.
  LockMode mode = LockMode::kExclusive;
  // With kDirectory, an exclusive grant also waits until no node has the entry in its cached paths.
  ClaimKind kind = ClaimKind::kEntry;
};

enum class EntryState : std::uint8_t { kUnknown, kAbsent, kPresent };

// The lock of one entry, in all of its spellings. No other request creates, renames or removes the
// entry meanwhile. An exclusive lock includes a claim, so its holder may change the entry.
// Destruction starts the release and does not wait for it.
class [[nodiscard]] EntryLock {
 public:
  EntryLock() = default;

  bool IsHeld() const { return lock_.IsHeld(); }
  bool Covers(const Directory& directory, std::string_view name) const;

  // Returns what the grant has carried. A lookup with ResolveOptions::lock or LookupOptions::lock
  // takes its result from the grant, and reads the storage only for kUnknown.
  EntryState GetState() const;

  // Returns false if the directory was not delete-pending at the grant. If it returns true, a probe
  // of the directory's record decides. Requires: this is kNewNameLock or kNewFileLock.
  bool MayDirectoryBeDeleted() const { return answer_.may_be_deleted; }

  // These state what an exclusive holder leaves on the storage, and the release returns that to the
  // master. Without one, the next request reads the storage. `stored_name` is the requested
  // or the found spelling.
  void SetPresent(const std::string& stored_name, const std::optional<EntryValue>& value);
  void SetAbsent();
  void SetUnchanged();
  // The value is that of a renamed file, whose handles can have changed it under the old name.
  // Requires: this lock is released before `source`.
  void SetValueSource(const EntryLock& source);

  // The release of an exclusive lock breaks the directory's leases, unless one of these two or
  // SetUnchanged has been called; see names::Claim.
  void ReportChange(records::LeaseTag spared_lease) { claim_.ReportChange(spared_lease); }
  void SuppressReport() { claim_.SuppressReport(); }

  // Returns the value of the lookup under this lock, or else that of the grant.
  std::optional<EntryValue> GetPreviousValue() const;

  // Releases an exclusive lock but keeps its claim, for the handle of a new file. It takes no round
  // trip. Requires: SetPresent was called.
  EntryClaim ConvertToClaim() &&;

 private:
  friend class EntryLocks;
  friend class NameLookup;

  // `entries` are all that exist of the spellings in an answer of the master.
  void RecordLookup(std::span<const StoredEntry> entries);
  void RecordEntry(const StoredEntry& entry);
  names::Spellings GetSpellings() const;
  void SetOutcome(names::Spellings spellings, const std::optional<EntryValue>& value);

  names::Lock lock_;
  EntryClaim claim_;   // It is released before the lock, so that the next grant has its value.
  EntryClaim recall_;  // For ClaimKind::kDirectory.
  EntryDecoder* decoder_ = nullptr;
  records::RecordKey directory_;
  std::string name_;      // The requested spelling, until a lookup has found the stored one.
  names::Answer answer_;  // Without the spellings that a lookup has not found.
  std::optional<EntryValue> found_value_;
};

// Locks directory entries at the masters of their directories. See docs/names.md.
class EntryLocks {
 public:
  EntryLocks(names::NameService& names, EntryClaims& claims, EntryDecoder& decoder,
             RecoveryGate& gate)
      : names_(names), claims_(claims), decoder_(decoder), gate_(gate) {}

  // Returns one lock for each request, in their order. It takes one round trip for each directory,
  // in key order, and gets that directory's entries all at once. Two requests can name one entry,
  // as a change of case does. The first then gets the lock for both spellings, and the second none.
  //
  // No lock is returned while its entry is in doubt: the call then releases all, waits for the
  // replay, and starts again. It fails with kUnexpectedIoError if the replay keeps failing, and
  // with kWithdrawn at an interruption. Requires: the caller holds no entry lock.
  Task<Result<std::vector<EntryLock>>> LockEntries(const Tree& tree,
                                                   std::vector<EntryRequest> requests);
  Task<Result<EntryLock>> LockEntry(const Tree& tree, EntryRequest request);

  // LockEntries for the replay itself. Its grants have no value, and it cannot be interrupted.
  Task<std::vector<EntryLock>> LockEntriesInDoubt(std::vector<EntryRequest> requests);

 private:
  Task<Result<std::vector<EntryLock>>> AcquireLocks(const std::vector<EntryRequest>& requests,
                                                    Duration max_age);

  names::NameService& names_;
  EntryClaims& claims_;
  EntryDecoder& decoder_;
  RecoveryGate& gate_;
};

}  // namespace godwit::files
