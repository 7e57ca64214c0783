#pragma once

#include <optional>
#include <string>

#include "file_store/entry_value.h"
#include "records/directories/name_service.h"

namespace godwit::files {

// The name by which a directory is its own entry. A share's root is cached under it, because no
// record of the share contains that root.
inline constexpr char kOwnEntryName[] = ".";

// Returns the record that has `name` of `directory`.
names::DirectoryId GetRecordId(names::DirectoryId directory, std::string_view name);

enum class ClaimKind : std::uint8_t {
  kEntry,
  // For a directory's rename or removal, and a change of its permissions: it also waits until no
  // node has that directory in its cached paths.
  kDirectory,
};

// Keeps one entry out of every cache until its destruction. See names::Claim.
class [[nodiscard]] EntryClaim {
 public:
  EntryClaim() = default;

  bool IsHeld() const { return decoder_ != nullptr; }

  // Returns what was cached at the grant. The caller compares its identity with the expected one.
  std::optional<EntryValue> GetPreviousValue() const;

  // These state the entry's final state. Its parts must be known under this claim: read during it,
  // or taken from GetPreviousValue. Without either call, the next reader accesses the storage.
  void SetValue(const EntryValue& value);
  void SetAbsent() { claim_.SetAbsent(); }

  void ReportChange(records::LeaseTag spared_lease) { claim_.ReportChange(spared_lease); }
  std::optional<records::RecordKey> SuppressReport() { return claim_.SuppressReport(); }

 private:
  friend class EntryClaims;
  friend class EntryLock;
  friend class EntryLocks;

  names::Claim claim_;
  EntryDecoder* decoder_ = nullptr;
};

// Every change of an entry on the storage, of its name, content, times, attributes or permissions,
// runs under a claim. So does the start of its deletion; see EntryValue::is_undeleted.
class EntryClaims {
 public:
  EntryClaims(names::NameService& names, EntryDecoder& decoder)
      : names_(names), decoder_(decoder) {}

  // `stored_name` is the spelling that the entry has or gets. It takes one round trip, and never
  // waits for another claim.
  Task<EntryClaim> ClaimEntry(records::RecordKey directory, std::string stored_name,
                              ClaimKind kind = ClaimKind::kEntry);

 private:
  names::NameService& names_;
  EntryDecoder& decoder_;
};

}  // namespace godwit::files
