#include "records/leases/lease_breaker.h"

#include "records/leases/lease_grants.h"
#include "records/leases/lease_revocation.h"
#include "records/origin/router.h"

namespace godwit::records {

void BreakWait::Cancel() {
  is_cancelled_ = true;
  if (round_) round_->completion.NotifyAll();
}

bool LeaseBreaker::StartBreak(const RecordKey& key, const Revocation& revocation,
                              std::span<const NodeId> nodes, BreakWait* wait) {
  if (wait != nullptr && wait->is_cancelled_) return false;
  const std::uint64_t round_id = ++last_round_id_;
  const std::shared_ptr<BreakRound> round = SendRequests(round_id, key, revocation, nodes);
  round->remaining_nodes.push_back(environment_.self.id);
  if (wait != nullptr) wait->round_ = round;
  tasks_.Spawn(BreakOwnLeases(round_id, key, revocation));
  return true;
}

Task<> LeaseBreaker::BreakOwnHandleLeases(std::set<RecordKey> files) {
  std::list<BreakWait> waits;
  for (const RecordKey& key : files) {
    StartBreak(key, {Caching::kHandle, Caching::kHandle}, {}, &waits.emplace_back());
  }
  for (BreakWait& wait : waits) std::ignore = co_await WaitForBreak(wait);
}

Callback LeaseBreaker::RegisterWait(BreakWait& wait) {
  if (ending_sessions_.contains(wait.session_)) wait.is_cancelled_ = true;
  return [this, position = waits_.emplace(wait.session_, &wait)] { waits_.erase(position); };
}

Task<Status> LeaseBreaker::WaitForBreak(BreakWait& wait) {
  Callback unregister_wait = RegisterWait(wait);
  if (!wait.is_cancelled_ && !wait.round_->remaining_nodes.empty()) {
    environment_.counters.Increment("leases.waits");
    co_await wait.round_->completion.Wait();
  }
  unregister_wait();
  // After an interrupted break, another refusal by the same open is not final.
  if (wait.is_cancelled_) wait.blocker_.reset();
  wait.round_ = nullptr;
  co_return wait.is_cancelled_ ? Status::kCancelled : Status::kSuccess;
}

void LeaseBreaker::SetSessionEnding(SessionId session, bool is_ending) {
  if (!is_ending) {
    ending_sessions_.erase(session);
    return;
  }
  ending_sessions_.insert(session);
  CancelWaits(session);
}

void LeaseBreaker::CancelWaits(SessionId session, bool is_only_before_effect) {
  for (auto [entry, end] = waits_.equal_range(session); entry != end; ++entry) {
    if (!is_only_before_effect || !entry->second->follows_effect_) entry->second->Cancel();
  }
}

void LeaseBreaker::StartReadBreak(const RecordKey& key, const wire::OperationResult& result,
                                  bool is_for_restoration) {
  if (result.caching_nodes().empty()) return;
  const std::uint64_t round_id = ++last_round_id_;
  const Revocation revocation{
      .revoked = Caching::kAll, .cause = Caching::kRead, .is_for_restoration = is_for_restoration};
  const std::shared_ptr<BreakRound> round =
      SendRequests(round_id, key, revocation, DecodeCachingNodes(result));
  round->written_key = key;
  written_keys_.insert(key);
  CompleteNode(round_id, environment_.self.id);
}

void LeaseBreaker::HandleMessage(NodeId sender, const wire::RecordMessage& message) {
  for (const wire::LeaseBreak& request : message.lease_breaks()) {
    Revocation revocation{static_cast<Caching>(request.revoked()),
                          static_cast<Caching>(request.cause())};
    if (request.has_mode()) revocation.mode = DecodeShareMode(request.mode());
    revocation.is_for_restoration = request.is_for_restoration();
    tasks_.Spawn(ServeRequest(sender, request.round_id(), Decode(request.key()), revocation));
  }
  for (const std::uint64_t round_id : message.completed_break_rounds()) {
    CompleteNode(round_id, sender);
  }
}

void LeaseBreaker::HandleDeadNodes(std::span<const NodeId> dead_nodes) {
  for (const NodeId node : dead_nodes) {
    for (auto next = rounds_.begin(); next != rounds_.end();) CompleteNode(next++->first, node);
  }
}

std::shared_ptr<BreakRound> LeaseBreaker::SendRequests(std::uint64_t round_id, const RecordKey& key,
                                                       const Revocation& revocation,
                                                       std::span<const NodeId> nodes) {
  std::shared_ptr<BreakRound>& round = rounds_[round_id];
  round.reset(new BreakRound{.completion = WaitQueue(environment_.scheduler)});
  for (const NodeId node : nodes) {
    if (node == environment_.self.id || !buckets_.IsParticipant(node)) continue;
    round->remaining_nodes.push_back(node);
    wire::LeaseBreak& request = *outbox_.GetMessage(node).add_lease_breaks();
    Encode(key, *request.mutable_key());
    request.set_round_id(round_id);
    request.set_revoked(ToInteger(revocation.revoked));
    request.set_cause(ToInteger(revocation.cause));
    request.set_is_for_restoration(revocation.is_for_restoration);
    if (revocation.mode) EncodeShareMode(*revocation.mode, *request.mutable_mode());
    environment_.counters.Increment("leases.break_requests");
  }
  return round;
}

Task<> LeaseBreaker::BreakOwnLeases(std::uint64_t round_id, RecordKey key, Revocation revocation) {
  if (HasLeaseConflict(table_, key, revocation))
    co_await RevokeLeases(table_, key, revocation, /*is_remote=*/false);
  if (HasLeaseConflict(table_, key, revocation))
    co_await WaitForAcknowledgements(table_, key, revocation);
  CompleteNode(round_id, environment_.self.id);
}

Task<> LeaseBreaker::ServeRequest(NodeId sender, std::uint64_t round_id, RecordKey key,
                                  Revocation revocation) {
  co_await RevokeLeases(table_, key, revocation, /*is_remote=*/true);
  if (revocation.cause != Caching::kRead) {
    if (HasLeaseConflict(table_, key, revocation)) {
      co_await WaitForAcknowledgements(table_, key, revocation);
    }
    co_await WaitForCachingClaim(table_, key);
    // Its answer follows those of the reduction and the closes, which the sender's next attempt
    // could otherwise overtake.
    wire::Operation probe;
    probe.mutable_probe()->set_id(~std::uint64_t{0});  // With an ID, it waits for no silent node.
    std::ignore = co_await router_.Execute(key, std::move(probe));
  }
  if (buckets_.IsParticipant(sender)) {
    outbox_.GetMessage(sender).add_completed_break_rounds(round_id);
  }
}

void LeaseBreaker::CompleteNode(std::uint64_t round_id, NodeId node) {
  const auto entry = rounds_.find(round_id);
  if (entry == rounds_.end()) return;
  BreakRound& round = *entry->second;
  std::erase(round.remaining_nodes, node);
  if (!round.remaining_nodes.empty()) return;
  round.completion.NotifyAll();
  if (round.written_key) {
    written_keys_.erase(written_keys_.find(*round.written_key));
    read_break_end_.NotifyAll();
  }
  rounds_.erase(entry);
}

std::vector<NodeId> DecodeCachingNodes(const wire::OperationResult& result) {
  std::vector<NodeId> nodes;
  nodes.reserve(result.caching_nodes_size());
  for (const std::uint32_t node : result.caching_nodes())
    nodes.push_back(static_cast<NodeId>(node));
  return nodes;
}

}  // namespace godwit::records
