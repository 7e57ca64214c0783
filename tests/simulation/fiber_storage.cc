#include "simulation/fiber_storage.h"

#include <algorithm>

#include "base/check.h"
#include "simulation/fiber.h"
#include "simulation/simulation.h"

namespace godwit::simulation {

// A worker thread, which runs one job at a time.
class FiberStorage::Worker {
 public:
  explicit Worker(FiberStorage& storage)
      : storage_(storage),
        simulation_(storage.simulation_),
        file_system_(simulation_.GetVolume(), storage.descriptors_, storage.self_,
                     [this](const FileCall& call) { AdmitCall(call); }),
        fiber_([this] { RunJobs(); }) {
    file_system_.SetDispatcher(std::bind_front(&Worker::DispatchCalls, this));
  }

  ~Worker() {
    GODWIT_CHECK(!is_running_, "a job cannot crash its own process; use Process::Kill");
    if (!is_in_job_) fiber_.Resume();
  }

  void StartJob(Job job, Callback completion) {
    job_ = std::move(job);
    completion_ = std::move(completion);
    ScheduleResume();
  }

  void ScheduleResume(Duration delay = {}) {
    const auto resume = [this] {
      is_running_ = true;
      fiber_.Resume();
      is_running_ = false;
    };
    simulation_.GetEventQueue().Schedule(delay + simulation_.DrawStorageLatency(), resume,
                                         &storage_);
  }

  bool IsRunning() const { return is_running_; }

  void DelayJob(Duration duration) {
    ScheduleResume(duration);
    fiber_.Suspend();
    WaitUntilRunnable();
  }

  // Hands a write that has passed its lease check to the storage, which applies it later.
  void OrphanWrite() {
    if (!is_call_admitted_ || !file_system_.write_in_progress_) return;
    Volume& volume = simulation_.GetVolume();
    const std::uint64_t id = volume.next_late_write_id_++;
    volume.late_writes_.emplace(id, std::move(*file_system_.write_in_progress_));
    simulation_.Schedule(simulation_.GetRandom().DrawDuration(0s, *volume.max_late_write_delay_),
                         [&volume, id] { volume.ApplyLateWrite(id); });
  }

 private:
  void RunJobs() {
    while (!storage_.is_aborted_) {
      is_in_job_ = true;
      WaitUntilRunnable();
      file_system_.SetCredentials(std::nullopt);
      std::exchange(job_, nullptr)(file_system_);
      if (completion_) storage_.loop_.Post(std::move(completion_));
      storage_.idle_workers_.push_back(this);
      is_in_job_ = false;
      fiber_.Suspend();
    }
  }

  void DispatchCalls(std::size_t call_count, FileSystem::IndexedCall call) {
    std::size_t running_count = call_count;
    for (std::size_t index = 1; index < call_count; ++index) {
      const auto run_call = [&, index](FileSystem& file_system) {
        call(file_system, index);
        if (--running_count == 0) ScheduleResume();
      };
      storage_.TakeIdleWorker().StartJob(run_call, nullptr);
    }
    call(file_system_, 0);
    if (--running_count > 0) fiber_.Suspend();
    WaitUntilRunnable();
  }

  void AdmitCall(const FileCall& call) {
    const bool is_write = call.IsModifying();
    while (!IsRunnable() || (is_write && storage_.loop_.GetTime() >= storage_.lease_expiry_)) {
      WaitForWakeup();
    }
    storage_.write_count_ += is_write;
    is_call_admitted_ = true;
    if (storage_.observer_) storage_.observer_(call);
    ScheduleResume();
    fiber_.Suspend();
    WaitUntilRunnable();

    const bool delays_exit = is_write && !file_system_.write_in_progress_;
    storage_.stalled_write_count_ += delays_exit;
    while (simulation_.IsStalled(call)) WaitForWakeup();
    storage_.stalled_write_count_ -= delays_exit;
    is_call_admitted_ = false;
    storage_.write_count_ -= is_write;
    if (!is_write) WaitUntilRunnable();
    storage_.ReportIfDrained();
  }

  bool IsRunnable() const { return !storage_.is_paused_ && !storage_.is_stopped_; }

  void WaitUntilRunnable() {
    while (!IsRunnable()) WaitForWakeup();
  }

  void WaitForWakeup() {
    storage_.blocked_workers_.push_back(this);
    fiber_.Suspend();
  }

  FiberStorage& storage_;
  Simulation& simulation_;
  SimulatedFileSystem file_system_;
  Job job_;
  Callback completion_;
  bool is_call_admitted_ = false;
  bool is_running_ = false;
  bool is_in_job_ = false;
  Fiber fiber_;
};

FiberStorage::FiberStorage(Simulation& simulation, Member self, Scheduler& loop,
                           DescriptorTable& descriptors)
    : simulation_(simulation), self_(self), loop_(loop), descriptors_(descriptors) {
  simulation_.storages_.push_back(this);
}

FiberStorage::~FiberStorage() {
  AbortJobs();
  std::erase(simulation_.storages_, this);
}

void FiberStorage::Submit(Job job, Callback completion) {
  if (!is_stopped_) TakeIdleWorker().StartJob(std::move(job), std::move(completion));
}

FiberStorage::Worker& FiberStorage::TakeIdleWorker() {
  if (idle_workers_.empty()) return *workers_.emplace_back(std::make_unique<Worker>(*this));
  Worker& worker = *idle_workers_.back();
  idle_workers_.pop_back();
  return worker;
}

void FiberStorage::SetLeaseExpiry(Time expiry) {
  lease_expiry_ = expiry;
  WakeBlockedJobs();
}

void FiberStorage::SetPaused(bool is_paused) {
  is_paused_ = is_paused;
  if (!is_paused) WakeBlockedJobs();
}

void FiberStorage::DelayRunningJob(Duration duration) {
  const auto worker = std::ranges::find_if(workers_, &Worker::IsRunning);
  GODWIT_CHECK(worker != workers_.end(), "expected a call from a job of this storage");
  (*worker)->DelayJob(duration);
}

void FiberStorage::WakeBlockedJobs() {
  for (Worker* worker : blocked_workers_) worker->ScheduleResume();
  blocked_workers_.clear();
}

void FiberStorage::Drain(Callback on_drained) {
  is_stopped_ = true;
  on_drained_ = std::move(on_drained);
  ReportIfDrained();
}

void FiberStorage::AbortJobs() {
  is_stopped_ = is_aborted_ = true;
  simulation_.GetEventQueue().CancelAll(this);
  idle_workers_.clear();
  blocked_workers_.clear();
  for (const auto& worker : workers_) worker->OrphanWrite();
  workers_.clear();
}

void FiberStorage::ReportIfDrained() {
  if (!on_drained_ || stalled_write_count_ > 0) return;
  simulation_.GetEventQueue().Schedule(Duration::zero(), std::exchange(on_drained_, nullptr), this);
}

}  // namespace godwit::simulation
