#pragma once

#include <map>
#include <memory>
#include <set>
#include <string>
#include <vector>

#include <spdlog/logger.h>

#include "addresses/backend.h"
#include "effects/storage.h"
#include "platform/network/connection_registry.h"
#include "platform/network/listener.h"
#include "platform/network/network_interface.h"

namespace godwit::platform {

// Holds an address by listening on it. That is all that an address in 127.0.0.0/8 needs.
class ListeningBackend : public addresses::Backend {
 public:
  // `registry` must contain the connections of every port.
  ListeningBackend(EventLoop& loop, ConnectionRegistry& registry)
      : loop_(loop), registry_(registry) {}

  // Accepts clients at `port` of every held address. Requires: no address is held yet.
  void AddPort(std::uint16_t port, Listener::AcceptHandler handler);

  // Makes the public addresses of added nodes known. Listening needs no such preparation.
  virtual void AddAddresses(const std::map<std::string, InterfaceAddress>& /*addresses*/) {}

  // Blocks, and requires that the record loop is not running. Removes the addresses that a process
  // has left on this host, which would otherwise reset the clients of their next holder.
  virtual void RemoveAllAddresses() {}

  // `observer` runs when this node starts or stops accepting clients at an address.
  using Observer = Function<void(const std::string& address, bool is_held)>;
  void SetObserver(Observer observer) { observer_ = std::move(observer); }

  Task<Result<void, std::string>> HoldAddress(const std::string& address, Time expiry) override;
  void PrepareAddress(const std::string& address) override { std::ignore = Listen(address); }
  void SetAdmission(const std::string& address, addresses::Admission admission) override;
  Task<> ReleaseAddress(const std::string& address) override;
  Task<> AnnounceAddress(const std::string& address,
                         const addresses::TcpConnections& old_connections) override;
  addresses::TcpConnections ListConnections(const std::string& address) const override;

 protected:
  // Does nothing if the address has listeners.
  Result<void, std::string> Listen(const std::string& address);
  EventLoop& GetLoop() const { return loop_; }
  addresses::TcpConnections ListOpenConnections(const std::string& address) const;

 private:
  EventLoop& loop_;
  ConnectionRegistry& registry_;
  std::map<std::uint16_t, Listener::AcceptHandler> handlers_;
  Observer observer_ = [](const std::string&, bool) {};
  std::map<std::string, std::vector<std::unique_ptr<Listener>>> listeners_;
  std::set<std::string> accepting_addresses_;
  std::set<std::string> moving_addresses_;  // Those that do not have Admission::kAll.
};

// Also adds the address to a network interface, and announces it.
class InterfaceBackend final : public ListeningBackend {
 public:
  // `addresses` has every public address. The system calls run as jobs of `storage`.
  InterfaceBackend(EventLoop& loop, ConnectionRegistry& registry, Storage& storage,
                   spdlog::logger& logger, std::map<std::string, InterfaceAddress> addresses);

  void AddAddresses(const std::map<std::string, InterfaceAddress>& addresses) override {
    addresses_.insert(addresses.begin(), addresses.end());
  }
  void RemoveAllAddresses() override;
  Task<Result<void, std::string>> HoldAddress(const std::string& address, Time expiry) override;
  Task<Result<std::unique_ptr<Route>, std::string>> AddRoute(std::string address) override;
  Task<> RetainAddress(const std::string& address, Time deadline) override;
  bool IsLinkUp(const std::string& address) const override;
  Task<> AnnounceWorkingLinks() override;
  Task<> ReleaseAddress(const std::string& address) override;
  Task<> AnnounceAddress(const std::string& address,
                         const addresses::TcpConnections& old_connections) override;
  addresses::TcpConnections ListConnections(const std::string& address) const override;

 private:
  class SubnetRoute;

  // Returns false if `expiry` has passed.
  Task<Result<bool, std::string>> AddAddressUntil(const std::string& address, Time expiry);

  Storage& storage_;
  spdlog::logger& logger_;
  std::map<std::string, InterfaceAddress> addresses_;  // Jobs use only references to its values.
  // Each route has its own metric, also among the nodes of one host.
  std::uint32_t next_route_metric_;
  TaskScope route_removals_;
};

}  // namespace godwit::platform
