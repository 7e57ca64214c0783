#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "sessions/session.h"

namespace godwit::sessions {

// Knows on which nodes sessions belong. `server_address` is that of an Attachment.
class RedirectResolver {
 public:
  virtual ~RedirectResolver() = default;

  // Returns the node to which a new session returns after planned moves.
  virtual NodeId GetHomeNode(std::string_view server_address) const = 0;

  // Returns the node on which a new session must start instead of this one, if any.
  virtual std::optional<NodeId> FindRedirectTarget(std::string_view server_address,
                                                   bool is_transferable) const = 0;

  // Returns the node that had the session in the latest recovery, if its client may hold another
  // node's resume token. The result is complete while this node is thawed.
  virtual std::optional<NodeId> FindMovedSession(SessionId id) const = 0;

  // Returns the node's fixed host:port for native clients, or "" if it is unknown.
  virtual std::string GetClientAddress(NodeId node) const = 0;
};

}  // namespace godwit::sessions
