#pragma once

#include <algorithm>
#include <memory>
#include <numeric>
#include <random>

#include "bench/driver/workload.h"
#include "bench/workloads/options.h"
#include "bench/workloads/trace.h"

namespace godwit::bench {

// docs/benchmarks.md defines each of these.
std::unique_ptr<Workload> MakeOfficePeak(const WorkloadOptions& options);
std::unique_ptr<Workload> MakeHotFile(const WorkloadOptions& options);
std::unique_ptr<Workload> MakeHotOpen(const WorkloadOptions& options);
std::unique_ptr<Workload> MakeHotQueue(const WorkloadOptions& options);
std::unique_ptr<Workload> MakePrivateFiles(const WorkloadOptions& options);
std::unique_ptr<Workload> MakeAssemblyStorm(const WorkloadOptions& options);
std::unique_ptr<Workload> MakeFirstListing(const WorkloadOptions& options);
std::unique_ptr<Workload> MakeSaveStorm(const WorkloadOptions& options);
std::unique_ptr<Workload> MakeSharedDatabase(const WorkloadOptions& options);
std::unique_ptr<Workload> MakeRecordUpdates(const WorkloadOptions& options);
std::unique_ptr<Workload> MakeBulkIo(const WorkloadOptions& options);
std::unique_ptr<Workload> MakePersistent(const WorkloadOptions& options);
// The office, and the user who runs beside it.
std::unique_ptr<Workload> MakeNoisyNeighbor(const WorkloadOptions& options);
std::unique_ptr<Workload> MakeNoise(const WorkloadOptions& options);
std::unique_ptr<Workload> MakeOverload(const WorkloadOptions& options);
std::unique_ptr<Workload> MakeReplay(Trace trace);
std::unique_ptr<Workload> MakeHold(std::uint32_t record_count, std::uint32_t node_count);

// The nodes whose index is a multiple of `node_stride` fail through `inject_fault`. Without that,
// nobody is logged on at the start.
std::unique_ptr<Workload> MakeLogonStorm(const WorkloadOptions& options, std::uint32_t node_stride,
                                         Callback inject_fault);

// The defaults of assembly-storm, save-storm and record-updates, which also apply when they run
// beside office-peak.
inline constexpr std::uint32_t kAssemblyPartCount = 300;
inline constexpr std::uint32_t kAssemblyPartSize = 16 << 10;
inline constexpr std::uint32_t kSavedDocumentSize = 64 << 10;
inline constexpr std::uint32_t kDatabaseClientCount = 200;
inline constexpr std::uint32_t kDatabaseRecordCount = 1024;
inline constexpr std::uint32_t kDatabaseRecordSize = 512;
inline constexpr std::uint32_t kHotRecordPercent = 4;

// It runs at the same time as office-peak, with its own clients and files.
struct ConcurrentWorkload {
  std::string name;  // Of its field in the report.
  std::unique_ptr<Workload> workload;
};

// Returns those that `saves_per_second`, `assembly_user_count`, `updates_per_second` and `noise` of
// `options` ask for.
std::vector<ConcurrentWorkload> MakeConcurrentWorkloads(const WorkloadOptions& options);

// Makes SIGTERM and SIGINT end the workload of MakeHold, which otherwise runs forever.
void StopHoldOnSignals();

// Permutes the indexes below `count`, by a multiplication with a prime.
inline std::uint32_t ScatterIndex(std::uint32_t index, std::uint32_t count) {
  return static_cast<std::uint32_t>(index * 2'654'435'761ULL % count);
}

// A workload that runs for the warm-up and the duration of its options.
class TimedWorkload : public Workload {
 public:
  explicit TimedWorkload(const WorkloadOptions& options) : options_(options) {}

  std::uint32_t GetClientCount() const override { return options_.client_count; }

  Interval GetMeasuredInterval(Timestamp start_time) const override {
    return {start_time + options_.warmup_duration, GetEndTime(start_time)};
  }

 protected:
  Timestamp GetEndTime(Timestamp start_time) const {
    return start_time + options_.warmup_duration + options_.duration;
  }

  double GetRatePerClient() const {
    return static_cast<double>(options_.requests_per_second) / options_.client_count;
  }

  std::minstd_rand MakeRandomGenerator(const Client& client) const {
    std::seed_seq seeds{options_.seed, client.GetIndex()};
    return std::minstd_rand(seeds);
  }

  // Returns the client's part when `total_count` items are divided evenly among the clients.
  std::uint32_t GetClientQuota(const Client& client, std::uint32_t total_count) const {
    return total_count / options_.client_count +
           (client.GetIndex() < total_count % options_.client_count ? 1 : 0);
  }

  void AddRequestsPerClient(const Measurement& measurement, boost::json::object& report) const {
    std::vector<double> counts(options_.client_count);
    for (const Operation& request : measurement.GetRequests()) ++counts[request.client];
    const auto [min, max] = std::ranges::minmax(counts);
    const double mean = std::reduce(counts.begin(), counts.end()) / options_.client_count;
    report["requests_per_client"] = {{"min", min}, {"mean", mean}, {"max", max}};
  }

  const WorkloadOptions options_;
};

// Runs office-peak, for a workload that adds to it.
class OfficeExtension : public TimedWorkload {
 public:
  using TimedWorkload::TimedWorkload;

  PathId GetPathCount() const override { return office_->GetPathCount(); }
  std::string GetPath(PathId id) const override { return office_->GetPath(id); }
  PathState GetInitialState(PathId id) const override { return office_->GetInitialState(id); }
  std::string GetMarkerPath() const override { return office_->GetMarkerPath(); }

  Task<> Prepare(Client& client) override { return office_->Prepare(client); }
  Task<> Run(Client& client, Timestamp start_time) override {
    return office_->Run(client, start_time);
  }
  Task<> CleanUp(Client& client) override { return office_->CleanUp(client); }

 protected:
  const std::unique_ptr<Workload> office_ = MakeOfficePeak(options_);
};

}  // namespace godwit::bench
