#include "sessions/continuity/handover/address_mover.h"

#include <algorithm>
#include <span>

namespace godwit::handover {
namespace {

// Clients wait for so long if a request of one of them does not end. It doubles with each such
// attempt, unless the address can as well stay.
constexpr Duration kFirstFreezeTimeout = 400ms;
constexpr int kMaxMoveDoublingCount = 3;
constexpr Duration kMoveRetryDelay = 500ms;
// It outlasts the failure of another node, and leaves a stop the time for its disconnections.
constexpr Duration kAttemptsTimeout = 10s;
constexpr Duration kSuspensionDuration = 15s;
// After the disconnection of the blocking sessions. It leaves a stop the time for further ones.
constexpr Duration kRepetitionTimeout = 3s;
constexpr std::size_t kMaxRefusingNodeCount = 3;
constexpr std::size_t kMaxLoggedSessionCount = 10;

}  // namespace

bool AddressMover::CanMove(const std::string& address) const {
  if (sessions_.GetMovableConnections() == nullptr || !holder_.IsServed(address)) return false;
  const auto entry = attempts_.find(address);
  return entry == attempts_.end() || GetTime() < entry->second.deadline ||
         GetTime() >= entry->second.deadline + kSuspensionDuration;
}

bool AddressMover::IsMoving(const std::string& address) const {
  return exported_address_ == address || destination_.IsImporting(address) ||
         (placement_.IsLeaving(address) && CanMove(address));
}

std::vector<std::string> AddressMover::AwaitMoves() {
  std::vector<std::string> addresses;
  for (const auto& [address, holder] : holder_.GetAssignment()) {
    if (CanMove(address) && !ListConnectedSessions(sessions_, address).empty()) {
      StartAttempts(address);
    } else if (!destination_.IsImporting(address)) {
      continue;
    }
    addresses.push_back(address);
  }
  return addresses;
}

bool AddressMover::IsUnmovable(const sessions::Session& session) const {
  const std::string address = sessions::GetHost(session.GetAttachment().server_address);
  if (sessions_.GetMovableConnections() == nullptr || !holder_.IsServed(address)) return true;
  return !CanMove(address) &&
         attempts_.at(address).result.outcome == ConnectionOutcome::kUnsupported;
}

bool AddressMover::IsBlocking(const sessions::Session& session) const {
  const std::string address = sessions::GetHost(session.GetAttachment().server_address);
  const auto entry = attempts_.find(address);
  if (entry == attempts_.end() || CanMove(address)) return false;
  const std::vector<SessionId>& ids = entry->second.result.blocking_session_ids;
  return ids.empty() || entry->second.is_repetition ||
         std::ranges::binary_search(ids, session.GetId());
}

void AddressMover::RepeatAttempts() {
  for (auto& [address, attempts] : attempts_) {
    if (!CanMove(address) && !attempts.result.blocking_session_ids.empty())
      attempts = {.deadline = GetTime() + kRepetitionTimeout, .is_repetition = true};
  }
}

std::vector<std::string> AddressMover::ListDueAddresses() {
  std::erase_if(attempts_, [this](const auto& entry) { return !holder_.IsServed(entry.first); });
  std::vector<std::string> addresses;
  for (const auto& [address, node] : destinations_) {
    if (!placement_.IsLeaving(address) || destination_.IsImporting(address)) continue;
    const bool is_delayed = attempts_.contains(address) && GetTime() < attempts_[address].next_time;
    if (CanMove(address) && !is_delayed) addresses.push_back(address);
  }
  return addresses;
}

Task<> AddressMover::MoveAddress(std::string address, bool is_serving, bool has_deadline) {
  using enum ConnectionOutcome;
  const int busy_count = StartAttempts(address).busy_count;
  const int doubling_count = is_serving ? 0 : std::min(busy_count, kMaxMoveDoublingCount);
  // A slow logon, as at a domain controller, gets the earlier attempts to end by itself.
  const bool can_reset_logons =
      doubling_count == kMaxMoveDoublingCount || StartAttempts(address).is_repetition;
  const NodeId destination =
      SelectDestination(address, is_serving).value_or(destinations_.at(address));
  const Duration earlier_sync_duration = source_.GetSyncDuration();
  ConnectionExport connections(sessions_, leases_, holder_, address);
  exported_address_ = address;
  ConnectionResult result = co_await source_.MoveConnections(
      connections, destination,
      {.timeout = kFirstFreezeTimeout * (1 << doubling_count),
       .can_reset_logons = can_reset_logons,
       .is_urgent = has_deadline && busy_count >= kMaxMoveDoublingCount});
  exported_address_.reset();
  holder_.RequestPoll();
  const ConnectionOutcome outcome = result.outcome;
  if (outcome == kMoved) {
    attempts_.erase(address);
    co_return placement_.ClearLeaving(address);
  }
  Attempts& attempts = StartAttempts(address);
  attempts.deadline += source_.GetSyncDuration() - earlier_sync_duration;
  attempts.next_time = GetTime() + kMoveRetryDelay;
  attempts.busy_count += int{outcome == kBusy};
  attempts.result = std::move(result);
  std::ranges::sort(attempts.result.blocking_session_ids);
  const bool is_refused = outcome == kRefused || outcome == kUnsupported;
  if (is_refused) attempts.refusing_nodes.insert(destination);
  const bool has_sessions = !connections.ListSessions().empty();
  if (!SelectDestination(address, is_serving) || !has_sessions) attempts.deadline = GetTime();
  if (CanMove(address) || !has_sessions) co_return;
  spdlog::logger& logger = sessions_.GetEnvironment().logger;
  logger.warn("cannot move the SMB connections of public address {}: destination={} {}", address,
              destination, is_refused ? "refuses them" : "has not taken them in time");
  const std::span<const SessionId> ids = attempts.result.blocking_session_ids;
  for (const SessionId id : ids.first(std::min(ids.size(), kMaxLoggedSessionCount))) {
    if (const sessions::SessionPointer session = sessions_.FindSession(id)) {
      logger.warn("session={:016x} of user={:?} client={} keeps public address {} from moving",
                  ToInteger(id), session->GetUser().name, session->GetAttachment().client_address,
                  address);
    }
  }
}

std::optional<NodeId> AddressMover::SelectDestination(const std::string& address, bool is_serving) {
  const std::set<NodeId>& refusing_nodes = StartAttempts(address).refusing_nodes;
  if (!refusing_nodes.contains(destinations_.at(address))) return destinations_.at(address);
  if (is_serving || refusing_nodes.size() >= kMaxRefusingNodeCount) return std::nullopt;
  for (const NodeId peer : placement_.ListServingPeers()) {
    if (!refusing_nodes.contains(peer)) return peer;
  }
  return std::nullopt;
}

AddressMover::Attempts& AddressMover::StartAttempts(const std::string& address) {
  const auto entry = attempts_.find(address);
  if (entry != attempts_.end() && GetTime() < entry->second.deadline + kSuspensionDuration)
    return entry->second;
  return attempts_[address] = {.deadline = GetTime() + kAttemptsTimeout};
}

}  // namespace godwit::handover
