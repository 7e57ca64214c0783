#include "platform/runtime/io_thread_pool.h"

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
  // Returns true if a timer of the I/O loop runs on the owner's thread.
  bool IsNested() {
    std::optional<std::thread::id> thread_id;
    io_loop.Post([&] {
      EventLoop& events = io_loop.GetEventLoop();
      events.StartTimer(events.GetTime() + 2ms, [&] {
        io_loop.PostToOwner([&, id = std::this_thread::get_id()] { thread_id = id; });
      });
    });
    EXPECT_TRUE(RunUntil(owner, [&] { return thread_id.has_value(); }));
    return thread_id == std::this_thread::get_id();
  }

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
  ASSERT_TRUE(RunUntil(owner, [&] { return !pool.AreThreadsRunning(); }));
  while (!IsNested()) {
  }
}

TEST_F(IoThreadPoolTest, KeepsTheOrderOfCallbacksWhileTheThreadChanges) {
  constexpr int kCallbackCount = 20'000;
  int posted_count = 0;
  int returned_count = 0;
  int io_count = 0;  // ThreadSanitizer reports it if two threads run the loop at once.
  for (int round = 0; posted_count < kCallbackCount; ++round) {
    pool.SetThreadsRunning(round % 3 == 0);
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

TEST_F(IoThreadPoolTest, OwnerRunsOtherWorkDuringABacklogOfInput) {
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
