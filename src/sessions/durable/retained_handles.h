#pragma once

#include <set>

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
  // A dead node's locks can last as long.
  static constexpr Duration kRetentionTimeout = 14s;

  explicit RetainedHandles(SessionManager& manager) : manager_(manager) {}

  // Requires: `session` is closed next, without a suspension.
  void RetainHandles(Session& session);
  // For a retention session that another node has handed over.
  void AddSession(SessionId id);

  // Returns the refusal for a Locate: kSuccess if the handle is not here, kHandleRetained if the
  // requester is this node and can take it, and kPending while it moves to the requester.
  Status LocateHandle(NodeId requester, const proto::durable::Message::Locate& query);
  // Returns null unless the handle is on this node, and is not moving.
  const proto::durable::Handle* FindState(HandleId id) const;
  // Requires: FindState returns its state.
  files::Handle& TakeHandle(HandleId id);

 private:
  SessionPointer FindSession(HandleId id) const;

  SessionManager& manager_;
  std::set<SessionId> session_ids_;  // Can include some that have ended or moved.
};

// Never sent to clients.
inline constexpr Status kHandleRetained{0xE0000103};

}  // namespace godwit::sessions
