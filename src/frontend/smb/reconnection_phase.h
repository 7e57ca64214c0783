#pragma once

#include "base/time.h"
#include "effects/scheduler.h"

namespace godwit::frontend::smb {

// The time in which Linux reconnects its handles, one after another, after a tree connect. It does
// not announce the end of that, so the phase ends after an interval without such a request.
class ReconnectionPhase {
 public:
  // Exists during a reconnection, or during the open that replaces its handle.
  class Request {
   public:
    explicit Request(ReconnectionPhase& phase) : phase_(phase), is_counted_(phase.IsActive()) {
      phase_.request_count_ += int{is_counted_};
    }
    Request(const Request&) = delete;
    Request& operator=(const Request&) = delete;
    ~Request() {
      if (!is_counted_) return;
      --phase_.request_count_;
      phase_.Start();
    }

   private:
    ReconnectionPhase& phase_;
    bool is_counted_;
  };

  explicit ReconnectionPhase(Scheduler& scheduler) : scheduler_(scheduler) {}

  void Start() { end_time_ = scheduler_.GetTime() + kIdleInterval; }
  bool IsActive() const { return request_count_ > 0 || scheduler_.GetTime() < end_time_; }

 private:
  static constexpr Duration kIdleInterval = 1s;

  Scheduler& scheduler_;
  Time end_time_;
  int request_count_ = 0;
};

}  // namespace godwit::frontend::smb
