#include "platform/storage/thread_pool_storage.h"

#include <future>

#include <gtest/gtest.h>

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
