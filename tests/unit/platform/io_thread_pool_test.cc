#include "platform/runtime/io_thread_pool.h"

#include <set>
#include <thread>

#include <gtest/gtest.h>
#include <sys/eventfd.h>

#include "unit/platform/fixtures.h"

namespace godwit::platform {
namespace {

// Keeps its loop busy while its descriptor is watched.
struct BusyWatcher final : EventLoop::Watcher {
  void HandleEvents(std::uint32_t /*events*/) override { std::this_thread::sleep_for(1ms); }

  UniqueDescriptor readable_descriptor{eventfd(1, EFD_CLOEXEC)};
};

class IoThreadPoolTest : public testing::Test {
 protected:
  // Returns the thread on which a timer of `loop` runs.
  std::thread::id GetThreadId(IoLoop& loop) {
    std::optional<std::thread::id> thread_id;
    loop.Post([&] {
      EventLoop& events = loop.GetEventLoop();
      events.StartTimer(events.GetTime() + 2ms, [&] {
        loop.PostToOwner([&, id = std::this_thread::get_id()] { thread_id = id; });
      });
    });
    EXPECT_TRUE(RunUntil(owner, [&] { return thread_id.has_value(); }));
    return thread_id.value_or(std::thread::id());
  }

  bool IsNested() { return GetThreadId(io_loop) == std::this_thread::get_id(); }

  BusyWatcher watcher;
  EventLoop owner;
  IoThreadPool pool{owner, 2};
  IoLoop& io_loop = pool.SelectLoop();
};

TEST_F(IoThreadPoolTest, BarrierFollowsFiveTurnsOfEarlierInput) {
  int turn_count = 0;
  std::function<void()> start_turn = [&] {
    io_loop.Post([&] {
      for (int index = 0; index < 100; ++index)
        io_loop.PostToOwner([] { std::this_thread::sleep_for(1ms); });
      io_loop.PostToOwner([&] {
        if (++turn_count < 5) start_turn();
      });
    });
  };
  start_turn();
  std::optional<int> turn_count_at_barrier;
  const auto await_barrier = [&]() -> Task<> {
    co_await pool.AwaitInputBacklog();
    turn_count_at_barrier = turn_count;
  };
  TaskScope tasks;
  tasks.Spawn(await_barrier());
  ASSERT_TRUE(RunUntil(owner, [&] { return turn_count_at_barrier && turn_count == 5; }));
  EXPECT_EQ(turn_count_at_barrier, 5);
}

TEST_F(IoThreadPoolTest, UsesItsThreadsOnlyUnderLoad) {
  EXPECT_TRUE(IsNested());
  const int descriptor = *watcher.readable_descriptor;
  io_loop.Post([&] { io_loop.GetEventLoop().WatchDescriptor(descriptor, EPOLLIN, watcher); });
  while (IsNested()) {
  }
  io_loop.Post([&] { io_loop.GetEventLoop().UnwatchDescriptor(descriptor); });
  ASSERT_TRUE(RunUntil(owner, [&] { return pool.GetActiveThreadCount() == 0; }));
  while (!IsNested()) {
  }
}

TEST_F(IoThreadPoolTest, KeepsTheOrderOfCallbacksWhileTheThreadChanges) {
  constexpr int kCallbackCount = 20'000;
  int posted_count = 0;
  int returned_count = 0;
  int io_count = 0;  // ThreadSanitizer reports it if two threads run the loop at once.
  for (int round = 0; posted_count < kCallbackCount; ++round) {
    pool.SetActiveThreadCount(round % 3);
    for (int index = 0; index < round % 50; ++index) {
      io_loop.Post([&, number = posted_count++] {
        EXPECT_EQ(io_count++, number);
        io_loop.PostToOwner([&, number] { EXPECT_EQ(returned_count++, number); });
      });
    }
    RunFor(owner, round % 4 * 50us);
  }
  EXPECT_TRUE(RunUntil(owner, [&] { return returned_count == posted_count; }));
}

TEST_F(IoThreadPoolTest, ABacklogOfSlowInputYieldsToTimers) {
  constexpr int kInputCount = 1000;
  int input_count = 0;
  std::optional<int> count_at_timer;
  io_loop.Post([&] {
    io_loop.PostToOwner([&] {
      owner.StartTimer(owner.GetTime(), [&] { count_at_timer = input_count; });
      std::this_thread::sleep_for(EventLoop::kBacklogTimeLimit);
    });
    for (int index = 0; index < kInputCount; ++index) io_loop.PostToOwner([&] { ++input_count; });
  });
  ASSERT_TRUE(RunUntil(owner, [&] { return input_count == kInputCount && count_at_timer; }));
  EXPECT_LT(count_at_timer, 100);
}

TEST_F(IoThreadPoolTest, LoopsShareTheActiveThreads) {
  io_loop.AddSocket();
  IoLoop& other_loop = pool.SelectLoop();
  for (const std::size_t thread_count : {1, 2, 1}) {
    // The load is low, so each round must restore the count. The moves take a few iterations.
    ASSERT_TRUE(RunUntil(owner, [&] {
      pool.SetActiveThreadCount(thread_count);
      const std::set ids{GetThreadId(io_loop), GetThreadId(other_loop),
                         GetThreadId(pool.GetPeerLoop())};
      return ids.size() == thread_count && !ids.contains(std::this_thread::get_id());
    }));
  }
}

TEST(ChooseActiveThreadCountTest, UsesAsFewThreadsAsKeepUp) {
  struct TestCase {
    const char* name;
    std::size_t thread_count;
    std::size_t active_count;
    IoLoad load;
    std::size_t expected;
  };
  constexpr TestCase kTestCases[] = {
      {"light load", 7, 0, {0.5, 0, 0}, 0},
      {"spare cores", 7, 0, {0.8, 0, 0}, 1},
      {"no spare core", 1, 0, {0.8, 0, 0}, 0},
      {"saturated owner", 1, 0, {0.95, 0, 0}, 1},
      {"one thread keeps up", 7, 1, {1, 0.8, 0.8}, 1},
      {"saturated thread", 7, 1, {0.2, 0.95, 0.95}, 2},
      {"limit", 7, 4, {0.2, 0.95, 3}, 7},
      {"half would be saturated", 7, 4, {1, 0.5, 1.8}, 4},
      {"one busy loop", 7, 4, {0.2, 0.7, 0.9}, 4},
      {"half suffice", 7, 7, {1, 0.3, 2}, 4},
      {"owner suffices", 7, 1, {0.3, 0.2, 0.2}, 0},
      {"owner suffices without spare cores", 1, 1, {0.6, 0.3, 0.3}, 0},
  };
  for (const auto& [name, thread_count, active_count, load, expected] : kTestCases)
    EXPECT_EQ(ChooseActiveThreadCount(thread_count, active_count, load), expected) << name;
}

TEST_F(IoThreadPoolTest, SelectsTheLoopWithTheFewestSockets) {
  io_loop.AddSocket();
  IoLoop& other_loop = pool.SelectLoop();
  EXPECT_NE(&other_loop, &io_loop);
  other_loop.AddSocket();
  io_loop.RemoveSocket();
  EXPECT_EQ(&pool.SelectLoop(), &io_loop);
}

}  // namespace
}  // namespace godwit::platform
