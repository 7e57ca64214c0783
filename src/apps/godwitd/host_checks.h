#pragma once

#include <map>
#include <mutex>
#include <string>

#include "apps/godwitd/configuration.h"
#include "apps/godwitd/process_setup.h"
#include "godwit/proto/inspection.pb.h"

namespace godwit::daemon {

// The checks of `godwit doctor` that concern one host and its configuration file.
class HostChecks {
 public:
  // Reads the certificates now, because the daemon keeps those with which it started.
  HostChecks(const Configuration& configuration, DescriptorBudget budget,
             identity::Cryptography& cryptography);

  // Blocks. Thread-safe.
  proto::NodeDiagnosis DiagnoseHost(std::size_t connection_count) const;

  // Takes the settings that a new node changes from `reloaded`. Thread-safe.
  void AddNode(NodeId id, const Configuration& reloaded, identity::Cryptography& cryptography);

  // By configuration key.
  const std::map<std::string, WallTime>& GetExpiryTimes() const { return expiry_times_; }

 private:
  void CheckFencing(proto::NodeDiagnosis& diagnosis) const;
  void CheckCertificates(proto::NodeDiagnosis& diagnosis) const;
  void CheckDescriptors(std::size_t connection_count, proto::NodeDiagnosis& diagnosis) const;

  const Configuration& configuration_;
  const DescriptorBudget budget_;
  mutable std::mutex settings_mutex_;
  std::map<std::string, std::string> shared_settings_;
  std::map<std::string, WallTime> expiry_times_;
};

}  // namespace godwit::daemon
