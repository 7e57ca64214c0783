#pragma once

#include <map>
#include <string>

#include "apps/godwitd/configuration.h"
#include "apps/godwitd/process_setup.h"
#include "godwit/proto/inspection.pb.h"

namespace godwit::daemon {

// The checks of `godwit doctor` that concern one host and its configuration file. Belongs to the
// record loop.
class HostChecks {
 public:
  // `configuration` can change between callbacks.
  HostChecks(const Configuration& configuration, DescriptorBudget budget,
             identity::Cryptography& cryptography);

  proto::NodeDiagnosis DiagnoseHost(std::size_t connection_count) const;

  // Takes the settings that a new node changes from `reloaded`.
  void AddNode(NodeId id, const Configuration& reloaded);

  // Must follow each load of the certificates, because the files can change afterwards.
  void ReadExpiryTimes();

  // By configuration key.
  const std::map<std::string, WallTime>& GetExpiryTimes() const { return expiry_times_; }

 private:
  void CheckFencing(proto::NodeDiagnosis& diagnosis) const;
  void CheckCertificates(proto::NodeDiagnosis& diagnosis) const;
  void CheckDescriptors(std::size_t connection_count, proto::NodeDiagnosis& diagnosis) const;

  const Configuration& configuration_;
  const DescriptorBudget budget_;
  identity::Cryptography& cryptography_;
  std::map<std::string, std::string> fixed_settings_;
  std::map<std::string, WallTime> expiry_times_;
};

}  // namespace godwit::daemon
