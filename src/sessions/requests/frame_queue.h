#pragma once

#include <cstddef>
#include <memory>

#include <boost/intrusive/list.hpp>

#include "effects/environment.h"

namespace godwit::sessions {

class ResourceCharge;

// Decides when a node receives the rest of a large frame. Input cannot be refused once it is in
// memory, but it can wait in the kernel. So frames never take the last quarter of the budget, or
// raise their user's MemoryPressure, except for overdrafts. See journal/request-limits.md.
//
// Memory can stay full for ever, and a waiting frame blocks its connection. So the oldest one gets
// an overdraft at each kCheckInterval of the serving clock. Its request then runs or is refused, as
// any other. A user's incomplete overdrafts are limited to one, or a sixteenth of the budget. While
// the node lacks memory, overdrafts begin only when no frame has been admitted for
// kProgressTimeout.
class FrameQueue {
 public:
  static constexpr Duration kCheckInterval = 10ms;
  static constexpr Duration kProgressTimeout = 5s;

  explicit FrameQueue(Environment environment);

  // Runs `admit`, possibly at once, when `byte_count` is charged to the user of `charge`. The
  // result keeps the position or the charge. `admit` must not destroy any result.
  std::shared_ptr<void> ReserveFrame(const ResourceCharge& charge, std::size_t byte_count,
                                     Callback admit);

 private:
  using Hook =
      boost::intrusive::list_base_hook<boost::intrusive::link_mode<boost::intrusive::auto_unlink>>;
  using HookList = boost::intrusive::list<Hook, boost::intrusive::constant_time_size<false>>;
  struct Reservation;

  bool TryAdmit(Reservation& reservation);
  bool ExceedsOverdraftLimit(const Reservation& reservation) const;
  void CheckWaiters();

  Environment environment_;
  HookList waiters_;         // In order of arrival.
  HookList overdrafts_;      // Until their frames are complete.
  bool is_blocked_ = false;  // A waiter lacks free memory, so no later frame may take any.
  Time next_overdraft_time_ = Time::min();  // Of the serving clock.
  Time progress_deadline_ = Time::min();    // Likewise.
  Timer timer_;
};

}  // namespace godwit::sessions
