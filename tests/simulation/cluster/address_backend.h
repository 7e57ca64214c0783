#pragma once

#include <map>
#include <string>
#include <vector>

#include "addresses/backend.h"
#include "simulation/process.h"

namespace godwit::simulation {

class Cluster;

// One process's public addresses. Reports an address that two running processes hold at once.
class AddressBackend final : public addresses::Backend {
 public:
  AddressBackend(Cluster& cluster, Process& process) : cluster_(cluster), process_(process) {}

  bool IsHolding(const std::string& address) const;

  std::vector<std::string> ListAcceptingAddresses() const;

  void SetAdmission(const std::string& address, addresses::Admission admission) override {
    admissions_[address] = admission;
  }
  Task<Result<void, std::string>> HoldAddress(const std::string& address, Time expiry) override;
  Task<> ReleaseAddress(const std::string& address) override;
  Task<> AnnounceAddress(const std::string& address,
                         const addresses::TcpConnections& old_connections) override;
  addresses::TcpConnections ListConnections(const std::string& /*address*/) const override {
    return {};
  }

 private:
  Task<> SleepForCallLatency();

  Cluster& cluster_;
  Process& process_;
  std::map<std::string, Time> expiries_;
  std::map<std::string, addresses::Admission> admissions_;
};

// Reports each public address that no process holds. Requires: the cluster is healthy.
void CheckAddressesAreHeld(Cluster& cluster);

}  // namespace godwit::simulation
