#include "sessions/continuity/handle_mover.h"

#include "effects/concurrent_tasks.h"
#include "files/handles/handle_transfer.h"
#include "files/transient_errors.h"
#include "identity/names.h"
#include "records/codec.h"
#include "records/leases/lease_moves.h"
#include "records/origin/claim_mover.h"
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
constexpr Duration kOriginTimeout = 15s;  // A silent node is dead by then, unless its fence fails.
// After this time without an answer, a peer's handles are offered to the others.
constexpr Duration kAdopterTimeout = 1s;
constexpr files::AccessMask kAttributeAccess =
    files::AccessMask::kWriteAttributes | files::AccessMask::kWriteExtendedAttributes |
    files::AccessMask::kWritePermissions | files::AccessMask::kWriteOwner;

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

proto::durable::Message MakeOrphanRemoval(std::span<const DurableHandlePointer> handles) {
  proto::durable::Message message;
  auto& removal = *message.mutable_remove_orphans();
  for (const DurableHandlePointer& handle : handles) removal.add_ids(ToInteger(handle->id));
  return message;
}

// Gives an orphan the present name of its file, from the state of another handle of that.
void PrepareRestoration(const HandleState& current, HandleState& state) {
  state.set_opened_path(current.opened_path());
  state.set_parent_inode(current.parent_inode());
  *state.mutable_ancestors() = current.ancestors();
  auto& claim = *state.mutable_claim();
  claim.mutable_open()->set_link(
      current.claim().has_link()
          ? ToInteger(records::Decode(current.claim().link()).ListVisibleNames().front().hash)
          : current.claim().open().link());
  claim.mutable_open()->clear_id();
  claim.clear_link();
  state.mutable_durability()->clear_is_drained();
  state.mutable_durability()->clear_next_path();
  state.mutable_durability()->set_may_have_listing(true);  // No listing updates a backup.
  state.clear_disconnected_duration();                     // Its client has returned.
}

// Opens a file without access, which keeps its directories in use meanwhile.
Task<Result<files::OpenResult>> OpenForRestoration(files::FileService& files,
                                                   const files::Tree& tree, std::string_view path,
                                                   files::AccessMask intent) {
  return files.Open(tree, path,
                    {.access = intent, .needs_maximal_access = true, .is_for_restoration = true});
}

files::AccessMask GetIntent(const HandleState& state) {
  return files::AccessMask{state.access()} & files::AccessMask::kBackupIntent;
}

bool IsSameFile(const files::Handle& open, const HandleState& state) {
  return GetFileKey(open) == records::Decode(state.claim().key()) &&
         open.identity.birth_time == WallTime(Duration(state.birth_time()));
}

// Fails with kPending, or with kObjectNameNotFound if no path of the orphan has its file.
Task<Result<files::OpenResult>> OpenOrphanedFile(files::FileService& files, const files::Tree& tree,
                                                 const HandleSet& set, const HandleState& state) {
  const Durability& durability = state.durability();
  std::vector<std::string> paths{durability.path()};
  if (!durability.next_path().empty()) paths.push_back(durability.next_path());
  for (const std::string& link_path : set.link_paths()) {
    if (auto path = FindClientPath(tree, link_path)) paths.push_back(*std::move(path));
  }
  for (const std::string& path : paths) {
    const auto opened = co_await OpenForRestoration(files, tree, path, GetIntent(state));
    if (!opened && files::IsTransient(opened.error())) co_return Fail(Status::kPending);
    if (!opened) continue;
    if (IsSameFile(*opened->handle, state)) co_return opened;
    std::ignore = co_await files.Close(*opened->handle);
  }
  co_return Fail(Status::kObjectNameNotFound);
}

}  // namespace

