#pragma once

#include <memory>
#include <string>
#include <vector>

#include "base/function.h"
#include "sessions/ids.h"

namespace godwit::sessions {

// A front end whose sessions cannot be resumed, but which can move all connections of one public
// address to another node, unnoticed by their clients.
class MovableConnections {
 public:
  // Imported connections that send nothing yet. Its destruction drops them.
  class Arrival {
   public:
    virtual ~Arrival() = default;

    // Attaches them to their imported sessions. They are frozen. Requires: the host has the
    // address.
    virtual void Attach() = 0;
  };

  virtual ~MovableConnections() = default;

  virtual std::size_t CountConnections(const std::string& address) = 0;

  // The source's steps. Quiesce and Freeze include the connections that are accepted afterwards.

  // Holds new requests back. Counts the connections with a request that is neither a lock request
  // with a queue position nor suspended, or with too much undelivered output. It suspends a request
  // that has had no effect when HandleOpener::InterruptBreakWaits fails it, so each such call must
  // follow a call of this.
  virtual std::size_t Quiesce(const std::string& address) = 0;
  // These two concern the connections that Quiesce has just counted. The second resets those
  // without a session.
  virtual std::vector<SessionId> ListBusySessions(const std::string& address) = 0;
  virtual void ResetBusyLogons(const std::string& address) = 0;
  // Lets no request proceed. Requires: Quiesce has just returned zero.
  virtual void Freeze(const std::string& address) = 0;
  // Passes the state of each connection to `completion`, and closes it without a sign to its
  // client. After its return, it needs the sessions no more, and sends nothing. Requires: Freeze.
  using ExportHandler = Function<void(std::vector<std::string> states)>;
  virtual void Export(const std::string& address, ExportHandler completion) = 0;
  // Replaces Export after a failure.
  virtual void Reset(const std::string& address) = 0;

  // At the destination. It omits a connection that this host cannot restore.
  virtual std::unique_ptr<Arrival> Import(std::string address, std::vector<std::string> states) = 0;

  // Continues the requests: at the source until Export, and at the destination after Attach.
  virtual void Resume(const std::string& address) = 0;
};

}  // namespace godwit::sessions
