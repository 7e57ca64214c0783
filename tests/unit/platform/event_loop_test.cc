#include "platform/runtime/event_loop.h"

#include <condition_variable>
#include <deque>
#include <future>
#include <thread>

#include <gmock/gmock.h>
#include <sys/eventfd.h>
#include <sys/resource.h>

#include "unit/platform/fixtures.h"

namespace godwit::platform {
namespace {

using testing::ElementsAre;

struct CallbackWatcher final : EventLoop::Watcher {
  explicit CallbackWatcher(Callback handler) : callback(std::move(handler)) {}

  void HandleEvents(std::uint32_t /*events*/) override { callback(); }
  void HandleFlush() override { callback(); }
  void HandleBackgroundWork() override { callback(); }

  Callback callback;
};

TEST(EventLoopTest, ABacklogOfCallbacksYieldsToTimersAndKeepsItsOrder) {
  EventLoop loop;
  std::vector<std::string> events;
  Timer timer(loop);
  loop.Post([&] {
    timer.Start(0s, [&] { events.emplace_back("timer"); });
    loop.Post([&] {
      events.emplace_back("third");
      loop.Stop();
    });
    std::this_thread::sleep_for(EventLoop::kBacklogTimeLimit);
  });
  loop.Post([&] { events.emplace_back("second"); });
  loop.Run();
  EXPECT_THAT(events, ElementsAre("timer", "second", "third"));
  EXPECT_GE(loop.GetStepCount(), 4);
}

TEST(EventLoopTest, FlushesOnceAfterThePostedCallbacks) {
  EventLoop loop;
  std::vector<std::string> events;
  CallbackWatcher watcher([&] { events.emplace_back("flush"); });
  loop.Post([&] {
    loop.ScheduleFlush(watcher);
    events.emplace_back("first");
  });
  loop.Post([&] {
    loop.ScheduleFlush(watcher);
    events.emplace_back("second");
  });
  loop.Stop();
  loop.Run();
  EXPECT_THAT(events, ElementsAre("first", "second", "flush"));
}

// A callback that calls `hook` whenever it is moved, and so at every step of its way to the loop.
struct MoveObserver {
  explicit MoveObserver(Callback& move_hook) : hook(&move_hook) {}
  MoveObserver(MoveObserver&& other) noexcept : hook(other.hook) { (*hook)(); }

  void operator()() const {}

  Callback* hook;
};

TEST(EventLoopTest, PostWaitsNeitherForAPreemptedCallerNorForAPreemptedLoop) {
  EventLoop loop;
  std::vector<std::future<void>> posts;
  Callback post_from_another_thread = [&] {
    posts.push_back(std::async(std::launch::async, [&] { loop.Post([] {}); }));
    EXPECT_EQ(posts.back().wait_for(20s), std::future_status::ready);
  };
  loop.Post(MoveObserver(post_from_another_thread));
  loop.RunIteration();
  EXPECT_GE(posts.size(), 2U);
}

TEST(EventLoopTest, RunsTimersInDeadlineOrderUnlessCancelled) {
  EventLoop loop;
  std::vector<int> delays;
  const Time start = loop.GetTime();
  const auto start_timer = [&](int delay) {
    return loop.StartTimer(start + delay * 1ms, [&, delay] {
      EXPECT_GE(loop.GetTime(), start + delay * 1ms);
      delays.push_back(delay);
    });
  };
  start_timer(9);
  start_timer(3);
  loop.CancelTimer(start_timer(6));
  RunFor(loop, 10ms);
  EXPECT_THAT(delays, ElementsAre(3, 9));
}

TEST(EventLoopTest, RunsTimersWhileACallbackRepostsItself) {
  EventLoop loop;
  int run_count = 0;
  std::function<void()> repost = [&] {
    ++run_count;
    loop.Post(repost);
  };
  loop.Post(repost);
  RunFor(loop, 5ms);
  EXPECT_GT(run_count, 0);
}

// A lost wake-up would cost the loop's maximum poll timeout of 1 s.
TEST(EventLoopTest, WakesForEveryPostOfAnotherThread) {
  EventLoop loop;
  std::mutex mutex;
  std::condition_variable progress;
  int run_count = 0;
  const std::jthread thread([&] { loop.Run(); });
  for (int post_count = 1; post_count <= 5'000 && !HasFailure(); ++post_count) {
    loop.Post([&] {
      const std::lock_guard lock(mutex);
      ++run_count;
      progress.notify_one();
    });
    std::unique_lock lock(mutex);
    EXPECT_TRUE(progress.wait_for(lock, 950ms, [&] { return run_count == post_count; }));
  }
  loop.Stop();
}

TEST(EventLoopTest, DropsThePendingEventOfAnUnwatchedDescriptor) {
  EventLoop loop;
  const UniqueDescriptor first(eventfd(1, 0));
  const UniqueDescriptor second(eventfd(1, 0));
  int event_count = 0;
  CallbackWatcher watcher([&] {
    ++event_count;
    loop.UnwatchDescriptor(*first);
    loop.UnwatchDescriptor(*second);
  });
  loop.WatchDescriptor(*first, EPOLLIN, watcher);
  loop.WatchDescriptor(*second, EPOLLIN, watcher);
  RunFor(loop, 1ms);
  EXPECT_EQ(event_count, 1);
}

TEST(EventLoopTest, PollsDescriptorsBetweenStepsOfBackgroundWork) {
  constexpr int kStepCount = 100;
  EventLoop loop;
  int poll_count = 0;
  int step_count = 0;
  const UniqueDescriptor ready(eventfd(1, 0));
  CallbackWatcher poll_watcher([&] { ++poll_count; });
  loop.WatchDescriptor(*ready, EPOLLIN, poll_watcher);
  std::deque<CallbackWatcher> steps;
  for (int index = 0; index < kStepCount; ++index) {
    loop.ScheduleBackgroundWork(steps.emplace_back([&] {
      std::this_thread::sleep_for(2ms);
      if (++step_count == kStepCount) loop.Stop();
    }));
  }
  loop.Run();
  EXPECT_GE(poll_count, kStepCount / 2);
}

TEST(BusyPollingTest, MissesNoTimerOrPostAndSleepsWhenIdle) {
  constexpr int kRoundCount = 2000;
  EventLoop loop;
  loop.SetBusyPolling(true);
  EventLoop other_loop;
  std::jthread thread([&] { other_loop.Run(); });
  Timer timer(loop);
  int round_count = 0;
  Callback run_round = [&] {
    if (++round_count == kRoundCount) return loop.Stop();
    timer.Start(round_count % 8 * 50us,
                [&] { other_loop.Post([&] { loop.Post([&] { run_round(); }); }); });
  };
  run_round();
  loop.Run();
  other_loop.Stop();
  EXPECT_EQ(round_count, kRoundCount);

  const auto get_sleep_count = [] {
    rusage usage{};
    getrusage(RUSAGE_THREAD, &usage);
    return usage.ru_nvcsw;
  };
  const auto initial_count = get_sleep_count();
  for (int index = 0; index < 10; ++index) RunFor(loop, 20ms);
  EXPECT_GT(get_sleep_count(), initial_count);
}

}  // namespace
}  // namespace godwit::platform
