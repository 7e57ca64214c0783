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

template <typename Value>
std::optional<Value> WaitForLoop(std::future<Value> result) {
  if (result.wait_for(kLoopTimeout) != std::future_status::ready) return std::nullopt;
  return result.get();
}

template <typename Value>
Task<> FulfillPromise(Task<Value> task, std::promise<Value> promise) {
  promise.set_value(co_await task);
}

void AddVolumeGauges(const inspection::VolumeState& volume, MetricSet& metrics) {
  const MetricSet::Labels labels = {{"share", volume.share}};
  metrics.AddGauge("storage_probe_seconds",
                   "The time to open a share's directory and read its free space.",
                   ToMilliseconds(volume.latency) / 1000, labels);
  if (!volume.space) return;
  metrics.AddGauge("storage_size_bytes", "The size of a share's volume.", volume.space->total_bytes,
                   labels);
  metrics.AddGauge("storage_available_bytes", "The free space of a share's volume.",
                   volume.space->available_bytes, labels);
}

void AddShareMetrics(const std::string& share, const sessions::ShareStatistics& statistics,
                     Time now, MetricSet& metrics) {
  const MetricSet::Labels labels = {{"share", share}};
  metrics.AddHistogram("share_request_duration_seconds", "Time that a file operation took.",
                       statistics.latencies, labels);
  metrics.AddCounter("share.read_bytes", statistics.read_byte_count, labels);
  metrics.AddCounter("share.written_bytes", statistics.written_byte_count, labels);
  metrics.AddGauge("share_blocked_requests", "File operations in progress for over 10 s.",
                   statistics.CountBlockedOperations(now), labels);
}

}  // namespace

Monitoring::Monitoring(const Sources& sources)
    : sources_(sources),
      configuration_(sources.configuration),
      volumes_(sources.record_loop, sources.storage, sources.node.GetIdentityService(),
               configuration_.node.membership.cluster_directory),
      host_checks_(configuration_, sources.budget, sources.cryptography),
      hooks_(sources.record, sources.record_loop, configuration_),
      server_(std::bind_front(&Monitoring::ServePath, this)) {}

Result<void, std::string> Monitoring::Start() {
  sources_.record_loop.Post([this] {
    hooks_.StartMonitor(std::bind_front(&node::Node::SetHealthy, &sources_.node));
    sources_.node.GetAuditLog().SetAlertHandler(std::bind_front(&Hooks::HandleChangeRate, &hooks_));
  });
  const auto& endpoint = sources_.configuration.monitoring_endpoint;
  if (!endpoint) return {};
  return server_.Listen(*endpoint).map_error(
      [](const std::string& error) { return "monitoring.address: " + error; });
}

void Monitoring::ApplyConfiguration(const Configuration& effective) {
  const Configuration previous = std::exchange(configuration_, effective);
  configuration_.interface_addresses.insert(previous.interface_addresses.begin(),
                                            previous.interface_addresses.end());
  if (previous.hooks != effective.hooks) hooks_.RunMonitorNow();
}

Task<proto::NodeDiagnosis> Monitoring::DiagnoseHost() {
  proto::NodeDiagnosis diagnosis =
      host_checks_.DiagnoseHost(sources_.connections.GetConnectionCount());
  for (Finding& finding : co_await FindConditions()) {
    if (!finding.problem) continue;
    *(finding.health_state.empty() ? diagnosis.add_warnings() : diagnosis.add_problems()) =
        *std::move(finding.problem);
  }
  co_return diagnosis;
}

