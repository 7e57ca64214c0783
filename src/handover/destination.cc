#include "handover/destination.h"

#include <algorithm>

namespace godwit::handover {
namespace {

constexpr Duration kPreparationPollInterval = 1ms;

}  // namespace

void Destination::HandleView() {
  std::erase_if(transfers_, [this](const auto& entry) { return !context_.IsLive(entry.first); });
}

void Destination::HandleThaw() {
  for (const sessions::SessionPointer& session : std::exchange(imported_sessions_, {})) {
    context_.transfer.SetQuiesced(*session, false);
  }
}

void Destination::HandleMessage(NodeId sender, const Message& message) {
  if (message.has_session()) {
    std::shared_ptr<Transfer>& transfer = transfers_[sender];
    if (!transfer) transfer = std::make_shared<Transfer>(Transfer{.id = message.transfer_id()});
    transfer->received_sessions[message.session().id()].MergeFrom(message.session());
  } else if (message.has_prepare()) {
    tasks_.Spawn(PrepareTransfer(sender));
  } else if (message.has_defer()) {
    transfers_.at(sender)->deferred_generation = Generation{message.generation()};
  } else if (message.has_commit()) {
    Message response;
    response.set_is_imported(ImportSessions(*transfers_.at(sender), message.commit()));
    context_.SendMessage(sender, message.transfer_id(), std::move(response));
    transfers_.erase(sender);
  } else if (message.has_abort()) {
    transfers_.erase(sender);
  }
}

// The source handles a response only after the views that preceded it. So it commits only at a
// freeze that this node enters with prepared sessions, and has deferred at every earlier one.
bool Destination::IsUndecided() const {
  return std::ranges::any_of(transfers_, [this](const auto& entry) {
    const Transfer& transfer = *entry.second;
    return !transfer.prepared_sessions.empty() &&
           transfer.deferred_generation < context_.freeze_generation;
  });
}

Task<> Destination::PrepareTransfer(NodeId source) {
  const std::weak_ptr<Transfer> transfer = transfers_.at(source);
  auto received_sessions = std::move(transfers_.at(source)->received_sessions);
  std::map<std::uint64_t, sessions::SessionCopy> copies;
  Message response;
  Message::SessionIds& accepted = *response.mutable_prepared();
  for (auto& [id, state] : received_sessions) {
    auto copy = co_await context_.transfer.PrepareImport(std::move(state));
    if (transfer.expired()) co_return;
    if (!copy) continue;
    copies.emplace(id, std::move(*copy));
    accepted.add_ids(id);
  }
  // Each answer makes its source ask for a recovery. Answering together lets them share one.
  transfer.lock()->is_preparing = false;
  const auto is_preparing = [](const auto& entry) { return entry.second->is_preparing; };
  do {
    co_await SleepFor(context_.scheduler, kPreparationPollInterval);
    if (transfer.expired()) co_return;
  } while (std::ranges::any_of(transfers_, is_preparing));
  transfer.lock()->prepared_sessions = std::move(copies);
  context_.SendMessage(source, transfer.lock()->id, std::move(response));
  context_.counters.Increment("handover.prepared");
}

bool Destination::ImportSessions(Transfer& transfer, const Message::Commit& commit) {
  for (const auto& update : commit.sessions()) {
    if (!context_.transfer.ApplyUpdate(transfer.prepared_sessions.at(update.id()), update)) {
      context_.counters.Increment("handover.import_refused");
      return false;
    }
  }
  for (const auto& update : commit.sessions()) {
    imported_sessions_.push_back(
        context_.transfer.ImportSession(transfer.prepared_sessions.at(update.id()), update));
  }
  context_.counters.Increment("handover.imported");
  return true;
}

}  // namespace godwit::handover
