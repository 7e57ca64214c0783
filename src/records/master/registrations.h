#pragma once

#include <vector>

#include <boost/unordered/unordered_flat_map.hpp>
#include <boost/unordered/unordered_flat_set.hpp>

#include "effects/environment.h"
#include "effects/wait_queue.h"
#include "records/origin/claim_table.h"
#include "records/protocol/bucket_map.h"
#include "records/protocol/outbox.h"

namespace godwit::records {

// Tells a location master's *witness*, the next master, which keys of its own buckets it uses.
//
// Only a master knows its own clients' entries, so after its eviction any of its keys could have
// some. It therefore executes its own operations on a key only once that is *registered* with the
// witness. The new masters then need to wait for its death only on the registered keys.
//
// A witness starts anew in each view. It has all registrations once it has the master's marker of
// that view, which follows them.
class Registrations {
 public:
  using KeySet = boost::unordered_flat_set<RecordKey>;

  Registrations(Environment environment, Duration idle_time, const ClaimTable& claims,
                const BucketMap& buckets, Outbox& outbox)
      : environment_(environment),
        idle_time_(idle_time),
        claims_(claims),
        buckets_(buckets),
        outbox_(outbox),
        idle_timer_(environment.scheduler),
        confirmation_(environment.scheduler) {}

  // Returns false until the witness has acknowledged `key`.
  bool RegisterKey(const RecordKey& key);
  // A probe leaves no entry, so it registers nothing: every create probes its directory, which
  // would then wait for this node's death. Instead the witness confirms afterwards that it is still
  // in the probe's `generation`, so no other master has served the key. Returns false after a view.
  Task<bool> ConfirmProbe(RecordKey key, Generation generation);
  // Registers all claimed keys of this node's buckets. Must precede its marker of each view.
  void RepeatRegistrations();

  // Returns the keys that the message acknowledges.
  std::vector<RecordKey> HandleMessage(NodeId sender, const wire::RecordMessage& message);

  // As a witness. Must be called before each view.
  KeySet TakeWitnessedKeys() { return std::exchange(witnessed_keys_, {}); }

 private:
  struct Registration {
    bool is_acknowledged = false;
    bool is_used = true;  // Since the last idle check.
  };

  std::optional<NodeId> FindWitness() const { return buckets_.FindWitness(environment_.self.id); }
  void ScheduleIdleCheck();
  void WithdrawIdleRegistrations();

  Environment environment_;
  Duration idle_time_;
  const ClaimTable& claims_;
  const BucketMap& buckets_;
  Outbox& outbox_;
  boost::unordered_flat_map<RecordKey, Registration> registrations_;
  Timer idle_timer_;
  std::uint64_t last_request_id_ = 0;
  std::uint64_t confirmed_request_id_ = 0;
  WaitQueue confirmation_;
  KeySet witnessed_keys_;
};

}  // namespace godwit::records
