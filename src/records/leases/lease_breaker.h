#pragma once

#include <map>
#include <set>
#include <vector>

#include "records/leases/lease_revocation.h"
#include "records/protocol/bucket_map.h"
#include "records/protocol/outbox.h"

namespace godwit::records {

// The breaks that one operation needs, on any number of nodes in parallel.
struct BreakRound {
  std::vector<NodeId> remaining_nodes;
  WaitQueue completion;
  std::optional<RecordKey> written_key;  // If the round breaks read caching.
};

// Has leases broken by their origins, and does that for the other nodes.
//
// These messages pass between origins, so a takeover does not affect them. Only a lease's origin
// times its client out; the requester waits until that node answers or is declared dead.
class LeaseBreaker {
 public:
  LeaseBreaker(Environment environment, LeaseTable& table, Router& router, Outbox& outbox,
               const BucketMap& buckets)
      : environment_(environment),
        table_(table),
        router_(router),
        outbox_(outbox),
        buckets_(buckets) {}

  // Starts `revocation` on `nodes` and on this node. With `wait`, makes that pending, or returns
  // false if it is cancelled.
  bool StartBreak(const RecordKey& key, const Revocation& revocation, std::span<const NodeId> nodes,
                  BreakWait* wait);
  // Returns false if `blocker` has already refused the request after a break.
  static bool RecordBlocker(BreakWait& wait, locking::EntryId blocker) {
    return std::exchange(wait.blocker_, blocker) != blocker;
  }
  // Breaks the handle caching of this node's clients, on all `files` in parallel.
  Task<> BreakOwnHandleLeases(std::set<RecordKey> files);
  // Fails with kCancelled.
  Task<Status> WaitForBreak(BreakWait& wait);
  // Cancels the session's current waits, or only those that precede their request's effect.
  void CancelWaits(SessionId session, bool is_only_before_effect = false);
  // Cancels the session's current and later waits, or stops doing so.
  void SetSessionEnding(SessionId session, bool is_ending);
  // A request of such a session must start no change of a file. Its client gets no answer, and may
  // since have repeated the request and saved the file through another session.
  bool IsSessionEnding(std::optional<SessionId> session) const {
    return session && ending_sessions_.contains(*session);
  }
  // Lets CancelWaits and the session's end cancel `wait`, until the result is called.
  Callback RegisterWait(BreakWait& wait);
  bool HasWait(SessionId session) const { return waits_.contains(session); }

  // Breaks read caching on the nodes that `result` names.
  void StartReadBreak(const RecordKey& key, const wire::OperationResult& result,
                      bool is_for_restoration = false);
  // A write follows these breaks, up to the point where the origins have notified their clients.
  // Otherwise this node could die after the write, and before its request has left.
  bool HasReadBreak(const RecordKey& key) const { return written_keys_.contains(key); }
  WaitQueue::Awaiter WaitForReadBreakEnd() { return read_break_end_.Wait(); }

  void HandleMessage(NodeId sender, const wire::RecordMessage& message);
  void HandleDeadNodes(std::span<const NodeId> dead_nodes);

 private:
  std::shared_ptr<BreakRound> SendRequests(std::uint64_t round_id, const RecordKey& key,
                                           const Revocation& revocation,
                                           std::span<const NodeId> nodes);
  Task<> BreakOwnLeases(std::uint64_t round_id, RecordKey key, Revocation revocation);
  Task<> ServeRequest(NodeId sender, std::uint64_t round_id, RecordKey key, Revocation revocation);
  void CompleteNode(std::uint64_t round_id, NodeId node);

  Environment environment_;
  LeaseTable& table_;
  Router& router_;
  Outbox& outbox_;
  const BucketMap& buckets_;
  // Starts at a random value, because an answer to this node's predecessor can arrive here.
  std::uint64_t last_round_id_ = ToInteger(environment_.self.incarnation);
  std::map<std::uint64_t, std::shared_ptr<BreakRound>> rounds_;
  std::multiset<RecordKey> written_keys_;
  WaitQueue read_break_end_{environment_.scheduler};
  std::multimap<SessionId, BreakWait*> waits_;
  std::set<SessionId> ending_sessions_;
  TaskScope tasks_;
};

std::vector<NodeId> DecodeCachingNodes(const wire::OperationResult& result);

}  // namespace godwit::records
