#include "namespace/intents/name_recovery.h"

#include <algorithm>

#include "namespace/intents/intent_replayer.h"
#include "namespace/intents/recovery_gate.h"
#include "namespace/transactions/link_names.h"
#include "volumes/member_poll.h"

namespace godwit::files {
namespace {

// After this time, each failure of a step also fails the requests that wait for it. They must not
// pass, because its next attempt could remove what they have saved.
constexpr Duration kMaxBlockingTime = 5s;
// After this time, a rename may be undone if two attempts have failed to complete it, and any node
// restores a deletion.
constexpr Duration kCompletionTimeout = 1s;
constexpr Duration kMinRetryDelay = 10ms;
constexpr Duration kMaxRetryDelay = 1s;

// The delays between the attempts of one step.
class Backoff {
 public:
  explicit Backoff(Scheduler& scheduler)
      : scheduler_(scheduler), start_time_(scheduler.GetTime()) {}

  bool ShouldBlockRequests() const { return GetElapsedTime() < kMaxBlockingTime; }
  Task<> WaitForNextAttempt() const {
    co_await SleepFor(scheduler_, std::clamp(GetElapsedTime() / 2, kMinRetryDelay, kMaxRetryDelay));
  }
  Duration GetElapsedTime() const { return scheduler_.GetTime() - start_time_; }

