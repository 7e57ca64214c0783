#include "files/io/lost_writes.h"

#include "files/handles/handle_table.h"
#include "records/leases/lease_table.h"

namespace godwit::files {
namespace {

proto::FilesMessage MakeMessage(records::RecordKey file, Status status, bool fails_writers) {
  proto::FilesMessage message;
  proto::FilesMessage::WriteLoss& loss = *message.mutable_write_loss();
  loss.set_file_system_id(file.file_system_id);
  loss.set_inode(file.inode);
  loss.set_status(ToInteger(status));
  loss.set_fails_writers(fails_writers);
  return message;
}

}  // namespace

bool IsMountError(std::errc error) {
  const int code = ToInteger(error);
  return code == ENOTCONN || code == ECONNABORTED || code == ESHUTDOWN || code == ESTALE;
}

Task<> LostWrites::ReportLoss(Handle& handle, std::errc error) {
  if (handle.sync_status == Status::kSuccess) {
    environment_.counters.Increment("files.sync_failures");
    environment_.logger.error("sync of path={:?} failed: {}",
                              GetCandidatePaths(handle, nullptr).front(),
                              std::make_error_code(error).message());
  }
  AddHandle(handle, ToStatus(error));
  co_await ReportLoss(GetFileKey(handle), error);
}

Task<> LostWrites::ReportLoss(records::RecordKey file, std::errc error) {
  const Status status = ToStatus(error);
  fail_writers_(file, status);
  if (IsMountError(error) && !local_files_.contains(file)) co_return;
  co_await poll_.AskMembers([&](NodeId) { return MakeMessage(file, status, !IsMountError(error)); },
                            std::nullopt, /*needs_lease=*/true);
  if (!local_files_.contains(file)) PublishStatus(file, Status::kSuccess);
}

records::ScopedLock LostWrites::TrackCall(records::RecordKey file) {
  const auto position = tracked_calls_.emplace(file, tracked_call_count_++).first;
  return records::ScopedLock([this, position] {
    tracked_calls_.erase(position);
    call_completion_.NotifyAll();
  });
}

Task<> LostWrites::WaitForTrackedCalls(records::RecordKey file) {
  const std::uint64_t end_number = tracked_call_count_;
  while (tracked_calls_.lower_bound({file, 0}) != tracked_calls_.lower_bound({file, end_number}))
    co_await call_completion_.Wait();
}

void LostWrites::AddHandle(Handle& handle, Status status) {
  if (handle.sync_status == Status::kSuccess) handle.sync_status = status;
  // A durable handle that is restored after this node's death would not know of the loss.
  locks_.GetLeases().CheckBackups();
  const auto [entry, is_new] = local_files_.try_emplace(GetFileKey(handle), LocalFile{status});
  entry->second.handles.insert(&handle);
  if (is_new) PublishStatus(entry->first, status);
}

void LostWrites::RemoveHandle(const Handle& handle) {
  if (handle.sync_status == Status::kSuccess) return;
  const auto entry = local_files_.find(GetFileKey(handle));
  if (entry == local_files_.end()) return;
  entry->second.handles.erase(&handle);
  if (!entry->second.handles.empty()) return;
  PublishStatus(entry->first, Status::kSuccess);
  local_files_.erase(entry);
}

Status LostWrites::GetStatus(records::RecordKey file) const {
  if (const auto entry = local_files_.find(file); entry != local_files_.end())
    return entry->second.status;
  const auto entry = remote_files_.lower_bound({file, Member{}});
  return entry != remote_files_.end() && entry->first.first == file ? entry->second
                                                                    : Status::kSuccess;
}

void LostWrites::HandleView() {
  std::erase_if(remote_files_,
                [this](const auto& entry) { return !poll_.IsLive(entry.first.second); });
  // For a member that has just joined.
  for (const auto& [file, local_file] : local_files_) PublishStatus(file, local_file.status);
}

void LostWrites::HandleMessage(NodeId sender, const proto::FilesMessage& message) {
  poll_.SendResponse(sender, message.request_id(), {});
  const auto& members = poll_.GetLiveMembers();
  const auto member = std::ranges::find(members, sender, &Member::id);
  if (sender == environment_.self.id || member == members.end()) return;
  const proto::FilesMessage::WriteLoss& loss = message.write_loss();
  const records::RecordKey file = records::MakeFileKey(loss.file_system_id(), loss.inode());
  const Status status{loss.status()};
  if (status == Status::kSuccess) {
    remote_files_.erase({file, *member});
    return;
  }
  remote_files_[{file, *member}] = status;
  if (loss.fails_writers()) fail_writers_(file, status);
}

void LostWrites::PublishStatus(records::RecordKey file, Status status) {
  for (const Member member : poll_.GetView().members) {
    poll_.SendMessage(member.id, MakeMessage(file, status, false));
  }
}

}  // namespace godwit::files
