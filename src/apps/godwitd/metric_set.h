#pragma once

#include <map>
#include <string>
#include <vector>

#include <prometheus/metric_family.h>

#include "effects/counters.h"

namespace godwit::daemon {

// The metrics of one scrape. Every name gets the prefix "godwit_".
class MetricSet {
 public:
  using Labels = std::vector<prometheus::ClientMetric::Label>;

  // Exports "module.event" as module_event_total. Counts of one name add up.
  void AddCounter(std::string_view name, std::uint64_t count, Labels labels = {});
  void AddHistogram(const std::string& name, const std::string& help,
                    const LatencyHistogram& latencies, Labels labels);
  // Includes the request latencies.
  void AddCounters(const Counters& counters);

  void AddGauge(const std::string& name, const std::string& help, auto value, Labels labels = {}) {
    FindOrAddMetric(name, help, prometheus::MetricType::Gauge, std::move(labels)).gauge.value =
        static_cast<double>(value);
  }

  // Returns Prometheus's text format.
  std::string SerializeMetrics() const;

 private:
  prometheus::ClientMetric& FindOrAddMetric(const std::string& name, const std::string& help,
                                            prometheus::MetricType type, Labels labels);

  std::map<std::string, prometheus::MetricFamily> families_;
};

}  // namespace godwit::daemon
