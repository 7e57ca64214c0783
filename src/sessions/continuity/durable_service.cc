#include "sessions/continuity/durable_service.h"

#include "base/wire_structure.h"
#include "effects/concurrent_tasks.h"
#include "files/handles/handle_transfer.h"
#include "records/leases/lease_adopter.h"
#include "sessions/continuity/cache_tag.h"
#include "sessions/continuity/caching_end_files.h"

namespace godwit::sessions {
namespace {

using Phase = DurableHandle::Phase;

// After this time, a silent member no longer delays an announcement.
constexpr Duration kAnnouncementTimeout = 100ms;
constexpr Duration kPollInterval = 1ms;
constexpr Duration kStoreTimeout = 500ms;  // A third of the time in which SIGINT ends the daemon.
constexpr Duration kRunningCallTimeout = 200ms;  // Part of kStoreTimeout.
constexpr Duration kExportTimeout = 1s;

}  // namespace

DurableService::DurableService(Environment environment, files::FileService& files,
                               const access::IdentityMap& identities, PeerSender<Message> send,
                               DurableTable::SessionFilter is_session_open)
    : environment_(environment),
      files_(files),
      poll_(environment.scheduler, std::move(send)),
      table_(environment, files, poll_, std::move(is_session_open)),
      mover_(environment, files, identities, table_, store_, poll_) {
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

Task<> DurableService::AnnounceClient(records::Guid client, std::string user_sid) {
  Message request;
  request.set_returning_client(std::string(GetBytes(client)) + user_sid);
  std::ignore =
      co_await poll_.AskMembers([&request](NodeId) { return request; }, kAnnouncementTimeout);
}

Task<std::vector<std::uint32_t>> DurableService::CollectCacheTags(HandleId id,
                                                                  std::uint32_t client_tag) {
  if (client_tag == kNoWriteCachingTag) co_return std::vector<std::uint32_t>();
  // DurableTable::CloseHandle may still be reading the file's state.
  for (DurableHandlePointer handle = table_.Find(id);
       handle && handle->is_discarded && handle->phase == Phase::kBusy; handle = table_.Find(id)) {
    co_await SleepFor(environment_.scheduler, kPollInterval);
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
    co_await SleepFor(environment_.scheduler, kPollInterval);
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
      co_await SleepFor(scheduler, kPollInterval);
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

Task<> DurableService::HandOverHandles(std::vector<NodeId> peers, bool is_stopping) {
  co_await mover_.HandOverHandles(std::move(peers), is_stopping);
  Message request;
  table_.GetCachingEnds().ExportEnds(*request.mutable_write_caching_ends());
  const auto serving_nodes = poll_.GetView().GetServingNodes();
  if (request.write_caching_ends().ends().empty() || serving_nodes.empty()) co_return;
  std::ignore = co_await poll_.AskMembers(
      [&](NodeId node) { return node == *serving_nodes.begin() ? request : Message(); },
      kExportTimeout);
}

void DurableService::HandleMessage(NodeId sender, const Message& message) {
  if (message.has_response()) return poll_.HandleResponse(sender, message);
  if (mover_.HandleRequest(sender, message)) return;
  if (message.has_backups()) store_.ApplyChanges(sender, message.backups());
  if (message.has_returning_client()) table_.ExpectReconnections(message.returning_client());
  table_.GetCachingEnds().ImportEnds(message.write_caching_ends());
  Message::Response response;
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

}  // namespace godwit::sessions