Task<std::vector<Finding>> Monitoring::FindConditions() {
  const std::vector<inspection::VolumeState> volumes = co_await volumes_.MeasureVolumes();
  std::vector<Finding> findings;
  if (const auto& error = hooks_.GetMonitorError()) {
    findings.push_back(
        {"unhealthy", inspection::MakeProblem(inspection::Problem::NODES, sources_.record.self.id,
                                              "it is unhealthy: " + *error,
                                              "repair what hooks.monitor reports")});
  }
  if (const std::string& cause = sources_.node.GetDegradationCause(); !cause.empty()) {
    findings.push_back(
        {"degraded", inspection::MakeProblem(inspection::Problem::NODES, sources_.record.self.id,
                                             "it is degraded: " + cause,
                                             "it returns to service by itself once it is fast")});
  }
  CheckPublicInterface(sources_.configuration, findings);
  CheckVolumes(configuration_, volumes, findings);
  CheckRequests(configuration_, sources_.node.GetSessionManager().GetShareStatistics(),
                sources_.record_loop.GetTime(), findings);
  co_return findings;
}

template <typename Value>
std::optional<Value> Monitoring::CallRecordLoop(Task<Value> (Monitoring::*collect)()) {
  std::promise<Value> promise;
  std::future<Value> result = promise.get_future();
  sources_.record_loop.Post([this, collect, promise = std::move(promise)]() mutable {
    tasks_.Spawn(FulfillPromise((this->*collect)(), std::move(promise)));
  });
  return WaitForLoop(std::move(result));
}

HttpResponse Monitoring::ServePath(std::string_view path) {
  if (path == "/metrics") return ServeMetrics().value_or(HttpResponse{503, "stuck\n"});
  if (path != "/health") return {404, "expected /metrics or /health\n"};
  const std::string_view state = CallRecordLoop(&Monitoring::GetHealthState).value_or("stuck");
  return {state == kHealthyState ? 200 : 503, fmt::format("{}\n", state)};
}

Task<MetricSet> Monitoring::CollectMetrics() {
  MetricSet metrics;
  const sessions::ShareStatistics idle_statistics;
  const sessions::ShareStatisticsMap& shares =
      sources_.node.GetSessionManager().GetShareStatistics();
  for (const inspection::VolumeState& volume : co_await volumes_.MeasureVolumes()) {
    AddVolumeGauges(volume, metrics);
    if (volume.share.empty()) continue;
    const auto entry = shares.find(identity::FoldName(volume.share));
    AddShareMetrics(volume.share, entry == shares.end() ? idle_statistics : entry->second,
                    sources_.record_loop.GetTime(), metrics);
  }
  metrics.AddCounters(sources_.record.counters);
  AddGauges(metrics);
  co_return metrics;
}

std::optional<HttpResponse> Monitoring::ServeMetrics() {
  std::packaged_task get_counts([this] { return sources_.control.counters.GetCounts(); });
  auto counts = get_counts.get_future();
  sources_.control.scheduler.Post(std::move(get_counts));
  const auto control_counts = WaitForLoop(std::move(counts));
  auto metrics = CallRecordLoop(&Monitoring::CollectMetrics);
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
  metrics.AddGauge("serving", "1 if the node has joined and has a lease.",
                   sources_.node.IsServing());
  metrics.AddGauge("healthy", "0 while the monitor hook fails.", !hooks_.GetMonitorError());
  metrics.AddGauge("degraded", "1 while the node is much slower than its peers.",
                   !sources_.node.GetDegradationCause().empty());
  const Duration backlog_age =
      sources_.node.GetSessionManager().GetBudget()->GetScheduler().GetBacklogAge();
  metrics.AddGauge("request_backlog_seconds", "The age of the oldest request that has not started.",
                   ToMilliseconds(backlog_age) / 1000);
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

Task<std::string_view> Monitoring::GetHealthState() {
  if (hooks_.GetMonitorError()) co_return "unhealthy";
  if (!sources_.node.IsServing()) co_return "not serving";
  const NodeId self = sources_.record.self.id;
  const bool is_drained = !sources_.node.GetView().GetServingNodes().contains(self);
  // A node without a link is unhealthy, and a finding names that cause.
  if (is_drained && sources_.node.GetView().GetMode(self) != cluster_log::NodeMode::kUnhealthy)
    co_return "drained";
  for (const Finding& finding : co_await FindConditions()) {
    if (!finding.health_state.empty()) co_return finding.health_state;
  }
  co_return is_drained ? "drained" : kHealthyState;
}

}  // namespace godwit::daemon
