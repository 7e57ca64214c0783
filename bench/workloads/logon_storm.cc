#include "bench/history/shared_array.h"
#include "bench/workloads/workloads.h"

namespace godwit::bench {
namespace {

constexpr Duration kStormPollPeriod = 100ms;

class LogonStorm : public OfficeExtension {
 public:
  LogonStorm(const WorkloadOptions& options, std::uint32_t node_stride, Callback inject_fault)
      : OfficeExtension(options),
        node_stride_(node_stride),
        inject_fault_(std::move(inject_fault)) {}

  bool IsLogonMeasured(std::uint32_t /*client_index*/) const override { return IsColdStart(); }
  bool WillReconnect(std::uint32_t client_index) const override {
    return !IsColdStart() && client_index % options_.node_count % node_stride_ == 0;
  }

  Task<> Prepare(Client& client) override {
    if (!IsColdStart()) co_await office_->Prepare(client);
  }

  Task<> Run(Client& client, Timestamp start_time) override {
    const Interval interval = GetMeasuredInterval(start_time);
    if (IsColdStart()) {
      co_await client.SleepUntil(interval.start);
      co_await office_->Prepare(client);
      co_await ProbeService(client, interval);
      co_return co_await office_->Run(client, Clock::now());
    }
    if (WillReconnect(client.GetIndex())) scope_.Spawn(AwaitReconnection(client, interval));
    co_await office_->Run(client, start_time);
  }

  // The echo shows the checker whether the session, and so its grants, lasted until the end.
  Task<> CleanUp(Client& client) override {
    while (!scope_.IsEmpty()) co_await client.SleepUntil(Clock::now() + kStormPollPeriod);
    co_await client.Echo();
    co_await office_->CleanUp(client);
  }

  void AddResults(const Measurement& measurement, boost::json::object& report) const override {
    const Timestamp event_time = GetEventTime(measurement.interval);
    std::vector<Duration> delays;
    std::size_t affected_count = 0;
    for (std::uint32_t index = 0; index < options_.client_count; ++index) {
      affected_count += IsColdStart() || WillReconnect(index) ? 1 : 0;
      if (service_times_[index] != Timestamp{})
        delays.push_back(service_times_[index] - event_time);
    }
    report["affected_client_count"] = affected_count;
    report["unserved_client_count"] = affected_count - delays.size();
    report["time_to_service_ms"] = SummarizeDurations(std::move(delays));
    std::vector<Duration> latencies;
    for (const Operation& request : measurement.GetScheduledRequests()) {
      if (!IsColdStart() && !WillReconnect(request.client) && request.answer_time >= event_time)
        latencies.push_back(request.GetLatency());
    }
    if (!latencies.empty())
      report["survivor_latency_ms"] = SummarizeDurations(std::move(latencies));
  }

 private:
  bool IsColdStart() const { return node_stride_ == 0; }

  Timestamp GetEventTime(Interval interval) const {
    return interval.start + (IsColdStart() ? Duration{} : options_.duration / 5);
  }

  // A desktop reconnects at once, whereas its own schedule would add its idle time.
  Task<> AwaitReconnection(Client& client, Interval interval) {
    co_await client.SleepUntil(GetEventTime(interval));
    if (client.GetIndex() == 0) inject_fault_();
    while (client.GetLostSessionCount() == 0 && Clock::now() < interval.end)
      co_await client.SleepUntil(Clock::now() + kStormPollPeriod);
    if (client.GetLostSessionCount() > 0) co_await ProbeService(client, interval);
  }

  // Opens one of the office's documents, in a mode that conflicts with no other.
  Task<> ProbeService(Client& client, Interval interval) {
    do {
      const Handle handle = co_await client.Open(client.GetIndex() % options_.file_count,
                                                 {kReadAccess, kReadWriteAccess});
      if (client.IsOpen(handle)) {
        service_times_[client.GetIndex()] = Clock::now();
        co_return co_await client.Close(handle);
      }
      co_await client.SleepUntil(Clock::now() + kStormPollPeriod);
    } while (Clock::now() < interval.end);
  }

  const std::uint32_t node_stride_;
  Callback inject_fault_;
  SharedArray<Timestamp> service_times_{options_.client_count};
  TaskScope scope_;
};

}  // namespace

std::unique_ptr<Workload> MakeLogonStorm(const WorkloadOptions& options, std::uint32_t node_stride,
                                         Callback inject_fault) {
  return std::make_unique<LogonStorm>(options, node_stride, std::move(inject_fault));
}

}  // namespace godwit::bench
