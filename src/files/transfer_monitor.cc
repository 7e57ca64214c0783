#include "files/transfer_monitor.h"

namespace godwit::files {

TransferMonitor::Transfer::Transfer(TransferMonitor& monitor, records::RecordKey file,
                                    records::ScopedLock* revocable_reservation)
    : monitor_(monitor), file_(file), revocable_reservation_(revocable_reservation) {
  ++monitor_.files_.try_emplace(file_, monitor_.environment_.scheduler)
        .first->second.transfer_count;
  monitor_.new_transfers_.push_back(*this);
  if (!monitor_.timer_.IsPending()) monitor_.ScheduleCheck();
}

TransferMonitor::Transfer::~Transfer() {
  const auto entry = monitor_.files_.find(file_);
  File& file = entry->second;
  if (is_blocked_) --file.blocked_count;
  if (file.blocked_count == 0) file.completion.NotifyAll();
  file.turn.NotifyOne();
  if (--file.transfer_count == 0) monitor_.files_.erase(entry);
}

void TransferMonitor::ScheduleCheck() {
  timer_.Start(kCheckInterval, [this] { CheckTransfers(); });
}

void TransferMonitor::CheckTransfers() {
  old_transfers_.clear_and_dispose([this](Transfer* transfer) {
    environment_.counters.Increment("files.blocked_transfers");
    transfer->is_blocked_ = true;
    ++files_.at(transfer->file_).blocked_count;
    if (transfer->IsReservationRevoked()) *transfer->revocable_reservation_ = {};
  });
  old_transfers_.swap(new_transfers_);
  if (!old_transfers_.empty()) ScheduleCheck();
}

}  // namespace godwit::files
