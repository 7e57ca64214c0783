#include "sessions/continuity/handover/destination.h"

#include <algorithm>

#include "effects/concurrent_tasks.h"
#include "sessions/continuity/durable_service.h"

namespace godwit::handover {

void Destination::HandleView() {
  std::vector<NodeId> dead_sources;
  for (const auto& [source, transfer] : transfers_) {
    if (!messenger_.IsLive(source)) dead_sources.push_back(source);
  }
  for (const NodeId source : dead_sources) EndTransfer(source);
}

void Destination::HandleMessage(NodeId sender, const Message& message) {
  if (message.has_session()) {
    Transfer& transfer = FindOrCreateTransfer(sender, message.transfer_id());
    transfer.received_sessions[message.session().id()].MergeFrom(message.session());
  } else if (message.has_prepare()) {
    FindOrCreateTransfer(sender, message.transfer_id());  // An address can have no session.
    tasks_.Spawn(PrepareTransfer(sender));
  } else if (message.has_commit()) {
    const std::shared_ptr<Transfer> transfer = transfers_.at(sender);
    tasks_.Spawn(AnswerCommit(sender, transfer, ImportSessions(*transfer, message.commit())));
  } else if (message.has_adopt()) {
    tasks_.Spawn(AdoptSessions(sender));
  } else if (message.has_connection()) {
    transfers_.at(sender)->connections->AddConnection(message.connection());
  } else if (message.has_final_leases()) {
    tasks_.Spawn(ReceiveConnections(sender, message.final_leases()));
  } else if (message.has_removed_names()) {
    session_transfer_.GetTunnelCache().ImportNames(message.removed_names());
  } else if (message.has_release() || message.has_abort()) {
    EndTransfer(sender);
  }
}

Message Destination::DescribeCapacity() const {
  Message message;
  Message::ProbeAnswer& answer = *message.mutable_probe_answer();
  answer.set_accepts_connections(sessions_.GetMovableConnections() != nullptr);
  *answer.mutable_capacity() = session_transfer_.GetCapacity(reserved_connection_count_);
  return message;
}

Destination::Transfer& Destination::FindOrCreateTransfer(NodeId source, std::uint64_t id) {
  std::shared_ptr<Transfer>& transfer = transfers_[source];
  if (!transfer) transfer = std::make_shared<Transfer>(Transfer{.id = id});
  return *transfer;
}

Task<> Destination::PrepareTransfer(NodeId source) {
  const std::weak_ptr<Transfer> transfer = transfers_.at(source);
  auto received_sessions = std::move(transfers_.at(source)->received_sessions);
  const auto roots = co_await OpenRoots(received_sessions);
  // In sequence, the storage calls of many sessions could exceed the source's timeout.
  std::vector<Task<std::optional<sessions::SessionCopy>>> preparations;
  preparations.reserve(received_sessions.size());
  for (auto& [id, state] : received_sessions) {
    preparations.push_back(session_transfer_.PrepareImport(std::move(state), roots));
  }
  auto copies = co_await RunConcurrently(environment_.scheduler, std::move(preparations));
  if (transfer.expired()) co_return;
  Message response;
  Message::SessionIds& accepted = *response.mutable_prepared();
  for (std::optional<sessions::SessionCopy>& copy : copies) {
    if (!copy) continue;
    const std::uint64_t id = copy->state.id();
    transfer.lock()->prepared_sessions.emplace(id, std::move(*copy));
    accepted.add_ids(id);
  }
  messenger_.SendMessage(source, transfer.lock()->id, std::move(response));
  environment_.counters.Increment("handover.prepared");
}

Task<std::map<sessions::RootKey, files::TreePointer>> Destination::OpenRoots(
    const std::map<std::uint64_t, proto::handover::Session>& sessions) {
  std::map<sessions::RootKey, files::TreePointer> roots;
  std::vector<files::TreePointer*> results;
  std::vector<Task<files::TreePointer>> opens;
  for (const auto& [id, state] : sessions) {
    for (const auto& options : state.tree_options()) {
      const auto [root, is_new] = roots.try_emplace(sessions::GetRootKey(options));
      if (!is_new) continue;
      results.push_back(&root->second);
      opens.push_back(session_transfer_.OpenRoot(options));
    }
  }
  const auto trees = co_await RunConcurrently(environment_.scheduler, std::move(opens));
  for (std::size_t index = 0; index < trees.size(); ++index) *results[index] = trees[index];
  co_return roots;
}

bool Destination::ImportSessions(Transfer& transfer, const Message::Commit& commit) {
  // Another source can have taken the capacity since the probe.
  const auto capacity = session_transfer_.GetCapacity(reserved_connection_count_);
  if (is_refusing_ || !sessions::IsWithinCapacity(commit.load(), capacity)) return false;
  // The source repeats the move, and such a copy ends with the answer to its own.
  const auto has_handle_copy = [&](const auto& update) {
    return session_transfer_.HasHandleCopy(transfer.prepared_sessions.at(update.id()));
  };
  if (std::ranges::any_of(commit.sessions(), has_handle_copy)) return false;
  for (const auto& update : commit.sessions()) {
    sessions::SessionTransfer::ApplyUpdate(transfer.prepared_sessions.at(update.id()), update);
    transfer.imported_sessions.push_back(
        session_transfer_.ImportSession(transfer.prepared_sessions.at(update.id()), update));
  }
  if (!commit.address().empty()) {
    transfer.connections = std::make_unique<ConnectionImport>(sessions_, leases_, holder_, commit);
    const std::size_t count = commit.load().connection_count();
    reserved_connection_count_ += count;
    transfer.reservation =
        records::ScopedLock([this, count] { reserved_connection_count_ -= count; });
  }
  transfer.prepared_sessions.clear();
  environment_.counters.Increment("handover.imported");
  return true;
}

// A node that has lost the storage keeps its lease for 3 s, and the sessions would end with it.
Task<> Destination::AnswerCommit(NodeId source, std::shared_ptr<Transfer> transfer,
                                 bool is_imported) {
  if (is_imported && transfer->connections)
    is_imported = co_await transfer->connections->AddRoute();
  if (is_imported) is_imported = co_await renew_lease_();
  if (transfer->is_released) co_return;
  Message response;
  response.set_is_imported(is_imported);
  messenger_.SendMessage(source, transfer->id, std::move(response));
}

Task<> Destination::AdoptSessions(NodeId source) {
  const std::shared_ptr<Transfer> transfer = transfers_.at(source);
  transfer->phase = Phase::kAdopting;
  const SessionList sessions = transfer->imported_sessions;
  if (transfer->connections) {
    co_await transfer->connections->AdoptLeases();
  } else {
    Message announcement;
    for (const sessions::SessionPointer& session : sessions)
      announcement.mutable_moved_sessions()->add_ids(ToInteger(session->GetId()));
    messenger_.BroadcastMessage(announcement);
  }
  std::vector<Task<bool>> adoptions;
  for (const sessions::SessionPointer& session : sessions)
    adoptions.push_back(session_transfer_.AdoptSession(session));
  const auto results = co_await RunConcurrently(environment_.scheduler, std::move(adoptions));
  for (std::size_t index = 0; index < sessions.size(); ++index) {
    if (results[index]) continue;
    environment_.counters.Increment("handover.adoption_failed");
    transfer->has_lost_session = true;
    if (transfer->connections) continue;
    session_transfer_.DiscardSession(*sessions[index], /*new_server_address=*/"");
    std::erase(transfer->imported_sessions, sessions[index]);
  }
  if (transfer->connections) {
    co_await sessions_.GetDurableService().GetTable().GetBackups().StoreAndSuspend(
        sessions::SessionTransfer::ListDurableHandles(sessions));
  }
  transfer->phase = Phase::kAdopted;
  if (transfer->is_released) co_return SettleSessions(*transfer);
  // The source is dead, and the next view ends the transfer.
  if (transfer->has_lost_session && transfer->connections) co_return;
  Message response;
  Message::Adopted& adopted = *response.mutable_adopted();
  if (transfer->connections) transfer->connections->DescribeAdoption(adopted);
  messenger_.SendMessage(source, transfer->id, std::move(response));
  environment_.counters.Increment("handover.adopted");
}

Task<> Destination::ReceiveConnections(NodeId source, const proto::handover::Leases& final_leases) {
  const std::shared_ptr<Transfer> transfer = transfers_.at(source);
  transfer->phase = Phase::kConnected;
  ConnectionImport& connections = *transfer->connections;
  const auto position = awaited_addresses_.insert(connections.GetAddress());
  connections.RestoreConnections(final_leases);
  co_await connections.WithdrawBrokenLeases();
  Message response;
  response.mutable_connected();
  if (!transfer->is_released) messenger_.SendMessage(source, transfer->id, std::move(response));
  while (!transfer->is_released) co_await release_.Wait();
  co_await connections.StartSessions(transfer->imported_sessions);
  awaited_addresses_.erase(position);
}

bool Destination::IsImporting(const std::string& address) const {
  return awaited_addresses_.contains(address) ||
         std::ranges::any_of(transfers_, [&](const auto& entry) {
           return entry.second->connections && entry.second->connections->GetAddress() == address;
         });
}

std::set<sessions::SessionId> Destination::ListUnyieldedSessions() const {
  std::set<sessions::SessionId> ids;
  for (const auto& [source, transfer] : transfers_) {
    if (transfer->phase != Phase::kImporting) continue;
    for (const auto& session : transfer->imported_sessions) ids.insert(session->GetId());
  }
  return ids;
}

void Destination::EndTransfer(NodeId source) {
  const std::shared_ptr<Transfer> transfer = std::move(transfers_.extract(source).mapped());
  transfer->is_released = true;
  release_.NotifyAll();
  if (transfer->phase == Phase::kImporting || transfer->phase == Phase::kAdopted)
    SettleSessions(*transfer);
}

void Destination::SettleSessions(const Transfer& transfer) {
  if (transfer.phase == Phase::kAdopted && transfer.connections) {
    transfer.connections->CompleteLeases();
    return tasks_.Spawn(session_transfer_.DisconnectInterruptedSessions(transfer.imported_sessions,
                                                                        /*is_source=*/false));
  }
  for (const sessions::SessionPointer& session : transfer.imported_sessions) {
    if (transfer.phase == Phase::kAdopted) {
      session_transfer_.StartSession(*session);
    } else {
      session_transfer_.DiscardSession(*session, /*new_server_address=*/"");
    }
  }
}

}  // namespace godwit::handover
