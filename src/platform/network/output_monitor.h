#pragma once

#include <chrono>
#include <utility>

#include "effects/scheduler.h"
#include "platform/network/socket.h"

namespace godwit::platform {

// Detects that the host of a peer that may pause has vanished while the kernel holds output for
// it; see ConfigurePausableSocket. An idle connection has no timer.
class OutputMonitor {
 public:
  // `on_timeout` may destroy this object.
  OutputMonitor(Scheduler& scheduler, int socket, std::chrono::seconds timeout, Callback on_timeout)
      : socket_(socket),
        usual_timeout_(timeout),
        on_timeout_(std::move(on_timeout)),
        timer_(scheduler) {
    ConfigurePausableSocket(socket, timeout);
  }

  // Follows each send.
  void HandleOutput() {
    if (!timer_.IsPending()) timer_.Start(Duration(timeout_) / kCheckCount, [this] { Check(); });
  }
  // Applies until all output is acknowledged.
  void ShortenTimeout(std::chrono::seconds timeout) {
    if (std::exchange(timeout_, timeout) != timeout) timer_.Cancel();
    HandleOutput();
  }
  // Precedes the closing of the socket.
  void Stop() { timer_.Cancel(); }

 private:
  static constexpr int kCheckCount = 12;  // Per timeout.

  void Check() {
    const OutputState state = GetOutputState(socket_, timeout_);
    if (state == OutputState::kAcknowledged) timeout_ = usual_timeout_;
    if (state == OutputState::kPending) HandleOutput();
    if (state == OutputState::kTimedOut) std::exchange(on_timeout_, nullptr)();
  }

  int socket_;
  const std::chrono::seconds usual_timeout_;
  std::chrono::seconds timeout_ = usual_timeout_;
  Callback on_timeout_;
  Timer timer_;
};

}  // namespace godwit::platform
