#include "sessions/continuity/durable_service.h"

#include "base/wire_structure.h"
#include "effects/concurrent_tasks.h"
#include "files/handles/handle_transfer.h"
#include "records/codec.h"
#include "records/leases/lease_adopter.h"
#include "sessions/continuity/cache_tag.h"
#include "sessions/continuity/caching_end_files.h"

namespace godwit::sessions {
namespace {

using Phase = DurableHandle::Phase;

// After this time, a silent member no longer delays the holder's answer.
constexpr Duration kLocateTimeout = 100ms;
constexpr Duration kMaxRetryInterval = 100ms;
// Twice the time within which a failed node is declared dead.
constexpr Duration kAcquisitionTimeout = 30s;
constexpr int kMaxRequestedAdoptionCount = 64;
constexpr Duration kAdoptionPollInterval = 1ms;
constexpr Duration kHandOverTimeout = 6s;
constexpr Duration kStoreTimeout = 500ms;  // A third of the time in which SIGINT ends the daemon.
constexpr Duration kRunningCallTimeout = 200ms;  // Part of kStoreTimeout.
// After this time without an answer, a peer's handles are offered to the others.
constexpr Duration kAdopterTimeout = 1s;

Status CheckAvailable(const DurableHandle& handle, const std::string& user_sid) {
  // Its session has ended, and a write of that could still follow those of a new open.
  if (handle.phase == Phase::kConnected)
    return handle.is_discarded ? Status::kPending : kHandleConnected;
  if (handle.is_discarded) return Status::kObjectNameNotFound;
  if (handle.state.user_sid() != user_sid) return Status::kAccessDenied;
  return handle.phase == Phase::kBusy ? Status::kPending : Status::kSuccess;
}

}  // namespace

DurableService::DurableService(Environment environment, files::FileService& files,
                               PeerSender<Message> send, SessionFilter is_session_open,
                               RetainedHandleLocator locate_retained_handle)
    : environment_(environment),
      files_(files),
      is_session_open_(std::move(is_session_open)),
      locate_retained_handle_(std::move(locate_retained_handle)),
      poll_(environment.scheduler, std::move(send)) {
  files.GetLockService().GetLeaseAdopter().SetChangeHandler(
      [this](std::span<const NodeId> dead_nodes) {
        table_.HandleChange(dead_nodes);
        store_.HandleDeadNodes(dead_nodes);
      });
  files.GetLockService().GetLeases().SetReconnectionPredicate(
      [this](const records::LeaseHandle& handle) {
        return table_.IsReconnectionExpected(HandleId{handle.id});
      });
}

Task<Result<DurableHandlePointer>> DurableService::AcquireHandle(Message::Locate query) {
  const Time deadline = environment_.scheduler.GetTime() + kAcquisitionTimeout;
  for (Duration interval = 250us; environment_.scheduler.GetTime() < deadline;) {
    const DurableHandlePointer handle = FindHandle(query);
    // A placeholder whose adoption has failed says nothing about the holder's.
    const bool is_leaving = handle && handle->is_discarded && handle->handle == nullptr;
    const Status status = is_leaving ? Status::kPending
                          : handle   ? CheckAvailable(*handle, query.user_sid())
                                     : co_await FetchHandle(query);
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

Task<> DurableService::AnnounceClient(records::Guid client, std::string user_sid) {
  Message request;
  request.set_returning_client(std::string(GetBytes(client)) + user_sid);
  std::ignore = co_await poll_.AskMembers([&request](NodeId) { return request; }, kLocateTimeout);
}

Task<std::vector<std::uint32_t>> DurableService::CollectCacheTags(HandleId id,
                                                                  std::uint32_t client_tag) {
  if (client_tag == kNoWriteCachingTag) co_return std::vector<std::uint32_t>();
  // DurableTable::CloseHandle may still be reading the file's state.
  for (DurableHandlePointer handle = table_.Find(id);
       handle && handle->is_discarded && handle->phase == Phase::kBusy; handle = table_.Find(id)) {
    co_await SleepFor(environment_.scheduler, kAdoptionPollInterval);
  }
  Message request;
  request.set_lost_handle_id(ToInteger(id));
  const DurablePoll::Outcome outcome = co_await poll_.AskMembers(
      [&request](NodeId) { return request; }, std::nullopt, /*needs_lease=*/true);
  std::vector<std::uint32_t> tags{client_tag};
  for (const auto& [node, response] : outcome.responses) {
    if (response.has_cache_tag()) tags.push_back(response.cache_tag());
  }
  if (!stored_tags_ && tags.size() == 1) co_await LoadCachingEnds();
  if (stored_tags_) {
    for (auto [entry, end] = stored_tags_->equal_range(id); entry != end; ++entry)
      tags.push_back(entry->second);
  }
  if (std::ranges::count(tags, kNoWriteCachingTag) > 0) tags.clear();
  co_return tags;
}

Task<std::vector<records::LeaseKey>> DurableService::CollectCachingKeys(records::Guid client) {
  Message request;
  request.set_caching_client(std::string(GetBytes(client)));
  const DurablePoll::Outcome outcome = co_await poll_.AskMembers(
      [&request](NodeId) { return request; }, std::nullopt, /*needs_lease=*/true);
  std::vector<records::LeaseKey> keys;
  for (const auto& [node, response] : outcome.responses) {
    for (const std::string& key : response.lease_keys())
      keys.push_back(ReadStructure<records::LeaseKey>(key).value());
  }
  if (!stored_tags_) co_await LoadCachingEnds();
  for (auto [entry, end] = stored_keys_.equal_range(client); entry != end; ++entry)
    keys.push_back(entry->second);
  co_return keys;
}

Task<> DurableService::LoadCachingEnds() {
  const files::HandleTransfer transfer(files_);
  const auto stored = co_await transfer.GetStorage().Run(
      MakeClusterDirectoryJobKey(),
      [directory = transfer.GetClusterDirectory()](FileSystem& file_system) {
        return ReadCachingEndFiles(file_system, directory);
      });
  if (!stored) co_return;
  stored_tags_.emplace();
  stored_keys_.clear();
  for (const auto& end : stored->ends()) {
    stored_tags_->emplace(HandleId{end.id()}, end.cache_tag());
    if (const auto key = ReadStructure<records::LeaseKey>(end.lease_key()))
      stored_keys_.emplace(key->client, *key);
  }
}

Task<> DurableService::StoreCachingEnds(const membership::NodeLease& lease) {
  const Time deadline = environment_.scheduler.GetTime() + kStoreTimeout;
  is_exiting_ = true;
  tasks_.Spawn(RecordAndWriteCachingEnds(lease));
  while (is_writing_ends_ && environment_.scheduler.GetTime() < deadline)
    co_await SleepFor(environment_.scheduler, kAdoptionPollInterval);
}

// The last node exits with its clients' handles.
Task<> DurableService::RecordAndWriteCachingEnds(const membership::NodeLease& lease) {
  is_writing_ends_ = true;
  Scheduler& scheduler = environment_.scheduler;
  const Time deadline = scheduler.GetTime() + kRunningCallTimeout;
  for (const HandleId id : table_.ListHandleIds()) {
    const DurableHandlePointer handle = table_.Find(id);
    while (handle && handle->claim != nullptr && handle->MayResendCachedWrites() &&
           handle->HasRequests() && scheduler.GetTime() < deadline) {
      co_await SleepFor(scheduler, kAdoptionPollInterval);
    }
  }
  std::vector<Task<bool>> recordings;
  const auto record_end = [](DurableTable& table, DurableHandlePointer handle) -> Task<bool> {
    co_await table.RecordCachingEnd(std::move(handle));
    co_return true;
  };
  for (const HandleId id : table_.ListHandleIds())
    recordings.push_back(record_end(table_, table_.Find(id)));
  if (!recordings.empty()) std::ignore = co_await RunConcurrently(scheduler, std::move(recordings));
  proto::durable::WriteCachingEnds ends;
  table_.GetCachingEnds().ExportEnds(ends);
  // Once this node is declared dead, a file's state can include another client's save.
  if (!ends.ends().empty() && lease.HasTimeLeft()) {
    const files::HandleTransfer transfer(files_);
    const SystemResult<> written = co_await transfer.GetStorage().Run(
        MakeClusterDirectoryJobKey(),
        [ends = std::move(ends), node = environment_.self.id,
         directory = transfer.GetClusterDirectory()](FileSystem& file_system) {
          return WriteCachingEndFile(file_system, directory, node, ends);
        });
    if (!written) {
      environment_.logger.warn("cannot store the states of Linux clients' cached files: {}",
                               std::make_error_code(written.error()).message());
    }
  }
  is_writing_ends_ = false;
}

void DurableService::HandleClose(HandleId id) {
  if (const DurableHandlePointer handle = table_.Find(id))
    table_.GetBackups().RemoveCachingEnd(*handle);
}

Task<> DurableService::HandOverHandles(std::vector<NodeId> peers) {
  is_stopping_ = true;
  Scheduler& scheduler = environment_.scheduler;
  const Time deadline = scheduler.GetTime() + kHandOverTimeout;
  while (scheduler.GetTime() < deadline && (!OfferHandles(peers) || served_adoption_count_ > 0))
    co_await SleepFor(scheduler, kAdoptionPollInterval);

  Message request;
  table_.GetCachingEnds().ExportEnds(*request.mutable_write_caching_ends());
  const auto serving_nodes = poll_.GetView().GetServingNodes();
  if (request.write_caching_ends().ends().empty() || serving_nodes.empty()) co_return;
  std::ignore = co_await poll_.AskMembers(
      [&](NodeId node) { return node == *serving_nodes.begin() ? request : Message(); },
      kAdopterTimeout);
}

bool DurableService::OfferHandles(std::vector<NodeId> peers) {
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
    if (!handle || !handle->IsRestorable()) continue;
    has_busy_handle |= handle->phase == Phase::kBusy;
    // The handles of one lease go to one node.
    const NodeId peer = peers[handle->claim->file->key.inode % peers.size()];
    if (handle->phase != Phase::kDisconnected || !adopters_[peer].offered_ids.insert(id).second)
      continue;
    Message request;
    request.mutable_adopt()->set_id(ToInteger(id));
    request.mutable_adopt()->set_user_sid(handle->state.user_sid());
    ++request_count;
    tasks_.Spawn(RequestAdoption(peer, std::move(request)));
  }
  return request_count == 0 && !has_busy_handle;
}

Task<> DurableService::RequestAdoption(NodeId peer, Message request) {
  Adopter& adopter = adopters_[peer];
  if (adopter.request_count++ == 0) adopter.progress_time = environment_.scheduler.GetTime();
  std::ignore = co_await poll_.AskMember(peer, std::move(request));
  --adopter.request_count;
  adopter.progress_time = environment_.scheduler.GetTime();
}

Task<> DurableService::ServeAdoption(NodeId sender, Message request) {
  // Without an answer, the sender waits until it has seen this node's mode, and asks another.
  if (is_stopping_) co_return;
  ++served_adoption_count_;
  if (const auto handle = co_await AcquireHandle(request.adopt())) table_.Settle(*handle);
  --served_adoption_count_;
  poll_.SendResponse(sender, request.request_id(), {});
}

void DurableService::HandleMessage(NodeId sender, const Message& message) {
  if (message.has_response()) return poll_.HandleResponse(sender, message);
  if (message.has_commit()) return tasks_.Spawn(ServeCommit(sender, message));
  if (message.has_adopt()) return tasks_.Spawn(ServeAdoption(sender, message));
  if (message.has_backups()) store_.ApplyChanges(sender, message.backups());
  if (message.has_returning_client()) table_.ExpectReconnections(message.returning_client());
  table_.GetCachingEnds().ImportEnds(message.write_caching_ends());
  Message::Response response;
  if (message.has_locate()) response = ServeLocate(sender, message.locate());
  if (message.has_lost_handle_id()) {
    if (const auto tag = table_.GetCachingEnds().FindCacheTag(HandleId{message.lost_handle_id()}))
      response.set_cache_tag(*tag);
  }
  if (const auto client = ReadStructure<records::Guid>(message.caching_client())) {
    for (const auto& keys : {table_.ListCachingKeys(*client), store_.ListCachingKeys(*client)}) {
      for (const records::LeaseKey& key : keys) response.add_lease_keys(std::string(GetBytes(key)));
    }
  }
  poll_.SendResponse(sender, message.request_id(), std::move(response));
}

DurableHandlePointer DurableService::FindHandle(const Message::Locate& query) const {
  return table_.Find(query.id() != 0 ? HandleId{query.id()}
                                     : table_.FindCreate(query.create_id()).value_or(HandleId{}));
}

Task<Status> DurableService::FetchHandle(const Message::Locate& query) {
  Message request;
  *request.mutable_locate() = query;
  // If an evicted node has a handle that can be restored, the node with the backup says so.
  DurablePoll::Outcome outcome = co_await poll_.AskMembers([&request](NodeId) { return request; },
                                                           kLocateTimeout, /*needs_lease=*/true);
  if (FindHandle(query)) co_return Status::kSuccess;
  bool is_pending = !outcome.silent_members.empty();
  for (auto& [node, response] : outcome.responses) {
    if (response.has_lease())
      co_return co_await AdoptLease(node, std::move(*response.mutable_lease()));
  }
  for (const auto& [node, response] : outcome.responses) {
    const Status refusal{response.refusal()};
    if (refusal != Status::kSuccess && refusal != Status::kPending) co_return refusal;
    is_pending |= refusal == Status::kPending;
  }
  co_return is_pending ? Status::kPending : Status::kObjectNameNotFound;
}

Task<Status> DurableService::AdoptLease(NodeId holder, proto::durable::Lease lease) {
  // A concurrent reconnection of another handle of the lease is adopting all of them.
  const auto is_here = [this](const auto& state) {
    return table_.Find(HandleId{state.id()}) != nullptr;
  };
  if (std::ranges::any_of(lease.handles(), is_here)) co_return Status::kPending;
  const std::vector<DurableHandlePointer> handles = table_.AddPlaceholders(lease);
  if (handles.empty()) {
    // Such an open counts as a conflict until its master has refused it because of this lease.
    const bool is_undecided =
        files_.GetLockService().GetLeases().HasPendingOpen(records::Decode(lease.file()));
    co_return is_undecided ? Status::kPending : Status::kObjectNameNotFound;
  }
  records::HandleClaim& placeholder = *handles.front()->claim;
  const bool is_granted =
      co_await files_.GetLockService().GetLeaseAdopter().AdoptFromLiveNode(placeholder);
  Message::Response response;
  if (is_granted) {
    Message request;
    *request.mutable_commit() = std::move(lease);
    response = (co_await poll_.AskMember(holder, std::move(request))).value_or(response);
  }
  const auto& committed_ids = response.committed_ids();
  if (!committed_ids.empty()) {
    records::LeaseTable::ConfirmAdoption(placeholder);
    environment_.counters.Increment("durable.adopted");
  }
  for (const DurableHandlePointer& handle : handles) {
    handle->is_discarded |= std::ranges::count(committed_ids, handle->state.id()) == 0;
    table_.Settle(handle);
  }
  // If the holder has died before the commit, its backup may still restore the handle.
  co_return !is_granted   ? Status::kObjectNameNotFound
  : committed_ids.empty() ? Status::kPending
                          : Status::kSuccess;
}

DurableService::Message::Response DurableService::ServeLocate(NodeId sender,
                                                              const Message::Locate& query) {
  Message::Response response;
  const DurableHandlePointer handle = FindHandle(query);
  std::vector<DurableHandlePointer> handles;
  Status status = Status::kPending;
  if (!handle) {
    if (const Status refusal = locate_retained_handle_(sender, query);
        refusal != Status::kSuccess) {
      status = refusal;
    } else if (!store_.HasBackup(query) &&
               !(query.awaits_create() && table_.FindCreate(query.create_id()))) {
      return response;
    }
  } else if (sender != environment_.self.id && !handle->is_discarded) {
    status = CheckAvailable(*handle, query.user_sid());
    if (status == Status::kSuccess) status = PrepareTransfer(*handle, handles);
  }
  response.set_refusal(ToInteger(status));
  if (status != Status::kSuccess) return response;
  EncodeLease(*handle, *response.mutable_lease());
  for (const DurableHandlePointer& member : handles) {
    *response.mutable_lease()->add_handles() =
        member->ExportState(environment_.scheduler.GetTime());
  }
  return response;
}

Status DurableService::PrepareTransfer(const DurableHandle& handle,
                                       std::vector<DurableHandlePointer>& handles) {
  bool is_ready = true;
  for (const records::LeaseHandle& member : records::LeaseTable::GetHandles(*handle.claim)) {
    const DurableHandlePointer sibling = table_.Find(HandleId{member.id});
    if (sibling && sibling->phase == Phase::kDisconnected) {
      handles.push_back(sibling);
    } else if (is_session_open_(member.claim->session)) {
      return Status::kObjectNameNotFound;  // A lease cannot be on two nodes.
    } else {
      is_ready = false;
    }
  }
  for (const DurableHandlePointer& sibling : handles) {
    if (sibling->handle == nullptr) continue;
    is_ready = false;
    sibling->phase = Phase::kBusy;
    tasks_.Spawn(table_.ReplaceWithPlaceholder(sibling));
  }
  return is_ready ? Status::kSuccess : Status::kPending;
}

Task<> DurableService::ServeCommit(NodeId sender, Message request) {
  std::vector<DurableHandlePointer> handles;
  for (const proto::durable::Handle& state : request.commit().handles()) {
    const DurableHandlePointer handle = table_.Find(HandleId{state.id()});
    if (!handle || handle->phase != Phase::kDisconnected || handle->handle != nullptr ||
        handle->state.connection_count() != state.connection_count()) {
      continue;
    }
    handle->phase = Phase::kBusy;
    handles.push_back(handle);
  }
  for (const DurableHandlePointer& handle : handles) co_await table_.GetBackups().Withdraw(handle);
  Message::Response response;
  for (const DurableHandlePointer& handle : handles) {
    if (handle->IsRestorable()) response.add_committed_ids(handle->state.id());
    table_.RemovePlaceholder(*handle);
  }
  poll_.SendResponse(sender, request.request_id(), std::move(response));
}

}  // namespace godwit::sessions