Task<Result<DurableHandlePointer>> HandleMover::AcquireHandle(Message::Locate query,
                                                              Target& target) {
  const Time deadline = environment_.scheduler.GetTime() + kAcquisitionTimeout;
  for (Duration interval = 250us; environment_.scheduler.GetTime() < deadline;) {
    const DurableHandlePointer handle = FindHandle(query);
    const Status status =
        handle ? CheckAvailable(*handle, query.user_sid()) : co_await FetchHandle(query, target);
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
  co_return Fail(Status::kRetry);  // The handle may still exist.
}

Task<> HandleMover::ReclaimClaims(std::span<const DurableHandlePointer> handles) {
  std::vector<Task<Status>> requests;
  for (const DurableHandlePointer& handle : handles)
    requests.push_back(files_.GetLockService().GetClaimMover().Reclaim(*handle->claim));
  const auto statuses = co_await RunConcurrently(environment_.scheduler, std::move(requests));
  for (std::size_t index = 0; index < handles.size(); ++index) {
    if (statuses[index] == Status::kSuccess) continue;
    handles[index]->is_discarded = true;
    handles[index]->backup_nodes.clear();  // Their copies have become orphans.
  }
}

Task<> HandleMover::RemoveOrphans(std::span<const DurableHandlePointer> handles) {
  Message request = MakeOrphanRemoval(handles);
  std::ignore = co_await poll_.AskMembers([&request](NodeId) { return request; }, std::nullopt,
                                          /*needs_lease=*/true);
}

bool HandleMover::HandleRequest(NodeId sender, const Message& request) {
  if (request.has_locate()) {
    poll_.SendResponse(sender, request.request_id(), ServeLocate(sender, request.locate()));
  } else if (request.has_commit()) {
    tasks_.Spawn(ServeCommit(sender, request));
  } else if (request.has_release()) {
    tasks_.Spawn(ServeRelease(sender, request));
  } else if (request.has_remove_orphans()) {
    for (const std::uint64_t id : request.remove_orphans().ids())
      backups_.RemoveOrphan(HandleId{id});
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
    tasks_.Spawn(ReclaimHandles(entry.second.handles));
    return true;
  });
}

DurableHandlePointer HandleMover::FindHandle(const Message::Locate& query) const {
  return table_.Find(query.id() != 0 ? HandleId{query.id()}
                                     : table_.FindCreate(query.create_id()).value_or(HandleId{}));
}

Task<Status> HandleMover::FetchHandle(const Message::Locate& query, Target& target) {
  Message request;
  *request.mutable_locate() = query;
  target.path_access = files::AccessMask::kNone;
  if (const auto status = co_await FetchFromMaster(request, target)) co_return *status;
  environment_.counters.Increment("durable.locate_broadcasts");
  // If an evicted node has a handle that can be restored, the node with the backup says so.
  DurablePoll::Outcome outcome = co_await poll_.AskMembers([&request](NodeId) { return request; },
                                                           kLocateTimeout, /*needs_lease=*/true);
  // A silent member can have survived a move of the orphan.
  const auto is_orphan = [](const auto& entry) { return entry.second.handle_set().is_orphaned(); };
  if (!outcome.silent_members.empty() && std::ranges::any_of(outcome.responses, is_orphan)) {
    outcome = co_await poll_.AskMembers([&request](NodeId) { return request; }, std::nullopt,
                                        /*needs_lease=*/true);
  }
  if (FindHandle(query)) co_return Status::kSuccess;
  bool is_pending = false;
  for (auto& [node, response] : outcome.responses) {
    if (response.has_handle_set() && !response.handle_set().is_orphaned())
      co_return co_await MoveHandles(node, std::move(*response.mutable_handle_set()));
  }
  for (const auto& [node, response] : outcome.responses) {
    const Status refusal{response.refusal()};
    if (refusal != Status::kSuccess && refusal != Status::kPending) co_return refusal;
    is_pending |= refusal == Status::kPending;
  }
  if (is_pending) co_return Status::kPending;
  // The other nodes' copies of an orphan can be older than its master's.
  const records::OrphanGuards& guards = files_.GetLockService().GetOrphanGuards();
  auto holder = std::ranges::find_if(outcome.responses, [&](const auto& entry) {
    return is_orphan(entry) &&
           guards.GetMaster(GetFileKey(entry.second.handle_set())) == entry.first;
  });
  if (holder == outcome.responses.end())
    holder = std::ranges::find_if(outcome.responses, is_orphan);
  if (holder != outcome.responses.end()) {
    co_return co_await RestoreOrphans(
        holder->first, std::move(*holder->second.mutable_handle_set()), target, nullptr);
  }
  if (!outcome.silent_members.empty()) co_return Status::kPending;
  if (query.id() != 0) environment_.counters.Increment("durable.not_found");
  co_return Status::kObjectNameNotFound;
}

