#include "apps/godwitd/monitoring.h"

#include <future>

#include "apps/godwitd/metric_set.h"
#include "inspection/report.h"

namespace godwit::daemon {
namespace {

constexpr Duration kLoopTimeout = 2s;
constexpr std::string_view kHealthyState = "ok";

// Exported from zero, so that an alert rule sees their first increase.
constexpr std::string_view kFaultCounters[] = {"addresses.failure",    "files.sync_failures",
                                               "hooks.event_failures", "membership.renewal_failure",
                                               "recovery.completed",   "sessions.logon_failures"};

// Blocks until `loop` has run `function`. Returns nullopt if the loop is stuck.
template <typename Callable, typename Value = std::invoke_result_t<Callable>>
std::optional<Value> CallLoop(Scheduler& loop, Callable function) {
  std::packaged_task<Value()> task(std::move(function));
  std::future<Value> result = task.get_future();
  loop.Post(std::move(task));
  if (result.wait_for(kLoopTimeout) != std::future_status::ready) return std::nullopt;
  return result.get();
}

}  // namespace

Monitoring::Monitoring(const Sources& sources)
    : sources_(sources),
      host_checks_(sources.configuration, sources.budget, sources.cryptography),
      hooks_(sources.record, sources.record_loop, sources.configuration),
      server_(std::bind_front(&Monitoring::ServePath, this)) {}

Result<void, std::string> Monitoring::Start() {
  sources_.record_loop.Post(
      [this] { hooks_.StartMonitor(std::bind_front(&node::Node::SetHealthy, &sources_.node)); });
  const auto& endpoint = sources_.configuration.monitoring_endpoint;
  if (!endpoint) return {};
  return server_.Listen(*endpoint).map_error(
      [](const std::string& error) { return "monitoring.address: " + error; });
}

Task<proto::NodeDiagnosis> Monitoring::DiagnoseHost() {
  const std::size_t connection_count = sources_.connections.GetConnectionCount();
  proto::NodeDiagnosis diagnosis = co_await sources_.storage.Run(
      [&](FileSystem&) { return host_checks_.DiagnoseHost(connection_count); });
  if (const auto& error = hooks_.GetMonitorError()) {
    *diagnosis.add_problems() =
        inspection::MakeProblem(inspection::Problem::NODES, sources_.record.self.id,
                                "it is unhealthy: " + *error, "repair what hooks.monitor reports");
  }
  co_return diagnosis;
}

HttpResponse Monitoring::ServePath(std::string_view path) const {
  std::optional<HttpResponse> response = HttpResponse{404, "expected /metrics or /health\n"};
  if (path == "/metrics") {
    response = CollectMetrics();
  } else if (path == "/health") {
    response = CallLoop(sources_.record_loop, [this] {
      const std::string_view state = GetHealthState();
      return HttpResponse{state == kHealthyState ? 200 : 503, fmt::format("{}\n", state)};
    });
  }
  return response.value_or(HttpResponse{503, "stuck\n"});
}

std::optional<HttpResponse> Monitoring::CollectMetrics() const {
  auto control_counts = CallLoop(sources_.control.scheduler,
                                 [this] { return sources_.control.counters.GetCounts(); });
  auto metrics = CallLoop(sources_.record_loop, [this] {
    MetricSet record_metrics;
    record_metrics.AddCounters(sources_.record.counters);
    AddGauges(record_metrics);
    return record_metrics;
  });
  if (!control_counts || !metrics) return std::nullopt;
  for (const auto& [name, count] : *control_counts) metrics->AddCounter(name, count);
  for (const std::string_view name : kFaultCounters) metrics->AddCounter(name, 0);
  return HttpResponse{.text = metrics->SerializeMetrics()};
}

void Monitoring::AddGauges(MetricSet& metrics) const {
  const node::Statistics node = sources_.node.GetStatistics();
  const cluster_log::View& view = sources_.node.GetView();
  const NodeId self = sources_.record.self.id;
  metrics.AddGauge("info", "The node's identity.", 1,
                   {{"node", fmt::to_string(ToInteger(self))}, {"version", GODWIT_VERSION}});
  metrics.AddGauge("serving", "1 if the node has a lease and is not in a recovery.",
                   sources_.node.IsServing());
  metrics.AddGauge("healthy", "0 while the monitor hook fails.", !hooks_.GetMonitorError());
  metrics.AddGauge("generation", "The generation of the latest view.", ToInteger(view.generation));
  metrics.AddGauge("members", "Nodes in the latest view.", view.members.size());
  metrics.AddGauge("unfenced_nodes", "Evicted nodes whose locks are still in force.",
                   view.evicted.size());
  metrics.AddGauge("sessions", "Client sessions.", node.session_count);
  metrics.AddGauge("handles", "Open files and directories.", node.handle_count);
  metrics.AddGauge("records", "Records of which the node is the data master.", node.record_count);
  metrics.AddGauge("public_addresses", "Public addresses that are assigned to the node.",
                   node.address_count);
  metrics.AddGauge("connections", "Client connections.", sources_.connections.GetConnectionCount());
  metrics.AddGauge("max_connections", "The limit on client connections.",
                   sources_.budget.connection_count);
  for (const auto& [key, expiry_time] : host_checks_.GetExpiryTimes()) {
    metrics.AddGauge("certificate_expiry_timestamp_seconds", "When a certificate in use expires.",
                     expiry_time.time_since_epoch() / 1s, {{"key", key}});
  }
}

std::string_view Monitoring::GetHealthState() const {
  if (hooks_.GetMonitorError()) return "unhealthy";
  if (!sources_.node.IsServing()) return "not serving";
  const bool takes_sessions =
      sources_.node.GetView().GetServingNodes().contains(sources_.record.self.id);
  return takes_sessions ? kHealthyState : "drained";
}

}  // namespace godwit::daemon
