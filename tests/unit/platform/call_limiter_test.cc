#include "platform/storage/call_limiter.h"

#include <atomic>
#include <future>
#include <thread>

#include <gtest/gtest.h>

#include "base/time.h"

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

TEST_F(CallLimiterTest, BlockedFileHasOneCallInFlightAndDelaysNoOtherFile) {
  for (int index = 0; index < 20; ++index) StartFileCall(1);
  ExpectStartedCount(1);
  EXPECT_EQ(limiter.RunFileCall({.inode = 2}, [] { return 7; }), 7);
  EndBlockedCalls();
  EXPECT_EQ(started_count, 20);
}

TEST_F(CallLimiterTest, BlockedFilesLeavePermitsForOtherCalls) {
  for (int inode = 0; inode < 20; ++inode) StartFileCall(inode);
  ExpectStartedCount(CallLimiter::kMaxFileCallCount);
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

}  // namespace
}  // namespace godwit::platform
