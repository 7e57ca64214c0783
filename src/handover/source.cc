#include "handover/source.h"

#include <algorithm>

#include <boost/unordered/unordered_flat_set.hpp>

namespace godwit::handover {
namespace {

using sessions::SessionPointer;

constexpr Duration kProbeTimeout = 1s;

constexpr Duration kQuiescePollInterval = 1ms;
// Doubles with each failure, so that one slow request neither delays nor prevents the move.
constexpr Duration kFirstQuiesceTimeout = 500ms;
constexpr int kMaxDoublingCount = 5;

constexpr Duration kRecoveryRequestInterval = 100ms;
constexpr Duration kCommitTimeout = 5s;

}  // namespace

Task<SessionList> Source::MoveSessions(Moves moves) {
  ++transfer_id_;
  // The commit rebuilds all buckets, so a silent member would stop every request until its death.
  if (!co_await ProbeMembers()) co_return {};
  for (auto& [destination, sessions] : moves) {
    std::erase_if(sessions, [](const SessionPointer& session) { return session->HasEnded(); });
  }
  co_await QuiesceSessions(moves);
  for (auto& [destination, sessions] : moves) {
    LimitTransferSize(sessions);
    if (!context_.view.HasNode(destination)) {
      ContinueSessions(sessions);
    } else if (!sessions.empty()) {
      CopySessions(destination, std::move(sessions));
    }
  }
  co_await WaitForDecisions();
  co_return std::exchange(refused_sessions_, {});
}

Task<bool> Source::ProbeMembers() {
  Message probe;
  probe.mutable_probe();
  probed_members_.clear();
  for (const Member member : context_.view.members) {
    probed_members_.insert(member.id);
    context_.SendMessage(member.id, transfer_id_, probe);
  }
  const Time deadline = context_.scheduler.GetTime() + kProbeTimeout;
  while (!probed_members_.empty() && context_.scheduler.GetTime() < deadline) {
    co_await poll_timer_.WaitFor(deadline - context_.scheduler.GetTime());
  }
  if (!probed_members_.empty()) context_.counters.Increment("handover.postponed");
  co_return probed_members_.empty() && !context_.is_frozen;
}

Task<> Source::QuiesceSessions(Moves& moves) {
  SessionList busy_sessions;
  for (const auto& [destination, sessions] : moves) {
    busy_sessions.insert(busy_sessions.end(), sessions.begin(), sessions.end());
  }
  for (const SessionPointer& session : busy_sessions) context_.transfer.SetQuiesced(*session, true);
  context_.counters.Increment("handover.quiesced");

  const Time deadline =
      context_.scheduler.GetTime() +
      kFirstQuiesceTimeout * (1 << std::min(quiesce_failure_count_, kMaxDoublingCount));
  while (!busy_sessions.empty() && context_.scheduler.GetTime() < deadline) {
    std::erase_if(busy_sessions, [this](const auto& session) {
      return context_.transfer.PrepareExport(*session);
    });
    if (!busy_sessions.empty()) co_await SleepFor(context_.scheduler, kQuiescePollInterval);
  }
  quiesce_failure_count_ = busy_sessions.empty() ? 0 : quiesce_failure_count_ + 1;
  ContinueSessions(busy_sessions);
  for (auto& [destination, sessions] : moves) {
    std::erase_if(sessions, [](const auto& session) { return !session->IsQuiesced(); });
  }
}

// A session that does not fit moves in a later transfer, unless it exceeds the limit by itself.
void Source::LimitTransferSize(SessionList& sessions) {
  const std::size_t max_size = context_.transfer.GetMaxTransferSize();
  std::size_t total_size = 0;
  std::erase_if(sessions, [&](const SessionPointer& session) {
    const std::size_t size = context_.transfer.EstimateExportSize(*session);
    if (total_size + size <= max_size) {
      total_size += size;
      return false;
    }
    if (size > max_size) refused_sessions_.push_back(session);
    context_.transfer.SetQuiesced(*session, false);
    return true;
  });
}

void Source::CopySessions(NodeId destination, SessionList sessions) {
  Message message;
  for (const SessionPointer& session : sessions) {
    for (auto& part : context_.transfer.ExportSession(*session)) {
      *message.mutable_session() = std::move(part);
      context_.SendMessage(destination, transfer_id_, std::exchange(message, {}));
    }
  }
  message.mutable_prepare();
  context_.SendMessage(destination, transfer_id_, std::move(message));
  transfers_[destination].sessions = std::move(sessions);
  context_.counters.Increment("handover.copied");
}

Task<> Source::WaitForDecisions() {
  const Time deadline = context_.scheduler.GetTime() + kCommitTimeout;
  const auto is_prepared = [](const auto& entry) { return entry.second.state == State::kPrepared; };
  while (!transfers_.empty()) {
    if (!context_.is_frozen && std::ranges::all_of(transfers_, is_prepared)) request_recovery_();
    co_await poll_timer_.WaitFor(kRecoveryRequestInterval);
    const bool has_timed_out = context_.scheduler.GetTime() >= deadline;
    for (const NodeId destination : ListDestinations()) {
      if (transfers_.at(destination).state == State::kCommitted) continue;
      if (has_timed_out || !context_.view.AreEvictedNodesFenced()) AbortTransfer(destination);
    }
  }
}

void Source::HandleView() {
  for (const NodeId destination : ListDestinations()) {
    if (context_.IsLive(destination)) continue;
    if (transfers_.at(destination).state == State::kCommitted) {
      context_.counters.Increment("handover.reverted");
    }
    AbortTransfer(destination);
  }
}

void Source::HandleFreeze() {
  for (const NodeId destination : ListDestinations()) {
    Transfer& transfer = transfers_.at(destination);
    if (transfer.state == State::kCommitted) continue;
    if (!context_.view.GetServingNodes().contains(destination)) {
      AbortTransfer(destination);
    } else if (transfer.state == State::kPrepared) {
      CommitTransfer(destination, transfer);
    } else {
      Message message;
      message.mutable_defer();
      context_.SendMessage(destination, transfer_id_, std::move(message));
      context_.counters.Increment("handover.deferred");
    }
  }
}

void Source::HandleMessage(NodeId sender, const Message& message) {
  if (message.has_probe_answer()) {
    if (message.transfer_id() == transfer_id_) probed_members_.erase(sender);
    return poll_timer_.Expire();
  }
  // The import of an evicted node is void, because that node cannot serve its sessions before it
  // has this node's report.
  if (message.transfer_id() != transfer_id_ || !transfers_.contains(sender) ||
      !context_.view.HasNode(sender)) {
    return;
  }
  if (message.has_prepared()) {
    HandlePrepared(sender, message.prepared());
  } else if (message.is_imported()) {
    CompleteTransfer(sender);
  } else {
    AbortTransfer(sender);
  }
  poll_timer_.Expire();
}

bool Source::IsUndecided() const {
  return std::ranges::any_of(
      transfers_, [](const auto& entry) { return entry.second.state == State::kCommitted; });
}

void Source::HandlePrepared(NodeId destination, const Message::SessionIds& accepted) {
  Transfer& transfer = transfers_.at(destination);
  transfer.state = State::kPrepared;
  const boost::unordered_flat_set<std::uint64_t> ids(accepted.ids().begin(), accepted.ids().end());
  std::erase_if(transfer.sessions, [&](const SessionPointer& session) {
    if (ids.contains(ToInteger(session->GetId()))) return false;
    context_.transfer.SetQuiesced(*refused_sessions_.emplace_back(session), false);
    return true;
  });
  if (transfer.sessions.empty()) AbortTransfer(destination);
}

void Source::CommitTransfer(NodeId destination, Transfer& transfer) {
  transfer.state = State::kCommitted;
  Message message;
  for (const SessionPointer& session : transfer.sessions) {
    context_.transfer.ExportUpdate(*session, *message.mutable_commit()->add_sessions());
  }
  // Since the copy, other sessions can have renamed the files to longer paths.
  if (message.ByteSizeLong() > context_.transfer.GetMaxTransferSize())
    return AbortTransfer(destination);
  context_.SendMessage(destination, transfer_id_, std::move(message));
  context_.counters.Increment("handover.committed");
}

void Source::CompleteTransfer(NodeId destination) {
  const SessionList sessions = std::move(transfers_.extract(destination).mapped().sessions);
  const std::string address = context_.GetClientAddress(destination);
  for (const SessionPointer& session : sessions)
    context_.transfer.DiscardSession(*session, address);
  context_.logger.info("handed sessions over: destination={} session_count={}", destination,
                       sessions.size());
  context_.counters.Increment("handover.completed");
}

void Source::AbortTransfer(NodeId destination) {
  Message message;
  message.mutable_abort();
  context_.SendMessage(destination, transfer_id_, std::move(message));
  ContinueSessions(transfers_.extract(destination).mapped().sessions);
  context_.counters.Increment("handover.aborted");
}

void Source::ContinueSessions(const SessionList& sessions) {
  for (const SessionPointer& session : sessions) context_.transfer.SetQuiesced(*session, false);
}

std::vector<NodeId> Source::ListDestinations() const {
  std::vector<NodeId> destinations;
  destinations.reserve(transfers_.size());
  for (const auto& [destination, transfer] : transfers_) destinations.push_back(destination);
  return destinations;
}

}  // namespace godwit::handover
