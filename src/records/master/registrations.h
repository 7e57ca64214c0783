#pragma once

#include <map>
#include <vector>

#include <boost/unordered/unordered_flat_map.hpp>

#include "effects/environment.h"
#include "records/master/bound_table.h"
#include "records/master/key_sweep.h"
#include "records/origin/claim_table.h"
#include "records/protocol/idle_timer.h"
#include "records/protocol/outbox.h"

namespace godwit::records {

// Tells a location master's *witness*, another master, what it may hold in its own buckets.
//
// Only a master knows its own clients' entries. It therefore executes an operation of its own only
// within a scope that it has *registered* with the witness. Those scopes become its bounds when it
// is absent. The witness acknowledges only while it has this node's presence counters, so a master
// whose buckets have moved obtains nothing beyond its bounds.
class Registrations {
 public:
  // `is_confirmed` is false if the BucketMap has changed first.
  using ConfirmationHandler = Function<void(bool is_confirmed)>;

  Registrations(Environment environment, Duration idle_time, const ClaimTable& claims,
                const BucketMap& buckets, Outbox& outbox, BoundTable& bounds)
      : environment_(environment),
        claims_(claims),
        buckets_(buckets),
        outbox_(outbox),
        bounds_(bounds),
        idle_timer_(environment.scheduler, buckets, idle_time, [this] { StartIdleCheck(); }),
        idle_sweep_(environment.scheduler,
                    [this](const RecordKey& key) { ReduceIdleRegistration(key); }) {}

  // Returns false until the witness has acknowledged `scope`. For a record without another user,
  // `is_only_user` registers more at once.
  bool RegisterScope(const RecordKey& key, const locking::Scope& scope, bool is_only_user);
  // Returns true if the key has such a wider registration.
  bool IsWidened(const RecordKey& key) const;
  // Requires: `scope` covers this node's entries.
  void ReplaceScope(const RecordKey& key, locking::Scope scope);
  // Returns true if the key has a registration for which no operation waits.
  bool CanNarrow(const RecordKey& key) const;
  // Has no effect unless the registration covers `scope`. Requires: CanNarrow, and as ReplaceScope.
  void NarrowScope(const RecordKey& key, locking::Scope scope);
  // Ends the key's registration at once, unless this node has a claim on it.
  void WithdrawUnclaimedScope(const RecordKey& key);
  // Adds a scope of this node's report on a bucket that has moved here.
  void RestoreScope(const RecordKey& key, const locking::Scope& scope);
  // Registers a scope that no record has, until the next call for `key` replaces it. It is usable
  // after a later ConfirmMastership.
  void PinScope(const RecordKey& key, locking::Scope scope);

  // Has the witness confirm that no bucket has moved up to now. A refusal or a probe needs this,
  // because it depends on other nodes' entries, which no registration preserves.
  // `handler` can run inside this call.
  void ConfirmMastership(ConfirmationHandler handler);

  // Follows each change of the BucketMap.
  void HandleChange();
  // Sends all registrations to the witness, if a counter has changed. Precedes the marker.
  void RepeatRegistrations();
  // These return the keys whose registrations have become usable.
  std::vector<RecordKey> HandleActivation();
  std::vector<RecordKey> HandleMessage(NodeId sender, const wire::RecordMessage& message);

 private:
  struct Registration {
    locking::Scope scope;
    std::uint64_t serial_number = 0;  // Of its latest change.
    bool is_widened = false;
    // Both since the last idle check.
    bool is_used = true;
    locking::Scope used_scope;
  };

  // A sole member needs no witness, unless an evicted node may still be taking its buckets over.
  bool IsSoleMember() const;
  bool IsAcknowledged(std::uint64_t serial_number) const {
    return serial_number <= usable_serial_number_ || IsSoleMember();
  }
  std::uint64_t RequestAcknowledgement();
  void SendRegistration(const RecordKey& key, locking::Scope scope);
  void ScheduleIdleCheck();
  void StartIdleCheck();
  void ReduceIdleRegistration(const RecordKey& key);
  // Reduces `registration` to the claims of `file` and to `used_scope`.
  void NarrowRegistration(const FileClaims& file, locking::Scope used_scope,
                          Registration& registration);

  Environment environment_;
  const ClaimTable& claims_;
  const BucketMap& buckets_;
  Outbox& outbox_;
  BoundTable& bounds_;
  boost::unordered_flat_map<RecordKey, Registration> registrations_;
  boost::unordered_flat_map<RecordKey, locking::Scope> pinned_scopes_;
  IdleTimer idle_timer_;
  KeySweep idle_sweep_;

  std::optional<NodeId> witness_;
  Epoch witness_epoch_{};  // In which it was selected.
  std::uint64_t last_serial_number_ = 0;
  std::uint64_t acknowledged_serial_number_ = 0;
  std::uint64_t usable_serial_number_ = 0;  // The same, but only of an active witness.
  std::multimap<std::uint64_t, RecordKey> waiting_keys_;
  std::map<std::uint64_t, ConfirmationHandler> confirmations_;
};

}  // namespace godwit::records
