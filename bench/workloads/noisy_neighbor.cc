#include <fmt/format.h>

#include "bench/workloads/directory_tree.h"
#include "bench/workloads/workloads.h"

namespace godwit::bench {
namespace {

Timestamp GetNoiseStartTime(Interval measured_interval) {
  return measured_interval.start + (measured_interval.end - measured_interval.start) / 2;
}

class NoisyNeighbor : public OfficeExtension {
 public:
  using OfficeExtension::OfficeExtension;

  void AddResults(const Measurement& measurement, boost::json::object& report) const override {
    report["same_node_latency_ms"] = SummarizeLatencies(measurement, /*is_on_same_node=*/true);
    report["other_nodes_latency_ms"] = SummarizeLatencies(measurement, /*is_on_same_node=*/false);
  }

 private:
  boost::json::object SummarizeLatencies(const Measurement& measurement,
                                         bool is_on_same_node) const {
    std::vector<Duration> before;
    std::vector<Duration> during;
    for (const Operation& request : measurement.GetScheduledRequests()) {
      if ((request.client % options_.node_count == 0) != is_on_same_node) continue;
      const bool is_noisy = request.scheduled_time >= GetNoiseStartTime(measurement.interval);
      (is_noisy ? during : before).push_back(request.GetLatency());
    }
    return {{"before", SummarizeDurations(std::move(before))},
            {"during", SummarizeDurations(std::move(during))}};
  }
};

// All of its clients connect to the first node.
class NoiseWorkload : public TimedWorkload {
 public:
  explicit NoiseWorkload(const WorkloadOptions& options)
      : TimedWorkload(options),
        file_count_(options.noise == Noise::kScan    ? options.neighbor_file_count
                    : options.noise == Noise::kFlood ? kFloodFileCount
                                                     : options.neighbor_client_count),
        file_size_(options.noise == Noise::kBulk ? kBulkFileSize : kSmallFileSize) {}

  PathId GetPathCount() const override { return file_count_ + tree_.GetDirectoryCount(); }
  std::string GetPath(PathId id) const override {
    return id < file_count_ ? tree_.GetFilePath(id) : tree_.GetDirectoryPath(id - file_count_);
  }
  PathState GetInitialState(PathId id) const override {
    if (id >= file_count_) return {PathType::kDirectory};
    return {PathType::kFile, file_size_, MakeFillByte(id)};
  }
  std::string GetMarkerPath() const override { return root_path_ + "/ready"; }

  std::uint32_t GetClientCount() const override { return options_.neighbor_client_count; }
  std::uint32_t GetClientId(std::uint32_t /*client_index*/) const override { return 0; }
  bool HasOwnUser() const override { return true; }
  std::uint32_t GetQueueDepth() const override { return options_.queue_depth; }

  Interval GetMeasuredInterval(Timestamp start_time) const override {
    const Interval interval = TimedWorkload::GetMeasuredInterval(start_time);
    return {GetNoiseStartTime(interval), interval.end};
  }

  Task<> Run(Client& client, Timestamp start_time) override {
    const Interval interval = GetMeasuredInterval(start_time);
    co_await client.SleepUntil(interval.start);
    if (options_.noise == Noise::kBulk) co_return co_await WriteFile(client, interval.end);
    while (Clock::now() < interval.end) co_await ReadNextFile(client);
  }

  void AddResults(const Measurement& measurement, boost::json::object& report) const override {
    report["written_mib_per_second"] = GetMebibytesPerSecond(measurement, OperationKind::kWrite);
  }

 private:
  static constexpr std::uint32_t kFloodFileCount = 1000;
  static constexpr std::uint64_t kSmallFileSize = 4096;
  static constexpr std::uint64_t kBlockSize = 1 << 20;
  static constexpr std::uint64_t kBulkFileSize = 256 * kBlockSize;

  Task<> WriteFile(Client& client, Timestamp end_time) {
    const Handle handle =
        co_await client.OpenOrExit(client.GetIndex(), {kReadWriteAccess, kReadWriteAccess});
    while (Clock::now() < end_time && client.IsOpen(handle))
      co_await client.Write(handle, {next_index_++ * kBlockSize % kBulkFileSize, kBlockSize});
  }

  // As a backup does, it lists each directory before it reads the files.
  Task<> ReadNextFile(Client& client) {
    const auto file = static_cast<PathId>(next_index_++ % file_count_);
    const std::uint32_t directory = tree_.FindDirectory(file);
    if (file == 0 || tree_.FindDirectory(file - 1) != directory) {
      co_await client.List(file_count_ + directory, ExpectedNames{DirectoryTree::kFileSuffix,
                                                                  tree_.GetFileCount(directory)});
    }
    co_await client.Stat(file, file_size_);
    const Handle handle = co_await client.Open(file, {kReadAccess, kAllAccess});
    co_await client.Read(handle, {0, file_size_});
    co_await client.Close(handle);
  }

  const std::uint32_t file_count_;
  const std::uint64_t file_size_;
  const std::string root_path_ =
      fmt::format("godwit-bench/neighbor-{}-{}", file_count_, file_size_);
  const DirectoryTree tree_{TreeShape::kDeep, root_path_, file_count_};
  std::uint64_t next_index_ = 0;  // Of a file or a block, for all clients of this worker.
};

}  // namespace

std::unique_ptr<Workload> MakeNoisyNeighbor(const WorkloadOptions& options) {
  return std::make_unique<NoisyNeighbor>(options);
}

std::unique_ptr<Workload> MakeNoise(const WorkloadOptions& options) {
  return std::make_unique<NoiseWorkload>(options);
}

}  // namespace godwit::bench
