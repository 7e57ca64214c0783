#include "records/origin/hand_offs.h"

#include "records/protocol/entry_origin.h"

namespace godwit::records {

bool HandOffs::AddLock(const HandleClaim& handle, HeldLock lock) {
  return locks_.insert({handle.open.id, std::move(lock)}).second;
}

void HandOffs::HandleChange() {
  for (auto& [handle_id, lock] : std::exchange(locks_, {})) ReportHandOff(lock);
  AnnounceCompleteReports();
}

void HandOffs::AnnounceCompleteReports() {
  if (unanswered_report_count_ > 0 || !buckets_.HasAbsentNode()) return;
  for (const NodeId master : buckets_.GetMasters())
    outbox_.GetMessage(master).set_are_hand_offs_recorded(true);
}

void HandOffs::ReportHandOff(const HandleClaim& handle) {
  const auto entry = locks_.find(handle.open.id);
  if (entry != locks_.end()) ReportHandOff(entry->second);
}

void HandOffs::ReportHandOff(HeldLock& lock) {
  if (std::exchange(lock.is_in_record, true)) return;
  wire::Operation operation;
  operation.set_hand_off(ToInteger(lock.id));
  ++unanswered_report_count_;
  // The operation can grant other locks of this node, which moves `lock`.
  router_.Submit(RecordKey(lock.key), std::move(operation), [this](const auto& /*result*/) {
    --unanswered_report_count_;
    AnnounceCompleteReports();
  });
}

void HandOffs::HandleRelease(const HandleClaim& handle, locking::EntryId id) {
  const auto entry = locks_.find(handle.open.id);
  if (entry == locks_.end()) return;
  if (entry->second.id != id) return ReportHandOff(handle);
  const std::vector<locking::EntryId>& successors = entry->second.successors;
  // Another range of this handle, which the record can still have, could block the successor.
  if (!successors.empty() && !handle.ranges && handle.pending_request_count == 0 &&
      !router_.HasUnansweredRelease(handle.file->key, handle.open.id)) {
    EncodeSuccessors(successors, *outbox_.GetMessage(GetOrigin(successors[0])).add_hand_offs());
  }
  ReportHandOff(handle);
  RemoveHandle(handle);
}

}  // namespace godwit::records
