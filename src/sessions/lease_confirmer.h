#pragma once

#include "effects/scheduler.h"
#include "membership/client_lease_marker.h"
#include "membership/node_lease.h"
#include "sessions/client_clock.h"

namespace godwit::sessions {

// Confirms the node's lease to one native client, and tracks how long that client relies on it.
// `send_time` is a request's by the client's clock, if it is positive.
class LeaseConfirmer {
 public:
  // Only PublishUse needs `marker`.
  LeaseConfirmer(Scheduler& scheduler, membership::NodeLease& lease,
                 membership::ClientLeaseMarker* marker)
      : scheduler_(scheduler), lease_(lease), marker_(marker) {}

  // Returns true if the result of an immediate Confirm will hold even if this process exits.
  Task<bool> PublishUse(Duration send_time);
  // Returns the time for which the lease remains valid.
  Task<Duration> Confirm(Duration send_time = {});
  // Makes a forced close keep the handles until the present lease has ended.
  void RecordUse();
  // Until then, the client can rely on a confirmation.
  Time GetUseEndTime() const { return use_end_time_; }

 private:
  // Returns zero if the request must wait for a renewal.
  Duration MeasureLease(Duration send_time);

  Scheduler& scheduler_;
  membership::NodeLease& lease_;
  membership::ClientLeaseMarker* marker_;
  Time use_end_time_{};
  bool relies_on_lease_ = false;
  ClientClock client_clock_;
};

}  // namespace godwit::sessions
