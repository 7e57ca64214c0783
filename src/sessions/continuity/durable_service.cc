#include "sessions/continuity/durable_service.h"

#include <ranges>

#include "base/wire_structure.h"
#include "files/io/cache_owners.h"
#include "identity/names.h"
#include "records/master/backup_bypass.h"
#include "records/origin/link_propagator.h"

namespace godwit::sessions {
namespace {

using Phase = DurableHandle::Phase;

// After this time, a silent member no longer delays an announcement.
constexpr Duration kAnnouncementTimeout = 100ms;
constexpr Duration kPollInterval = 1ms;
constexpr Duration kExitTimeout = 500ms;  // A third of the time in which SIGINT ends the daemon.

}  // namespace

DurableService::DurableService(Environment environment, const membership::NodeLease& lease,
                               files::FileService& files, const access::IdentityMap& identities,
                               PeerSender<Message> send,
                               DurableTable::SessionFilter is_session_open,
                               HandleCloser close_handle)
    : environment_(environment),
      files_(files),
      close_handle_(std::move(close_handle)),
      poll_(environment.scheduler, std::move(send)),
      table_(environment, lease, files, poll_, std::move(is_session_open)),
      mover_(environment, files, identities, table_, store_, poll_) {
  files.GetLockService().GetOrphanGuards().SetChangeHandler(
      [this](std::span<const NodeId> dead_nodes) {
        table_.HandleChange(dead_nodes);
        store_.HandleDeadNodes(dead_nodes);
      });
  files.GetLockService().GetLinkPropagator().SetBackupUpdater(
      std::bind_front(&DurableTable::StoreLinks, &table_));
  files.GetLockService().GetBackupBypass().SetBypassHandler(
      [this](NodeId node) { poll_.BypassMember(node); });
  files.GetLockService().GetLeases().SetDisconnectionPredicate(
      [this](const records::LeaseHandle& handle) {
        const DurableHandlePointer durable = table_.Find(HandleId{handle.id});
        return durable && durable->phase != Phase::kAttached && durable->IsKept();
      });
  files.GetLockService().GetLeases().SetReconnectionPredicate(
      [this](const records::LeaseHandle& handle) {
        return table_.IsReconnectionExpected(
            HandleId{handle.id}, std::bind_front(&BackupStore::GetReconnectionDeadline, &store_));
      });
}

Task<Status> DurableService::CloseInstance(const DurableRequest& request, std::string share,
                                           const files::FileInfo& file) {
  Message message;
  Message::CloseInstance& instance = *message.mutable_close_instance();
  instance.set_id(request.application_instance_id);
  instance.set_share(std::move(share));
  instance.set_inode(file.inode);
  instance.set_client(request.client_guid);
  instance.set_version(request.application_instance_version);
  const auto is_refusal = [](const Message::Response& response) {
    return response.has_later_instance();
  };
  // A node without a lease serves no client, so only a backup can continue one of its handles. That
  // becomes an orphan, which the request can remove, at the node's death.
  const bool needs_lease = poll_.GetView().cluster_version >= cluster_log::kRelease05Version;
  auto outcome = co_await owner_poll_.AskOwners(
      message, {.is_conclusive = is_refusal, .needs_lease = needs_lease});
  if (std::ranges::any_of(outcome->responses | std::views::values,
                          &Message::Response::has_instance_backup)) {
    outcome = co_await owner_poll_.AskOwners(std::move(message), {.is_conclusive = is_refusal});
  }
  co_return std::ranges::any_of(outcome->responses | std::views::values, is_refusal)
      ? kLaterInstanceExists
      : Status::kSuccess;
}

Task<> DurableService::ServeCloseInstance(NodeId sender, Message request) {
  const Message::CloseInstance& instance = request.close_instance();
  Message::Response response;
  const auto is_selected = [&](const Durability& durability, std::uint64_t inode) {
    if (durability.application_instance_id() != instance.id() || inode != instance.inode() ||
        durability.create_id().starts_with(instance.client()) ||
        identity::FoldName(durability.share()) != identity::FoldName(instance.share())) {
      return false;
    }
    const std::string& version = durability.application_instance_version();
    if (version.empty() || version < instance.version()) return true;
    response.set_has_later_instance(true);
    return false;
  };
  const auto is_state_selected = [&](const HandleState& state) {
    return is_selected(state.durability(), state.claim().key().inode());
  };
  store_.RemoveOrphans(is_state_selected, HandleEnd::kInstance);
  for (const Member member : poll_.GetView().evicted) {
    if (store_.HasBackupFrom(member.id, is_state_selected)) response.set_has_instance_backup(true);
  }
  for (const HandleId id : table_.ListHandleIds()) {
    const DurableHandlePointer handle = table_.Find(id);
    if (!handle || !is_selected(handle->durability, handle->claim->file->key.inode)) continue;
    // The move has copied it already. If it leaves, the request is repeated.
    while (handle->is_moving && handle->claim != nullptr)
      co_await SleepFor(environment_.scheduler, kPollInterval);
    if (handle->claim == nullptr) continue;
    handle->MarkDiscarded(HandleEnd::kInstance);
    table_.Discard(id, HandleEnd::kInstance);
    if (handle->phase == Phase::kAttached) {
      co_await table_.GetBackups().Withdraw(handle);
      if (handle->claim != nullptr) co_await close_handle_(handle->claim->session, id);
    }
    while (handle->claim != nullptr ||
           (handle->phase != Phase::kAttached && handle->handle != nullptr))
      co_await SleepFor(environment_.scheduler, kPollInterval);
  }
  response.set_departure_count(table_.GetDepartureCount() + store_.GetRemovedInstanceCount());
  poll_.SendResponse(sender, request.request_id(), std::move(response));
}

Task<> DurableService::AnnounceClient(records::Guid client, std::string user_sid) {
  Message request;
  request.set_returning_client(std::string(GetBytes(client)) + user_sid);
  std::ignore =
      co_await poll_.AskMembers([&request](NodeId) { return request; }, kAnnouncementTimeout);
}

Task<> DurableService::PrepareExit() {
  Scheduler& scheduler = environment_.scheduler;
  const Time deadline = scheduler.GetTime() + kExitTimeout;
  is_exiting_ = true;
  for (const HandleId id : table_.ListHandleIds()) tasks_.Spawn(RecordLossAtExit(table_.Find(id)));
  while (recording_count_ > 0 && scheduler.GetTime() < deadline)
    co_await SleepFor(scheduler, kPollInterval);
}

// The last node exits with its clients' handles.
Task<> DurableService::RecordLossAtExit(DurableHandlePointer handle) {
  ++recording_count_;
  while (handle->MayResendCachedWrites() && handle->HasRequests())
    co_await SleepFor(environment_.scheduler, kPollInterval);
  if (handle->MayResendCachedWrites()) co_await files_.GetCacheOwners().RecordLoss(*handle->handle);
  --recording_count_;
}

void DurableService::HandleMessage(NodeId sender, const Message& message) {
  if (message.has_response()) return poll_.HandleResponse(sender, message);
  if (message.has_locate() && !files_.GetLockService().GetBackupBypass().IsConfirmed()) {
    Message::Response response;
    response.set_refusal(ToInteger(Status::kPending));
    return poll_.SendResponse(sender, message.request_id(), std::move(response));
  }
  if (mover_.HandleRequest(sender, message)) return;
  if (message.has_close_instance()) return tasks_.Spawn(ServeCloseInstance(sender, message));
  if (message.has_backups()) store_.ApplyChanges(sender, message.backups());
  if (message.has_returning_client()) store_.ExpectReconnections(message.returning_client());
  poll_.SendResponse(sender, message.request_id(), {});
}

}  // namespace godwit::sessions
