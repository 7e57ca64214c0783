#include "simulation/cluster/address_backend.h"

#include <algorithm>

#include "simulation/cluster/cluster.h"

namespace godwit::simulation {
namespace {

std::ptrdiff_t CountHolders(Cluster& cluster, const std::string& address) {
  return std::ranges::count_if(cluster.GetRunningDaemons(), [&](Daemon* daemon) {
    // An address expires by its host's clock. Such a node answers nothing at it.
    const DaemonHistory& history = daemon->GetHistory();
    if (history.has_stopped_clocks && history.eviction_time != kNever) return false;
    return daemon->GetAddressBackend().IsHolding(address);
  });
}

}  // namespace

bool AddressBackend::IsHolding(const std::string& address) const {
  const auto entry = expiries_.find(address);
  return entry != expiries_.end() && process_.GetEventLoop().GetTime() < entry->second;
}

std::vector<std::string> AddressBackend::ListAcceptingAddresses() const {
  std::vector<std::string> accepting_addresses;
  for (const auto& [address, admission] : admissions_) {
    if (admission == addresses::Admission::kAll && IsHolding(address))
      accepting_addresses.push_back(address);
  }
  return accepting_addresses;
}

Task<Result<void, std::string>> AddressBackend::HoldAddress(const std::string& address,
                                                            Time expiry) {
  expiries_[address] = expiry;
  admissions_.try_emplace(address);
  if (CountHolders(cluster_, address) > 1) {
    cluster_.ReportViolation("two nodes hold one public address: address=" + address);
  }
  co_await SleepForCallLatency();
  co_return {};
}

Task<> AddressBackend::ReleaseAddress(const std::string& address) {
  admissions_.erase(address);
  co_await SleepForCallLatency();
  expiries_.erase(address);
}

Task<> AddressBackend::AnnounceAddress(const std::string& /*address*/,
                                       const addresses::TcpConnections& /*old_connections*/) {
  return SleepForCallLatency();
}

Task<> AddressBackend::SleepForCallLatency() {
  return SleepFor(process_.GetEventLoop(),
                  cluster_.GetSimulation().GetRandom().DrawDuration({}, 5ms));
}

void CheckAddressesAreHeld(Cluster& cluster) {
  for (const auto& [address, home] : cluster.GetScenario().node_options.addresses.home_nodes) {
    // An address that is returning to its home node has no holder for a moment.
    if (!cluster.GetSimulation().RunUntil([&] { return CountHolders(cluster, address) == 1; },
                                          1s)) {
      cluster.ReportViolation("no node holds a public address: address=" + address);
    }
  }
}

}  // namespace godwit::simulation
