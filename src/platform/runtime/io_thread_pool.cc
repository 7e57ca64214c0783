#include "platform/runtime/io_thread_pool.h"

#include <algorithm>
#include <utility>

namespace godwit::platform {
namespace {

// Bursts below this load cost less than the threads' wake-ups do. Those wake-ups count in the load
// of running threads, so kStopLoad corresponds to about 0.6 without them.
constexpr double kStartLoad = 0.92;
constexpr Duration kStartSampleDuration = 12ms;
constexpr double kStopLoad = 1.0;
constexpr Duration kStopSampleDuration = 50ms;
// The number of threads stands for that of the spare cores.
constexpr std::size_t kMinThreadCountForPolling = 3;
// A native resume takes five turns and an SMB logon four. The first round can be in progress.
constexpr int kBacklogRoundCount = 8;

}  // namespace

IoThreadPool::IoThreadPool(EventLoop& owner, std::size_t thread_count,
                           Function<void(bool are_running)> observer)
    : owner_(owner), observer_(std::move(observer)), sample_time_(owner.GetTime()) {
  while (loops_.size() < thread_count) {
    loops_.push_back(std::make_unique<ThreadedIoLoop>(owner, [this] { CheckForOverload(); }));
    probes_.emplace_back(*this, *loops_.back());
  }
  if (loops_.empty()) probes_.emplace_back(*this, local_loop_);
  if (thread_count >= kMinThreadCountForPolling) owner.EnableBusyPolling();
}

IoLoop& IoThreadPool::SelectLoop() {
  if (loops_.empty()) return local_loop_;
  return **std::ranges::min_element(loops_, {}, &IoLoop::GetSocketCount);
}

void IoThreadPool::SetThreadsRunning(bool are_running) {
  are_threads_running_ = are_running;
  if (observer_) observer_(are_running);
  for (const auto& loop : loops_) loop->SetThreadRunning(are_running);
  if (!are_running) return underload_timer_.Cancel();
  underload_timer_.Start(kStopSampleDuration,
                         [this] { SetThreadsRunning(TakeLoad() > kStopLoad); });
}

Task<> IoThreadPool::AwaitInputBacklog() {
  for (int round = 0; round < kBacklogRoundCount; ++round) {
    if (pending_probe_count_ == 0) {
      pending_probe_count_ = probes_.size();
      for (BacklogProbe& probe : probes_)
        probe.loop.Post([&probe] { probe.loop.GetEventLoop().ScheduleBackgroundWork(probe); });
    }
    co_await round_end_.Wait();
  }
}

void IoThreadPool::BacklogProbe::HandleBackgroundWork() {
  loop.PostToOwner([this] {
    if (--pool.pending_probe_count_ == 0) pool.round_end_.NotifyAll();
  });
}

double IoThreadPool::TakeLoad() {
  Duration busy_time = owner_.GetBusyTime();
  for (const auto& loop : loops_) busy_time += loop->GetEventLoop().GetBusyTime();
  const Time now = owner_.GetTime();
  return ToMilliseconds(busy_time - std::exchange(sampled_busy_time_, busy_time)) /
         ToMilliseconds(now - std::exchange(sample_time_, now));
}

// Input triggers it instead of a timer, so that an idle node does not wake.
void IoThreadPool::CheckForOverload() {
  if (owner_.GetTime() - sample_time_ < kStartSampleDuration) return;
  if (TakeLoad() > kStartLoad) SetThreadsRunning(true);
}

}  // namespace godwit::platform
