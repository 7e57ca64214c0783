#pragma once

#include <cstddef>
#include <deque>
#include <mutex>

#include "base/time.h"
#include "platform/runtime/thread_semaphore.h"

namespace godwit::platform {

// Bounds the bytes that a node's reads and writes have queued in its clients of network storage,
// because a lease renewal waits behind them. The renewals' duration controls the size, so that
// neither a long round trip nor a blocked file limits the throughput. Thread-safe.
// See journal/load-and-the-node-lease.md.
class TransferWindow {
 public:
  // All storage threads together queue only 16 MiB of smaller transfers.
  static constexpr std::size_t kMinTransferSize = (std::size_t{16} << 10) + 1;
  static constexpr std::size_t kMinSize = std::size_t{2} << 20;
  static constexpr std::size_t kInitialSize = std::size_t{16} << 20;
  // By which transfers may delay a renewal.
  static constexpr Duration kMaxDelay = 50ms;

  // Waits in FIFO order until the window is not full, then returns `transfer()`.
  auto RunTransfer(std::size_t size, auto transfer) {
    BeginTransfer(size);
    auto result = transfer();
    EndTransfer(size);
    return result;
  }

  void HandleRenewal(Duration duration);

  std::size_t GetWaiterCount();

 private:
  void BeginTransfer(std::size_t size);
  void EndTransfer(std::size_t size);
  // These two require that `mutex_` is locked.
  void AddUsage(std::size_t size);
  void AdmitWaiters();

  std::mutex mutex_;  // Guards the members below.
  std::size_t size_ = kInitialSize;
  std::size_t used_size_ = 0;
  std::size_t peak_size_ = 0;         // Of `used_size_`, since the latest renewal.
  Duration idle_renewal_duration_{};  // Of the latest one that overlapped no transfer.
  ThreadQueue waiters_;
  std::deque<std::size_t> waiter_sizes_;
};

}  // namespace godwit::platform
