#include "sessions/continuity/handover/destination.h"

#include <algorithm>

#include "effects/concurrent_tasks.h"

namespace godwit::handover {

void Destination::HandleView() {
  std::vector<NodeId> dead_sources;
  for (const auto& [source, transfer] : transfers_) {
    if (!context_.IsLive(source)) dead_sources.push_back(source);
  }
  for (const NodeId source : dead_sources) EndTransfer(source);
}

void Destination::HandleMessage(NodeId sender, const Message& message) {
  if (message.has_session()) {
    std::shared_ptr<Transfer>& transfer = transfers_[sender];
    if (!transfer) transfer = std::make_shared<Transfer>(Transfer{.id = message.transfer_id()});
    transfer->received_sessions[message.session().id()].MergeFrom(message.session());
  } else if (message.has_prepare()) {
    tasks_.Spawn(PrepareTransfer(sender));
  } else if (message.has_commit()) {
    const std::shared_ptr<Transfer> transfer = transfers_.at(sender);
    tasks_.Spawn(AnswerCommit(sender, transfer, ImportSessions(*transfer, message.commit())));
  } else if (message.has_adopt()) {
    AdoptSessions(sender);
  } else if (message.has_removed_names()) {
    context_.transfer.GetTunnelCache().ImportNames(message.removed_names());
  } else if (message.has_release() || message.has_abort()) {
    EndTransfer(sender);
  }
}

Task<> Destination::PrepareTransfer(NodeId source) {
  const std::weak_ptr<Transfer> transfer = transfers_.at(source);
  auto received_sessions = std::move(transfers_.at(source)->received_sessions);
  // In sequence, the storage calls of many sessions could exceed the source's timeout.
  std::vector<Task<std::optional<sessions::SessionCopy>>> preparations;
  preparations.reserve(received_sessions.size());
  for (auto& [id, state] : received_sessions) {
    preparations.push_back(context_.transfer.PrepareImport(std::move(state)));
  }
  auto copies = co_await RunConcurrently(context_.scheduler, std::move(preparations));
  if (transfer.expired()) co_return;
  Message response;
  Message::SessionIds& accepted = *response.mutable_prepared();
  for (std::optional<sessions::SessionCopy>& copy : copies) {
    if (!copy) continue;
    const std::uint64_t id = copy->state.id();
    transfer.lock()->prepared_sessions.emplace(id, std::move(*copy));
    accepted.add_ids(id);
  }
  context_.SendMessage(source, transfer.lock()->id, std::move(response));
  context_.counters.Increment("handover.prepared");
}

bool Destination::ImportSessions(Transfer& transfer, const Message::Commit& commit) {
  if (is_refusing_) return false;
  for (const auto& update : commit.sessions()) {
    if (!context_.transfer.ApplyUpdate(transfer.prepared_sessions.at(update.id()), update)) {
      context_.counters.Increment("handover.import_refused");
      return false;
    }
  }
  for (const auto& update : commit.sessions()) {
    transfer.imported_sessions.push_back(
        context_.transfer.ImportSession(transfer.prepared_sessions.at(update.id()), update));
  }
  transfer.prepared_sessions.clear();
  context_.counters.Increment("handover.imported");
  return true;
}

// A node that has lost the storage keeps its lease for 3 s, and the sessions would end with it.
Task<> Destination::AnswerCommit(NodeId source, std::shared_ptr<Transfer> transfer,
                                 bool is_imported) {
  if (is_imported) is_imported = co_await context_.renew_lease();
  if (transfer->is_released) co_return;
  Message response;
  response.set_is_imported(is_imported);
  context_.SendMessage(source, transfer->id, std::move(response));
}

void Destination::AdoptSessions(NodeId source) {
  const std::shared_ptr<Transfer> transfer = transfers_.at(source);
  const std::vector<sessions::SessionPointer> sessions = transfer->imported_sessions;
  transfer->adopting_count = sessions.size();
  Message announcement;
  for (const sessions::SessionPointer& session : sessions) {
    announcement.mutable_moved_sessions()->add_ids(ToInteger(session->GetId()));
  }
  context_.BroadcastMessage(announcement);
  for (const sessions::SessionPointer& session : sessions) {
    tasks_.Spawn(AdoptSession(source, transfer, session));
  }
}

Task<> Destination::AdoptSession(NodeId source, std::shared_ptr<Transfer> transfer,
                                 sessions::SessionPointer session) {
  if (!co_await context_.transfer.AdoptSession(session)) {
    context_.counters.Increment("handover.adoption_failed");
    context_.transfer.DiscardSession(*session, /*new_server_address=*/"");
    std::erase(transfer->imported_sessions, session);
  }
  if (--*transfer->adopting_count == 0) FinishAdoption(source, *transfer);
}

void Destination::FinishAdoption(NodeId source, Transfer& transfer) {
  if (transfer.is_released) {
    for (const sessions::SessionPointer& session : transfer.imported_sessions) {
      context_.transfer.StartSession(*session);
    }
    return;
  }
  Message response;
  response.mutable_adopted();
  context_.SendMessage(source, transfer.id, std::move(response));
  context_.counters.Increment("handover.adopted");
}

std::set<sessions::SessionId> Destination::ListUnyieldedSessions() const {
  std::set<sessions::SessionId> ids;
  for (const auto& [source, transfer] : transfers_) {
    if (transfer->adopting_count) continue;
    for (const auto& session : transfer->imported_sessions) ids.insert(session->GetId());
  }
  return ids;
}

void Destination::EndTransfer(NodeId source) {
  const std::shared_ptr<Transfer> transfer = std::move(transfers_.extract(source).mapped());
  transfer->is_released = true;
  if (transfer->adopting_count == 0U) return FinishAdoption(source, *transfer);
  if (transfer->adopting_count) return;
  for (const sessions::SessionPointer& session : transfer->imported_sessions) {
    context_.transfer.DiscardSession(*session, /*new_server_address=*/"");
  }
}

}  // namespace godwit::handover
