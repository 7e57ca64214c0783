#include "platform/storage/thread_pool_storage.h"

#include <future>
#include <latch>
#include <thread>

#include <gtest/gtest.h>

#include "effects/concurrent_calls.h"
#include "unit/platform/fixtures.h"

namespace godwit::platform {
namespace {

class ThreadPoolStorageTest : public testing::Test {
 protected:
  void Submit(Storage::Job job) {
    storage.Submit(std::move(job), [this] { ++completion_count; });
  }

  bool WaitForCompletions(int count) {
    return RunUntil(loop, [&] { return completion_count == count; });
  }

  EventLoop loop;
  LeaseGuard lease_guard;
  ThreadPoolStorage storage{loop, &lease_guard};
  int completion_count = 0;
};

TEST_F(ThreadPoolStorageTest, RunsEveryJobOnce) {
  constexpr int kJobCount = 20'000;
  std::vector<int> run_counts(kJobCount);
  for (int index = 0; index < kJobCount; ++index) {
    Submit([&, index](FileSystem&) { ++run_counts[index]; });
    if (index % 7 == 0) RunFor(loop, 0s);
  }
  ASSERT_TRUE(WaitForCompletions(kJobCount));
  EXPECT_EQ(std::ranges::count(run_counts, 1), kJobCount);
}

TEST_F(ThreadPoolStorageTest, RunsEveryJobOnceWhileItsDispatchLoopChanges) {
  constexpr int kJobCount = 5000;
  EventLoop dispatch_loop;
  std::jthread thread([&] { dispatch_loop.Run(); });
  std::vector<int> run_counts(kJobCount);
  for (int index = 0; index < kJobCount; ++index) {
    storage.SetDispatchLoop(index % 3 == 0 ? nullptr : &dispatch_loop);
    Submit([&, index](FileSystem&) { ++run_counts[index]; });
    if (index % 7 == 0) RunFor(loop, 0s);
  }
  EXPECT_TRUE(WaitForCompletions(kJobCount));
  dispatch_loop.Stop();
  EXPECT_EQ(std::ranges::count(run_counts, 1), kJobCount);
}

TEST_F(ThreadPoolStorageTest, BlockedJobsDelayNoOther) {
  constexpr int kBlockedJobCount = 100;
  std::promise<void> release;
  const std::shared_future<void> released = release.get_future();
  for (int index = 0; index < kBlockedJobCount; ++index) {
    Submit([released](FileSystem&) { released.wait(); });
  }
  Submit([](FileSystem&) {});
  EXPECT_TRUE(WaitForCompletions(1));
  release.set_value();
  EXPECT_TRUE(WaitForCompletions(kBlockedJobCount + 1));
}

TEST_F(ThreadPoolStorageTest, BlockedFileDelaysNoNeighboringInodeOfAnotherVolume) {
  std::promise<void> release;
  const std::shared_future<void> released = release.get_future();
  const auto run_job = [this](JobKey key, Storage::Job job) -> Task<> {
    co_await storage.Run(key, std::move(job));
    ++completion_count;
  };
  TaskScope tasks;
  constexpr int kBlockedJobCount = Storage::kMaxJobsPerFile;
  for (int index = 0; index < kBlockedJobCount; ++index)
    tasks.Spawn(run_job(MakeFileJobKey(2, 100), [released](FileSystem&) { released.wait(); }));
  tasks.Spawn(run_job(MakeFileJobKey(1, 101), [](FileSystem&) {}));
  EXPECT_TRUE(WaitForCompletions(1));
  release.set_value();
  EXPECT_TRUE(WaitForCompletions(kBlockedJobCount + 1));
}

void RunSlowCalls(FileSystem& file_system) {
  file_system.RunConcurrently(2,
                              [](FileSystem&, std::size_t) { std::this_thread::sleep_for(1ms); });
}

TEST_F(ThreadPoolStorageTest, CallsOverlapOnceOneWasSlow) {
  Submit([](FileSystem& file_system) {
    RunSlowCalls(file_system);
    constexpr int kCallCount = 12;
    std::latch arrivals(kCallCount);
    file_system.RunConcurrently(kCallCount,
                                [&](FileSystem&, std::size_t) { arrivals.arrive_and_wait(); });
  });
  EXPECT_TRUE(WaitForCompletions(1));
}

TEST_F(ThreadPoolStorageTest, ConcurrentCallsStartWithTheDaemonsCredentials) {
  Submit([](FileSystem& file_system) {
    const auto swap_user = [](FileSystem& own) {
      const std::uint32_t uid = own.GetUserId();
      own.SetCredentials(Credentials{1001, 1001});
      return uid;
    };
    swap_user(file_system);
    EXPECT_EQ(CallConcurrently(file_system, swap_user, swap_user),
              std::tuple(geteuid(), geteuid()));
    EXPECT_EQ(file_system.GetUserId(), geteuid());
  });
  EXPECT_TRUE(WaitForCompletions(1));
}

TEST_F(ThreadPoolStorageTest, BlockedConcurrentCallsTakeNoOtherJobsThread) {
  ThreadPoolStorage pool(loop, nullptr, /*max_thread_count=*/16);
  std::promise<void> release;
  const std::shared_future<void> released = release.get_future();
  std::atomic<int> blocked_count = 0;
  const auto block_calls = [&](FileSystem& file_system) {
    RunSlowCalls(file_system);
    file_system.RunConcurrently(100, [&](FileSystem&, std::size_t) {
      ++blocked_count;
      released.wait();
    });
  };
  for (int index = 0; index < 15; ++index) pool.Submit(block_calls, [this] { ++completion_count; });
  EXPECT_TRUE(RunUntil(loop, [&] { return blocked_count >= 15; }));
  pool.Submit(RunSlowCalls, [this] { ++completion_count; });
  EXPECT_TRUE(WaitForCompletions(1));
  release.set_value();
  EXPECT_TRUE(WaitForCompletions(16));
  EXPECT_EQ(blocked_count, 1500);
}

TEST_F(ThreadPoolStorageTest, ShortJobsPrecedeQueuedLongOnes) {
  ThreadPoolStorage one_thread(loop, nullptr, /*max_thread_count=*/1);
  std::string order;
  const auto count_completion = [this] { ++completion_count; };
  one_thread.Submit([&](FileSystem&) { order += 'L'; }, count_completion);
  one_thread.SubmitShort([&](FileSystem&) { order += '1'; }, count_completion);
  one_thread.SubmitShort([&](FileSystem&) { order += '2'; }, count_completion);
  ASSERT_TRUE(WaitForCompletions(3));
  EXPECT_EQ(order, "12L");
}

TEST_F(ThreadPoolStorageTest, EveryJobStartsWithTheCredentialsOfTheDaemon) {
  for (int count = 1; count <= 10; ++count) {
    Submit([](FileSystem& file_system) {
      EXPECT_EQ(file_system.GetUserId(), geteuid());
      file_system.SetCredentials(Credentials{1234, 1234});
    });
    ASSERT_TRUE(WaitForCompletions(count));
  }
}

TEST_F(ThreadPoolStorageTest, OnlyModifyingCallsWaitForTheLease) {
  const TemporaryDirectory directory;
  lease_guard.ExtendTo(loop.GetTime());
  std::atomic<bool> has_read = false;
  Submit([&](FileSystem& file_system) {
    const ScopedDescriptor root(file_system, file_system.OpenRoot(directory.GetPath()).value());
    has_read = file_system.ListDirectory(*root).has_value();
    EXPECT_TRUE(file_system.CreateDirectory(*root, "new", 0700));
  });
  EXPECT_TRUE(RunUntil(loop, [&] { return has_read.load(); }));
  RunFor(loop, 50ms);
  EXPECT_TRUE(RunUntil(loop, [&] { return !lease_guard.HasWriteInFlight(); }));
  EXPECT_FALSE(exists(directory.GetPath() / "new"));

  lease_guard.ExtendTo(Time::max());
  ASSERT_TRUE(WaitForCompletions(1));
  EXPECT_TRUE(exists(directory.GetPath() / "new"));
}

TEST(LeaseGuardTest, ReportsAWriteUntilItReturns) {
  LeaseGuard lease_guard;
  lease_guard.ExtendTo(Time::max());
  EXPECT_TRUE(lease_guard.RunWrite([&] { return lease_guard.HasWriteInFlight(); }));
  EXPECT_FALSE(lease_guard.HasWriteInFlight());
}

}  // namespace
}  // namespace godwit::platform