 private:
  Scheduler& scheduler_;
  Time start_time_;
};

proto::FilesMessage MakePassRequest(const UnfinishedIntent* rename) {
  proto::FilesMessage request;
  proto::FilesMessage::RecoverNames& body = *request.mutable_recover_names();
  if (rename != nullptr) {
    body.set_rename_key(rename->id.key);
    *body.mutable_rename() = rename->content;
  }
  return request;
}

UnfinishedIntent DecodeIntent(const intent_log::Intent& intent, std::optional<NodeId> writer) {
  UnfinishedIntent decoded{.id = intent.id, .writer = writer};
  if (!decoded.content.ParseFromString(intent.payload)) decoded.content.Clear();
  return decoded;
}

}  // namespace

void NameRecovery::HandleView() {
  MemberPoll& poll = services_.poll;
  if (!poll.GetView().HasMember(services_.environment.self)) return;
  const auto is_live = [&poll](Member member) { return poll.IsLive(member); };
  if (live_members_.empty()) tasks_.Spawn(JoinCluster());
  if (live_members_.empty() || !std::ranges::all_of(live_members_, is_live)) StartPass();
  // A new member serves no path before this node has answered its join.
  for (const auto& [key, rename] : interrupted_renames_) {
    for (const Member member : poll.GetView().members) {
      if (rename.writer == services_.environment.self.id &&
          std::ranges::count(live_members_, member) == 0) {
        poll.SendMessage(member.id, MakePassRequest(&rename));
      }
    }
  }
  live_members_ = poll.GetLiveMembers();
}

void NameRecovery::HandleRequest(NodeId sender, const proto::FilesMessage& request) {
  if (request.has_join()) return services_.poll.SendResponse(sender, request.request_id(), {});
  const proto::FilesMessage::RecoverNames& body = request.recover_names();
  if (body.has_rename()) {
    interrupted_renames_[body.rename_key()] = {
        {intent_log::IntentKind::kRename, body.rename_key()}, body.rename(), sender};
  }
  StartPass();
  services_.poll.SendResponse(sender, request.request_id(), {});
}

Task<> NameRecovery::RequestPass(const intent_log::Intent* rename) {
  const UnfinishedIntent* decoded = nullptr;
  if (rename != nullptr) {
    decoded = &(interrupted_renames_[rename->id.key] =
                    DecodeIntent(*rename, services_.environment.self.id));
  }
  co_await services_.poll.AskMembers(MakePassRequest(decoded));
}

// Each member answers after it has handled the view that admits this node, and so has sent its
// interrupted renames, lost writes and delayed deletions.
Task<> NameRecovery::JoinCluster() {
  const RecoveryGate::Step step;
  const records::ScopedLock block = services_.gate.BlockAll(step);
  proto::FilesMessage request;
  request.set_join(true);
  std::ignore = co_await services_.poll.AskMembers([&request](NodeId) { return request; },
                                                   std::nullopt, /*needs_lease=*/true);
}

void NameRecovery::StartPass() {
  tasks_.Spawn(ReplayIntents(++last_pass_id_));
  for (AmbiguousLink& link : services_.link_names.ListAmbiguousLinks())
    tasks_.Spawn(ResolveLink(std::move(link)));
}

// A later pass takes over whatever an earlier one has failed to do.
Task<> NameRecovery::ReplayIntents(std::uint64_t pass_id) {
  RecoveryGate::Step step;
  const records::ScopedLock block = services_.gate.BlockAll(step);
  for (const Backoff backoff(services_.environment.scheduler);;) {
    const Time start_time = services_.environment.scheduler.GetTime();
    const SystemResult<> read = co_await services_.intent_log.ReadOrphans();
    if (pass_id != last_pass_id_) co_return;
    if (read) break;
    if (!step.refusal_time && !backoff.ShouldBlockRequests()) {
      services_.environment.logger.error("cannot read the intents in cluster_directory={:?}: {}",
                                         services_.cluster_directory,
                                         std::make_error_code(read.error()).message());
    }
    if (!backoff.ShouldBlockRequests()) services_.gate.RefuseWaiters(step, start_time);
    co_await backoff.WaitForNextAttempt();
  }
  for (UnfinishedIntent& intent : ListUnfinishedIntents())
    tasks_.Spawn(ReplayIntent(pass_id, std::move(intent)));
}

std::vector<UnfinishedIntent> NameRecovery::ListUnfinishedIntents() {
  using enum intent_log::IntentKind;
  std::vector<UnfinishedIntent> intents;
  intents.reserve(interrupted_renames_.size());
  for (const auto& [key, rename] : interrupted_renames_) intents.push_back(rename);
  for (const auto kind : {kRename, kDeletion}) {
    for (const intent_log::Intent& orphan : services_.intent_log.ListOrphans(kind))
      intents.push_back(DecodeIntent(orphan, std::nullopt));
  }
  return intents;
}

Task<> NameRecovery::ReplayIntent(std::uint64_t pass_id, UnfinishedIntent intent) {
  const proto::Intent& content = intent.content;
  if (!content.is_complete()) {
    std::ignore = co_await services_.intent_log.EndIntent(intent.id);
    co_return;
  }
  RecoveryGate& gate = services_.gate;
  RecoveryGate::Step step;
  std::vector<records::ScopedLock> blocks;
  const std::uint32_t file_system_id = content.file_system_id();
  const auto block_name = [&](const std::string& path, std::uint64_t parent_inode,
                              const auto& ancestors) {
    blocks.push_back(
        gate.BlockTrees(step, file_system_id, path, {ancestors.begin(), ancestors.end()}));
    if (!content.has_rename()) return;
    const Location entry =
        MakeEntryAddress(file_system_id, {.path = path, .parent_inode = parent_inode});
    blocks.push_back(gate.BlockKey(step, entry.GetNameKey()));
    blocks.push_back(gate.BlockKey(step, RecoveryGate::GetListingKey(entry.parent)));
  };
  const proto::Intent::Rename& rename = content.rename();
  block_name(content.file().opened_path(), rename.source_parent_inode(),
             content.file().ancestors());
  if (content.has_rename())
    block_name(rename.target_path(), rename.target_parent_inode(), rename.target_ancestors());
  // A save through another link must not precede the removal of a name.
  if (!rename.is_replacing()) blocks.push_back(gate.BlockKey(step, GetFileKey(content)));
  if (const std::uint64_t inode = rename.replaced_inode(); inode != 0)
    blocks.push_back(gate.BlockKey(step, records::MakeFileKey(file_system_id, inode)));

  IntentReplayer& replayer = services_.replayer;
  bool has_failed = false;
  for (const Backoff backoff(services_.environment.scheduler); pass_id == last_pass_id_;) {
    const Time start_time = services_.environment.scheduler.GetTime();
    const bool is_late = backoff.GetElapsedTime() >= kCompletionTimeout;
    const Status status =
        co_await (content.has_rename() ? replayer.RecoverRename(intent, has_failed && is_late)
                  : is_late || IsFirstRestorer(intent) ? replayer.RestoreDeletion(intent)
                                                       : replayer.CheckDeletionIsRestored(intent));
    if (status == Status::kSuccess) {
      interrupted_renames_.erase(intent.id.key);
      break;
    }
    // kRetry is no failure: the step waits for another node, or for its fence.
    if (status != Status::kRetry) has_failed = true;
    const bool should_refuse = status != Status::kRetry && !backoff.ShouldBlockRequests();
    if (!step.refusal_time && should_refuse) {
      services_.environment.logger.error("cannot complete intent={} of path={:?} yet: {}",
                                         intent.id.key, content.file().opened_path(),
                                         GetStatusName(status));
    }
    if (should_refuse) gate.RefuseWaiters(step, start_time);
    co_await backoff.WaitForNextAttempt();
  }
}

// Every node could restore a deletion, but each restorer would be told of the others' updates.
bool NameRecovery::IsFirstRestorer(const UnfinishedIntent& intent) const {
  const std::vector<Member>& members = services_.poll.GetView().members;
  return members[hash_value(GetFileKey(intent.content)) % members.size()] ==
         services_.environment.self;
}

Task<> NameRecovery::ResolveLink(AmbiguousLink link) {
  const std::uint64_t pass_id = last_pass_id_;
  for (const Backoff backoff(services_.environment.scheduler); pass_id == last_pass_id_;) {
    if (co_await services_.link_names.ResolveLinkNames(link) == Status::kSuccess) break;
    co_await backoff.WaitForNextAttempt();
  }
}

}  // namespace godwit::files
