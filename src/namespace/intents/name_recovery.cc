#include "namespace/intents/name_recovery.h"

#include <algorithm>

#include "files/context.h"
#include "namespace/intents/intents.h"
#include "namespace/intents/rename_recovery.h"
#include "namespace/transactions/deletion_request.h"

namespace godwit::files {
namespace {

// After this time, each failure of a step also fails the requests that wait for it. They must not
// pass, because its next attempt could remove what they have saved.
constexpr Duration kMaxBlockingTime = 5s;
// Most deletions turn out to be still pending within this time, and then their path is not read.
constexpr Duration kPathReadDelay = 100ms;
// After this time, a rename may be undone if two attempts have failed to complete it.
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

}  // namespace

void NameRecovery::HandleView(FileService& service) {
  const MemberPoll& poll = context_.poll;
  if (!poll.GetView().HasMember(context_.environment.self)) return;
  const auto is_live = [&poll](Member member) { return poll.IsLive(member); };
  if (live_members_.empty() || !std::ranges::all_of(live_members_, is_live)) StartPass(service);
  live_members_ = poll.GetLiveMembers();
  if (std::exchange(needs_reserve_, false)) tasks_.Spawn(PrepareReserve());
}

// After a failure, the next view repeats it.
Task<> NameRecovery::PrepareReserve() {
  needs_reserve_ = !co_await context_.storage.Run([this](FileSystem& file_system) {
    return CreateIntentReserve(file_system, context_.options.cluster_directory,
                               context_.environment.self.id);
  });
}

Task<> NameRecovery::RequestPass() {
  proto::FilesMessage request;
  request.set_recover_names(true);
  co_await context_.poll.AskMembers(std::move(request));
}

void NameRecovery::StartPass(FileService& service) {
  tasks_.Spawn(CompleteIntents(++last_pass_id_));
  for (AmbiguousLink& link : ListAmbiguousLinks(context_))
    tasks_.Spawn(ResolveLink(service, std::move(link)));
}

// A later pass takes over whatever an earlier one has failed to do.
Task<> NameRecovery::CompleteIntents(std::uint64_t pass_id) {
  RecoveryGate::Step step;
  const records::ScopedLock block = context_.gate.BlockAllPaths(step);
  std::set<std::string> started_names;
  for (const Backoff backoff(context_.environment.scheduler); pass_id == last_pass_id_;) {
    const Time start_time = context_.environment.scheduler.GetTime();
    IntentList list = co_await context_.intent_reader.ListIntents();
    if (list.result) list.result = co_await context_.intent_log.ReadOrphans();
    for (proto::Intent& intent : list.intents) {
      if (started_names.insert(GetIntentName(intent)).second)
        tasks_.Spawn(CompleteIntent(pass_id, std::move(intent)));
    }
    if (list.result) break;
    if (!step.refusal_time && !backoff.ShouldBlockRequests()) {
      context_.environment.logger.error("cannot read the intents in cluster_directory={:?}: {}",
                                        context_.options.cluster_directory,
                                        std::make_error_code(list.result.error()).message());
    }
    if (!backoff.ShouldBlockRequests()) context_.gate.RefuseWaiters(step, start_time);
    co_await backoff.WaitForNextAttempt();
  }
}

// A deletion with an unknown path delays the rename of every directory. This reads that path, and
// replaces the last of `blocks`.
Task<> NameRecovery::NarrowBlock(proto::Intent intent, std::weak_ptr<Blocks> blocks) {
  co_await SleepFor(context_.environment.scheduler, kPathReadDelay);
  if (blocks.expired()) co_return;
  const auto stored = co_await context_.intent_reader.ReadIntent(intent);
  const std::shared_ptr<Blocks> held_blocks = blocks.lock();
  if (!stored || !held_blocks) co_return;
  held_blocks->locks.back() =
      *stored ? context_.gate.BlockAncestors(held_blocks->step, (*stored)->file().opened_path())
              : records::ScopedLock();
}

Task<> NameRecovery::CompleteIntent(std::uint64_t pass_id, proto::Intent intent) {
  const auto blocks = std::make_shared<Blocks>();
  if (intent.has_rename()) {
    blocks->locks.push_back(context_.gate.BlockPath(blocks->step, intent.file().opened_path()));
    blocks->locks.push_back(context_.gate.BlockPath(blocks->step, intent.rename().target_path()));
    // Another mount has other paths, and a save through it must not precede the removal of a name.
    if (!intent.rename().is_replacing())
      blocks->locks.push_back(context_.gate.BlockFile(blocks->step, GetFileKey(intent)));
  } else {
    blocks->locks.push_back(context_.gate.BlockFile(blocks->step, GetFileKey(intent)));
    blocks->locks.push_back(context_.gate.BlockAncestors(blocks->step, ""));
    tasks_.Spawn(NarrowBlock(intent, blocks));
  }
  bool has_failed = false;
  for (const Backoff backoff(context_.environment.scheduler); pass_id == last_pass_id_;) {
    const Time start_time = context_.environment.scheduler.GetTime();
    const bool can_undo = has_failed && backoff.GetElapsedTime() >= kCompletionTimeout;
    const Status status = co_await (intent.has_rename() ? RecoverRename(context_, intent, can_undo)
                                                        : RestoreDeletion(context_, intent));
    if (status == Status::kSuccess) break;
    // kRetry is no failure: the step waits for another node, or for its fence.
    if (status != Status::kRetry) has_failed = true;
    const bool should_refuse = status != Status::kRetry && !backoff.ShouldBlockRequests();
    if (!blocks->step.refusal_time && should_refuse) {
      context_.environment.logger.error("cannot complete intent={} yet: {}", GetIntentName(intent),
                                        GetStatusName(status));
    }
    if (should_refuse) context_.gate.RefuseWaiters(blocks->step, start_time);
    co_await backoff.WaitForNextAttempt();
  }
}

Task<> NameRecovery::ResolveLink(FileService& service, AmbiguousLink link) {
  const std::uint64_t pass_id = last_pass_id_;
  for (const Backoff backoff(context_.environment.scheduler); pass_id == last_pass_id_;) {
    if (co_await ResolveLinkNames(service, context_, link) == Status::kSuccess) break;
    co_await backoff.WaitForNextAttempt();
  }
}

}  // namespace godwit::files
