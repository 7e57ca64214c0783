#pragma once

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
  void AddNode(NodeId id, const Configuration& reloaded) {
    host_checks_.AddNode(id, reloaded, sources_.cryptography);
  }

 private:
  HttpResponse ServePath(std::string_view path) const;
  std::optional<HttpResponse> CollectMetrics() const;
  void AddGauges(MetricSet& metrics) const;
  std::string_view GetHealthState() const;

  const Sources sources_;
  HostChecks host_checks_;
  Hooks hooks_;
  HttpServer server_;
};

}  // namespace godwit::daemon
