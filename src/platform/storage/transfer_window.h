#pragma once

#include <cstddef>
#include <cstdint>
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
    Usage usage{size};
    BeginTransfer(usage);
    auto result = transfer();
    EndTransfer(usage);
    return result;
  }

  void HandleRenewal(Duration duration);

  std::size_t GetWaiterCount();

 private:
  struct Usage {
    std::size_t size = 0;
    std::uint64_t renewal_count = 0;  // At its admission.
  };

  void BeginTransfer(Usage& usage);
  void EndTransfer(const Usage& usage);
  // These two require that `mutex_` is locked.
  void AddUsage(Usage& usage);
  void AdmitWaiters();

  std::mutex mutex_;  // Guards the members below.
  std::size_t size_ = kInitialSize;
  // It omits the transfers that a whole renewal has overtaken, such as those of a blocked file.
  std::size_t used_size_ = 0;
  std::size_t recent_size_ = 0;  // The part of `used_size_` admitted since the latest renewal.
  std::size_t peak_size_ = 0;    // Of `used_size_`, since the latest renewal.
  std::uint64_t renewal_count_ = 0;
  int min_size_renewal_count_ = 0;  // Since `size_` was last above kMinSize.
  // Of the latest renewal that a smaller window could not have shortened.
  Duration base_renewal_duration_{};
  ThreadQueue waiters_;
  std::deque<Usage*> waiting_usages_;
};

}  // namespace godwit::platform
