#include "platform/network/public_addresses.h"

#include <algorithm>
#include <iterator>

#include "platform/host/link_state.h"
#include "platform/network/address_announcement.h"
#include "platform/runtime/clock.h"
#include "platform/tls/random.h"

namespace godwit::platform {
namespace {

// The kernel counts a lifetime in whole seconds. A new lease is just short of a whole number.
constexpr Duration kLifetimeRounding = 100ms;

}  // namespace

void ListeningBackend::AddPort(std::uint16_t port, Listener::AcceptHandler handler) {
  handlers_.emplace(port, std::move(handler));
}

Result<void, std::string> ListeningBackend::Listen(const std::string& address) {
  if (listeners_.contains(address)) return {};
  std::vector<std::unique_ptr<Listener>> listeners;
  for (auto& [port, handler] : handlers_) {
    auto listener = Listener::Listen(loop_, *Endpoint::Parse(address, port), std::ref(handler),
                                     Listener::Binding::kTakeover);
    if (!listener) return Fail(std::move(listener.error()));
    listeners.push_back(std::move(*listener));
  }
  listeners_.emplace(address, std::move(listeners));
  return {};
}

Task<Result<void, std::string>> ListeningBackend::HoldAddress(const std::string& address,
                                                              Time /*expiry*/) {
  const auto result = Listen(address);
  if (!result || !accepting_addresses_.insert(address).second) co_return result;
  for (const auto& listener : listeners_.at(address)) listener->StartAccepting();
  observer_(address, true);
  co_return {};
}

void ListeningBackend::SetAdmission(const std::string& address, addresses::Admission admission) {
  constexpr std::array kFilters = {SegmentFilter::kNone, SegmentFilter::kDropSyn,
                                   SegmentFilter::kDropAll};
  if (!accepting_addresses_.contains(address)) return;
  moving_addresses_.erase(address);
  if (admission != addresses::Admission::kAll) moving_addresses_.insert(address);
  for (const auto& listener : listeners_.at(address))
    listener->SetFilter(kFilters.at(ToInteger(admission)));
}

Task<> ListeningBackend::ReleaseAddress(const std::string& address) {
  listeners_.erase(address);
  moving_addresses_.erase(address);
  if (accepting_addresses_.erase(address) > 0) observer_(address, false);
  co_return;
}

Task<> ListeningBackend::AnnounceAddress(const std::string& address,
                                         const addresses::TcpConnections& old_connections) {
  addresses::TcpConnections connections;
  std::ranges::set_difference(old_connections, ListOpenConnections(address),
                              std::inserter(connections, connections.end()));
  // This fails without a privilege, and connections do not move then either.
  std::ignore = SendTickleAcks(*Endpoint::Parse(address, 0), connections);
  co_return;
}

// On one host, the kernel itself resets the connections of a process that exits, unless they move.
addresses::TcpConnections ListeningBackend::ListConnections(const std::string& address) const {
  if (!moving_addresses_.contains(address)) return {};
  return ListOpenConnections(address);
}

addresses::TcpConnections ListeningBackend::ListOpenConnections(const std::string& address) const {
  addresses::TcpConnections connections;
  for (const ClientSocket* connection : registry_.GetUsage(address).connections) {
    connections.insert(
        {connection->GetLocalEndpoint().GetPort(), connection->GetRemoteEndpoint().ToString()});
  }
  return connections;
}

InterfaceBackend::InterfaceBackend(EventLoop& loop, ConnectionRegistry& registry, Storage& storage,
                                   spdlog::logger& logger,
                                   std::map<std::string, InterfaceAddress> addresses)
    : ListeningBackend(loop, registry),
      storage_(storage),
      logger_(logger),
      addresses_(std::move(addresses)),
      next_route_metric_(0x8000'0000 + static_cast<std::uint32_t>(GenerateRandomInteger() >> 34)) {}

class InterfaceBackend::SubnetRoute final : public Route {
 public:
  SubnetRoute(InterfaceBackend& backend, const InterfaceAddress& address, std::uint32_t metric)
      : backend_(backend), address_(address), metric_(metric) {}
  SubnetRoute(const SubnetRoute&) = delete;
  SubnetRoute& operator=(const SubnetRoute&) = delete;
  ~SubnetRoute() override { backend_.route_removals_.Spawn(Remove(backend_, address_, metric_)); }

 private:
  static Task<> Remove(InterfaceBackend& backend, InterfaceAddress address, std::uint32_t metric) {
    const auto removed = co_await backend.storage_.Run(
        [&](FileSystem& /*file_system*/) { return RemoveSubnetRoute(address, metric); });
    if (!removed) backend.logger_.warn("{}", removed.error());
  }

  InterfaceBackend& backend_;
  const InterfaceAddress& address_;
  std::uint32_t metric_;
};

Task<Result<std::unique_ptr<addresses::Backend::Route>, std::string>> InterfaceBackend::AddRoute(
    std::string address) {
  const auto entry = addresses_.find(address);
  if (entry == addresses_.end()) co_return Fail("it is not in this node's configuration");
  const std::uint32_t metric = next_route_metric_++;
  const auto added = co_await storage_.Run(
      [&](FileSystem& /*file_system*/) { return AddSubnetRoute(entry->second, metric); });
  if (!added) co_return Fail(added.error());
  co_return std::make_unique<SubnetRoute>(*this, entry->second, metric);
}

Task<Result<void, std::string>> InterfaceBackend::HoldAddress(const std::string& address,
                                                              Time expiry) {
  const auto is_added = co_await AddAddressUntil(address, expiry);
  if (!is_added) co_return Fail(is_added.error());
  if (!*is_added) co_return {};
  co_return co_await ListeningBackend::HoldAddress(address, expiry);
}

// After a failure, which HoldAddress would report too, the address's lifetime removes it.
void InterfaceBackend::RemoveAllAddresses() {
  for (const auto& [address, configured] : addresses_) {
    std::ignore = RemoveInterfaceAddress(configured);
    RemoveAllSubnetRoutes(configured);  // Those of an interrupted move.
  }
}

// HoldAddress reports a lasting failure.
Task<> InterfaceBackend::RetainAddress(const std::string& address, Time deadline) {
  std::ignore = co_await AddAddressUntil(address, deadline);
}

bool InterfaceBackend::IsLinkUp(const std::string& address) const {
  const auto entry = addresses_.find(address);
  return entry == addresses_.end() || IsInterfaceRunning(entry->second.interface_name);
}

Task<> InterfaceBackend::AnnounceWorkingLinks() {
  const auto sent = co_await storage_.Run([](FileSystem&) { return AnnounceAllIpv4Addresses(); });
  if (!sent) logger_.warn("{}", sent.error());
}

Task<Result<bool, std::string>> InterfaceBackend::AddAddressUntil(const std::string& address,
                                                                  Time expiry) {
  return storage_.Run(
      [&configured = addresses_.at(address), expiry](FileSystem&) -> Result<bool, std::string> {
        const Time now = ReadBootClock();
        if (expiry <= now) return false;
        const auto lifetime =
            std::chrono::floor<std::chrono::seconds>(expiry + kLifetimeRounding - now);
        return AddInterfaceAddress(configured, std::max(lifetime, 1s)).map([] { return true; });
      });
}

Task<> InterfaceBackend::ReleaseAddress(const std::string& address) {
  // Without its listeners, the host would reset the connections that have moved.
  SetAdmission(address, addresses::Admission::kOnlyConnected);
  const InterfaceAddress& configured = addresses_.at(address);
  const auto removed =
      co_await storage_.Run([&](FileSystem&) { return RemoveInterfaceAddress(configured); });
  if (!removed) logger_.warn("{}; it remains until its lifetime ends", removed.error());
  co_await ListeningBackend::ReleaseAddress(address);
}

Task<> InterfaceBackend::AnnounceAddress(const std::string& address,
                                         const addresses::TcpConnections& old_connections) {
  const InterfaceAddress& announced = addresses_.at(address);
  const auto sent = co_await storage_.Run([&](FileSystem&) {
    return AnnounceToNeighbors(announced).and_then(
        [&] { return SendTickleAcks(announced.address, old_connections); });
  });
  if (!sent) logger_.warn("public address {}: {}", address, sent.error());
}

addresses::TcpConnections InterfaceBackend::ListConnections(const std::string& address) const {
  return ListOpenConnections(address);
}

}  // namespace godwit::platform