Task<std::optional<Status>> HandleMover::FetchFromMaster(const Message& request, Target& target) {
  // Each node gets a part of a dead node's orphans, so this one has some whenever there are many.
  if (!target.path || !backups_.HasOrphans()) co_return std::nullopt;
  const auto file =
      co_await OpenForRestoration(files_, *target.tree, *target.path, files::AccessMask::kNone);
  if (!file) co_return std::nullopt;
  const records::RecordKey key = GetFileKey(*file->handle);
  const NodeId master = files_.GetLockService().GetOrphanGuards().GetMaster(key);
  auto response = co_await poll_.AskMember(master, request, /*needs_lease=*/true);
  std::optional<Status> status;
  if (FindHandle(request.locate())) {
    status = Status::kSuccess;
  } else if (response && response->handle_set().is_sole_copy() &&
             GetFileKey(response->handle_set()) == key) {
    status =
        co_await RestoreOrphans(master, std::move(*response->mutable_handle_set()), target, &*file);
  }
  std::ignore = co_await files_.Close(*file->handle);
  co_return status;
}

Task<Status> HandleMover::MoveHandles(NodeId holder, HandleSet set) {
  std::vector<files::TreePointer> trees;
  for (const proto::handover::TreeOptions& options : set.tree_options()) {
    auto tree = co_await ConnectMovedTree(files_, DecodeTreeOptions(options, identities_));
    if (!tree) co_return tree.error();
    trees.push_back(*std::move(tree));
  }
  const auto handles = table_.ImportHandles(set, trees);
  if (!handles) co_return handles.error();
  if (!co_await AdoptLease(set, *handles->front()->claim)) {
    table_.DiscardCopies(*handles);
    co_return Status::kPending;
  }
  co_return co_await AdoptHandles(holder, std::move(set), *handles);
}

Task<Status> HandleMover::RestoreOrphans(NodeId holder, HandleSet set, Target& target,
                                         const files::OpenResult* named_file) {
  if (!target.tree ||
      identity::FoldName(target.share) != identity::FoldName(set.handles(0).durability().share())) {
    co_return Status::kObjectNameNotFound;
  }
  std::vector<files::Handle*> opens;
  std::vector<files::TreePointer> trees;
  Status status = Status::kSuccess;
  for (HandleState& state : *set.mutable_handles()) {
    const bool is_named =
        named_file != nullptr && IsSameFile(*named_file->handle, state) &&
        GetIntent(state) == files::AccessMask::kNone &&
        files_.GetHandleInfo(*named_file->handle).path == state.durability().path();
    Result<files::OpenResult> open;
    if (is_named) {
      open = *named_file;
    } else {
      open = co_await OpenOrphanedFile(files_, *target.tree, set, state);
    }
    if (!open) {
      status = open.error();
      if (status != Status::kPending) CountHandleEnd(environment_.counters, HandleEnd::kPath);
      break;
    }
    if (!is_named) opens.push_back(open->handle);
    if (trees.empty()) target.path_access = open->maximal_access;
    HandleState current;
    files::HandleTransfer(files_).ExportHandle(*open->handle, current);
    PrepareRestoration(current, state);
    state.set_options_index(static_cast<std::uint32_t>(trees.size()));
    trees.push_back(open->handle->tree);
  }
  if (status == Status::kSuccess) status = co_await AdoptOrphans(holder, set, trees);
  for (files::Handle* open : opens) std::ignore = co_await files_.Close(*open);
  co_return status;
}

