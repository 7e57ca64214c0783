#pragma once

#include <deque>
#include <map>
#include <memory>

#include <absl/container/btree_map.h>
#include <boost/unordered/unordered_flat_map.hpp>

#include "effects/environment.h"
#include "records/options.h"
#include "records/origin/claim_table.h"
#include "records/protocol/bucket_map.h"
#include "records/protocol/outbox.h"

namespace godwit::records {

// Grants this node's requests under the delegations that it holds, without any message.
//
// Such a grant is a claim like any other, but the record lacks it until the delegation is returned:
// when the Delegator recalls it, or when it is idle. A delegate never refuses or queues a request;
// whatever it cannot grant at once goes to the data master.
class Delegate {
 public:
  Delegate(Environment environment, const Options& options, const BucketMap& buckets,
           Outbox& outbox);

  // Discards the delegations of the buckets that have just moved. Their grants are reported to the
  // new masters like all other claims.
  void HandleMove();

  // These fail if the data master must decide. A grant has no version; this is the delegation's.
  std::optional<Version> TryOpen(const HandleClaim& handle, locking::NameHash name);
  bool TryAcquire(const HandleClaim& handle, const locking::RangeEntry& entry);

  // These return false if the entry is in the record, so that the data master must be told.
  bool HasGrant(locking::EntryId id) const { return delegations_by_grant_.contains(id); }
  bool TryClose(locking::EntryId id);
  bool TryRelease(const locking::RangeEntry& entry);

  void HandleMessage(NodeId sender, const wire::RecordMessage& message);

 private:
  struct Delegation {
    Version version;
    absl::btree_map<locking::EntryId, const HandleClaim*> opens;
    locking::RangeSet ranges;
    bool is_used = false;  // Since its last idle check.
  };

  struct File {
    locking::DelegationSet scopes;
    std::map<locking::EntryId, Delegation> delegations;
  };

  struct IdleCheck {
    Time time;
    RecordKey key;
    locking::EntryId id{};
  };

  File* FindFile(const RecordKey& key) const;
  Delegation* FindDelegation(const RecordKey& key, locking::EntryId id) const;
  // Returns a full delegation to its master, which can then offer an empty one.
  Delegation* FindCovering(const RecordKey& key, const locking::DelegationScope& requested);
  void AddGrant(Delegation& delegation, locking::EntryId id);
  Delegation* RemoveGrant(locking::EntryId id);
  void StoreDelegation(Generation generation, const wire::Delegation& message);
  // Returns the grants, which are then ordinary claims.
  locking::TableContents EndDelegation(const Delegation& delegation);
  void ReturnDelegation(const RecordKey& key, locking::EntryId id);
  void ScheduleIdleCheck(const RecordKey& key, locking::EntryId id);
  void ReturnIdleDelegations();

  Environment environment_;
  Duration idle_time_;
  const BucketMap& buckets_;
  Outbox& outbox_;
  boost::unordered_flat_map<RecordKey, std::unique_ptr<File>> files_;
  boost::unordered_flat_map<locking::EntryId, Delegation*> delegations_by_grant_;
  std::deque<IdleCheck> idle_checks_;  // In time order. Some delegations have since been recalled.
  Timer idle_timer_;
};

}  // namespace godwit::records
