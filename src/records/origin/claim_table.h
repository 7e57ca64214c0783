#pragma once

#include <forward_list>
#include <memory>

#include <boost/intrusive/list.hpp>
#include <boost/unordered/unordered_flat_map.hpp>
#include <boost/unordered/unordered_flat_set.hpp>

#include "locking/lock_table.h"
#include "locking/scope.h"
#include "records/leases/lease_types.h"
#include "records/protocol/bucketed_table.h"

namespace godwit::records {

struct FileClaims;
struct LeaseEntry;
enum class StablePeriod : std::uint64_t;

// The state of a handle that moves between nodes. See YieldedClaims.
struct ClaimTransfer {
  std::optional<NodeId> destination;  // At the source.
  // At the destination: the source's entries. The ranges are here until the adoption starts.
  locking::EntryId previous_id{};
  std::uint64_t orphan_id = 0;  // Replaces that if the source is dead; see OrphanGuards.
  std::vector<locking::RangeEntry> previous_ranges;
  std::optional<locking::LinkState> previous_link;
};

// What one handle, name lock or caching entry of this node holds.
struct HandleClaim : boost::intrusive::list_base_hook<> {
  FileClaims* file = nullptr;
  locking::OpenEntry open;
  std::unique_ptr<locking::RangeSet> ranges;  // Null while it would be empty.
  std::unique_ptr<ClaimTransfer> transfer;    // Null unless it is moving.
  SessionId session{};                        // Zero for a name lock.
  LeaseEntry* lease = nullptr;
  std::uint32_t pending_request_count = 0;
  OpenIntent intent = OpenIntent::kAttributes;
  bool awaits_lease = false;       // From LeaseTable::PrepareGrant to Grant.
  bool has_missed_change = false;  // Another handle completed one during that time.
  bool is_open_granted = false;    // False for a pending open and for a name lock.
  bool needs_versions = false;     // See OpenRequest.
  bool is_guard = false;  // It keeps other nodes from writing during the file's stable period.
  bool must_record_lock = false;  // See files::CacheOwners::RecordLock.

  // Also true while a request is pending, even if that is for a reservation.
  bool HasLocks() const { return pending_request_count > 0 || (ranges && ranges->HasLocks()); }
  // Marks the open as granted in `version`.
  void StoreOpen(locking::LinkId link_id, bool has_link_state, Version version);
  // The only way to change `is_open_granted`. `open.link` must not change while the open is
  // granted.
  void SetOpenGranted(bool is_granted);
  // Precedes whatever lets another node write. The period ends with its last guard.
  void EndGuard();
  void AddRange(const locking::RangeEntry& entry);
  void RemoveRange(const locking::RangeEntry& entry);
};

// What DeletionLogger has stored of one link.
struct DeletionLogState {
  struct Content {
    Version deletion_version;
    std::vector<locking::NameHash> pending_names;  // Empty once the deletion has ended.

    friend bool operator==(const Content&, const Content&) = default;
  };

  Content content;                               // That of the latest attempt.
  std::vector<locking::NameHash> unended_names;  // Under which the deletion may be stored.
  std::uint64_t attempt_id = 0;
  bool is_durable = false;
  // A deletion that no other node knows, and that is acknowledged only after the removal.
  Version unshared_version;
  // This node's request, and the deletion that it has begun.
  locking::EntryId request_id{};
  Version requested_version;
  Version unlogged_version;  // A deletion that another opener has failed to store.
};

struct LinkClaim {
  locking::LinkState state;
  bool is_propagated = false;  // Every node that has the file open is known to have this version.
  DeletionLogState log;
};

// This node's claims on one key.
struct FileClaims {
  explicit FileClaims(const RecordKey& record_key) : key(record_key) {}
  ~FileClaims() { handles.clear_and_dispose(std::default_delete<HandleClaim>()); }

  LinkClaim* FindLink(locking::LinkId id);
  // Returns true if a handle is open through the link. Only the first call takes linear time.
  bool HasGrantedOpen(locking::LinkId id) const;
  // Replaces `contents` with the granted claims.
  void ExportContents(locking::TableContents& contents) const;
  // Covers the granted claims.
  locking::Scope GetScope() const;
  bool HasTransfer() const;

  RecordKey key;
  // Owns its elements.
  boost::intrusive::list<HandleClaim, boost::intrusive::constant_time_size<false>> handles;
  std::forward_list<LinkClaim> links;
  StablePeriod stable_period{};  // See LockService::GetStablePeriod.
  std::uint32_t guard_count = 0;
  std::uint32_t change_count = 0;     // Of the writes and size changes in progress.
  std::uint32_t ungranted_count = 0;  // Of the handles without `is_open_granted`.
  using GrantedCounts = boost::unordered_flat_map<locking::LinkId, std::uint32_t>;
  mutable std::unique_ptr<GrantedCounts> granted_counts;  // Null until HasGrantedOpen needs it.
};

// The authority for what this node's sessions hold. A grant is stored here before its client is
// answered, and removed before its release is sent. So the claims of any set of surviving nodes
// never conflict, and contain every grant that those nodes acknowledged.
class ClaimTable {
 public:
  explicit ClaimTable(Member self);

  NodeId GetNodeId() const { return self_; }

  // Returns the first of `count` consecutive IDs.
  locking::EntryId AllocateIds(std::size_t count);
  locking::EntryId GetNextId() const;

  HandleClaim& AddHandle(const RecordKey& key);
  void RemoveHandle(HandleClaim& handle);

  // Keeps the state with the higher version.
  LinkClaim& StoreLink(FileClaims& file, const locking::LinkState& state);

  FileClaims* Find(const RecordKey& key) const;
  bool HasTransfer(const RecordKey& key) const {
    const FileClaims* file = Find(key);
    return file != nullptr && file->HasTransfer();
  }
  // Includes each file with a link state that lists names.
  const boost::unordered_flat_set<RecordKey>& GetRenamedFiles() const { return renamed_files_; }

  // Includes each file with a link state that is delete-pending.
  const boost::unordered_flat_set<RecordKey>& GetDeletedFiles() const { return deleted_files_; }

  // `is_selected` must depend only on a key's bucket.
  void VisitFiles(const auto& visitor, const auto& is_selected) const {
    files_.VisitEntries(is_selected,
                        [&](const RecordKey& key, const auto& file) { visitor(key, *file); });
  }
  void VisitFiles(const auto& visitor) const { VisitFiles(visitor, kAllBuckets); }

 private:
  NodeId self_;
  std::uint64_t next_serial_number_;
  BucketedTable<std::unique_ptr<FileClaims>> files_;
  boost::unordered_flat_set<RecordKey> renamed_files_;
  boost::unordered_flat_set<RecordKey> deleted_files_;
};

}  // namespace godwit::records
