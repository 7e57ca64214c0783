#include "platform/runtime/io_thread_pool.h"

#include <algorithm>
#include <utility>

#include <pthread.h>

namespace godwit::platform {
namespace {

// The number of threads stands for that of the spare cores.
constexpr std::size_t kMinThreadCountForPolling = 3;
// Below these loads of the owner, a thread costs more than it saves. One that polls costs no
// wake-ups, so it starts before requests queue. The loops take more time on two threads than on
// one, which separates each start from its stop.
constexpr double kStartLoad = 0.92;
constexpr double kStopLoad = 1.0;
constexpr double kPollingStartLoad = 0.65;
constexpr double kPollingStopLoad = 0.6;
constexpr double kSaturatedLoad = 0.9;
// The second thread costs wake-ups, and further ones little more. Bulk transfers leave gaps.
constexpr double kGrowthLoad = 0.75;
constexpr double kShrinkLoad = 0.6;
constexpr double kOffloadingStopLoad = 0.5;
constexpr Duration kStartSampleDuration = 12ms;
constexpr Duration kSampleDuration = 50ms;
// A native resume takes five turns and an SMB logon four. The first round can be in progress.
constexpr int kBacklogRoundCount = 8;

}  // namespace

std::size_t ChooseActiveThreadCount(std::size_t thread_count, std::size_t active_count,
                                    IoLoad load) {
  const bool can_poll = thread_count >= kMinThreadCountForPolling;
  if (active_count == 0) return load.owner > (can_poll ? kPollingStartLoad : kStartLoad) ? 1 : 0;
  if (load.max_thread > (active_count == 1 ? kSaturatedLoad : kGrowthLoad))
    return std::min(2 * active_count, thread_count);
  if (active_count == 1)
    return load.owner + load.thread_sum > (can_poll ? kPollingStopLoad : kStopLoad) ? 1 : 0;
  const std::size_t half_count = (active_count + 1) / 2;
  const double next_load =
      std::max(load.max_thread, load.thread_sum / static_cast<double>(half_count));
  return next_load < kShrinkLoad ? half_count : active_count;
}

IoThreadPool::Thread::Thread()
    : thread([this] {
        pthread_setname_np(pthread_self(), "io");
        loop.Run();
      }) {}

IoThreadPool::IoThreadPool(EventLoop& owner, std::size_t thread_count,
                           Function<void(Relief)> observer)
    : owner_(owner), observer_(std::move(observer)), sample_time_(owner.GetTime()) {
  // Input triggers the first step instead of a timer, so that an idle node does not wake.
  const auto observe_input = [this] {
    if (active_count_ == 0 && owner_.GetTime() - sample_time_ >= kStartSampleDuration)
      AdaptToLoad();
  };
  while (threads_.size() < thread_count) {
    threads_.push_back(std::make_unique<Thread>());
    client_loops_.push_back(std::make_unique<MovableIoLoop>(owner, observe_input));
    probes_.emplace_back(*this, *client_loops_.back());
  }
  if (thread_count == 0) {
    probes_.emplace_back(*this, local_loop_);
  } else {
    peer_loop_ = std::make_unique<MovableIoLoop>(owner, observe_input);
  }
  if (thread_count < kMinThreadCountForPolling) return;
  owner.SetBusyPolling(true);
  EventLoop& first_loop = threads_.front()->loop;
  first_loop.Post([&first_loop] { first_loop.SetBusyPolling(true); });
}

void IoThreadPool::JoinThreads() {
  for (const auto& thread : threads_) {
    thread->loop.Stop();
    if (thread->thread.joinable()) thread->thread.join();
  }
}

IoLoop& IoThreadPool::SelectLoop() {
  if (client_loops_.empty()) return local_loop_;
  return **std::ranges::min_element(client_loops_, {}, &IoLoop::GetSocketCount);
}

IoLoop& IoThreadPool::GetPeerLoop() {
  if (peer_loop_ == nullptr) return local_loop_;
  return *peer_loop_;
}

void IoThreadPool::SetActiveThreadCount(std::size_t count) {
  active_count_ = std::min(count, threads_.size());
  const auto move_loop = [this](MovableIoLoop& loop, std::size_t index) {
    loop.MoveTo(active_count_ == 0 ? owner_ : threads_[index % active_count_]->loop);
  };
  // The first thread has the peers, so the clients' loops are counted from the second.
  if (peer_loop_ != nullptr) move_loop(*peer_loop_, 0);
  for (std::size_t index = 0; index < client_loops_.size(); ++index)
    move_loop(*client_loops_[index], index + 1);
  if (active_count_ == 0) {
    sample_timer_.Cancel();
  } else {
    sample_timer_.Start(kSampleDuration, [this] { AdaptToLoad(); });
  }
  if (!observer_) return;
  if (active_count_ == 0 || threads_.size() < kMinThreadCountForPolling) return observer_({});
  observer_({is_first_thread_busier_ ? nullptr : &threads_.front()->loop, should_offload_jobs_});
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

void IoThreadPool::AdaptToLoad() {
  const Time now = owner_.GetTime();
  const double duration_ms = ToMilliseconds(now - std::exchange(sample_time_, now));
  const auto take_load = [&](const EventLoop& loop, Duration& sampled_busy_time) {
    const Duration busy_time = loop.GetBusyTime();
    return ToMilliseconds(busy_time - std::exchange(sampled_busy_time, busy_time)) / duration_ms;
  };
  IoLoad load{.owner = take_load(owner_, sampled_busy_time_)};
  for (const auto& thread : threads_) {
    const double thread_load = take_load(thread->loop, thread->sampled_busy_time);
    load.max_thread = std::max(load.max_thread, thread_load);
    load.thread_sum += thread_load;
    if (thread == threads_.front()) is_first_thread_busier_ = thread_load > load.owner;
  }
  should_offload_jobs_ = active_count_ > 0 &&
                         load.owner > (should_offload_jobs_ ? kOffloadingStopLoad : kSaturatedLoad);
  SetActiveThreadCount(ChooseActiveThreadCount(threads_.size(), active_count_, load));
}

}  // namespace godwit::platform
