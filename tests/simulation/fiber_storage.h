#pragma once

#include <memory>
#include <vector>

#include "effects/scheduler.h"
#include "effects/storage.h"
#include "simulation/simulated_file_system.h"

namespace godwit::simulation {

class Simulation;

// Runs each job on a fiber, which is suspended for a random latency before every FileSystem call
// except CloseFile. Jobs therefore interleave with each other and with all event loops.
class FiberStorage final : public Storage {
 public:
  FiberStorage(Simulation& simulation, Member self, Scheduler& loop, DescriptorTable& descriptors);
  ~FiberStorage() override;

  void Submit(Job job, Callback completion) override;

  // From the first call on, a modifying call starts only before `expiry`, as in the daemon's record
  // loop. The latency, a stall or a pause then separates that check from the call's effect.
  void SetLeaseExpiry(Time expiry);

  // `observer` runs when a call has passed the lease check and has not taken effect. It may pause
  // the process.
  void SetCallObserver(Function<void(const FileCall&)> observer) {
    observer_ = std::move(observer);
  }

  // Counts the modifying calls between their lease check and their effect.
  int GetWriteCount() const { return write_count_; }

  void SetPaused(bool is_paused);

  // Suspends the calling job for `duration`. Requires: the caller is a job of this storage.
  void DelayRunningJob(Duration duration);

  // Lets suspended jobs test again whether they are paused, stalled or without a lease.
  void WakeBlockedJobs();

  // No further call takes effect, except a modifying call that is stalled now: it is in the
  // kernel, where a signal does not stop it. `on_drained` runs in a new event after the last one.
  void Drain(Callback on_drained);

  // Ends all jobs where they are, without destructors. Requires: the caller is not one of them.
  void AbortJobs();

 private:
  class Worker;

  Worker& TakeIdleWorker();
  void ReportIfDrained();

  Simulation& simulation_;
  Member self_;
  Scheduler& loop_;
  DescriptorTable& descriptors_;
  Function<void(const FileCall&)> observer_;
  Callback on_drained_;
  Time lease_expiry_ = Time::max();
  int write_count_ = 0;
  int stalled_write_count_ = 0;
  bool is_paused_ = false;
  bool is_stopped_ = false;
  bool is_aborted_ = false;
  std::vector<std::unique_ptr<Worker>> workers_;
  std::vector<Worker*> idle_workers_;
  std::vector<Worker*> blocked_workers_;
};

}  // namespace godwit::simulation
