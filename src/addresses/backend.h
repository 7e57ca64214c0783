#pragma once

#include <compare>
#include <cstdint>
#include <memory>
#include <set>
#include <string>

#include "base/status.h"
#include "base/task.h"
#include "base/time.h"

namespace godwit::addresses {

// A client's TCP connection to one public address.
struct TcpConnection {
  std::uint16_t local_port = 0;
  std::string remote_endpoint;  // host:port

  friend auto operator<=>(const TcpConnection&, const TcpConnection&) = default;
};

using TcpConnections = std::set<TcpConnection>;

// Which segments a held address answers. The senders of the others repeat them.
enum class Admission : std::uint8_t {
  kAll,
  kNoNewHandshake,
  kOnlyConnected,  // Not even with a reset, so a connection can be absent for a moment.
};

// Makes public addresses reachable on this node. Called on the record loop, one task at a time.
// Each `address` is a configured one.
class Backend {
 public:
  // Its destruction starts the route's removal.
  struct Route {
    virtual ~Route() = default;
  };

  virtual ~Backend() = default;

  // Accepts clients at `address`, or continues to. Unless this is called again, the host stops
  // answering for it at about `expiry` or when the process exits.
  virtual Task<Result<void, std::string>> HoldAddress(const std::string& address, Time expiry) = 0;

  // Lets the host reach the subnet of `address` before it has an address there, so that it can
  // restore connections. The result is null if that needs no route.
  virtual Task<Result<std::unique_ptr<Route>, std::string>> AddRoute(std::string /*address*/) {
    co_return nullptr;
  }
  // For an address whose connections arrive before its assignment. New clients are not refused from
  // now on, and are accepted with HoldAddress. ReleaseAddress undoes it.
  virtual void PrepareAddress(const std::string& /*address*/) {}
  // With kOnlyConnected, it first accepts the clients whose handshake is complete.
  virtual void SetAdmission(const std::string& /*address*/, Admission /*admission*/) {}

  // Keeps the host answering for the held `address` until about `deadline`, although the lease ends
  // earlier. Otherwise the keepalive probes of a suspended node would end its clients' sessions.
  virtual Task<> RetainAddress(const std::string& /*address*/, Time /*deadline*/) { co_return; }

  // Returns false while no client can reach this node at `address`, because its link is down.
  virtual bool IsLinkUp(const std::string& /*address*/) const { return true; }

  // Tells the neighbors which working link has each of the host's addresses. By default Linux
  // answers ARP for all of them on every link, so peers and the storage may use one that is down.
  virtual Task<> AnnounceWorkingLinks() { co_return; }

  // Stops accepting clients before its first suspension, then removes `address` from the host.
  virtual Task<> ReleaseAddress(const std::string& address) = 0;

  // Tells the neighbors that `address` moved here, and makes the clients of `old_connections`,
  // which its previous holder had, notice that they are broken.
  virtual Task<> AnnounceAddress(const std::string& address,
                                 const TcpConnections& old_connections) = 0;

  // Returns the connections that the next holder must pass to AnnounceAddress.
  virtual TcpConnections ListConnections(const std::string& address) const = 0;
};

}  // namespace godwit::addresses
