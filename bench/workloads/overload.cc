#include "bench/workloads/poisson_schedule.h"
#include "bench/workloads/workloads.h"

namespace godwit::bench {
namespace {

constexpr Duration kPeakDuration = 3s;
constexpr Duration kPeriod = 500ms;

// Returns the rate of the requests that ended in each kPeriod of `interval`.
std::vector<double> ListServedRates(const Measurement& measurement, Interval interval) {
  std::vector<double> rates((interval.end - interval.start) / kPeriod);
  for (const Operation& request : measurement.GetRequests()) {
    const auto index = (request.end_time - interval.start) / kPeriod;
    if (request.end_time >= interval.start && index < std::ssize(rates))
      rates[index] += 1.0 * 1s / kPeriod;
  }
  return rates;
}

double GetMean(std::span<const double> values) {
  return std::reduce(values.begin(), values.end()) / static_cast<double>(values.size());
}

boost::json::object SummarizeLatencies(const Measurement& measurement, Interval interval) {
  const Measurement part{measurement.history, interval};
  std::vector<Duration> latencies;
  for (const Operation& request : part.GetScheduledRequests())
    latencies.push_back(request.GetLatency());
  return SummarizeDurations(std::move(latencies));
}

class Overload : public OfficeExtension {
 public:
  using OfficeExtension::OfficeExtension;

  void AddResults(const Measurement& measurement, boost::json::object& report) const override {
    const Surge surge(measurement.interval, /*rate_factor=*/1);
    const std::vector<double> rates =
        ListServedRates(measurement, {surge.rise_time, surge.interval.end});
    constexpr std::size_t kPeakPeriodCount = kPeakDuration / kPeriod;
    double peak_rate = 0;
    for (std::size_t index = 0; index + kPeakPeriodCount <= rates.size(); ++index)
      peak_rate = std::max(peak_rate, GetMean(std::span(rates).subspan(index, kPeakPeriodCount)));
    const double surge_rate = GetMean(std::span(rates).subspan(Surge::kRiseDuration / kPeriod));
    report["peak_requests_per_second"] = peak_rate;
    report["surge_requests_per_second"] = surge_rate;
    report["surge_percent_of_peak"] = 100 * surge_rate / peak_rate;
    report["offered_percent_of_peak"] = 100 * options_.surge_requests_per_second / peak_rate;

    // A latency from the scheduled time would only show how far each client is behind.
    std::vector<Duration> response_times;
    for (const Operation& request : measurement.GetRequests()) {
      if (request.send_time >= surge.interval.start && request.send_time < surge.interval.end)
        response_times.push_back(request.answer_time - request.send_time);
    }
    report["surge_response_time_ms"] = SummarizeDurations(std::move(response_times));
    const Timestamp settled_time = surge.interval.end + Surge::kTrailDuration / 2;
    report["normal_latency_ms"] = {
        {"before", SummarizeLatencies(measurement, {measurement.interval.start, surge.rise_time})},
        {"recovery", SummarizeLatencies(measurement, {surge.interval.end, settled_time})},
        {"after", SummarizeLatencies(measurement, {settled_time, measurement.interval.end})}};
  }
};

}  // namespace

std::unique_ptr<Workload> MakeOverload(const WorkloadOptions& options) {
  WorkloadOptions whole_run = options;
  whole_run.duration += Surge::kLeadDuration + Surge::kRiseDuration + Surge::kTrailDuration;
  return std::make_unique<Overload>(whole_run);
}

}  // namespace godwit::bench
