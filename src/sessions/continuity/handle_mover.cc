#include "sessions/continuity/handle_mover.h"

#include "effects/concurrent_tasks.h"
#include "files/handles/handle_transfer.h"
#include "sessions/continuity/tree_options_codec.h"

namespace godwit::sessions {
namespace {

using records::LeaseTable;
using Phase = DurableHandle::Phase;

// After this time, a silent member no longer delays the holder's answer.
constexpr Duration kLocateTimeout = 100ms;
constexpr Duration kMaxRetryInterval = 100ms;
// Twice the time within which a failed node is declared dead.
constexpr Duration kAcquisitionTimeout = 30s;
constexpr int kMaxRequestedAdoptionCount = 64;
constexpr Duration kAdoptionPollInterval = 1ms;
constexpr Duration kHandOverTimeout = 6s;
// After this time without an answer, a peer's handles are offered to the others.
constexpr Duration kAdopterTimeout = 1s;

Status CheckAvailable(const DurableHandle& handle, const std::string& user_sid) {
  // A copy says nothing about the other node's handle.
  if (handle.phase == Phase::kImported || handle.phase == Phase::kYielded) return Status::kPending;
  // Its session has ended, and a write of that could still follow those of a new open.
  if (handle.phase == Phase::kAttached)
    return handle.is_discarded || handle.is_moving ? Status::kPending : kHandleAttached;
  if (handle.is_discarded) return Status::kObjectNameNotFound;
  if (handle.durability.user_sid() != user_sid) return Status::kAccessDenied;
  return handle.phase == Phase::kBusy ? Status::kPending : Status::kSuccess;
}

}  // namespace

Task<Result<DurableHandlePointer>> HandleMover::AcquireHandle(Message::Locate query) {
  const Time deadline = environment_.scheduler.GetTime() + kAcquisitionTimeout;
  for (Duration interval = 250us; environment_.scheduler.GetTime() < deadline;) {
    const DurableHandlePointer handle = FindHandle(query);
    const Status status =
        handle ? CheckAvailable(*handle, query.user_sid()) : co_await FetchHandle(query);
    if (status == Status::kPending) {
      co_await SleepFor(environment_.scheduler, interval);
      interval = std::min(2 * interval, kMaxRetryInterval);
    } else if (status != Status::kSuccess) {
      co_return Fail(status);
    } else if (handle) {
      handle->phase = Phase::kBusy;
      co_return handle;
    }
  }
  co_return Fail(Status::kObjectNameNotFound);
}

Task<> HandleMover::TakeOverBackups(NodeId source, std::vector<DurableHandlePointer> handles) {
  std::vector<BackupChange> copies;
  std::erase_if(handles, [&](const DurableHandlePointer& handle) {
    std::optional<BackupChange> copy = backups_.FindBackup(source, handle->id);
    if (copy) copies.push_back(*std::move(copy));
    return !copy;
  });
  return table_.GetBackups().StoreCopies(std::move(copies), std::move(handles));
}

// This node's caching entry has covered each lease since before the death. The source knows all
// breaks. The destination knows that there was none if it still had the source's backup.
Task<> HandleMover::RestoreMovingHandles(std::vector<DurableHandlePointer> handles, bool is_source,
                                         Callback discard_sessions) {
  Scheduler& scheduler = environment_.scheduler;
  co_await table_.GetBackups().WithdrawFromOtherNodes(handles, environment_.self.id);
  std::erase_if(handles, [](const auto& handle) { return !BackupSender::CanRestore(*handle); });
  std::vector<Task<bool>> queries;
  for (const DurableHandlePointer& handle : handles) queries.push_back(IsRestoredElsewhere(handle));
  const std::vector<bool> is_restored = co_await RunConcurrently(scheduler, std::move(queries));

  std::vector<DurableHandlePointer> placeholders;
  for (std::size_t index = 0; index < handles.size(); ++index) {
    DurableHandle& handle = *handles[index];
    if (is_restored[index] || !BackupSender::CanRestore(handle)) continue;
    if (!is_source && !handle.restored_state) continue;
    HandleState state = is_source ? HandleState() : *handle.restored_state;
    if (is_source) handle.ExportState(files_, scheduler.GetTime(), state);
    placeholders.push_back(table_.ReplaceWithPlaceholder(handle, std::move(state)));
  }
  discard_sessions();
  std::vector<Task<bool>> adoptions;
  for (const DurableHandlePointer& placeholder : placeholders) {
    LeaseTable::SetProvisional(*placeholder->claim, true);
    adoptions.push_back(files_.GetLockService().GetLeases().AdoptCaching(*placeholder->claim));
  }
  const std::vector<bool> is_adopted = co_await RunConcurrently(scheduler, std::move(adoptions));
  for (std::size_t index = 0; index < placeholders.size(); ++index) {
    environment_.counters.Increment(is_adopted[index] ? "durable.restored_in_move"
                                                      : "durable.not_restored");
    placeholders[index]->is_discarded |= !is_adopted[index];
  }
  table_.CompleteImport(placeholders);
}

Task<bool> HandleMover::IsRestoredElsewhere(DurableHandlePointer handle) {
  Message request;
  request.mutable_locate()->set_id(ToInteger(handle->id));
  request.mutable_locate()->set_user_sid(handle->durability.user_sid());
  for (Duration interval = 1ms;; interval = std::min(2 * interval, kMaxRetryInterval)) {
    DurablePoll::Outcome outcome = co_await poll_.AskMembers([&request](NodeId) { return request; },
                                                             std::nullopt, /*needs_lease=*/true);
    outcome.responses.erase(environment_.self.id);
    bool is_pending = backups_.HasBackup(request.locate());
    for (const auto& [node, response] : outcome.responses) {
      const Status refusal{response.refusal()};
      if (response.has_handle_set() || refusal == kHandleAttached) co_return true;
      is_pending |= refusal == Status::kPending;
    }
    if (!is_pending) co_return false;
    co_await SleepFor(environment_.scheduler, interval);
  }
}

bool HandleMover::HandleRequest(NodeId sender, const Message& request) {
  if (request.has_locate()) {
    poll_.SendResponse(sender, request.request_id(), ServeLocate(sender, request.locate()));
  } else if (request.has_commit()) {
    tasks_.Spawn(ServeCommit(sender, request));
  } else if (request.has_release()) {
    if (const auto yield = yields_.extract(HandleId{request.release()}))
      table_.DiscardCopies(yield.mapped().handles);
    poll_.SendResponse(sender, request.request_id(), {});
  } else if (request.has_adopt()) {
    tasks_.Spawn(ServeAdoption(sender, request));
  } else {
    return false;
  }
  return true;
}

void HandleMover::HandleView() {
  std::erase_if(yields_, [this](const auto& entry) {
    if (poll_.IsLive(entry.second.destination)) return false;
    environment_.counters.Increment("durable.destination_lost");
    table_.DiscardCopies(entry.second.handles);
    return true;
  });
}

DurableHandlePointer HandleMover::FindHandle(const Message::Locate& query) const {
  return table_.Find(query.id() != 0 ? HandleId{query.id()}
                                     : table_.FindCreate(query.create_id()).value_or(HandleId{}));
}

Task<Status> HandleMover::FetchHandle(const Message::Locate& query) {
  Message request;
  *request.mutable_locate() = query;
  // If an evicted node has a handle that can be restored, the node with the backup says so.
  DurablePoll::Outcome outcome = co_await poll_.AskMembers([&request](NodeId) { return request; },
                                                           kLocateTimeout, /*needs_lease=*/true);
  if (FindHandle(query)) co_return Status::kSuccess;
  bool is_pending = !outcome.silent_members.empty();
  for (auto& [node, response] : outcome.responses) {
    if (response.has_handle_set())
      co_return co_await MoveHandles(node, std::move(*response.mutable_handle_set()));
  }
  for (const auto& [node, response] : outcome.responses) {
    const Status refusal{response.refusal()};
    if (refusal != Status::kSuccess && refusal != Status::kPending) co_return refusal;
    is_pending |= refusal == Status::kPending;
  }
  co_return is_pending ? Status::kPending : Status::kObjectNameNotFound;
}

Task<Status> HandleMover::MoveHandles(NodeId holder, HandleSet set) {
  std::vector<files::TreePointer> trees;
  for (const proto::handover::TreeOptions& options : set.tree_options()) {
    auto tree = co_await files_.ConnectTree(DecodeTreeOptions(options, identities_));
    if (!tree) co_return tree.error();
    trees.push_back(*std::move(tree));
  }
  const auto handles = table_.ImportHandles(set, trees);
  if (!handles) co_return handles.error();
  records::HandleClaim& claim = *handles->front()->claim;
  LeaseTable& leases = files_.GetLockService().GetLeases();
  if (claim.lease != nullptr && !co_await leases.AdoptCaching(claim)) {
    if (const Status status = CheckCachingCanEnd(set); status != Status::kSuccess) {
      table_.DiscardCopies(*handles);
      co_return status;
    }
    leases.EndCaching(claim);
  }
  co_return co_await AdoptHandles(holder, std::move(set), *handles);
}

Task<Status> HandleMover::AdoptHandles(NodeId holder, HandleSet set,
                                       std::vector<DurableHandlePointer> handles) {
  Message request;
  set.clear_tree_options();
  *request.mutable_commit() = std::move(set);
  const auto response = co_await poll_.AskMember(holder, std::move(request));
  bool is_adopted = response && response->is_yielded();
  if (is_adopted) {
    std::vector<Task<Status>> adoptions;
    files::HandleTransfer transfer(files_);
    for (const DurableHandlePointer& handle : handles) {
      if (handle->handle != nullptr) adoptions.push_back(transfer.AdoptHandle(*handle->handle));
    }
    for (const Status status :
         co_await RunConcurrently(environment_.scheduler, std::move(adoptions))) {
      is_adopted &= status == Status::kSuccess;
    }
    Message release;
    release.set_release(ToInteger(handles.front()->id));
    std::ignore = co_await poll_.AskMember(holder, std::move(release));
  }
  if (!is_adopted) {
    // If the holder has died before the commit, its backup may still restore the handle.
    table_.DiscardCopies(handles);
    co_return Status::kPending;
  }
  environment_.counters.Increment("durable.adopted");
  for (const DurableHandlePointer& handle : handles) handle->has_moved = true;
  table_.CompleteImport(handles);
  co_return Status::kSuccess;
}

HandleMover::Message::Response HandleMover::ServeLocate(NodeId sender,
                                                        const Message::Locate& query) {
  Message::Response response;
  const DurableHandlePointer handle = FindHandle(query);
  Result<std::vector<DurableHandlePointer>> handles = Fail(Status::kPending);
  if (!handle) {
    const bool is_expected = backups_.HasBackup(query) ||
                             (query.awaits_create() && table_.FindCreate(query.create_id()));
    if (!is_expected) return response;
  } else if (sender != environment_.self.id && !handle->is_discarded) {
    const Status status = CheckAvailable(*handle, query.user_sid());
    handles = status == Status::kSuccess ? PrepareExport(handle) : Fail(status);
  }
  if (!handles) {
    response.set_refusal(ToInteger(handles.error()));
    return response;
  }
  HandleSet& set = *response.mutable_handle_set();
  if (handle->GetLease()) EncodeLease(*handle->claim, *set.mutable_lease());
  for (const DurableHandlePointer& member : *handles) {
    HandleState& state = *set.add_handles();
    member->ExportState(files_, environment_.scheduler.GetTime(), state);
    state.set_is_placeholder(member->handle == nullptr);
    if (state.is_placeholder()) continue;
    state.set_options_index(set.tree_options_size());
    EncodeTreeOptions(files::HandleTransfer::GetTreeOptions(*member->handle),
                      *set.add_tree_options());
  }
  return response;
}

Result<std::vector<DurableHandlePointer>> HandleMover::PrepareExport(
    const DurableHandlePointer& handle) {
  // A lease cannot be on two nodes.
  if (table_.HasAttachedSibling(*handle)) return Fail(Status::kObjectNameNotFound);
  std::vector<DurableHandlePointer> handles = table_.ListLeaseHandles(handle);
  bool is_ready = !handle->GetLease() || !handle->GetLease()->is_breaking;
  for (const DurableHandlePointer& member : handles) {
    is_ready &=
        member && member->phase == Phase::kDisconnected &&
        (member->handle == nullptr || files::HandleTransfer(files_).PrepareExport(*member->handle));
  }
  if (!is_ready) return Fail(Status::kPending);
  return handles;
}

Task<> HandleMover::ServeCommit(NodeId sender, Message request) {
  const HandleSet& set = request.commit();
  const DurableHandlePointer first_handle = table_.Find(HandleId{set.handles(0).id()});
  const auto handles = first_handle ? PrepareExport(first_handle) : Fail(Status::kPending);
  const std::vector<Member> members = poll_.GetLiveMembers();
  const auto destination = std::ranges::find(members, sender, &Member::id);
  Message::Response response;
  if (handles && destination != members.end() && IsUnchanged(set, *handles)) {
    for (const DurableHandlePointer& handle : *handles) handle->phase = Phase::kBusy;
    for (const DurableHandlePointer& handle : *handles)
      co_await table_.GetBackups().Withdraw(handle);
    response.set_is_yielded(IsUnchanged(set, *handles) && poll_.IsLive(*destination));
    for (const DurableHandlePointer& handle : *handles)
      response.is_yielded() ? DurableTable::Yield(*handle, sender) : table_.Settle(handle);
    if (response.is_yielded()) yields_[first_handle->id] = {*destination, *handles};
  }
  poll_.SendResponse(sender, request.request_id(), std::move(response));
}

bool HandleMover::IsUnchanged(const HandleSet& set, std::span<const DurableHandlePointer> handles) {
  const records::LeaseState lease = handles.front()->GetLease().value_or(records::LeaseState());
  const auto is_same = [](const HandleState& state, const DurableHandlePointer& handle) {
    if (handle->is_discarded || handle->id != HandleId{state.id()} ||
        handle->durability.connection_count() != state.durability().connection_count()) {
      return false;
    }
    if (handle->handle == nullptr) return true;
    // A handle that has moved away and back has other entries, and a sync can have failed.
    return handle->claim->open.id == locking::EntryId{state.claim().open().id()} &&
           handle->handle->sync_status == Status{state.sync_status()};
  };
  return lease.caching == DecodeLease(set.lease()).caching && !lease.is_breaking &&
         LeaseTable::GetHandles(*handles.front()->claim).size() <= handles.size() &&
         std::ranges::equal(set.handles(), handles, is_same);
}

Task<> HandleMover::HandOverHandles(std::vector<NodeId> peers, bool is_stopping) {
  is_stopping_ |= is_stopping;
  for (auto& [peer, adopter] : adopters_) adopter.offered_ids.clear();
  Scheduler& scheduler = environment_.scheduler;
  const Time deadline = scheduler.GetTime() + kHandOverTimeout;
  const auto is_awaited = [&](HandleId id) {
    return table_.Find(id)->IsAwaited(scheduler.GetTime());
  };
  while (!OfferHandles(peers) || served_adoption_count_ > 0) {
    if (scheduler.GetTime() >= deadline && std::ranges::none_of(table_.ListHandleIds(), is_awaited))
      break;
    co_await SleepFor(scheduler, kAdoptionPollInterval);
  }
}

bool HandleMover::OfferHandles(std::vector<NodeId> peers) {
  const auto serving_nodes = poll_.GetView().GetServingNodes();
  std::erase_if(peers, [&](NodeId peer) { return !serving_nodes.contains(peer); });
  if (peers.empty()) return true;
  const Time now = environment_.scheduler.GetTime();
  std::erase_if(peers, [&](NodeId peer) {
    const Adopter& adopter = adopters_[peer];
    return adopter.request_count > 0 && now >= adopter.progress_time + kAdopterTimeout;
  });
  if (peers.empty()) return false;
  int request_count = 0;
  for (const NodeId peer : peers) request_count += adopters_[peer].request_count;
  bool has_busy_handle = false;
  for (const HandleId id : table_.ListHandleIds()) {
    if (request_count >= kMaxRequestedAdoptionCount) break;
    const DurableHandlePointer handle = table_.Find(id);
    if (!handle || handle->phase == Phase::kAttached) continue;
    has_busy_handle |= handle->phase != Phase::kDisconnected;
    if (handle->phase != Phase::kDisconnected) continue;
    // The handles of one lease go to one node. The next is asked if that cannot open their share.
    std::size_t index = handle->claim->file->key.inode % peers.size();
    for (std::size_t count = 1; count < peers.size(); ++count) {
      const Adopter& adopter = adopters_[peers[index]];
      if (adopter.request_count > 0 || !adopter.offered_ids.contains(id)) break;
      index = (index + 1) % peers.size();
    }
    const NodeId peer = peers[index];
    if (!adopters_[peer].offered_ids.insert(id).second) continue;
    Message request;
    request.mutable_adopt()->set_id(ToInteger(id));
    request.mutable_adopt()->set_user_sid(handle->durability.user_sid());
    ++request_count;
    tasks_.Spawn(RequestAdoption(peer, std::move(request)));
  }
  return request_count == 0 && !has_busy_handle;
}

Task<> HandleMover::RequestAdoption(NodeId peer, Message request) {
  Adopter& adopter = adopters_[peer];
  if (adopter.request_count++ == 0) adopter.progress_time = environment_.scheduler.GetTime();
  std::ignore = co_await poll_.AskMember(peer, std::move(request));
  --adopter.request_count;
  adopter.progress_time = environment_.scheduler.GetTime();
}

Task<> HandleMover::ServeAdoption(NodeId sender, Message request) {
  // Without an answer, the sender waits until it has seen this node's mode, and asks another.
  if (is_stopping_) co_return;
  ++served_adoption_count_;
  if (const auto handle = co_await AcquireHandle(request.adopt())) table_.Settle(*handle);
  --served_adoption_count_;
  poll_.SendResponse(sender, request.request_id(), {});
}

}  // namespace godwit::sessions
