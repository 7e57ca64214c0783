#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "records/leases/lease_types.h"
#include "sessions/ids.h"

namespace godwit::sessions {

// A front end's connection, as its session sees it.
class ClientLink {
 public:
  virtual ~ClientLink() = default;

  // Sends one encoded response, which is `head` followed by `tail`.
  virtual void SendResponse(std::string_view head, std::string_view tail) = 0;

  // Only for a front end that requests leases. It must not call a session or the lock service.
  virtual void SendLeaseBreak(SessionId /*session_id*/, HandleId /*handle_id*/,
                              const records::LeaseBreak& /*notification*/) {}

  // Returns true if this node holds the client's requests, or executes the cached writes that must
  // precede the acknowledgement of `notification`.
  virtual bool IsBreakDelayed(HandleId /*handle_id*/,
                              const records::LeaseBreak& /*notification*/) const {
    return false;
  }

  // Closes the connection, which the session no longer refers to.
  virtual void HandleDetached() = 0;

  // The same in a forced drain. The connection first gets a limited time to deliver the responses
  // of completed requests, and to see its client close it. `on_closed` runs after that.
  virtual void HandleDrained(Callback on_closed) {
    HandleDetached();
    on_closed();
  }

  // The session has released everything, and no longer refers to this link.
  virtual void HandleEnded() {}

  // Stops or resumes reading. No request may start while Session::IsQuiesced, or while the
  // session's RequestWindow is full.
  virtual void UpdateFlowControl() {}

  // The session, which no longer refers to this link, can be resumed at `server_address`.
  virtual void HandleMoved(const std::string& /*server_address*/) {}
  // Asks the client to resume its session, which stays on this node, at `server_address`.
  virtual void RedirectClient(const std::string& /*server_address*/) {}
};

struct Attachment {
  ClientLink* link = nullptr;  // Null while the session awaits a resume.
  std::string client_address;  // host:port
  std::string server_address;
  // False if the client's protocol cannot resume the session on another node. A planned move then
  // leaves the session and its address in place, or closes the session if it is forced.
  bool is_transferable = true;
  // See NegotiateRequest.probe_port. Zero if there is none, or the connection is known to be over.
  std::uint16_t probe_port = 0;
  // A node has connected to that port. Otherwise a firewall may block it.
  bool is_probe_port_reachable = false;
};

// Returns the host of "192.0.2.1:4455" or "[2001:db8::1]:4455".
inline std::string GetHost(std::string_view address) {
  const std::string_view host = address.substr(0, address.rfind(':'));
  return std::string(host.starts_with('[') ? host.substr(1, host.size() - 2) : host);
}

}  // namespace godwit::sessions
