// The workloads that mainly read and write.

#include <algorithm>

#include <fmt/format.h>

#include "bench/workloads/workloads.h"

namespace godwit::bench {
namespace {

class AssemblyStorm : public Workload {
 public:
  explicit AssemblyStorm(const WorkloadOptions& options) : options_(options) {}

  PathId GetPathCount() const override { return options_.file_count; }
  std::string GetPath(PathId id) const override {
    return fmt::format("godwit-bench/assembly-storm/{}.prt", id);
  }
  PathState GetInitialState(PathId id) const override {
    return {PathType::kFile, options_.file_size, MakeFillByte(id)};
  }

  std::uint32_t GetClientCount() const override { return options_.client_count; }

  Interval GetMeasuredInterval(Timestamp start_time) const override {
    return {start_time + options_.warmup_duration, Timestamp::max()};
  }

  // The parts stay open, as in a CAD application.
  Task<> Run(Client& client, Timestamp start_time) override {
    co_await client.ScheduleRequest(GetMeasuredInterval(start_time).start +
                                    options_.duration / options_.client_count * client.GetIndex());
    for (PathId part = 0; part < options_.file_count; ++part) {
      const Handle handle = co_await client.Open(part, {kReadAccess, kReadAccess});
      co_await client.Read(handle, {0, options_.file_size});
    }
  }

  void AddResults(const Measurement& measurement, boost::json::object& report) const override {
    std::vector<Interval> loads(options_.client_count, {Timestamp::max(), Timestamp::min()});
    for (const Operation& request : measurement.GetRequests()) {
      Interval& load = loads[request.client];
      load = {std::min(load.start, request.scheduled_time), std::max(load.end, request.end_time)};
    }
    std::vector<Duration> load_times(loads.size());
    std::ranges::transform(loads, load_times.begin(),
                           [](Interval load) { return load.end - load.start; });
    report["load_time_ms"] = SummarizeDurations(std::move(load_times));
  }

 private:
  WorkloadOptions options_;
};

class BulkIo : public TimedWorkload {
 public:
  using TimedWorkload::TimedWorkload;

  PathId GetPathCount() const override { return options_.client_count; }
  std::string GetPath(PathId id) const override {
    return fmt::format("godwit-bench/bulk-io/{}", id);
  }
  PathState GetInitialState(PathId id) const override {
    return {PathType::kFile, GetBlockCount() * options_.request_size, MakeFillByte(id)};
  }

  std::uint32_t GetQueueDepth() const override { return options_.queue_depth; }

  // Writes during the first half of the measurement, and reads during the second.
  Task<> Run(Client& client, Timestamp start_time) override {
    const Timestamp end_time = GetEndTime(start_time);
    Handle handle;
    for (Timestamp now = start_time; now < end_time; now = Clock::now()) {
      if (!client.IsOpen(handle)) {
        handle = co_await client.Open(client.GetIndex(), {kReadWriteAccess, kReadWriteAccess});
      }
      const std::uint64_t block = request_counts_[client.GetIndex()]++ % GetBlockCount();
      const Range range{block * options_.request_size, options_.request_size};
      co_await (now < end_time - options_.duration / 2 ? client.Write(handle, range)
                                                       : client.Read(handle, range));
    }
  }

  void AddResults(const Measurement& measurement, boost::json::object& report) const override {
    report["mib_per_second"] = {
        {"write", GetMebibytesPerSecond(measurement, OperationKind::kWrite)},
        {"read", GetMebibytesPerSecond(measurement, OperationKind::kRead)}};
  }

 private:
  std::uint64_t GetBlockCount() const {
    return std::max(options_.file_size / options_.request_size, 1U);
  }

  std::vector<std::uint64_t> request_counts_ = std::vector<std::uint64_t>(options_.client_count);
};

}  // namespace

std::unique_ptr<Workload> MakeAssemblyStorm(const WorkloadOptions& options) {
  return std::make_unique<AssemblyStorm>(options);
}

std::unique_ptr<Workload> MakeBulkIo(const WorkloadOptions& options) {
  return std::make_unique<BulkIo>(options);
}

}  // namespace godwit::bench
