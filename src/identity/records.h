#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <string_view>

#include "base/check.h"
#include "godwit/proto/admin.pb.h"
#include "godwit/proto/identity.pb.h"
#include "identity/names.h"
#include "persistent/store.h"

namespace godwit::identity {

// The keys of the reserved database that begin with `prefix`. Each continues with a folded name,
// and its value is a Record.
template <typename Record>
struct Table {
  std::string BuildKey(std::string_view name) const { return std::string(prefix) + FoldName(name); }

  std::string_view prefix;
};

inline constexpr Table<proto::IdentitySettings> kSettings{persistent::kRevisionKey};  // Named "".
inline constexpr Table<proto::IdAllocator> kAllocator{persistent::kRetainedKey};      // Likewise.
inline constexpr Table<proto::DomainRecord> kDomain{"domain"};                        // Likewise.
// Likewise. Only `revision` is set, to that of the last additive change.
inline constexpr Table<proto::IdentitySettings> kAdditions{"additions"};
// Those of the backups that have been restored.
inline constexpr Table<proto::IdAllocator> kRestoredAllocators{persistent::kRestoredPrefix};
inline constexpr Table<proto::UserRecord> kUsers{"user/"};
inline constexpr Table<proto::GroupRecord> kGroups{"group/"};
inline constexpr Table<proto::GroupRecord> kGroupsById{"group-id/"};
// Of users and groups. Only `name` is set.
inline constexpr Table<proto::UserRecord> kNamesBySid{"name/"};
inline constexpr Table<proto::IdMapEntry> kMappingsBySid{"sid/"};
// In these two, a record without a SID marks an ID that was mapped earlier.
inline constexpr Table<proto::IdMapEntry> kMappingsByUid{"uid/"};
inline constexpr Table<proto::IdMapEntry> kMappingsByGid{"gid/"};
inline constexpr Table<proto::IdRange> kIdRanges{"range/"};  // By `first_id`.
inline constexpr Table<proto::ShareEntry> kShares{"share/"};
// By the hexadecimal form of `path`. They have no name, lists or options.
inline constexpr Table<proto::ShareEntry> kNestedVolumes{"nested-volume/"};
inline constexpr Table<proto::VolumeState> kVolumeState{"volume-state"};  // Named "".

// Typed access to the reserved database, which collects changes for one transaction. It must not be
// used across a suspension, during which the store can change.
class Records {
 public:
  explicit Records(const persistent::Store& store) : store_(store) {}

  // Sees the collected changes.
  template <typename Record>
  std::optional<Record> FindRecord(Table<Record> table, std::string_view name) const {
    const std::string* value = FindEncodedRecord(table, name);
    return value == nullptr ? std::nullopt : std::optional(ParseRecord<Record>(*value));
  }

  template <typename Record>
  const std::string* FindEncodedRecord(Table<Record> table, std::string_view name) const {
    return FindValue(table.BuildKey(name));
  }

  // Leaving the domain stores an empty record, because a restore would supply an absent one.
  const std::string* FindEncodedDomain() const {
    const std::string* value = FindEncodedRecord(kDomain, "");
    return value == nullptr || value->empty() ? nullptr : value;
  }

  std::optional<proto::DomainRecord> FindDomain() const {
    return FindEncodedDomain() == nullptr ? std::nullopt : FindRecord(kDomain, "");
  }

  // Visits the stored records after the name `start_after`, while `visitor` returns true.
  template <typename Record, typename Visitor>
  void ScanRecords(Table<Record> table, std::string_view start_after, Visitor visitor) const {
    store_.ScanEntries(persistent::kReservedDatabase, table.prefix, table.BuildKey(start_after),
                       [&](std::string_view /*key*/, const std::string& value) {
                         return visitor(ParseRecord<Record>(value));
                       });
  }

  // Visits the folded name and the stored value of every stored record.
  template <typename Record, typename Visitor>
  void ScanEncodedRecords(Table<Record> table, Visitor visitor) const {
    store_.ScanEntries(persistent::kReservedDatabase, table.prefix, std::nullopt,
                       [&](std::string_view key, const std::string& value) {
                         visitor(key.substr(table.prefix.size()), value);
                         return true;
                       });
  }

  // Returns true if `is_match` accepts any record. Sees the collected changes.
  template <typename Record, typename Predicate>
  bool HasRecord(Table<Record> table, Predicate is_match) const {
    for (auto change = changes_.lower_bound(std::string(table.prefix));
         change != changes_.end() && change->first.starts_with(table.prefix); ++change) {
      if (change->second && is_match(ParseRecord<Record>(*change->second))) return true;
    }
    bool is_found = false;
    store_.ScanEntries(persistent::kReservedDatabase, table.prefix, table.BuildKey(""),
                       [&](std::string_view key, const std::string& value) {
                         is_found = !changes_.contains(std::string(key)) &&
                                    is_match(ParseRecord<Record>(value));
                         return !is_found;
                       });
    return is_found;
  }

  template <typename Record>
  void PutRecord(Table<Record> table, std::string_view name, const Record& record) {
    PutEncodedRecord(table, name, record.SerializeAsString());
  }

  template <typename Record>
  void PutEncodedRecord(Table<Record> table, std::string_view name, std::string value) {
    changes_[table.BuildKey(name)] = std::move(value);
  }

  template <typename Record>
  void DeleteRecord(Table<Record> table, std::string_view name) {
    changes_[table.BuildKey(name)] = std::nullopt;
  }

  // For a change that can alter a token without altering its user's record.
  void InvalidateTokens() { invalidates_tokens_ = true; }

  // For a change that only adds users and mappings, and so alters no session's access. Unless it
  // invalidates tokens, no node checks its sessions or authorizes their trees again.
  void MarkAdditive() { is_additive_ = true; }

  bool HasChanges() const { return !changes_.empty(); }
  std::size_t GetChangeCount() const { return changes_.size(); }

  // The transaction succeeds only if no other has changed the reserved database since it was read.
  // Every invariant that spans records, such as "one administrator remains", relies on this.
  proto::DatabaseCommitRequest BuildCommit(const std::string& transaction_id) &&;

 private:
  template <typename Record>
  static Record ParseRecord(const std::string& value) {
    Record record;
    GODWIT_CHECK(record.ParseFromString(value), "a stored {} is malformed", record.GetTypeName());
    return record;
  }

  const std::string* FindStoredValue(const std::string& key) const;
  const std::string* FindValue(const std::string& key) const;

  const persistent::Store& store_;
  std::map<std::string, std::optional<std::string>> changes_;  // nullopt deletes the key.
  bool invalidates_tokens_ = false;
  bool is_additive_ = false;
};

}  // namespace godwit::identity
