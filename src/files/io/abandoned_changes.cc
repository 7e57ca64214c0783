#include "files/io/abandoned_changes.h"

#include "effects/interruption.h"

namespace godwit::files {
namespace {

constexpr Duration kAbsencePollInterval = 50ms;

SessionId GetSession(const Handle& handle) {
  return records::LockService::GetSession(*handle.claim);
}

}  // namespace

AbandonedChanges::Change::Change(AbandonedChanges& owner, const Handle& handle, Phase phase)
    : owner_(owner), file_(GetFileKey(handle)), session_(GetSession(handle)), phase_(phase) {
  owner_.changes_.push_back(*this);
  SetAnnounced(phase != Phase::kDeletion && owner_.sessions_.contains(session_));
}

void AbandonedChanges::Change::SetAnnounced(bool is_announced) {
  if (std::exchange(is_announced_, is_announced) == is_announced) return;
  const Announcement announcement{file_, phase_ == Phase::kDeletion};
  std::multiset<SessionId>& sessions = owner_.local_announcements_[announcement];
  if (is_announced) {
    if (sessions.empty()) owner_.PublishState(announcement, true);
    sessions.insert(session_);
    return;
  }
  sessions.erase(sessions.find(session_));
  owner_.completion_.NotifyAll();
  if (!sessions.empty()) return;
  owner_.local_announcements_.erase(announcement);
  owner_.PublishState(announcement, false);
}

void AbandonedChanges::AnnounceChanges(SessionId session) {
  const bool has_timed_out = HasTimedOut(session);
  for (Change& change : changes_) {
    if (change.session_ == session && change.phase_ != Change::Phase::kDeletion)
      change.SetAnnounced(!has_timed_out || change.phase_ == Change::Phase::kStorageJob);
  }
}

void AbandonedChanges::AnnounceDeletions(SessionId session) {
  for (Change& change : changes_) {
    if (change.session_ == session && change.phase_ == Change::Phase::kDeletion)
      change.SetAnnounced(true);
  }
}

Task<> AbandonedChanges::AnnounceAllChanges() {
  constexpr Duration kDeliveryTime = 50ms;
  is_exiting_ = true;
  for (Change& change : changes_) {
    if (change.phase_ != Change::Phase::kDeletion) change.SetAnnounced(true);
  }
  if (!local_announcements_.empty()) co_await SleepFor(environment_.scheduler, kDeliveryTime);
}

records::ScopedLock AbandonedChanges::AbandonSession(SessionId session) {
  const auto entry = sessions_.try_emplace(session, environment_.scheduler).first;
  if (entry->second.reference_count++ == 0) {
    entry->second.write_timer.Start(kWriteTimeout, [this, session] {
      AnnounceChanges(session);
      completion_.NotifyAll();
    });
    AnnounceChanges(session);
  }
  return records::ScopedLock([this, entry] {
    if (--entry->second.reference_count == 0) sessions_.erase(entry);
  });
}

bool AbandonedChanges::HasTimedOut(const Handle& handle) const {
  return HasTimedOut(GetSession(handle));
}

bool AbandonedChanges::HasTimedOut(SessionId session) const {
  const auto entry = sessions_.find(session);
  return entry != sessions_.end() && !entry->second.write_timer.IsPending();
}

bool AbandonedChanges::HasConflict(Announcement announcement, SessionId session) const {
  if (is_exiting_ && !announcement.is_deletion) return true;
  const auto remote = remote_announcements_.lower_bound({announcement, Member{}});
  if (remote != remote_announcements_.end() && remote->first == announcement) return true;
  const auto local = local_announcements_.find(announcement);
  return local != local_announcements_.end() && local->second.count(session) < local->second.size();
}

void AbandonedChanges::AddSuccessor(SessionId session, std::vector<Member> silent_members) {
  const std::vector<Member>& evicted = poll_.GetView().evicted;
  silent_members.insert(silent_members.end(), evicted.begin(), evicted.end());
  for (const Member member : silent_members) AddSilentMember(session, member);
}

void AbandonedChanges::AnnounceStorageJobs() {
  for (Change& change : changes_) {
    if (change.phase_ == Change::Phase::kStorageJob) change.SetAnnounced(true);
  }
}

void AbandonedChanges::AddSuccessorOfNode(SessionId session, NodeId node) {
  if (node == environment_.self.id) return AnnounceStorageJobs();
  for (const Member member : poll_.GetLiveMembers()) {
    if (member.id == node) AddSilentMember(session, member);
  }
}

void AbandonedChanges::AddSilentMember(SessionId session, Member member) {
  successors_[session].push_back(member);
  if (poll_.GetView().HasMember(member)) tasks_.Spawn(ProbeMember(session, member));
}

// A member can be present through third nodes, so only its response proves that its announcements
// have arrived. The probe is an empty announcement with a request_id.
Task<> AbandonedChanges::ProbeMember(SessionId session, Member member) {
  proto::FilesMessage probe;
  probe.mutable_abandoned_change();
  co_await poll_.AskMember(member.id, std::move(probe));
  if (const auto entry = successors_.find(session); entry != successors_.end())
    std::erase(entry->second, member);
}

bool AbandonedChanges::HasAbsentWriter(records::RecordKey file, SessionId session) {
  const auto entry = successors_.find(session);
  if (entry == successors_.end()) return false;
  bool has_writer = false;
  std::erase_if(entry->second, [&](Member member) {
    const auto may_write =
        poll_.IsLive(member) ? may_absent_node_write_(member.id, file) : std::nullopt;
    has_writer |= may_write.value_or(false);
    return !may_write.has_value();
  });
  return has_writer;
}

Task<Status> AbandonedChanges::BeginRequest(const Handle& handle, std::optional<Change>& change) {
  const records::RecordKey file = GetFileKey(handle);
  const SessionId session = GetSession(handle);
  if (HasConflict({file}, session) || HasAbsentWriter(file, session)) {
    if (const Status status = co_await WaitForChanges({file}, session); status != Status::kSuccess)
      co_return status;
  }
  if (HasTimedOut(session)) co_return Status::kCancelled;
  change.emplace(*this, handle, Change::Phase::kRequest);
  co_return Status::kSuccess;
}

bool AbandonedChanges::HasDeletion(const Handle& handle) const {
  return HasConflict({GetFileKey(handle), /*is_deletion=*/true}, GetSession(handle));
}

Task<Status> AbandonedChanges::WaitForDeletions(const Handle& handle) {
  return WaitForChanges({GetFileKey(handle), /*is_deletion=*/true}, GetSession(handle));
}

Task<Status> AbandonedChanges::WaitForChanges(Announcement announcement, SessionId session) {
  environment_.counters.Increment("files.abandoned_change_waits");
  // A stop of this node would otherwise wait too, and then end the session with its locks.
  Interruption* const inherited = co_await GetInterruption();
  std::optional<Interruption> interruption;
  if (inherited != nullptr) {
    interruption.emplace(inherited->scheduler, inherited->abandoned_tasks, [inherited] {
      return inherited->is_requested() || (inherited->is_moving && inherited->is_moving());
    });
  }
  if (!co_await AwaitInterruptibly(WaitWhileConflicting(announcement, session))
           .WithInterruption(interruption ? &*interruption : nullptr) ||
      HasWithdrawnPredecessor(inherited)) {
    co_return Status::kWithdrawn;
  }
  co_return HasTimedOut(session) ? Status::kCancelled : Status::kSuccess;
}

Task<> AbandonedChanges::WaitWhileConflicting(Announcement announcement, SessionId session) {
  while (HasAbsentWriter(announcement.file, session) && !HasTimedOut(session))
    co_await SleepFor(environment_.scheduler, kAbsencePollInterval);
  while (HasConflict(announcement, session) && !HasTimedOut(session)) co_await completion_.Wait();
}

void AbandonedChanges::HandleView() {
  std::erase_if(remote_announcements_,
                [this](const auto& entry) { return !poll_.IsLive(entry.second); });
  completion_.NotifyAll();
  // For a member that has just joined.
  for (const auto& [announcement, sessions] : local_announcements_)
    PublishState(announcement, true);
}

void AbandonedChanges::HandleMessage(NodeId sender, const proto::FilesMessage& message) {
  if (message.request_id() != 0) {
    AnnounceStorageJobs();
    return poll_.SendResponse(sender, message.request_id(), {});
  }
  const auto& members = poll_.GetLiveMembers();
  const auto member = std::ranges::find(members, sender, &Member::id);
  if (member == members.end()) return;
  const proto::FilesMessage::AbandonedChange& change = message.abandoned_change();
  const Announcement announcement{records::MakeFileKey(change.file_system_id(), change.inode()),
                                  change.is_deletion()};
  if (change.is_in_progress()) {
    remote_announcements_.emplace(announcement, *member);
  } else {
    remote_announcements_.erase({announcement, *member});
    completion_.NotifyAll();
  }
}

void AbandonedChanges::PublishState(Announcement announcement, bool is_in_progress) {
  proto::FilesMessage message;
  proto::FilesMessage::AbandonedChange& change = *message.mutable_abandoned_change();
  change.set_file_system_id(announcement.file.file_system_id);
  change.set_inode(announcement.file.inode);
  change.set_is_deletion(announcement.is_deletion);
  change.set_is_in_progress(is_in_progress);
  for (const Member member : poll_.GetView().members) {
    if (member.id != environment_.self.id) poll_.SendMessage(member.id, message);
  }
}

}  // namespace godwit::files
