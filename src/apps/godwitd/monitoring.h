#pragma once

#include "apps/godwitd/health_checks.h"
#include "apps/godwitd/hooks.h"
#include "apps/godwitd/host_checks.h"
#include "apps/godwitd/http_server.h"
#include "platform/network/connection_registry.h"

namespace godwit::daemon {

class MetricSet;

// Connects a node to its operator's tools: metrics, the health endpoint, hooks and the host's part
// of `godwit doctor`. See docs/monitoring.md.
class Monitoring {
 public:
  struct Sources {
    const Configuration& configuration;
    DescriptorBudget budget;
    Environment control;
    Environment record;
    platform::EventLoop& record_loop;
    Storage& storage;  // The record loop's.
    identity::Cryptography& cryptography;
    const platform::ConnectionRegistry& connections;
    node::Node& node;
  };

  explicit Monitoring(const Sources& sources);

  // Precedes the loops' start.
  Result<void, std::string> Start();

  // These belong to the record loop.
  Hooks& GetHooks() { return hooks_; }
  Task<proto::NodeDiagnosis> DiagnoseHost();
  void AddNode(NodeId id, const Configuration& reloaded) { host_checks_.AddNode(id, reloaded); }
  // Takes the keys that need no restart.
  void ApplyConfiguration(const Configuration& effective);
  void HandleCertificateChange() { host_checks_.ReadExpiryTimes(); }

 private:
  HttpResponse ServePath(std::string_view path);
  // Blocks until the record loop has run `collect`. Returns nullopt if that loop is stuck.
  template <typename Value>
  std::optional<Value> CallRecordLoop(Task<Value> (Monitoring::*collect)());
  std::optional<HttpResponse> ServeMetrics();
  Task<MetricSet> CollectMetrics();
  void AddGauges(MetricSet& metrics) const;
  Task<std::vector<Finding>> FindConditions();
  Task<std::string_view> GetHealthState();

  const Sources sources_;
  Configuration configuration_;  // Belongs to the record loop.
  inspection::VolumeMonitor volumes_;
  HostChecks host_checks_;
  Hooks hooks_;
  TaskScope tasks_;
  HttpServer server_;
};

}  // namespace godwit::daemon
