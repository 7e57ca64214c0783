#include "sessions/continuity/handover/source.h"

#include <algorithm>
#include <limits>

#include <absl/functional/function_ref.h>
#include <boost/unordered/unordered_flat_set.hpp>

#include "base/progress.h"

namespace godwit::handover {
namespace {

using sessions::SessionPointer;
using sessions::SessionTransfer;
using sessions::Withdrawals;

// For a destination to open a share root. It doubles with each failure of a session.
constexpr Duration kFirstRootTimeout = 1s;
constexpr int kMaxRootDoublingCount = 2;
constexpr Duration kProbeTimeout = 500ms;  // In addition to that.

// For the other masters' answers. One that has become silent is suspected by then.
constexpr Duration kMasterProbeTimeout = 500ms;

constexpr Duration kQuiescePollInterval = 1ms;
// Doubles with each failure of a session, so that slow requests do not prevent its move. An idle
// session waits for the others of its round no longer than the first timeout.
constexpr Duration kFirstQuiesceTimeout = 500ms;
constexpr int kMaxDoublingCount = 5;
// After so many failures, a forced move also withdraws the blocking lock requests.
constexpr int kWithdrawalFailureCount = 2;

constexpr Duration kCommitTimeout = 5s;

std::set<sessions::RootKey> ListRootKeys(const sessions::Session& session) {
  std::set<sessions::RootKey> keys;
  for (const auto& [key, root] : SessionTransfer::ExportRoots(session)) keys.insert(key);
  return keys;
}

std::set<sessions::RootKey> ListRefusedRoots(const sessions::Session& session,
                                             const std::set<sessions::RootKey>& unavailable) {
  if (unavailable.empty()) return {};
  std::set<sessions::RootKey> roots = ListRootKeys(session);
  std::erase_if(roots, [&](const sessions::RootKey& key) { return !unavailable.contains(key); });
  return roots;
}

// Offers the sessions to `try_add`, the smallest first, and returns those that it refuses.
std::vector<SessionId> ListExcessSessions(
    SessionList sessions, absl::FunctionRef<bool(const sessions::Session&)> try_add) {
  std::ranges::sort(sessions, {}, [](const SessionPointer& session) {
    return std::pair(session->GetHandleCount() + session->GetLockCount(), session->GetId());
  });
  std::vector<SessionId> ids;
  for (const SessionPointer& session : sessions) {
    if (!try_add(*session)) ids.push_back(session->GetId());
  }
  return ids;
}

bool HasCapacity(const Message::ProbeAnswer& answer, const proto::handover::Load& load) {
  return !answer.has_capacity() || sessions::IsWithinCapacity(load, answer.capacity());
}

void SetWithdrawals(const Moves& moves, Withdrawals withdrawals) {
  for (const auto& [destination, sessions] : moves) {
    for (const SessionPointer& session : sessions)
      session->GetWithdrawer().SetWithdrawals(withdrawals);
  }
}

}  // namespace

Task<SessionList> Source::MoveSessions(Moves moves, bool is_forced) {
  ++transfer_id_;
  // The sessions would otherwise stay quiesced for a silent destination.
  if (HasDelayedClaim() || !co_await ProbeDestinations(moves) || HasDelayedClaim()) co_return {};
  for (auto& [destination, sessions] : moves) {
    std::erase_if(sessions, [](const SessionPointer& session) { return session->HasEnded(); });
  }
  for (const auto& [destination, sessions] : moves) {
    for (const SessionPointer& session : sessions) {
      session_transfer_.SetQuiesced(*session, true);
      session->GetWithdrawer().SetCanMoveSteps(messenger_.GetView().cluster_version >=
                                               cluster_log::kRelease05Version);
    }
  }
  environment_.counters.Increment("handover.quiesced");

  // A busy session stays quiesced while the idle ones move, or it would start another slow request.
  const int doubling_count = std::min(GetMinFailureCount(moves), kMaxDoublingCount);
  const Time deadline =
      environment_.scheduler.GetTime() + kFirstQuiesceTimeout * (1 << doubling_count);
  if (doubling_count > 0) {
    const bool is_urgent = is_forced && doubling_count >= kWithdrawalFailureCount;
    SetWithdrawals(moves, is_urgent ? Withdrawals::kAll : Withdrawals::kExceptBlockingLocks);
  }
  while (true) {
    co_await TransferSessions(co_await TakeIdleSessions(moves, deadline));
    if (moves.empty() || environment_.scheduler.GetTime() >= deadline) break;
    ++transfer_id_;
  }
  SetWithdrawals(moves, Withdrawals::kNone);
  // The requests that have waited for a withdrawn one must be withdrawn before it starts again.
  if (!moves.empty()) co_await SleepFor(environment_.scheduler, kQuiescePollInterval);
  for (const auto& [destination, sessions] : moves) {
    for (const SessionPointer& session : sessions) ++failure_counts_[session->GetId()];
    ContinueSessions(sessions);
  }
  for (const SessionPointer& session : oversized_sessions_) ++failure_counts_[session->GetId()];
  co_return std::exchange(oversized_sessions_, {});
}

Task<std::optional<ConnectionResult>> Source::ProbeForConnections(ConnectionExport& connections,
                                                                  NodeId destination) {
  using enum ConnectionOutcome;
  const SessionList sessions = connections.ListSessions();
  Moves moves{{destination, sessions}};
  if (!co_await ProbeDestinations(moves) || HasDelayedClaim()) co_return ConnectionResult{kFailed};
  const Probe& probe = probes_.at(destination);
  if (!probe.answer.accepts_connections()) co_return ConnectionResult{kUnsupported};
  proto::handover::Load load;
  load.set_connection_count(connections.CountConnections());
  for (const SessionPointer& session : sessions) SessionTransfer::AddLoad(*session, load);
  if (!HasCapacity(probe.answer, load)) {
    environment_.logger.warn("destination={} lacks the capacity for {}; it has {}", destination,
                             load.ShortDebugString(), probe.answer.capacity().ShortDebugString());
    // Most sessions have one connection.
    const std::size_t count = load.connection_count();
    load.Clear();
    load.set_connection_count(count - std::min(count, sessions.size()));
    const auto try_add = [&](const sessions::Session& session) {
      load.set_connection_count(load.connection_count() + 1);
      SessionTransfer::AddLoad(session, load);
      return HasCapacity(probe.answer, load);
    };
    co_return ConnectionResult{kRefused, ListExcessSessions(sessions, try_add)};
  }
  if (probe.unavailable_roots->empty()) co_return std::nullopt;
  ConnectionResult result{probe.answer.is_opening_roots() ? kFailed : kRefused};
  for (const SessionPointer& session : sessions) {
    if (!ListRefusedRoots(*session, *probe.unavailable_roots).empty())
      result.blocking_session_ids.push_back(session->GetId());
  }
  co_return result;
}

Task<ConnectionResult> Source::MoveConnections(ConnectionExport& connections, NodeId destination,
                                               ConnectionExport::FreezeOptions freeze_options) {
  using enum ConnectionOutcome;
  ++transfer_id_;
  // A session can still be yielded to an evicted node.
  if (transfers_.contains(destination) || HasDelayedClaim()) co_return {kFailed};
  if (auto refusal = co_await ProbeForConnections(connections, destination)) co_return *refusal;

  co_await connections.SyncFiles(sync_duration_);
  step_start_time_ = environment_.scheduler.GetTime();
  step_durations_.clear();
  std::optional<SessionList> sessions = co_await connections.Freeze(freeze_options);
  RecordStep("quiesce");
  if (!sessions) {
    environment_.logger.info(
        "postponing a move of SMB connections, whose requests have not ended:{}", step_durations_);
    co_return {kBusy, connections.GetBusySessions()};
  }
  std::size_t size = 0;
  const auto excess_ids = ListExcessSessions(*sessions, [&](const sessions::Session& session) {
    size += session_transfer_.EstimateExportSize(session);
    return size <= session_transfer_.GetMaxTransferSize();
  });
  const bool is_too_large = !excess_ids.empty();
  if (is_too_large || HasDelayedClaim() ||
      !messenger_.GetView().GetServingNodes().contains(destination)) {
    ContinueSessions(*sessions);
    connections.Resume();
    co_return {is_too_large ? kRefused : kFailed, excess_ids};
  }
  CopySessions(destination, *std::move(sessions));
  transfers_.at(destination).has_connections = true;
  transfers_.at(destination).connections = &connections;
  environment_.counters.Increment("handover.connections_frozen");
  co_await WaitForDecisions();
  const auto transfer = transfers_.find(destination);
  if (transfer == transfers_.end()) co_return {kFailed};
  if (transfer->second.state == State::kAdopted)
    co_return {co_await SendConnections(destination, connections) ? kMoved : kFailed};
  // The destination is evicted. Its clients need not wait for its death to connect again.
  std::exchange(transfer->second.connections, nullptr)->Reset();
  co_return {kFailed};
}

Task<bool> Source::SendConnections(NodeId destination, ConnectionExport& connections) {
  Transfer& transfer = transfers_.at(destination);
  co_await connections.HandleAdoption(transfer.adoption);
  RecordStep("adopt");
  Message leases;
  std::vector<std::string> states = co_await connections.Export(*leases.mutable_final_leases());
  RecordStep("export");
  transfer.connections = nullptr;
  environment_.counters.Increment("handover.connections_exported");
  has_connected_ = false;
  // A later incarnation has not adopted the sessions.
  const Member successor = transfer.destination;
  if (messenger_.GetView().HasMember(successor)) {
    for (std::string& state : states) {
      CountBulkStep();
      Message message;
      message.set_connection(std::move(state));
      messenger_.SendMessage(destination, transfer_id_, std::move(message));
    }
    messenger_.SendMessage(destination, transfer_id_, std::move(leases));
  }
  while (!has_connected_ && messenger_.GetView().HasMember(successor))
    co_await poll_timer_.WaitFor(kCommitTimeout);
  if (!messenger_.GetView().HasMember(successor)) {
    connections.HandOverAddress(std::nullopt);
    transfer.state = State::kYielded;
    HandleView();
    co_return false;
  }
  RecordStep("restore");
  environment_.logger.info("handed SMB connections over: destination={} connection_count={}{}",
                           destination, states.size(), step_durations_);
  CompleteTransfer(destination);
  connections.HandOverAddress(successor);
  co_return true;
}

void Source::RecordStep(std::string_view name) {
  const Time start_time = std::exchange(step_start_time_, environment_.scheduler.GetTime());
  step_durations_ += fmt::format(" {}_ms={}", name, (step_start_time_ - start_time) / 1ms);
}

Task<bool> Source::ProbeDestinations(Moves& moves) {
  const Duration root_timeout =
      kFirstRootTimeout * (1 << std::min(GetMinFailureCount(moves), kMaxRootDoublingCount));
  probes_.clear();
  for (const auto& [destination, sessions] : moves) {
    std::map<sessions::RootKey, proto::handover::TreeOptions> roots;
    for (const SessionPointer& session : sessions) {
      roots.merge(SessionTransfer::ExportRoots(*session));
    }
    Probe& probe = probes_[destination];
    Message message;
    message.mutable_probe()->set_timeout(root_timeout.count());
    for (auto& [key, root] : roots) {
      probe.roots.push_back(key);
      *message.mutable_probe()->add_roots() = std::move(root);
    }
    messenger_.SendMessage(destination, transfer_id_, std::move(message));
  }
  for (const NodeId master : records_.GetBuckets().GetMasters()) {
    if (master == environment_.self.id || !probes_.try_emplace(master).second) continue;
    Message message;
    message.mutable_probe();
    messenger_.SendMessage(master, transfer_id_, std::move(message));
  }
  const auto is_answered = [this](const auto& entry) {
    return probes_.at(entry.first).unavailable_roots.has_value();
  };
  const Time start_time = environment_.scheduler.GetTime();
  while (!std::ranges::all_of(probes_, is_answered)) {
    const Duration timeout = std::ranges::all_of(moves, is_answered) ? kMasterProbeTimeout
                                                                     : root_timeout + kProbeTimeout;
    const Duration remaining_time = start_time + timeout - environment_.scheduler.GetTime();
    if (remaining_time <= Duration::zero()) break;
    co_await poll_timer_.WaitFor(remaining_time);
  }
  if (!std::ranges::all_of(moves, is_answered)) {
    environment_.counters.Increment("handover.postponed");
    co_return false;
  }
  for (auto& [destination, sessions] : moves) {
    const Probe& probe = probes_.at(destination);
    proto::handover::Load load;
    std::erase_if(sessions, [&, node = destination](const SessionPointer& session) {
      std::set<sessions::RootKey> roots = ListRefusedRoots(*session, *probe.unavailable_roots);
      proto::handover::Load next_load = load;
      SessionTransfer::AddLoad(*session, next_load);
      // The sessions of an address move all or none; see ProbeForConnections.
      const bool fits =
          !session->GetAttachment().is_transferable || HasCapacity(probe.answer, next_load);
      if (roots.empty() && fits) {
        load = std::move(next_load);
        return false;
      }
      RecordRefusal(*session, node, std::move(roots));
      return true;
    });
  }
  co_return records_.GetBuckets().IsActivated();
}

bool Source::HasDelayedClaim() const {
  const records::BucketMap& buckets = records_.GetBuckets();
  const bool are_all_present = buckets.GetMasters().size() == buckets.GetMembers().size();
  if (are_all_present && !messenger_.GetView().CanEvictedNodeAnswer()) return false;
  bool is_delayed = false;
  records_.GetClaims().VisitFiles([&](const records::RecordKey& key, const auto& /*file*/) {
    is_delayed = is_delayed || records_.GetLocationMaster().WouldDelayAdoption(key);
  });
  return is_delayed;
}

void Source::RecordRefusal(const sessions::Session& session, NodeId destination,
                           std::set<sessions::RootKey> roots) {
  ++failure_counts_[session.GetId()];
  environment_.counters.Increment("handover.refused");
  Refusals& refusals = refusals_[session.GetId()];
  // An address can have thousands of sessions, of which AddressMover names a few if it stays.
  const bool is_logged = session.GetAttachment().is_transferable && !refusals.contains(destination);
  if (is_logged && roots.empty()) {
    environment_.logger.info(
        "cannot hand over the session of user={:?} client={}: destination={} is full",
        session.GetUser().name, session.GetAttachment().client_address, destination);
  } else if (is_logged) {
    environment_.logger.warn(
        "cannot hand over the session of user={:?} client={}: destination={} cannot open path={:?}",
        session.GetUser().name, session.GetAttachment().client_address, destination,
        std::get<std::string>(*roots.begin()));
  }
  refusals[destination] = {transfer_id_, std::move(roots)};
}

Task<Moves> Source::TakeIdleSessions(Moves& moves, Time deadline) {
  Moves idle_moves;
  while (true) {
    for (auto& [destination, sessions] : moves) {
      std::erase_if(sessions, [&, node = destination](const SessionPointer& session) {
        // Its end waits for this round, and its client follows it nowhere.
        if (session->IsAbandoned()) {
          session->GetWithdrawer().SetWithdrawals(Withdrawals::kNone);
          session_transfer_.SetQuiesced(*session, false);
          return true;
        }
        // A lease break can outlast a stop. The client repeats such a request at the destination.
        const Withdrawals withdrawals = session->GetWithdrawer().GetWithdrawals();
        if (withdrawals != Withdrawals::kNone)
          session->GetOpener().InterruptBreakWaits(/*is_urgent=*/withdrawals == Withdrawals::kAll);
        if (!session_transfer_.PrepareExport(*session)) return false;
        session->GetWithdrawer().SetWithdrawals(Withdrawals::kNone);
        idle_moves[node].push_back(session);
        return true;
      });
    }
    std::erase_if(moves, [](const auto& entry) { return entry.second.empty(); });
    const Time now = environment_.scheduler.GetTime();
    if (!idle_moves.empty()) deadline = std::min(deadline, now + kFirstQuiesceTimeout);
    if (moves.empty() || now >= deadline) co_return idle_moves;
    co_await SleepFor(environment_.scheduler, kQuiescePollInterval);
  }
}

Task<> Source::TransferSessions(Moves moves) {
  const bool is_delayed = HasDelayedClaim();
  for (auto& [destination, sessions] : moves) {
    LimitTransferSize(sessions);
    if (is_delayed || !messenger_.GetView().GetServingNodes().contains(destination)) {
      ContinueSessions(sessions);
    } else if (!sessions.empty()) {
      CopySessions(destination, std::move(sessions));
      environment_.counters.Increment("handover.copied");
    }
  }
  co_await WaitForDecisions();
}

// A session that does not fit moves in a later transfer, unless it exceeds the limit by itself.
void Source::LimitTransferSize(SessionList& sessions) {
  const std::size_t max_size = session_transfer_.GetMaxTransferSize();
  std::size_t total_size = 0;
  std::erase_if(sessions, [&](const SessionPointer& session) {
    const std::size_t size = session_transfer_.EstimateExportSize(*session);
    if (total_size + size <= max_size) {
      total_size += size;
      return false;
    }
    if (size > max_size) oversized_sessions_.push_back(session);
    session_transfer_.SetQuiesced(*session, false);
    return true;
  });
}

void Source::CopySessions(NodeId destination, SessionList sessions) {
  SendRemovedNames(destination);
  Message message;
  for (const SessionPointer& session : sessions) {
    for (auto& part : session_transfer_.ExportSession(*session)) {
      *message.mutable_session() = std::move(part);
      messenger_.SendMessage(destination, transfer_id_, std::exchange(message, {}));
    }
  }
  message.mutable_prepare();
  messenger_.SendMessage(destination, transfer_id_, std::move(message));
  transfers_[destination] = {
      .destination = *std::ranges::find(messenger_.GetView().members, destination, &Member::id),
      .sessions = std::move(sessions)};
}

void Source::SendRemovedNames(NodeId node) {
  const Member member = *std::ranges::find(messenger_.GetView().members, node, &Member::id);
  while (true) {
    Message message;
    session_transfer_.GetTunnelCache().ExportNames(sent_name_counts_[member],
                                                   *message.mutable_removed_names());
    if (message.removed_names().names().empty()) return;
    messenger_.SendMessage(node, transfer_id_, std::move(message));
  }
}

bool Source::HasEvictedDestination(const sessions::Session& session) const {
  return std::ranges::any_of(transfers_, [&](const auto& entry) {
    return !messenger_.GetView().HasNode(entry.first) &&
           std::ranges::count(entry.second.sessions, &session, &SessionPointer::get) > 0;
  });
}

Task<> Source::WaitForDecisions() {
  const Time deadline = environment_.scheduler.GetTime() + kCommitTimeout;
  const auto is_awaited = [this](const auto& entry) {
    return entry.second.state != State::kAdopted && messenger_.GetView().HasNode(entry.first);
  };
  while (std::ranges::any_of(transfers_, is_awaited)) {
    co_await poll_timer_.WaitFor(kCommitTimeout);
    if (environment_.scheduler.GetTime() < deadline) continue;
    for (const NodeId destination : ListDestinations()) {
      if (transfers_.at(destination).state < State::kYielded) AbortTransfer(destination);
    }
  }
}

void Source::HandleView() {
  std::erase_if(sent_name_counts_,
                [this](const auto& entry) { return !messenger_.GetView().HasMember(entry.first); });
  for (const NodeId destination : ListDestinations()) {
    const Transfer& transfer = transfers_.at(destination);
    const State state = transfer.state;
    if (state < State::kYielded) {
      if (!messenger_.GetView().GetServingNodes().contains(destination)) AbortTransfer(destination);
    } else if (state == State::kYielded && !messenger_.IsLive(transfer.destination)) {
      environment_.logger.warn("a move has failed, because its node has died: destination={}",
                               destination);
      environment_.counters.Increment("handover.destination_lost");
      transfer.has_connections ? DisconnectInterruptedSessions(destination)
                               : CompleteTransfer(destination);
    }
  }
  poll_timer_.Expire();
}

void Source::HandleMessage(NodeId sender, const Message& message) {
  if (message.has_probe_answer()) {
    if (message.transfer_id() != transfer_id_) return;
    Probe& probe = probes_.at(sender);
    probe.answer = message.probe_answer();
    probe.unavailable_roots.emplace();
    for (const std::uint32_t index : message.probe_answer().unavailable_root_indexes()) {
      probe.unavailable_roots->insert(probe.roots.at(index));
    }
    return poll_timer_.Expire();
  }
  if (message.transfer_id() != transfer_id_) return;
  if (message.has_connected()) {
    has_connected_ = true;
  } else if (!transfers_.contains(sender)) {
    return;
  } else if (message.has_prepared()) {
    HandlePrepared(sender, message.prepared());
  } else if (Transfer& transfer = transfers_.at(sender);
             message.has_adopted() && transfer.connections != nullptr) {
    transfer.state = State::kAdopted;
    transfer.adoption = message.adopted();
  } else if (message.has_adopted()) {
    if (!transfer.has_connections) CompleteTransfer(sender);
  } else if (message.is_imported() && transfer.has_connections) {
    tasks_.Spawn(YieldConnections(sender));
  } else if (message.is_imported()) {
    YieldSessions(sender);
  } else {
    AbortTransfer(sender);
  }
  poll_timer_.Expire();
}

void Source::HandlePrepared(NodeId destination, const Message::SessionIds& accepted) {
  Transfer& transfer = transfers_.at(destination);
  if (transfer.connections != nullptr) {
    RecordStep("copy");
    const bool is_complete = std::cmp_equal(accepted.ids_size(), transfer.sessions.size());
    return is_complete ? CommitTransfer(destination, transfer) : AbortTransfer(destination);
  }
  const boost::unordered_flat_set<std::uint64_t> ids(accepted.ids().begin(), accepted.ids().end());
  std::erase_if(transfer.sessions, [&](const SessionPointer& session) {
    if (ids.contains(ToInteger(session->GetId()))) return false;
    RecordRefusal(*session, destination, ListRootKeys(*session));
    session_transfer_.SetQuiesced(*session, false);
    return true;
  });
  transfer.sessions.empty() ? AbortTransfer(destination) : CommitTransfer(destination, transfer);
}

void Source::CommitTransfer(NodeId destination, Transfer& transfer) {
  transfer.state = State::kCommitted;
  Message message;
  for (const SessionPointer& session : transfer.sessions) {
    session_transfer_.ExportUpdate(*session, *message.mutable_commit()->add_sessions());
    SessionTransfer::AddLoad(*session, *message.mutable_commit()->mutable_load());
  }
  if (transfer.connections != nullptr)
    transfer.connections->AddToCommit(*message.mutable_commit(), destination);
  // Since the copy, other sessions can have renamed the files to longer paths.
  if (message.ByteSizeLong() > session_transfer_.GetMaxTransferSize())
    return AbortTransfer(destination);
  messenger_.SendMessage(destination, transfer_id_, std::move(message));
  environment_.counters.Increment("handover.committed");
}

// If this node died after the yield, an earlier backup would claim to be the handle's sole copy.
Task<> Source::YieldConnections(NodeId destination) {
  const std::uint64_t transfer_id = transfer_id_;
  co_await transfers_.at(destination).connections->ConfirmBackups();
  if (transfer_id != transfer_id_ || !transfers_.contains(destination)) co_return;
  YieldSessions(destination);
}

void Source::YieldSessions(NodeId destination) {
  Transfer& transfer = transfers_.at(destination);
  if (transfer.has_connections) RecordStep("commit");
  transfer.state = State::kYielded;
  for (const SessionPointer& session : transfer.sessions) {
    session_transfer_.YieldSession(*session, destination);
  }
  Message message;
  message.mutable_adopt();
  messenger_.SendMessage(destination, transfer_id_, std::move(message));
  environment_.counters.Increment("handover.yielded");
}

void Source::CompleteTransfer(NodeId destination) {
  const Transfer transfer = std::move(transfers_.extract(destination).mapped());
  const SessionList& sessions = transfer.sessions;
  const std::string address = messenger_.GetClientAddress(destination);
  for (const SessionPointer& session : sessions) {
    failure_counts_.erase(session->GetId());
    refusals_.erase(session->GetId());
    session_transfer_.DiscardSession(*session, address);
  }
  if (!sessions.empty()) {
    environment_.logger.info("handed sessions over: destination={} session_count={}", destination,
                             sessions.size());
  }
  Message message;
  message.mutable_release();
  messenger_.SendMessage(destination, transfer_id_, std::move(message));
  if (!transfer.has_connections) environment_.counters.Increment("handover.completed");
}

void Source::DisconnectInterruptedSessions(NodeId destination) {
  Transfer transfer = std::move(transfers_.extract(destination).mapped());
  if (transfer.connections != nullptr) transfer.connections->Reset();
  tasks_.Spawn(session_transfer_.DisconnectInterruptedSessions(std::move(transfer.sessions),
                                                               /*is_source=*/true));
}

void Source::AbortTransfer(NodeId destination) {
  Message message;
  message.mutable_abort();
  messenger_.SendMessage(destination, transfer_id_, std::move(message));
  const Transfer transfer = std::move(transfers_.extract(destination).mapped());
  ContinueSessions(transfer.sessions);
  if (transfer.connections != nullptr) transfer.connections->Resume();
  environment_.counters.Increment("handover.aborted");
}

void Source::ContinueSessions(const SessionList& sessions) {
  for (const SessionPointer& session : sessions) session_transfer_.SetQuiesced(*session, false);
}

std::map<NodeId, std::set<sessions::SessionId>> Source::ListYieldedSessions() const {
  std::map<NodeId, std::set<sessions::SessionId>> ids;
  for (const auto& [destination, transfer] : transfers_) {
    if (transfer.state != State::kYielded) continue;
    for (const SessionPointer& session : transfer.sessions) {
      if (session->GetAttachment().is_transferable) ids[destination].insert(session->GetId());
    }
  }
  return ids;
}

int Source::GetFailureCount(const sessions::Session& session) const {
  const auto entry = failure_counts_.find(session.GetId());
  return entry == failure_counts_.end() ? 0 : entry->second;
}

int Source::GetMinFailureCount(const Moves& moves) const {
  int count = std::numeric_limits<int>::max();
  for (const auto& [destination, sessions] : moves) {
    for (const SessionPointer& session : sessions)
      count = std::min(count, GetFailureCount(*session));
  }
  return count;
}

Refusals* Source::FindRefusals(const sessions::Session& session) {
  const auto entry = refusals_.find(session.GetId());
  return entry == refusals_.end() ? nullptr : &entry->second;
}

std::vector<NodeId> Source::ListDestinations() const {
  std::vector<NodeId> destinations;
  destinations.reserve(transfers_.size());
  for (const auto& [destination, transfer] : transfers_) destinations.push_back(destination);
  return destinations;
}

}  // namespace godwit::handover