Task<Status> HandleMover::AdoptOrphans(NodeId holder, const HandleSet& set,
                                       std::span<const files::TreePointer> trees) {
  const auto handles = table_.ImportHandles(set, trees);
  if (!handles) co_return handles.error();
  std::vector<Status> statuses(handles->size(), Status::kFileClosed);
  if (co_await AdoptLease(set, *handles->front()->claim)) statuses = co_await AdoptClaims(*handles);
  std::vector<DurableHandlePointer> restored;
  for (std::size_t index = 0; index < handles->size(); ++index) {
    const DurableHandlePointer& handle = (*handles)[index];
    if (statuses[index] == Status::kSuccess) {
      restored.push_back(handle);
    } else {
      environment_.counters.Increment("durable.not_restored");
      table_.DiscardCopies({&handle, 1});
    }
  }
  if (restored.empty()) co_return Status::kObjectNameNotFound;
  // The holder discards any other orphan once it finds that its guard has ended.
  const auto is_instance = [](const DurableHandlePointer& handle) {
    return !handle->durability.application_instance_id().empty();
  };
  if (!set.is_sole_copy() || std::ranges::any_of(restored, is_instance)) {
    std::ignore =
        co_await poll_.AskMember(holder, MakeOrphanRemoval(restored), /*needs_lease=*/true);
  }
  for (const DurableHandlePointer& handle : restored) {
    environment_.counters.Increment("durable.restored");
    // The changes of the dead node can still be unsynced, and no backup records that.
    files::Handle& open = *handle->handle;
    open.has_unsynced_attributes = HasAny(open.access, kAttributeAccess);
    if (!open.is_directory && HasAccess(open, locking::Access::kWrite) &&
        co_await files_.Flush(open) != Status::kSuccess) {
      handle->MarkDiscarded(HandleEnd::kStorage);
    }
    handle->has_moved = handle->has_restored_lease = true;
  }
  table_.CompleteImport(restored);
  co_return statuses.front() == Status::kSuccess ? Status::kSuccess : Status::kObjectNameNotFound;
}

Task<bool> HandleMover::AdoptLease(const HandleSet& set, records::HandleClaim& claim) {
  LeaseTable& leases = files_.GetLockService().GetLeases();
  if (claim.lease == nullptr || co_await records::AdoptCaching(leases, claim)) co_return true;
  if (CheckCachingCanEnd(set) != Status::kSuccess) co_return false;
  leases.EndCaching(claim);
  co_return true;
}

Task<std::vector<Status>> HandleMover::AdoptClaims(std::span<const DurableHandlePointer> handles) {
  files::HandleTransfer transfer(files_);
  std::vector<Task<Status>> adoptions;
  for (const DurableHandlePointer& handle : handles)
    adoptions.push_back(transfer.AdoptHandle(*handle->handle));
  co_return co_await RunConcurrently(environment_.scheduler, std::move(adoptions));
}

Task<Status> HandleMover::AdoptHandles(NodeId holder, HandleSet set,
                                       std::vector<DurableHandlePointer> handles) {
  Message request;
  set.clear_tree_options();
  *request.mutable_commit() = std::move(set);
  const auto response = co_await poll_.AskMember(holder, std::move(request));
  bool is_adopted = response && response->is_yielded();
  if (is_adopted) {
    for (const Status status : co_await AdoptClaims(handles))
      is_adopted &= status == Status::kSuccess;
    if (is_adopted) co_await table_.GetBackups().StoreAndSuspend(handles);
    Message release;
    release.set_release(ToInteger(handles.front()->id));
    if (!co_await poll_.AskMember(holder, std::move(release)) && is_adopted)
      co_await RemoveOrphans(handles);
  }
  if (!is_adopted) {
    // If the holder has died, its backup may still restore the handle.
    table_.DiscardCopies(handles);
    co_return Status::kPending;
  }
  environment_.counters.Increment("durable.adopted");
  // This node can have applied a user's removal before the import, and the holder after the yield.
  for (const DurableHandlePointer& handle : handles) {
    if (!co_await is_owner_active_(handle->durability))
      handle->MarkDiscarded(HandleEnd::kAdministrator);
  }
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
    if (!is_expected) {
      std::optional<HandleSet> orphans = backups_.FindOrphans(query);
      if (orphans && orphans->handles(0).durability().user_sid() != query.user_sid()) {
        response.set_refusal(ToInteger(Status::kAccessDenied));
      } else if (orphans) {
        *response.mutable_handle_set() = *std::move(orphans);
      }
      return response;
    }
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
    member->ExportState(files_, environment_.serving_clock.GetTime(), state);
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
    is_ready &= member && member->phase == Phase::kDisconnected &&
                files::HandleTransfer(files_).PrepareExport(*member->handle);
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
    table_.GetBackups().StoreForDestination(*handles, sender);
    co_await table_.GetBackups().ConfirmChanges(*handles);
    // A break can have replaced the backups that name the destination.
    response.set_is_yielded(IsUnchanged(set, *handles) && poll_.IsLive(*destination) &&
                            std::ranges::all_of(*handles, &DurableHandle::is_backup_suspended));
    for (const DurableHandlePointer& handle : *handles) {
      if (response.is_yielded()) {
        table_.CountDeparture(*handle);
        DurableTable::Yield(*handle, sender);
      } else {
        table_.EndMove(*handle);
        table_.Settle(handle);
      }
    }
    if (response.is_yielded()) yields_[first_handle->id] = {*destination, *handles};
  }
  poll_.SendResponse(sender, request.request_id(), std::move(response));
}

