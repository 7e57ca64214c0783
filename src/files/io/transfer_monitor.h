#pragma once

#include <map>

#include <boost/intrusive/list.hpp>

#include "effects/environment.h"
#include "effects/wait_queue.h"
#include "records/lock_service.h"

namespace godwit::files {

// Detects the reads and writes that the storage blocks, so that they delay as few locks as
// possible. See journal/blocked-storage-calls.md.
class TransferMonitor {
 public:
  // A transfer is blocked once it has lasted for one to two intervals.
  static constexpr Duration kCheckInterval = 1s;

  // Exists for the duration of a transfer's storage job.
  class Transfer : public boost::intrusive::list_base_hook<
                       boost::intrusive::link_mode<boost::intrusive::auto_unlink>> {
   public:
    // If the transfer blocks, `revocable_reservation` is released, unless it is null.
    Transfer(TransferMonitor& monitor, records::RecordKey file,
             records::ScopedLock* revocable_reservation);
    Transfer(const Transfer&) = delete;
    Transfer& operator=(const Transfer&) = delete;
    ~Transfer();

    bool IsReservationRevoked() const { return is_blocked_ && revocable_reservation_ != nullptr; }

   private:
    friend TransferMonitor;

    TransferMonitor& monitor_;
    const records::RecordKey file_;
    records::ScopedLock* const revocable_reservation_;
    bool is_blocked_ = false;
  };

  explicit TransferMonitor(Environment environment)
      : environment_(environment), timer_(environment.scheduler) {}

  bool HasBlockedTransfer(records::RecordKey file) const { return blocked_files_.contains(file); }
  Task<> WaitForBlockedTransfers(records::RecordKey file) {
    if (HasBlockedTransfer(file)) co_await blocked_files_.at(file).completion.Wait();
  }

 private:
  using TransferList =
      boost::intrusive::list<Transfer, boost::intrusive::constant_time_size<false>>;

  struct BlockedFile {
    explicit BlockedFile(Scheduler& scheduler) : completion(scheduler) {}

    std::size_t transfer_count = 0;  // The blocked ones.
    WaitQueue completion;
  };

  void ScheduleCheck();
  void CheckTransfers();

  Environment environment_;
  TransferList new_transfers_;  // Started since the last check.
  TransferList old_transfers_;  // Blocked at the next check.
  std::map<records::RecordKey, BlockedFile> blocked_files_;
  Timer timer_;
};

}  // namespace godwit::files
