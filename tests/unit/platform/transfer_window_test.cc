#include "platform/storage/transfer_window.h"

#include <atomic>
#include <thread>
#include <vector>

#include <gtest/gtest.h>

namespace godwit::platform {
namespace {

constexpr std::size_t kMebibyte = std::size_t{1} << 20;
constexpr std::size_t kTransferCount = 100;

// Each transfer has 1 MiB, and runs until the test lets it end.
class TransferWindowTest : public testing::Test {
 protected:
  ~TransferWindowTest() override { EndTransfers(); }

  void StartTransfers() {
    while (threads_.size() < kTransferCount) {
      threads_.emplace_back([this] {
        window.RunTransfer(kMebibyte, [this] {
          ++running_count_;
          can_end_.wait(false);
          return --running_count_;
        });
      });
    }
  }

  void EndTransfers() {
    can_end_ = true;
    can_end_.notify_all();
    threads_.clear();
    can_end_ = false;
  }

  std::size_t CountRunningTransfers() {
    while (running_count_ + window.GetWaiterCount() != kTransferCount) std::this_thread::yield();
    return kTransferCount - window.GetWaiterCount();
  }

  TransferWindow window;

 private:
  std::atomic<std::size_t> running_count_ = 0;
  std::atomic<bool> can_end_ = false;
  std::vector<std::jthread> threads_;
};

TEST_F(TransferWindowTest, BurstAfterIdleRenewalsGetsTheInitialSize) {
  for (int index = 0; index < 10; ++index) window.HandleRenewal(1ms);
  StartTransfers();
  EXPECT_EQ(CountRunningTransfers(), TransferWindow::kInitialSize / kMebibyte);
}

TEST_F(TransferWindowTest, GrowsPastBlockedTransfersWhileRenewalsKeepTheirDuration) {
  window.HandleRenewal(200ms);
  StartTransfers();
  for (const std::size_t expected_count : {16, 32, 80, 100}) {
    EXPECT_EQ(CountRunningTransfers(), expected_count);
    window.HandleRenewal(210ms);
  }
}

TEST_F(TransferWindowTest, ShrinksToItsMinimumWhileTransfersDelayRenewals) {
  window.HandleRenewal(1ms);
  for (const std::size_t expected_count : {16, 8, 4, 2, 2}) {
    StartTransfers();
    EXPECT_EQ(CountRunningTransfers(), expected_count);
    window.HandleRenewal(500ms);
    EndTransfers();
  }
}

TEST_F(TransferWindowTest, BlockedTransfersLeaveTheMinimumToOthersWhileRenewalsAreSlow) {
  window.HandleRenewal(1ms);
  StartTransfers();
  for (const std::size_t expected_count : {16, 16, 20, 20, 22, 22, 24}) {
    EXPECT_EQ(CountRunningTransfers(), expected_count);
    window.HandleRenewal(1s);
  }
}

TEST_F(TransferWindowTest, GrowsAgainIfRenewalsStaySlowAtItsMinimum) {
  window.HandleRenewal(1ms);
  for (const std::size_t expected_count : {16, 8, 4, 2, 2, 4, 8, 16, 32}) {
    StartTransfers();
    EXPECT_EQ(CountRunningTransfers(), expected_count);
    window.HandleRenewal(200ms);
    EndTransfers();
  }
}

}  // namespace
}  // namespace godwit::platform
