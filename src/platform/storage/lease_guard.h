#pragma once

#include <atomic>
#include <condition_variable>
#include <mutex>

#include "base/time.h"
#include "platform/storage/transfer_window.h"
#include "platform/storage/unpublished_writes.h"

namespace godwit::platform {

// Keeps storage threads from modifying a share while the node has no lease, and from delaying its
// renewal. Thread-safe.
class LeaseGuard {
 public:
  // Follows each renewal.
  void ExtendTo(Time expiry);
  // Ends the lease; ExtendTo no longer restores it.
  void Revoke() { is_revoked_ = true; }

  // Blocks until the lease is valid, then returns `write()`.
  auto RunWrite(auto write) {
    BeginWrite();
    const auto result = write();
    --write_count_;
    return result;
  }

  // If this returns false after the lease has expired, no write starts until it is extended.
  bool HasWriteInFlight() const { return write_count_ > 0; }

  TransferWindow& GetTransferWindow() { return transfer_window_; }
  UnpublishedWrites& GetUnpublishedWrites() { return unpublished_writes_; }

 private:
  void BeginWrite();
  bool IsValid() const;

  std::atomic<Time> expiry_ = Time::min();
  std::atomic<bool> is_revoked_ = false;
  std::atomic<int> write_count_ = 0;
  std::mutex mutex_;
  std::condition_variable renewal_;
  TransferWindow transfer_window_;
  UnpublishedWrites unpublished_writes_;
};

}  // namespace godwit::platform