Task<> HandleMover::ServeRelease(NodeId sender, Message request) {
  if (const auto yield = yields_.extract(HandleId{request.release()})) {
    co_await table_.GetBackups().WithdrawAndSuspend(yield.mapped().handles);
    table_.DiscardCopies(yield.mapped().handles);
  }
  poll_.SendResponse(sender, request.request_id(), {});
}

Task<> HandleMover::ReclaimHandles(std::vector<DurableHandlePointer> handles) {
  co_await ReclaimClaims(handles);
  std::erase_if(handles, [this](const DurableHandlePointer& handle) {
    if (!handle->claim->transfer) return false;
    table_.DiscardCopies({&handle, 1});
    return true;
  });
  for (const DurableHandlePointer& handle : handles) table_.EndMove(*handle);
  table_.CompleteImport(handles);
}

bool HandleMover::IsUnchanged(const HandleSet& set, std::span<const DurableHandlePointer> handles) {
  const records::LeaseState lease = handles.front()->GetLease().value_or(records::LeaseState());
  const auto is_same = [](const HandleState& state, const DurableHandlePointer& handle) {
    if (handle->is_discarded || handle->id != HandleId{state.id()} ||
        handle->durability.connection_count() != state.durability().connection_count()) {
      return false;
    }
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
  const auto is_awaited = [&](HandleId id) {
    return table_.Find(id)->IsAwaited(environment_.serving_clock.GetTime());
  };
  while (is_stopping && !peers.empty() && backups_.IsEnforcingOrphans())
    co_await SleepFor(scheduler, kMaxRetryInterval);
  const Time deadline = scheduler.GetTime() + kHandOverTimeout;
  while (!OfferHandles(peers) || served_adoption_count_ > 0) {
    if (scheduler.GetTime() >= deadline && std::ranges::none_of(table_.ListHandleIds(), is_awaited))
      break;
    co_await SleepFor(scheduler, kAdoptionPollInterval);
  }
  if (is_stopping && !peers.empty()) co_await WaitForBackupOrigins();
}

Task<> HandleMover::WaitForBackupOrigins() {
  Scheduler& scheduler = environment_.scheduler;
  const Time deadline = scheduler.GetTime() + kOriginTimeout;
  const auto ask_members = [this] {
    return poll_.AskMembers([](NodeId) { return Message(); }, kLocateTimeout);
  };
  const auto has_backups = [this](Member member) { return backups_.HasBackups(member.id); };
  while (std::ranges::any_of(poll_.GetLiveMembers(), has_backups) &&
         scheduler.GetTime() < deadline) {
    const DurablePoll::Outcome outcome = co_await ask_members();
    if (std::ranges::none_of(outcome.silent_members, has_backups)) break;
  }
  if (!backups_.HasOrphans()) co_return;
  while (files_.GetLockService().GetOrphanGuards().HasUnsentCopies() &&
         scheduler.GetTime() < deadline)
    co_await SleepFor(scheduler, kAdoptionPollInterval);
  co_await SleepFor(scheduler, kAdoptionPollInterval);  // The records' outbox is sent.
  std::ignore = co_await ask_members();                 // It follows the copies on each link.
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
  Target no_target;
  if (const auto handle = co_await AcquireHandle(request.adopt(), no_target))
    table_.Settle(*handle);
  --served_adoption_count_;
  poll_.SendResponse(sender, request.request_id(), {});
}

}  // namespace godwit::sessions
