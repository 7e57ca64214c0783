#pragma once

#include <map>

#include <boost/intrusive/list.hpp>

#include "effects/environment.h"
#include "effects/wait_queue.h"
#include "records/lock_service.h"

namespace godwit::files {

// Detects the reads and writes that the storage blocks, so that they delay as few locks and occupy
// as few threads as possible. See journal/blocked-storage-calls.md.
class TransferMonitor {
 public:
  // A transfer is blocked once it has lasted for one to two intervals.
  static constexpr Duration kCheckInterval = 1s;

  // Of one file. Until a transfer counts as blocked, a client can start thousands more, which would
  // otherwise take every storage thread.
  static constexpr std::size_t kMaxRunningCount = 32;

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

    // If the new transfer must wait, the caller awaits WaitForTurn at once.
    bool MustWait() const { return monitor_.files_.at(file_).transfer_count > kMaxRunningCount; }
    WaitQueue::Awaiter WaitForTurn() { return monitor_.files_.at(file_).turn.Wait(); }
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

  bool HasBlockedTransfer(records::RecordKey file) const {
    const auto entry = files_.find(file);
    return entry != files_.end() && entry->second.blocked_count > 0;
  }
  // Requires: HasBlockedTransfer(file).
  WaitQueue::Awaiter WaitForBlockedTransfers(records::RecordKey file) {
    return files_.at(file).completion.Wait();
  }

 private:
  using TransferList =
      boost::intrusive::list<Transfer, boost::intrusive::constant_time_size<false>>;

  // A file with transfers.
  struct File {
    explicit File(Scheduler& scheduler) : turn(scheduler), completion(scheduler) {}

    std::size_t transfer_count = 0;
    std::size_t blocked_count = 0;
    WaitQueue turn;
    WaitQueue completion;  // Of the blocked transfers.
  };

  void ScheduleCheck();
  void CheckTransfers();

  Environment environment_;
  TransferList new_transfers_;  // Started since the last check.
  TransferList old_transfers_;  // Blocked at the next check.
  std::map<records::RecordKey, File> files_;
  Timer timer_;
};

}  // namespace godwit::files
