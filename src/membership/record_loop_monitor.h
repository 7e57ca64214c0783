#pragma once

#include <optional>

#include "effects/environment.h"
#include "membership/host.h"
#include "membership/local_node.h"

namespace godwit::membership {

// Posts probes to the record loop, and distinguishes one that is stuck from one that is slow. All
// times are on the running clock.
class RecordLoopMonitor {
 public:
  RecordLoopMonitor(Environment environment, const LocalNode& node, Host& host,
                    Scheduler& record_scheduler)
      : environment_(environment), node_(node), host_(host), record_scheduler_(record_scheduler) {}

  void HandleTick();

  // The loop has been blocked or running for kRecordLoopTimeout without answering the probe or
  // completing another callback. Time in the processor's run queue counts only toward
  // kStarvationTimeout.
  bool IsStuck() const;
  // A recent probe was answered late, or the current one is overdue.
  bool IsOverloaded() const { return node_.running_clock.GetElapsed() < overload_end_time_; }

 private:
  struct Probe {
    Duration sample_time{};
    Duration progress_time{};
    std::optional<std::uint64_t> step_count;
    std::optional<Duration> cpu_time;  // Of the loop's thread at `sample_time`.
    Duration unresponsive_time{};
  };

  void SendProbe(Duration now);
  void SampleThread(Duration now);

  Environment environment_;
  const LocalNode& node_;
  Host& host_;
  Scheduler& record_scheduler_;
  Duration probe_time_{};
  std::optional<Probe> pending_probe_;
  Duration overload_end_time_{};
};

}  // namespace godwit::membership
