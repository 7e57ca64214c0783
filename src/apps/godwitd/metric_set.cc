#include "apps/godwitd/metric_set.h"

#include <algorithm>
#include <limits>

#include <fmt/format.h>
#include <prometheus/text_serializer.h>

namespace godwit::daemon {
namespace {

using prometheus::ClientMetric;
using prometheus::MetricType;

ClientMetric::Histogram ConvertHistogram(const LatencyHistogram& latencies) {
  ClientMetric::Histogram histogram{.sample_sum = latencies.sum.count()};
  for (std::size_t index = 0; index < latencies.counts.size(); ++index) {
    histogram.sample_count += latencies.counts[index];
    const std::chrono::duration<double> upper_bound = LatencyHistogram::GetUpperBound(index);
    histogram.bucket.push_back({histogram.sample_count, upper_bound.count()});
  }
  histogram.bucket.back().upper_bound = std::numeric_limits<double>::infinity();
  return histogram;
}

}  // namespace

void MetricSet::AddCounter(std::string_view name, std::uint64_t count, Labels labels) {
  std::string metric_name = fmt::format("{}_total", name);
  std::ranges::replace(metric_name, '.', '_');
  FindOrAddMetric(metric_name, fmt::format("Occurrences of {}.", name), MetricType::Counter,
                  std::move(labels))
      .counter.value += static_cast<double>(count);
}

void MetricSet::AddHistogram(const std::string& name, const std::string& help,
                             const LatencyHistogram& latencies, Labels labels) {
  FindOrAddMetric(name, help, MetricType::Histogram, std::move(labels)).histogram =
      ConvertHistogram(latencies);
}

void MetricSet::AddCounters(const Counters& counters) {
  for (const auto& [name, count] : counters.GetCounts()) AddCounter(name, count);
  for (const auto& [key, latencies] : counters.GetRequestLatencies()) {
    AddHistogram("request_duration_seconds", "Time that the node took to execute a request.",
                 latencies,
                 {{"protocol", std::string(key.first)}, {"operation", std::string(key.second)}});
  }
}

std::string MetricSet::SerializeMetrics() const {
  std::vector<prometheus::MetricFamily> families;
  families.reserve(families_.size());
  for (const auto& [name, family] : families_) families.push_back(family);
  return prometheus::TextSerializer().Serialize(families);
}

ClientMetric& MetricSet::FindOrAddMetric(const std::string& name, const std::string& help,
                                         MetricType type, Labels labels) {
  std::vector<ClientMetric>& metrics =
      families_.insert({name, {"godwit_" + name, help, type}}).first->second.metric;
  const auto metric = std::ranges::find(metrics, labels, &ClientMetric::label);
  if (metric != metrics.end()) return *metric;
  return metrics.emplace_back(ClientMetric{.label = std::move(labels)});
}

}  // namespace godwit::daemon
