#include "files/handles/delayed_deletions.h"

namespace godwit::files {

DelayedDeletions::Deletion::Deletion(DelayedDeletions& owner, const Handle& handle)
    : owner_(owner),
      file_(GetFileKey(handle)),
      session_(records::LockService::GetSession(*handle.claim)) {
  owner_.deletions_.push_back(*this);
}

DelayedDeletions::Deletion::~Deletion() {
  if (!is_announced_ || --owner_.announced_counts_.at(file_) > 0) return;
  owner_.announced_counts_.erase(file_);
  owner_.PublishState(file_);
  owner_.completion_.NotifyAll();
}

void DelayedDeletions::AnnounceDeletions(SessionId session) {
  for (Deletion& deletion : deletions_) {
    if (deletion.session_ != session || std::exchange(deletion.is_announced_, true)) continue;
    if (++announced_counts_[deletion.file_] == 1) PublishState(deletion.file_);
  }
}

bool DelayedDeletions::HasDeletion(records::RecordKey file) const {
  const auto remote = remote_announcements_.lower_bound({file, Member{}});
  return announced_counts_.contains(file) ||
         (remote != remote_announcements_.end() && remote->first == file);
}

Task<> DelayedDeletions::WaitForDeletions(records::RecordKey file) {
  while (HasDeletion(file)) co_await completion_.Wait();
}

void DelayedDeletions::HandleView() {
  std::erase_if(remote_announcements_,
                [this](const auto& entry) { return !poll_.IsLive(entry.second); });
  completion_.NotifyAll();
  // For a member that has just joined.
  for (const auto& [file, count] : announced_counts_) PublishState(file);
}

void DelayedDeletions::HandleMessage(NodeId sender,
                                     const proto::FilesMessage::DelayedDeletion& message) {
  const auto& members = poll_.GetLiveMembers();
  const auto member = std::ranges::find(members, sender, &Member::id);
  if (member == members.end()) return;
  const records::RecordKey file = records::MakeFileKey(message.file_system_id(), message.inode());
  if (message.is_in_progress()) {
    remote_announcements_.emplace(file, *member);
  } else {
    remote_announcements_.erase({file, *member});
    completion_.NotifyAll();
  }
}

void DelayedDeletions::PublishState(records::RecordKey file) {
  proto::FilesMessage message;
  auto& deletion = *message.mutable_delayed_deletion();
  deletion.set_file_system_id(file.file_system_id);
  deletion.set_inode(file.inode);
  deletion.set_is_in_progress(announced_counts_.contains(file));
  for (const Member member : poll_.GetView().members) {
    if (member.id != self_) poll_.SendMessage(member.id, message);
  }
}

}  // namespace godwit::files
