#include "platform/storage/call_limiter.h"

#include <algorithm>
#include <atomic>
#include <future>
#include <mutex>
#include <thread>

#include <gtest/gtest.h>

#include "base/time.h"
#include "platform/storage/server_threads.h"

namespace godwit::platform {
namespace {

class CallLimiterTest : public testing::Test {
 protected:
  ~CallLimiterTest() override { EndBlockedCalls(); }

  int BlockCall() {
    ++started_count;
    is_released_.wait(false);
    return 0;
  }

  void ExpectStartedCount(std::size_t expected_count) const {
    while (started_count < expected_count) std::this_thread::yield();
    std::this_thread::sleep_for(20ms);
    EXPECT_EQ(started_count, expected_count);
  }

  void StartFileCall(std::uint64_t inode) {
    threads.emplace_back(
        [this, inode] { limiter.RunFileCall({.inode = inode}, [this] { return BlockCall(); }); });
  }

  void StartFileCalls(std::uint64_t inode, int call_count) {
    for (int index = 0; index < call_count; ++index) StartFileCall(inode);
  }

  void EndBlockedCalls() {
    is_released_ = true;
    is_released_.notify_all();
    threads.clear();
  }

  CallLimiter limiter{/*device=*/0, /*max_deferred_close_count=*/2};
  std::atomic<std::size_t> started_count = 0;
  std::vector<std::jthread> threads;

