#include "files/io/transfer_monitor.h"

namespace godwit::files {

TransferMonitor::Transfer::Transfer(TransferMonitor& monitor, records::RecordKey file,
                                    records::ScopedLock* revocable_reservation)
    : monitor_(monitor), file_(file), revocable_reservation_(revocable_reservation) {
  monitor_.new_transfers_.push_back(*this);
  if (!monitor_.timer_.IsPending()) monitor_.ScheduleCheck();
}

TransferMonitor::Transfer::~Transfer() {
  if (!is_blocked_) return;
  const auto entry = monitor_.blocked_files_.find(file_);
  if (--entry->second.transfer_count > 0) return;
  entry->second.completion.NotifyAll();
  monitor_.blocked_files_.erase(entry);
}

void TransferMonitor::ScheduleCheck() {
  timer_.Start(kCheckInterval, [this] { CheckTransfers(); });
}

void TransferMonitor::CheckTransfers() {
  old_transfers_.clear_and_dispose([this](Transfer* transfer) {
    environment_.counters.Increment("files.blocked_transfers");
    transfer->is_blocked_ = true;
    ++blocked_files_.try_emplace(transfer->file_, environment_.scheduler)
          .first->second.transfer_count;
    if (transfer->IsReservationRevoked()) *transfer->revocable_reservation_ = {};
  });
  old_transfers_.swap(new_transfers_);
  if (!old_transfers_.empty()) ScheduleCheck();
}

}  // namespace godwit::files
