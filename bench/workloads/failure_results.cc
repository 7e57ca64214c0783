#include <algorithm>
#include <array>

#include "bench/workloads/failure.h"

namespace godwit::bench {
namespace {

using Role = FailureLayout::Role;

// Returns the time of the first grant.
std::optional<Timestamp> AddWaiterResults(const Measurement& measurement,
                                          const FailureLayout& layout,
                                          boost::json::object& report) {
  std::vector<Interval> waits;
  for (const Operation& operation : measurement.history) {
    if (operation.kind == OperationKind::kLock && operation.IsSuccess() &&
        layout.GetRole(operation.client) == Role::kWaiter) {
      waits.push_back(operation.GetInterval());
    }
  }
  std::ranges::sort(waits, {}, &Interval::end);
  std::size_t overtaken_count = 0;
  Timestamp latest_start = Timestamp::min();
  for (const Interval& wait : waits) {
    overtaken_count += wait.start < latest_start;
    latest_start = std::max(latest_start, wait.start);
  }
  report["waiter_counts"] = {
      {"sent", layout.waiter_count}, {"granted", waits.size()}, {"overtaken", overtaken_count}};
  if (waits.empty()) return std::nullopt;
  return waits.front().end;
}

// For each office client of the failed node: the time of its first success in a new session.
std::vector<Timestamp> GetReconnectionTimes(const Measurement& measurement,
                                            const FailureLayout& layout) {
  std::vector<Timestamp> times(layout.lock_holder, Timestamp::max());
  for (const Operation& operation : measurement.history) {
    if (operation.IsRequest() && operation.client < times.size() &&
        operation.session != operation.client && operation.IsSuccess() &&
        layout.IsOnFailedNode(operation.client)) {
      times[operation.client] = std::min(times[operation.client], operation.end_time);
    }
  }
  std::erase(times, Timestamp::max());
  return times;
}

void AddSurvivorResults(const Measurement& measurement, const FailureLayout& layout,
                        Interval outage, boost::json::object& report) {
  std::array<std::vector<Duration>, 3> latencies_by_phase;
  Duration max_stall{};
  for (const Operation& request : measurement.GetScheduledRequests()) {
    if (layout.GetRole(request.client) != Role::kOffice || layout.IsOnFailedNode(request.client)) {
      continue;
    }
    const int phase = (request.answer_time >= outage.start) + (request.scheduled_time > outage.end);
    latencies_by_phase[phase].push_back(request.GetLatency());
    if (phase > 0) max_stall = std::max(max_stall, request.answer_time - request.send_time);
  }
  report["max_survivor_stall_ms"] = ToMilliseconds(max_stall);
  report["survivor_latency_ms"] = {{"before", SummarizeDurations(latencies_by_phase[0])},
                                   {"during", SummarizeDurations(latencies_by_phase[1])},
                                   {"after", SummarizeDurations(latencies_by_phase[2])}};
}

}  // namespace

void AddFailureResults(const Measurement& measurement, const FailureLayout& layout,
                       std::optional<Timestamp> fault_time, boost::json::object& report) {
  const std::optional<Timestamp> first_grant_time = AddWaiterResults(measurement, layout, report);
  Interval outage = measurement.interval;
  if (fault_time) {
    outage = {*fault_time, first_grant_time.value_or(Timestamp::max())};
    report["fault_time_ms"] = ToMilliseconds(*fault_time - measurement.interval.start);
    if (first_grant_time) {
      report["fault_to_first_grant_ms"] = ToMilliseconds(*first_grant_time - *fault_time);
    }
    std::vector<Duration> delays;
    for (const Timestamp time : GetReconnectionTimes(measurement, layout)) {
      delays.push_back(time - *fault_time);
      outage.end = std::max(outage.end, time);
    }
    report["reconnected_client_count"] = delays.size();
    report["fault_to_reconnection_ms"] = SummarizeDurations(std::move(delays));
  }
  AddSurvivorResults(measurement, layout, outage, report);
}

}  // namespace godwit::bench
