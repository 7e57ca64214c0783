#pragma once

#include <functional>
#include <ranges>
#include <span>
#include <string>
#include <vector>

#include <absl/functional/function_ref.h>
#include <boost/json/object.hpp>

#include "bench/history/operation.h"

namespace godwit::bench {

// A finished run.
struct Measurement {
  std::span<const Operation> history;  // Includes the set-up and the warm-up.
  Interval interval;

  // These return what was scheduled during `interval`, however late it ended.
  auto SelectOperations(auto predicate) const {
    return history | std::views::filter([this, predicate](const Operation& operation) {
             return predicate(operation) && operation.scheduled_time >= interval.start &&
                    operation.scheduled_time < interval.end;
           });
  }
  auto GetOperations(OperationKind kind) const {
    return SelectOperations([kind](const Operation& operation) { return operation.kind == kind; });
  }
  auto GetRequests() const { return SelectOperations(std::mem_fn(&Operation::IsRequest)); }
  // Includes the unsent requests, which every latency must count.
  auto GetScheduledRequests() const {
    return SelectOperations([](const Operation& operation) {
      return operation.IsRequest() || operation.kind == OperationKind::kUnsent;
    });
  }
};

// Returns the nearest-rank percentiles p50, p99 and p999, and max, in milliseconds.
boost::json::object SummarizeDurations(std::vector<Duration> durations);

// Returns request_count, requests_per_second, error_count, latency_ms and related fields.
boost::json::object SummarizeRequests(const Measurement& measurement);

// Summarizes the latency of the opens that `created` a file, found it `absent`, were the `first` of
// its path in the history, or `repeated` an earlier one.
boost::json::object SummarizeOpens(const Measurement& measurement);

// Returns the percentage of the granted opens whose handle is durable.
double GetDurablePercent(const Measurement& measurement);

// Summarizes how late the load generator sent the requests: since their scheduled time, or since
// the end of their client's previous request if that is later.
boost::json::object SummarizeGeneratorDelays(const Measurement& measurement);

// Summarizes the requests that were scheduled in each `period` of the measurement.
boost::json::array MakeTimeline(const Measurement& measurement, Duration period);

// Summarizes the requests of the clients that start on each node. `get_node_index` maps a client to
// an index below `node_count`.
boost::json::array SummarizeNodes(const Measurement& measurement, std::size_t node_count,
                                  absl::FunctionRef<std::size_t(std::uint32_t)> get_node_index);

// Returns the rate at which requests of `kind` transferred data, from the first to the last.
double GetMebibytesPerSecond(const Measurement& measurement, OperationKind kind);

std::string FormatAsJson(const boost::json::value& report);
std::string FormatAsText(const boost::json::object& report);

}  // namespace godwit::bench
