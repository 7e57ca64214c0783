#include "sessions/continuity/handover/address_mover.h"

#include <algorithm>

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

Task<> AddressMover::MoveAddress(std::string address, bool is_serving) {
  const int doubling_count =
      is_serving ? 0 : std::min(StartAttempts(address).busy_count, kMaxMoveDoublingCount);
  ConnectionExport connections(sessions_, leases_, holder_, address);
  exported_address_ = address;
  const ConnectionOutcome outcome = co_await source_.MoveConnections(
      connections, destinations_.at(address), kFirstFreezeTimeout * (1 << doubling_count));
  exported_address_.reset();
  holder_.RequestPoll();
  if (outcome == ConnectionOutcome::kMoved) {
    attempts_.erase(address);
    co_return placement_.ClearLeaving(address);
  }
  Attempts& attempts = StartAttempts(address);
  attempts.next_time = GetTime() + kMoveRetryDelay;
  attempts.busy_count += int{outcome == ConnectionOutcome::kBusy};
  if (outcome == ConnectionOutcome::kRefused || connections.ListSessions().empty())
    attempts.deadline = GetTime();
  if (!CanMove(address) && !connections.ListSessions().empty()) {
    sessions_.GetEnvironment().logger.warn(
        "cannot move the SMB connections of public address {}: destination={} {}", address,
        destinations_.at(address),
        outcome == ConnectionOutcome::kRefused ? "refuses them" : "has not taken them in time");
  }
}

AddressMover::Attempts& AddressMover::StartAttempts(const std::string& address) {
  const auto entry = attempts_.find(address);
  if (entry != attempts_.end() && GetTime() < entry->second.deadline + kSuspensionDuration)
    return entry->second;
  return attempts_[address] = {.deadline = GetTime() + kAttemptsTimeout};
}

}  // namespace godwit::handover
