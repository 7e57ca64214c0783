#pragma once

#include <set>
#include <span>
#include <vector>

#include "godwit/proto/durable.pb.h"
#include "sessions/session.h"

namespace godwit::sessions {

class SessionManager;

// Keeps locks through a forced drain for the durable handles that no lease protects.
//
// Such handles pass from their closed session to a *retention session*, which has no client. That
// moves between nodes as any other does, so the handles stay open and locked. It ends when all have
// reconnected, or after kRetentionTimeout.
class RetainedHandles {
 public:
  explicit RetainedHandles(SessionManager& manager) : manager_(manager) {}

  // A locked handle with write caching stays with its session, and its lease awaits its client.
  // Requires: `sessions` are closed next, without a suspension.
  void RetainHandles(std::span<const SessionPointer> sessions);
  // For a retention session that another node has handed over.
  void AddSession(SessionId id);

  // Returns the refusal for a Locate: kSuccess if the handle is not here, kHandleRetained if the
  // requester is this node and can take it, and kPending while it moves to the requester.
  Status LocateHandle(NodeId requester, const proto::durable::Message::Locate& query);
  // Returns null unless the handle is on this node, and is not moving.
  const proto::durable::Handle* FindState(HandleId id) const;
  // Both require that FindState returns its state.
  files::Handle& GetHandle(HandleId id) const;
  files::Handle& TakeHandle(HandleId id);

 private:
  void MoveHandles(Session& session, std::span<const HandleId> ids);
  // Takes the handles from the DurableTable and from their leases.
  Task<> CompleteRetention(SessionPointer retention, std::vector<HandleId> ids);
  // A lock on one file can protect others, so it outlasts the changes that `origin` has begun.
  static Task<> AwaitChanges(SessionPointer retention, SessionPointer origin);
  SessionPointer FindSession(HandleId id) const;

  SessionManager& manager_;
  std::set<SessionId> session_ids_;  // Can include some that have ended or moved.
};

// Never sent to clients.
inline constexpr Status kHandleRetained{0xE0000103};

}  // namespace godwit::sessions
