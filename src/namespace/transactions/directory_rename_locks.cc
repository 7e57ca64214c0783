#include "namespace/transactions/directory_rename_locks.h"

#include <algorithm>

#include "effects/concurrent_tasks.h"
#include "effects/interruption.h"
#include "records/leases/lease_breaker.h"

namespace godwit::files {
namespace {

constexpr int kMaxDoublingCount = 8;
constexpr Duration kMaxRecallInterval = 30ms;

// It is zero for the first recall.
Duration GetBackoff(int recall_count) {
  return 1ms * ((1 << std::min(recall_count, kMaxDoublingCount)) - 1);
}

// The factor varies, because two directories that are moved into each other would otherwise keep
// recalling each other's locks at the same time.
Duration GetRequestDelay(records::RecordKey directory, int recall_count) {
  const auto factor = 2 + (hash_value(directory) >> (recall_count % 32)) % 2;
  return factor * GetBackoff(recall_count);
}

names::LockRequest MakeLockRequest() { return {.key = kUseLock}; }

}  // namespace

// A recall follows the lease breaks below the directory, so it is cancelled like a wait for one.
Task<Status> DirectoryRenameLocks::WaitUntilUnused(const Tree& tree, const Directory& directory,
                                                   SessionId session, int& recall_count) {
  if (co_await HasOtherVolumeBelow(tree, directory)) co_return Status::kAccessDenied;
  Interruption* const request = co_await GetInterruption();
  if (request == nullptr) co_return co_await RecallUntilUnused(directory, recall_count);
  records::BreakWait wait(session);
  Interruption interruption{
      .scheduler = request->scheduler,
      .abandoned_tasks = request->abandoned_tasks,
      .is_requested = [&] { return wait.IsCancelled() || request->IsRequested(); }};
  Callback unregister_wait = services_.locks.GetLeaseBreaker().RegisterWait(wait);
  const Status status =
      co_await RecallUntilUnused(directory, recall_count).WithInterruption(&interruption);
  unregister_wait();
  co_return status;
}

Task<Status> DirectoryRenameLocks::RecallUntilUnused(const Directory& directory,
                                                     int& recall_count) {
  const records::RecordKey key = directory.GetKey();
  for (;; ++recall_count) {
    // The replay of an intent finds its entries by their paths.
    const auto status =
        co_await AwaitInterruptibly(services_.gate.WaitForTree(key, directory.path));
    if (status != Status::kSuccess) co_return status ? Status::kAccessDenied : status.error();
    auto attempt = co_await services_.names.TryLock(directory.GetId(), MakeLockRequest());
    if (!attempt) co_return attempt.error();
    if (attempt->lock.IsHeld()) co_return Status::kSuccess;
    const auto is_open = co_await AwaitInterruptibly(
        RecallLocks(key, std::move(attempt->answer.holders), GetRequestDelay(key, recall_count)));
    if (is_open != false) co_return is_open ? Status::kAccessDenied : is_open.error();
    const auto slept = co_await AwaitInterruptibly(SleepFor(
        services_.environment.scheduler, std::min(GetBackoff(recall_count), kMaxRecallInterval)));
    if (!slept) co_return slept.error();
  }
}

// The grant has the view in which its master has released a dead node's lock.
Task<Result<names::Lock>> DirectoryRenameLocks::TryLockDirectory(const Directory& directory) {
  auto attempt = co_await services_.names.TryLock(directory.GetId(), MakeLockRequest());
  if (!attempt) co_return Fail(attempt.error());
  if (!attempt->lock.IsHeld() || services_.gate.IsTreeBlocked(directory.GetKey(), directory.path))
    co_return Fail(Status::kRetry);
  co_await services_.names.AnnounceLock(attempt->lock);
  services_.environment.counters.Increment("files.directory_rename_locks");
  co_return std::move(attempt->lock);
}

// The cluster knows a volume by the path of its root, whose use locks end at its mount point.
Task<bool> DirectoryRenameLocks::HasOtherVolumeBelow(const Tree& tree, const Directory& directory) {
  const auto list_paths_below = [&directory](const auto& paths) {
    std::vector<std::string> selected;
    std::ranges::copy_if(paths, std::back_inserter(selected),
                         [&](const std::string& path) { return IsBelow(path, directory.path); });
    return selected;
  };
  if (!list_paths_below(services_.volumes.get_root_paths().nested_volumes).empty()) co_return true;
  for (const std::string& path : list_paths_below(services_.volumes.get_root_paths().shares)) {
    const auto ancestors = co_await services_.pinner.ReadAncestors(tree, path);
    const auto depth = std::ranges::count(path.substr(directory.path.size()), '/');
    if (ancestors && std::ssize(*ancestors) <= depth) co_return true;
  }
  co_return false;
}

Task<bool> DirectoryRenameLocks::RecallLocks(records::RecordKey directory,
                                             std::vector<NodeId> nodes, Duration delay) {
  proto::FilesMessage request;
  request.mutable_recall_directory()->set_file_system_id(directory.file_system_id);
  request.mutable_recall_directory()->set_inode(directory.inode);
  request.mutable_recall_directory()->set_delay(delay.count());
  std::vector<Task<std::optional<MemberPoll::Response>>> recalls;
  recalls.reserve(nodes.size());
  for (const NodeId node : nodes) recalls.push_back(services_.poll.AskMember(node, request));
  co_return std::ranges::any_of(
      co_await RunConcurrently(services_.environment.scheduler, std::move(recalls)),
      [](const auto& response) { return response && response->is_in_use(); });
}

void DirectoryRenameLocks::HandleRecall(NodeId sender, const proto::FilesMessage& request) {
  const std::vector<Member>& members = services_.poll.GetLiveMembers();
  const auto member = std::ranges::find(members, sender, &Member::id);
  if (member != members.end()) tasks_.Spawn(AnswerRecall(*member, request));
}

Task<> DirectoryRenameLocks::AnswerRecall(Member sender, proto::FilesMessage request) {
  services_.environment.counters.Increment("files.use_lock_recalls");
  const proto::FilesMessage::RecallDirectory& recall = request.recall_directory();
  const records::RecordKey key = records::MakeFileKey(recall.file_system_id(), recall.inode());
  for (const std::string& path : services_.used_directories.ListPaths(key))
    co_await services_.handles.BreakLeasesBelow(path, key.inode);
  MemberPoll::Response response;
  response.set_is_in_use(
      services_.used_directories.RecallDirectory(key, Duration(recall.delay())) == PathUse::kOpen);
  // A later incarnation of the sender uses the same request IDs.
  if (services_.poll.IsLive(sender))
    services_.poll.SendResponse(sender.id, request.request_id(), std::move(response));
}

}  // namespace godwit::files
