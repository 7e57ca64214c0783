#pragma once

#include <optional>
#include <set>
#include <string>
#include <vector>

#include <absl/functional/function_ref.h>

#include "sessions/session.h"

namespace godwit::sessions {

class SessionManager;

// Disconnects the sessions that cannot move, in a forced drain.
//
// A *preparation* comes first, for the handles that the disconnection will close. It breaks their
// write caching, and lets their clients send cached writes and unlock.
class SessionDrainer {
 public:
  // Is asked only about sessions that are not transferable.
  using Filter = absl::FunctionRef<bool(const Session&)>;

  // What a preparation awaits without a timeout. See Exclusions.
  enum class Awaited : std::uint8_t { kNothing, kExclusions };

  explicit SessionDrainer(SessionManager& manager) : manager_(manager) {}

  // Starts or continues the preparation. Returns true once it is complete or has timed out.
  bool PrepareDisconnections(Awaited awaited, Filter is_selected = IsAnySession);
  // The same for a stop that leaves no node to take the handles, so it includes the durable ones.
  // It awaits no unlock, and continues to break write caching after its timeout.
  bool PrepareExit();
  void CancelPreparation() {
    deadline_.reset();
    is_preparing_exit_ = false;
  }
  bool IsPreparing() const { return deadline_.has_value(); }
  // Returns true if a new handle would end with its cached writes. `request` is null unless the
  // handle is to be durable.
  bool ShouldDenyWriteCaching(const DurableRequest* request) const {
    return IsPreparing() && (request == nullptr || !request->is_durable ||
                             (is_preparing_exit_ && !request->is_always_reconnected));
  }
  // Returns true if a lock request would be the first of its session that the preparation awaits.
  bool ShouldDelayLock(const Session& session, HandleId handle_id) const;

  // Starts to close the connections. The caller passes each returned session to
  // SessionManager::ForceCloseSession before it suspends.
  std::vector<SessionPointer> DisconnectSessions(Filter is_selected = IsAnySession);
  // Such a connection is still delivering responses.
  bool HasClosingConnection() const { return !closing_addresses_.empty(); }
  bool HasClosingConnection(const std::string& address) const {
    return closing_addresses_.contains(address);
  }

 private:
  static bool IsAnySession(const Session& /*session*/) { return true; }
  void BreakWriteCaching(const std::set<records::RecordKey>& keys);

  SessionManager& manager_;
  bool is_preparing_exit_ = false;
  std::optional<Time> deadline_;                  // Of the preparation.
  std::multiset<std::string> closing_addresses_;  // This node's, once for each connection.
};

}  // namespace godwit::sessions
