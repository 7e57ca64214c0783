#include "bench/history/report.h"

#include <algorithm>
#include <map>
#include <utility>

#include <boost/json/array.hpp>
#include <boost/json/serialize.hpp>
#include <boost/unordered/unordered_flat_map.hpp>
#include <fmt/format.h>

namespace godwit::bench {
namespace {

double ToSeconds(Duration duration) { return std::chrono::duration<double>(duration).count(); }

bool HasNestedStructure(const boost::json::object& object) {
  return std::ranges::any_of(object, [](auto& field) { return field.value().is_structured(); });
}

std::string FormatInline(const boost::json::value& value) {
  if (value.is_string()) return std::string(value.get_string());
  if (!value.is_object()) return FormatAsJson(value);
  std::vector<std::string> fields;
  for (const auto& [key, field] : value.get_object()) {
    fields.push_back(fmt::format("{}{}{}", std::string_view(key), field.is_object() ? ": " : "=",
                                 FormatInline(field)));
  }
  return fmt::to_string(fmt::join(fields, "  "));
}

}  // namespace

boost::json::object SummarizeDurations(std::vector<Duration> durations) {
  boost::json::object summary;
  if (durations.empty()) return summary;
  auto previous = durations.begin();
  for (const auto& [name, per_mille] :
       {std::pair{"p50", 500}, {"p99", 990}, {"p999", 999}, {"max", 1000}}) {
    const auto element = durations.begin() + (std::ssize(durations) * per_mille + 999) / 1000 - 1;
    std::nth_element(previous, element, durations.end());
    summary[name] = ToMilliseconds(*element);
    previous = element;
  }
  return summary;
}

boost::json::object SummarizeRequests(const Measurement& measurement) {
  std::map<OperationKind, std::vector<Duration>> latencies_by_kind;
  std::map<Status, std::size_t> counts_by_status;
  std::vector<Duration> send_delays;
  std::size_t error_count = 0;
  // A lock that is still queued at the end does not extend a timed run: the cluster has answered.
  const bool is_timed = measurement.interval.end != Timestamp::max();
  Timestamp end_time =
      is_timed ? measurement.interval.end : measurement.interval.start + Duration(1);
  for (const Operation& request : measurement.GetRequests()) {
    latencies_by_kind[request.kind].push_back(request.GetLatency());
    send_delays.push_back(request.send_time - request.scheduled_time);
    ++counts_by_status[request.status];
    error_count += request.IsError();
    end_time = std::max(end_time, is_timed ? request.answer_time : request.end_time);
  }

  const std::size_t request_count = send_delays.size();
  boost::json::object mix;
  for (const auto& [kind, durations] : latencies_by_kind) {
    mix[GetKindName(kind)] =
        100 * static_cast<double>(durations.size()) / static_cast<double>(request_count);
  }
  for (const Operation& request : measurement.GetOperations(OperationKind::kUnsent)) {
    latencies_by_kind[request.unsent_kind].push_back(request.GetLatency());
    send_delays.push_back(request.GetLatency());
  }
  const std::size_t unsent_count = send_delays.size() - request_count;
  boost::json::object latencies;
  for (auto& [kind, durations] : latencies_by_kind) {
    latencies[GetKindName(kind)] = SummarizeDurations(std::move(durations));
  }
  boost::json::object status_counts;
  for (const auto& [status, count] : counts_by_status) status_counts[GetStatusName(status)] = count;
  const Interval period{measurement.interval.start, std::min(measurement.interval.end, end_time)};
  const auto completed_count =
      std::ranges::count_if(measurement.history, [&](const Operation& entry) {
        return entry.IsRequest() && entry.end_time >= period.start && entry.end_time <= period.end;
      });
  const double seconds = ToSeconds(end_time - measurement.interval.start);
  return {{"request_count", request_count},
          {"requests_per_second", static_cast<double>(request_count) / seconds},
          {"duration_s", seconds},
          {"completed_count", completed_count},
          {"completed_per_second",
           static_cast<double>(completed_count) / ToSeconds(period.end - period.start)},
          {"error_count", error_count},
          {"unsent_count", unsent_count},
          {"latency_ms", latencies},
          {"send_delay_ms", SummarizeDurations(std::move(send_delays))},
          {"mix_percent", mix},
          {"status_counts", status_counts}};
}

boost::json::object SummarizeOpens(const Measurement& measurement) {
  boost::unordered_flat_map<PathId, Timestamp> first_send_times;
  for (const Operation& open : measurement.history) {
    if (open.kind != OperationKind::kOpen) continue;
    Timestamp& time = first_send_times.try_emplace(open.path, open.send_time).first->second;
    time = std::min(time, open.send_time);
  }
  const auto classify_open = [&](const Operation& open) -> std::string_view {
    if (open.was_created) return "created";
    if (open.status == Status::kObjectNameNotFound) return "absent";
    return open.send_time == first_send_times.at(open.path) ? "first" : "repeated";
  };
  std::map<std::string_view, std::vector<Duration>> latencies_by_class;
  for (const Operation& open : measurement.GetOperations(OperationKind::kOpen)) {
    latencies_by_class[classify_open(open)].push_back(open.GetLatency());
  }
  boost::json::object summary;
  for (auto& [name, latencies] : latencies_by_class) {
    summary[name] = SummarizeDurations(std::move(latencies));
  }
  return summary;
}

double GetDurablePercent(const Measurement& measurement) {
  double granted_count = 0;
  double durable_count = 0;
  for (const Operation& open : measurement.GetOperations(OperationKind::kOpen)) {
    granted_count += open.IsSuccess() ? 1 : 0;
    durable_count += open.is_durable ? 1 : 0;
  }
  return 100 * durable_count / std::max(granted_count, 1.0);
}

boost::json::object SummarizeGeneratorDelays(const Measurement& measurement) {
  boost::unordered_flat_map<std::uint32_t, Timestamp> end_times;  // By client.
  std::vector<Duration> delays;
  for (const Operation& request : measurement.history | std::views::filter(&Operation::IsRequest)) {
    const Timestamp ready_time = std::max(
        request.scheduled_time, std::exchange(end_times[request.client], request.end_time));
    // An overloaded cluster gets requests of the warm-up during the measurement.
    if (request.send_time < measurement.interval.start) continue;
    if (request.send_time >= measurement.interval.end) continue;
    delays.push_back(std::max(request.send_time - ready_time, Duration::zero()));
  }
  return SummarizeDurations(std::move(delays));
}

boost::json::array MakeTimeline(const Measurement& measurement, Duration period) {
  struct Period {
    std::vector<Duration> latencies;
    std::size_t request_count = 0;
    std::size_t error_count = 0;
  };
  std::map<std::int64_t, Period> periods;
  for (const Operation& request : measurement.GetScheduledRequests()) {
    Period& entry = periods[(request.scheduled_time - measurement.interval.start) / period];
    entry.latencies.push_back(request.GetLatency());
    entry.request_count += request.IsRequest();
    entry.error_count += request.IsError();
  }
  boost::json::array timeline;
  for (auto& [index, entry] : periods) {
    timeline.push_back({{"start_ms", ToMilliseconds(index * period)},
                        {"request_count", entry.request_count},
                        {"error_count", entry.error_count},
                        {"latency_ms", SummarizeDurations(entry.latencies)}});
  }
  return timeline;
}

boost::json::array SummarizeNodes(const Measurement& measurement, std::size_t node_count,
                                  absl::FunctionRef<std::size_t(std::uint32_t)> get_node_index) {
  struct Node {
    std::vector<Duration> latencies;
    std::vector<Duration> response_times;
    Duration last_answer_time{};
  };
  std::vector<Node> nodes(node_count);
  for (const Operation& request : measurement.GetScheduledRequests()) {
    Node& node = nodes[get_node_index(request.client)];
    node.latencies.push_back(request.GetLatency());
    if (!request.IsRequest()) continue;
    node.response_times.push_back(request.answer_time - request.send_time);
    node.last_answer_time =
        std::max(node.last_answer_time, request.answer_time - measurement.interval.start);
  }
  boost::json::array summary;
  for (const Node& node : nodes) {
    summary.push_back({{"request_count", node.response_times.size()},
                       {"last_answer_ms", ToMilliseconds(node.last_answer_time)},
                       {"latency_ms", SummarizeDurations(node.latencies)},
                       {"response_time_ms", SummarizeDurations(node.response_times)}});
  }
  return summary;
}

double GetMebibytesPerSecond(const Measurement& measurement, OperationKind kind) {
  double byte_count = 0;
  Interval span{Timestamp::max(), Timestamp::min()};
  for (const Operation& request : measurement.GetRequests()) {
    if (request.kind != kind) continue;
    byte_count += request.byte_count;
    span = {std::min(span.start, request.scheduled_time), std::max(span.end, request.end_time)};
  }
  return byte_count == 0 ? 0 : byte_count / (1 << 20) / ToSeconds(span.end - span.start);
}

// boost::json::serialize would print every floating-point number with an exponent.
std::string FormatAsJson(const boost::json::value& report) {
  if (report.is_double()) return fmt::format("{:.3f}", report.get_double());
  std::vector<std::string> elements;
  if (report.is_array()) {
    for (const auto& element : report.get_array()) elements.push_back(FormatAsJson(element));
    return fmt::format("[{}]", fmt::join(elements, ", "));
  }
  if (!report.is_object()) return boost::json::serialize(report);
  for (const auto& [key, value] : report.get_object()) {
    elements.push_back(boost::json::serialize(key) + ": " + FormatAsJson(value));
  }
  return fmt::format("{{{}}}", fmt::join(elements, ", "));
}

std::string FormatAsText(const boost::json::object& report) {
  std::string text;
  for (const auto& [key, value] : report) {
    text += fmt::format("{}:", std::string_view(key));
    if (value.is_array()) {
      for (const auto& element : value.get_array()) text += "\n  " + FormatInline(element);
    } else if (value.is_object() && HasNestedStructure(value.get_object())) {
      for (const auto& [name, field] : value.get_object()) {
        text += fmt::format("\n  {:9}{}", std::string_view(name), FormatInline(field));
      }
    } else {
      text += ' ' + FormatInline(value);
    }
    text += '\n';
  }
  return text;
}

}  // namespace godwit::bench
