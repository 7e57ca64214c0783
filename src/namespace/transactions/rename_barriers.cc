#include "namespace/transactions/rename_barriers.h"

#include <algorithm>
#include <set>

#include "effects/interruption.h"
#include "file_store/names.h"
#include "files/handles/handle_table.h"
#include "volumes/alias_pattern.h"
#include "volumes/share_roots.h"

namespace godwit::files {
namespace {

// Covers every path until this node knows the barriers that were raised before it joined.
constexpr std::uint64_t kJoinBarrierId = 0;

constexpr Duration kClosePollInterval = 1ms;
constexpr Duration kEvictedUsePollInterval = 250ms;

bool HasUse(const MemberPoll::Responses& responses) {
  return std::ranges::any_of(responses,
                             [](const auto& response) { return response.second.is_in_use(); });
}

bool CoversPath(std::string_view barrier, std::string_view path) {
  return IsAliasPattern(barrier) ? !FindMatchingAncestors(barrier, GetParentPath(path)).empty()
                                 : IsBelow(path, barrier);
}

}  // namespace

RenameBarriers::Operation::Operation(RenameBarriers& barriers) : barriers_(barriers) {
  barriers.operations_.push_back(*this);
  for (const auto& [key, directory] : barriers.barriers_) blocked_paths_.push_back(directory);
}

bool RenameBarriers::Operation::IsBlocked(std::string_view path) const {
  return std::ranges::any_of(
      blocked_paths_, [path](const std::string& directory) { return CoversPath(directory, path); });
}

void RenameBarriers::Operation::End() {
  unlink();
  if (!reserved_path_.empty() || open_) barriers_.operation_completion_.NotifyAll();
}

Task<bool> RenameBarriers::Operation::YieldToBarrier(std::string path) {
  End();
  barriers_.environment_.counters.Increment("files.barrier_waits");
  const auto wait_for_removal = [](RenameBarriers& barriers, std::string blocked_path) -> Task<> {
    const auto covers_path = [&](const auto& barrier) {
      return CoversPath(barrier.second, blocked_path);
    };
    while (std::ranges::any_of(barriers.barriers_, covers_path)) {
      co_await barriers.barrier_removal_.Wait();
    }
  };
  co_return (co_await AwaitInterruptibly(wait_for_removal(barriers_, std::move(path)))).has_value();
}

RenameBarriers::RenameBarriers(Environment environment, MemberPoll& poll, const ShareRoots& roots,
                               HandleTable& handles, const records::LockService& locks,
                               RecoveryGate& gate)
    : environment_(environment),
      poll_(poll),
      roots_(roots),
      handles_(handles),
      locks_(locks),
      gate_(gate),
      operation_completion_(environment.scheduler),
      barriers_{{{environment.self, kJoinBarrierId}, ""}},
      barrier_removal_(environment.scheduler) {}

void RenameBarriers::HandleView() {
  const cluster_log::View& view = poll_.GetView();
  if (!view.HasMember(environment_.self)) return;
  // An evicted node's rename can still take effect until it is declared dead.
  std::erase_if(barriers_,
                [this](const auto& barrier) { return !poll_.IsLive(barrier.first.first); });
  barrier_removal_.NotifyAll();
  for (const Member member : view.members) {
    if (std::ranges::binary_search(previous_members_, member)) continue;
    if (member == environment_.self) tasks_.Spawn(JoinCluster());
    for (const auto& [barrier_id, request] : own_requests_) poll_.SendMessage(member.id, request);
  }
  previous_members_ = view.members;
}

void RenameBarriers::HandleRequest(NodeId sender, const proto::FilesMessage& request) {
  const auto member = std::ranges::find(poll_.GetLiveMembers(), sender, &Member::id);
  if (member == poll_.GetLiveMembers().end()) return;
  if (request.has_raise_barrier()) {
    const std::string& directory = request.raise_barrier().path();
    barriers_[{*member, request.raise_barrier().barrier_id()}] = directory;
    for (Operation& operation : operations_) operation.blocked_paths_.push_back(directory);
    if (IsAliasPattern(directory))
      return poll_.SendResponse(sender, request.request_id(), FindUsedAliases(directory));
    tasks_.Spawn(CheckUse(*member, request.request_id(), directory, /*must_wait=*/true));
  } else if (request.has_check_use() && IsAliasPattern(request.check_use())) {
    poll_.SendResponse(sender, request.request_id(), FindUsedAliases(request.check_use()));
  } else if (request.has_check_use()) {
    const bool has_barrier = std::ranges::any_of(barriers_, [&](const auto& barrier) {
      return barrier.first.first == *member && barrier.second == request.check_use();
    });
    tasks_.Spawn(CheckUse(*member, request.request_id(), request.check_use(), has_barrier));
  } else if (request.has_drain()) {
    tasks_.Spawn(RespondWhenDrained(
        *member, request.request_id(),
        records::MakeFileKey(request.drain().file_system_id(), request.drain().inode())));
  } else if (request.has_lower_barrier()) {
    barriers_.erase({*member, request.lower_barrier()});
    barrier_removal_.NotifyAll();
  } else if (request.has_join()) {
    // This node has seen the joiner's view, so HandleView has already sent its barriers.
    poll_.SendResponse(sender, request.request_id(), MakeJoinResponse());
  }
}

Task<Result<records::ScopedLock>> RenameBarriers::RaiseBarrier(std::string directory,
                                                               bool checks_use) {
  auto paths = co_await roots_.FindAliases(directory);
  if (!paths) co_return Fail(Status::kUnexpectedIoError);
  paths->insert(directory);
  const auto barriers = std::make_shared<std::vector<records::ScopedLock>>();
  for (const std::string& path : *paths) {
    if (IsAliasPattern(path) && !checks_use) continue;
    auto barrier = co_await (IsAliasPattern(path) ? RaiseBarrierAtPattern(path, directory)
                                                  : RaiseBarrierAtPath(path, checks_use));
    if (!barrier) co_return barrier;
    barriers->push_back(*std::move(barrier));
  }
  co_return records::ScopedLock([barriers] { barriers->clear(); });
}

Task<Result<records::ScopedLock>> RenameBarriers::RaiseBarrierAtPath(std::string directory,
                                                                     bool checks_use) {
  // A barrier delays the opens below `directory` until the slowest operation there has completed.
  // This check spares them that if the rename would be refused anyway.
  if (checks_use && co_await IsInUse(directory)) co_return Fail(Status::kAccessDenied);

  auto [barrier, raise] = AddOwnBarrier(directory);
  const bool is_in_use = HasUse(co_await AskLeaseHolders(raise));
  if (!checks_use) co_return std::move(barrier);
  environment_.counters.Increment("files.barriers_raised");

  // The check needs its own round: until all nodes have the barrier, one of them can move a file
  // that another has open into the directory.
  if (is_in_use || co_await IsInUse(std::move(directory))) co_return Fail(Status::kAccessDenied);
  co_return std::move(barrier);
}

// The members' paths show which of the pattern's paths could be that of `directory`, and the inode
// number decides. The first round spares the opens that only match the pattern a wait for lease
// breaks.
Task<Result<records::ScopedLock>> RenameBarriers::RaiseBarrierAtPattern(std::string pattern,
                                                                        std::string directory) {
  records::ScopedLock pattern_barrier;
  proto::FilesMessage request;
  request.set_check_use(pattern);
  for (const bool has_barrier : {false, true}) {
    if (has_barrier) std::tie(pattern_barrier, request) = AddOwnBarrier(pattern);
    std::set<std::string> candidates;
    for (const auto& [node, response] : co_await AskLeaseHolders(request))
      candidates.insert(response.used_aliases().begin(), response.used_aliases().end());
    for (const std::string& candidate : candidates) {
      const auto aliases = co_await roots_.FindAliases(candidate);
      if (!aliases) co_return Fail(Status::kUnexpectedIoError);
      if (aliases->contains(directory))
        co_return co_await RaiseBarrierAtPath(candidate, /*checks_use=*/true);
    }
  }
  co_return pattern_barrier;
}

MemberPoll::Response RenameBarriers::FindUsedAliases(std::string_view pattern) const {
  std::set<std::string> aliases;
  const auto add_path = [&](std::string_view path) {
    for (std::string& alias : FindMatchingAncestors(pattern, path))
      aliases.insert(std::move(alias));
  };
  handles_.VisitHandles([&](const Handle& handle) {
    std::ranges::for_each(GetCandidatePaths(handle, locks_.FindLinkState(*handle.claim)), add_path);
  });
  for (const Operation& operation : operations_) add_path(operation.reserved_path_);
  for (const auto& [path, use] : pinned_paths_) add_path(path);
  gate_.VisitPaths(add_path);
  MemberPoll::Response response;
  for (const std::string& alias : aliases) response.add_used_aliases(alias);
  return response;
}

// Returns the request that raises it.
std::pair<records::ScopedLock, proto::FilesMessage> RenameBarriers::AddOwnBarrier(
    std::string directory) {
  const std::uint64_t barrier_id = ++last_barrier_id_;
  proto::FilesMessage& raise = own_requests_[barrier_id];
  raise.mutable_raise_barrier()->set_barrier_id(barrier_id);
  raise.mutable_raise_barrier()->set_path(std::move(directory));
  return {records::ScopedLock([this, barrier_id] { LowerBarrier(barrier_id); }), raise};
}

Task<MemberPoll::Responses> RenameBarriers::AskLeaseHolders(const proto::FilesMessage& request) {
  auto outcome = co_await poll_.AskMembers([&request](NodeId) { return request; }, std::nullopt,
                                           /*needs_lease=*/true);
  co_return std::move(outcome.responses);
}

// A member answers for the nodes that were evicted when it got the request, so the request is
// repeated if another one has left since.
Task<MemberPoll::Responses> RenameBarriers::AskOnBehalfOfEvicted(proto::FilesMessage request) {
  while (true) {
    const std::vector<Member> members = poll_.GetView().members;
    MemberPoll::Responses responses = co_await AskLeaseHolders(request);
    const auto is_member = [this](Member member) { return poll_.GetView().HasMember(member); };
    if (std::ranges::all_of(members, is_member)) co_return responses;
  }
}

Task<bool> RenameBarriers::IsInUse(std::string directory) {
  proto::FilesMessage check;
  check.set_check_use(std::move(directory));
  co_return HasUse(co_await AskOnBehalfOfEvicted(std::move(check)));
}

bool RenameBarriers::HasEvictedUse(std::string_view directory) {
  const cluster_log::View& view = poll_.GetView();
  const auto is_evicted_barrier = [&](const auto& barrier) {
    return !view.HasMember(barrier.first.first) && IsAtOrBelow(barrier.second, directory);
  };
  return std::ranges::any_of(barriers_, is_evicted_barrier) ||
         has_evicted_link_(directory, view.evicted);
}

records::ScopedLock RenameBarriers::PinPath(std::string path, PathUse use) {
  return records::ScopedLock([this, position = pinned_paths_.emplace(std::move(path), use)] {
    pinned_paths_.erase(position);
  });
}

Task<> RenameBarriers::DrainOpens(records::RecordKey file, std::optional<NodeId> node) {
  proto::FilesMessage request;
  request.mutable_drain()->set_file_system_id(file.file_system_id);
  request.mutable_drain()->set_inode(file.inode);
  if (node) {
    co_await poll_.AskMember(*node, std::move(request));
  } else {
    co_await poll_.AskMembers(std::move(request));
  }
  environment_.counters.Increment("files.drains");
}

Task<> RenameBarriers::JoinCluster() {
  proto::FilesMessage request;
  request.set_join(true);
  bool knows_barriers = false;
  for (const auto& [node, response] : co_await AskOnBehalfOfEvicted(request)) {
    knows_barriers |= response.has_joined();
    for (const auto& entry : response.evicted_barriers()) {
      const std::vector<Member>& evicted = poll_.GetView().evicted;
      const auto owner =
          std::ranges::find(evicted, static_cast<NodeId>(entry.owner_id()), &Member::id);
      if (owner != evicted.end())
        barriers_[{*owner, entry.barrier().barrier_id()}] = entry.barrier().path();
    }
  }
  // If every member is joining, only the evicted nodes know their barriers.
  if (!knows_barriers && !poll_.GetView().evicted.empty()) co_await poll_.AskMembers(request);
  barriers_.erase({environment_.self, kJoinBarrierId});
  barrier_removal_.NotifyAll();
}

MemberPoll::Response RenameBarriers::MakeJoinResponse() const {
  MemberPoll::Response response;
  response.set_has_joined(!barriers_.contains({environment_.self, kJoinBarrierId}));
  for (const auto& [key, directory] : barriers_) {
    const auto& [owner, barrier_id] = key;
    if (poll_.GetView().HasMember(owner)) continue;
    auto& entry = *response.add_evicted_barriers();
    entry.set_owner_id(ToInteger(owner.id));
    entry.mutable_barrier()->set_barrier_id(barrier_id);
    entry.mutable_barrier()->set_path(directory);
  }
  return response;
}

// With `must_wait`, the answer "not in use" follows the operations and closes below `directory`.
Task<> RenameBarriers::CheckUse(Member sender, std::uint64_t request_id, std::string directory,
                                bool must_wait) {
  // A client can take 35 s to answer, so this precedes the barrier.
  if (!must_wait) co_await handles_.BreakLeasesBelow(directory);
  MemberPoll::Response response;
  while (true) {
    // The replay of an intent finds its entries by their paths.
    if (co_await gate_.WaitForPath(directory, RecoveryGate::Scope::kSubtree) != Status::kSuccess) {
      response.set_is_in_use(true);
      break;
    }
    PathUse use =
        roots_.HasRootAtOrBelow(directory) ? PathUse::kOpen : handles_.FindUseBelow(directory);
    bool has_pin = false;
    for (const auto& [path, pinned_use] : pinned_paths_) {
      if (!IsBelow(path, directory)) continue;
      use = std::max(use, pinned_use);
      has_pin = true;
    }
    response.set_is_in_use(use == PathUse::kOpen);
    if (use == PathUse::kOpen || !poll_.IsLive(sender)) break;
    // The close of a pinned orphan can wait for a fence, so that wait precedes the barrier too.
    if (HasEvictedUse(directory) || (has_pin && !poll_.GetView().evicted.empty())) {
      co_await SleepFor(environment_.scheduler, kEvictedUsePollInterval);
      continue;
    }
    if (!must_wait) break;
    if (HasOperationBelow(directory)) {
      co_await operation_completion_.Wait();
    } else if (use == PathUse::kClosing) {
      co_await SleepFor(environment_.scheduler, kClosePollInterval);
    } else {
      break;
    }
  }
  // A later incarnation of the sender uses the same request IDs.
  if (poll_.IsLive(sender)) poll_.SendResponse(sender.id, request_id, std::move(response));
}

bool RenameBarriers::HasOperationBelow(std::string_view directory) const {
  return std::ranges::any_of(operations_, [directory](const Operation& operation) {
    return IsBelow(operation.reserved_path_, directory);
  });
}

Task<> RenameBarriers::RespondWhenDrained(Member sender, std::uint64_t request_id,
                                          records::RecordKey file) {
  const auto is_earlier_open = [file, count = open_count_](const Operation& operation) {
    return operation.open_ && operation.open_->first == file && operation.open_->second <= count;
  };
  while (std::ranges::any_of(operations_, is_earlier_open)) co_await operation_completion_.Wait();
  if (poll_.IsLive(sender)) poll_.SendResponse(sender.id, request_id, {});
}

void RenameBarriers::LowerBarrier(std::uint64_t barrier_id) {
  own_requests_.erase(barrier_id);
  proto::FilesMessage message;
  message.set_lower_barrier(barrier_id);
  for (const Member member : poll_.GetView().members) poll_.SendMessage(member.id, message);
}

}  // namespace godwit::files