 private:
  std::atomic<bool> is_released_ = false;
};

TEST_F(CallLimiterTest, FourBlockedFilesHaveSixCallsInFlightAndDelayNoOtherFile) {
  for (int inode = 0; inode < 4; ++inode) StartFileCalls(inode, 20);
  ExpectStartedCount(6);
  EXPECT_EQ(limiter.RunFileCall({.inode = 4}, [] { return 7; }), 7);
  EndBlockedCalls();
  EXPECT_EQ(started_count, 80);
}

TEST_F(CallLimiterTest, BlockedFilesLeaveThreeOfTheServersThreads) {
  for (int inode = 0; inode < 20; ++inode) StartFileCalls(inode, 5);
  ExpectStartedCount(CallLimiter::kDefaultThreadCount - 3);
  limiter.RaiseThreadCount(40);
  ExpectStartedCount(37);
  limiter.RaiseThreadCount(20);
  ExpectStartedCount(37);
}

TEST_F(CallLimiterTest, BlockedFileLeavesAdditionalCallsToOtherFiles) {
  limiter.RaiseThreadCount(66);  // 30 additional calls.
  StartFileCalls(1, 32);
  ExpectStartedCount(16);
  StartFileCalls(2, 32);
  ExpectStartedCount(16 + 11);
}

TEST_F(CallLimiterTest, OnlyAWaitingCallStartsAMeasurement) {
  std::atomic<int> measurement_count = 0;
  CallLimiter measuring(0, 0, "", [&] { return ++measurement_count * 100; });
  // Each call ends only after the next one, so the fourth starts only after a measurement.
  const auto run_nested_calls = [&](int call_count, const auto& self) -> int {
    if (call_count == 0) return measurement_count;
    return measuring.RunFileCall({}, [&] { return self(call_count - 1, self); });
  };
  EXPECT_EQ(run_nested_calls(3, run_nested_calls), 0);
  EXPECT_EQ(run_nested_calls(20, run_nested_calls), 1);
}

TEST_F(CallLimiterTest, DeferredCloseOverlapsNoCallOfItsFile) {
  StartFileCalls(1, 2);
  ExpectStartedCount(2);
  std::size_t count_at_close = 0;
  limiter.RunClose({.inode = 1}, [&] { count_at_close = started_count; });
  StartFileCall(1);
  ExpectStartedCount(2);
  EndBlockedCalls();
  EXPECT_EQ(count_at_close, 2);
  EXPECT_EQ(started_count, 3);
}

TEST_F(CallLimiterTest, OpenIsDeferredBehindAnOldCallOnAnyServer) {
  limiter.RaiseThreadCount(100);
  StartFileCall(1);
  ExpectStartedCount(1);
  while (limiter.TryRunOpen({.inode = 1}, [] {})) std::this_thread::yield();
  EndBlockedCalls();
  EXPECT_TRUE(limiter.TryRunOpen({.inode = 1}, [] {}));
}

TEST_F(CallLimiterTest, ConcurrentCallsAwaitOneDeferredOpen) {
  limiter.DeferOpen(Descriptor{3}, OpenMode::kRead, IoMode::kDirect);
  std::atomic<int> finished_count = 0;
  const auto open = [this](OpenMode, IoMode) {
    BlockCall();
    return SystemResult<>();
  };
  for (int index = 0; index < 3; ++index) {
    threads.emplace_back([&] {
      if (limiter.FinishDeferredOpen(Descriptor{3}, open)) ++finished_count;
    });
  }
  ExpectStartedCount(1);
  EXPECT_EQ(finished_count, 0);
  EndBlockedCalls();
  EXPECT_EQ(started_count, 1);
  EXPECT_EQ(finished_count, 3);
}

TEST_F(CallLimiterTest, BlockedFilesLeavePermitsForOtherCalls) {
  for (int inode = 0; inode < 20; ++inode) StartFileCall(inode);
  ExpectStartedCount(CallLimiter::kDefaultThreadCount / 2);
  for (std::size_t index = 0; index < CallLimiter::kMaxCallCount; ++index) {
    threads.emplace_back([this] { limiter.RunCall([this] { BlockCall(); }); });
  }
  ExpectStartedCount(CallLimiter::kMaxCallCount);
}

TEST_F(CallLimiterTest, DefersBoundedNumberOfClosesBehindBlockedCall) {
  StartFileCall(1);
  ExpectStartedCount(1);
  const auto close_file = [this] { limiter.RunClose({.inode = 1}, [this] { ++started_count; }); };
  close_file();
  close_file();
  const auto third_close = std::async(std::launch::async, close_file);
  EXPECT_EQ(third_close.wait_for(20ms), std::future_status::timeout);
  EXPECT_EQ(started_count, 1);
  EndBlockedCalls();
  third_close.wait();
  EXPECT_EQ(started_count, 4);
}

// Each of 128 callers makes 8 calls in a row. The server takes them in order of arrival.
std::vector<CallInterval> SimulateBurst(std::size_t thread_count, Duration service_time,
                                        Duration overhead) {
  std::vector<CallInterval> calls;
  std::vector<Time> caller_times(kMaxServerThreadCount);
  std::vector<Time> thread_times(thread_count);
  for (std::size_t index = 0; index < 8 * caller_times.size(); ++index) {
    Time& caller_time = caller_times[index % caller_times.size()];
    Time& thread_time = thread_times[index % thread_count];
    thread_time = std::max(thread_time, caller_time) + service_time;
    calls.push_back({caller_time, thread_time + overhead});
    caller_time = calls.back().end_time;
  }
  return calls;
}

TEST(ServerThreadsTest, ResultNeverExceedsTheThreadCount) {
  for (const std::size_t thread_count : {1, 10, 40, 128}) {
    for (const Duration service_time : {1us, 150us, 5000us}) {
      for (const Duration overhead : {0us, 75us}) {
        EXPECT_LE(ComputeMinThreadCount(SimulateBurst(thread_count, service_time, overhead)),
                  thread_count);
      }
    }
  }
}

TEST(ServerThreadsTest, SlowCallsShowMostThreads) {
  EXPECT_GE(ComputeMinThreadCount(SimulateBurst(40, 500us, 30us)), 35);
  EXPECT_GE(ComputeMinThreadCount(SimulateBurst(256, 5ms, 30us)), 120);
}

TEST(ServerThreadsTest, OneFastCallShowsThatTheOthersHaveOnlyWaited) {
  std::vector<CallInterval> calls = SimulateBurst(256, 5ms, 30us);
  calls.push_back({Time(), Time(40us)});
  EXPECT_EQ(ComputeMinThreadCount(calls), 0);
}

TEST(ServerThreadsTest, SlowServerWithFewThreadsGetsNoLongQueue) {
  ThreadSemaphore server_threads(4);
  std::mutex mutex;
  int call_count = 0;
  int peak_call_count = 0;
  const auto add_calls = [&](int count) {
    const std::lock_guard lock(mutex);
    peak_call_count = std::max(peak_call_count, call_count += count);
  };
  const auto run_call = [&] {
    add_calls(1);
    server_threads.RunWithPermit([] { std::this_thread::sleep_for(100ms); });
    add_calls(-1);
    return true;
  };
  EXPECT_NE(MeasureMinThreadCount(run_call), std::nullopt);
  // It is 10, unless the host delays every call by a multiple of its duration.
  EXPECT_LE(peak_call_count, 40);
}

TEST(ServerThreadsTest, FailedCallStartsNoBurst) {
  int call_count = 0;
  EXPECT_EQ(MeasureMinThreadCount([&] { return ++call_count < 0; }), std::nullopt);
  EXPECT_EQ(call_count, 1);
}

}  // namespace
}  // namespace godwit::platform
