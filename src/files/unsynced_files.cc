#include "files/unsynced_files.h"

#include <algorithm>

namespace godwit::files {
namespace {

// A node that takes longer gets the message before any later one from this node.
constexpr Duration kAcknowledgementTimeout = 100ms;

}  // namespace

Task<> UnsyncedFiles::AddFile(records::RecordKey file) {
  proto::FilesMessage message;
  message.mutable_unsynced_file()->set_file_system_id(file.file_system_id);
  message.mutable_unsynced_file()->set_inode(file.inode);
  co_await poll_.AskMembers([&](NodeId) { return message; }, kAcknowledgementTimeout);
}

bool UnsyncedFiles::HasFile(records::RecordKey file) {
  RemoveExpiredFiles();
  return environment_.scheduler.GetTime() < all_files_expiry_ || counts_.contains(file);
}

void UnsyncedFiles::HandleView() {
  const Time now = environment_.scheduler.GetTime();
  const auto is_live = [this](Member member) { return poll_.IsLive(member); };
  if (!poll_.GetView().evicted.empty() || !std::ranges::all_of(live_members_, is_live))
    all_files_expiry_ = now + kWritebackTime;
  RemoveExpiredFiles();
  const Time expiry = std::max(all_files_expiry_, expiries_.empty() ? now : expiries_.back().first);
  for (const Member member : poll_.GetView().members) {
    if (expiry <= now || std::ranges::count(live_members_, member) != 0) continue;
    proto::FilesMessage message;
    message.set_unsynced_duration((expiry - now).count());
    poll_.SendMessage(member.id, std::move(message));
  }
  live_members_ = poll_.GetLiveMembers();
}

void UnsyncedFiles::HandleMessage(NodeId sender, const proto::FilesMessage& message) {
  const Time now = environment_.scheduler.GetTime();
  if (message.has_unsynced_duration()) {
    all_files_expiry_ = std::max(all_files_expiry_, now + Duration(message.unsynced_duration()));
    return;
  }
  RemoveExpiredFiles();
  const records::RecordKey file = records::MakeFileKey(message.unsynced_file().file_system_id(),
                                                       message.unsynced_file().inode());
  ++counts_[file];
  expiries_.emplace_back(now + kWritebackTime, file);
  poll_.SendResponse(sender, message.request_id(), {});
}

void UnsyncedFiles::RemoveExpiredFiles() {
  const Time now = environment_.scheduler.GetTime();
  for (; !expiries_.empty() && expiries_.front().first <= now; expiries_.pop_front()) {
    const auto entry = counts_.find(expiries_.front().second);
    if (--entry->second == 0) counts_.erase(entry);
  }
}

}  // namespace godwit::files
