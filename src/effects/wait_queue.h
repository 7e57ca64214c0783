#pragma once

#include <coroutine>

#include <boost/intrusive/list.hpp>

#include "effects/scheduler.h"

namespace godwit {

// A condition variable for the tasks of one event loop:
//
//   while (!is_ready) co_await queue.Wait();
//
// Notified tasks resume in FIFO order from the scheduler, never inside the notifying call.
class WaitQueue {
 public:
  struct Awaiter : std::suspend_always,
                   boost::intrusive::list_base_hook<
                       boost::intrusive::link_mode<boost::intrusive::auto_unlink>> {
    explicit Awaiter(WaitQueue& owner) : queue(owner) {}

    void await_suspend(std::coroutine_handle<> caller) {
      task = caller;
      queue.awaiters_.push_back(*this);
    }

    WaitQueue& queue;
    std::coroutine_handle<> task;
  };

  explicit WaitQueue(Scheduler& scheduler) : scheduler_(scheduler) {}

  [[nodiscard]] Awaiter Wait() { return Awaiter(*this); }
  void NotifyOne();
  void NotifyAll();
  bool IsEmpty() const { return awaiters_.empty(); }

 private:
  Scheduler& scheduler_;
  boost::intrusive::list<Awaiter, boost::intrusive::constant_time_size<false>> awaiters_;
};

}  // namespace godwit
