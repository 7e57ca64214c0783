// The closed-loop workloads that only open and lock.

#include <algorithm>

#include <fmt/format.h>

#include "bench/workloads/workloads.h"

namespace godwit::bench {
namespace {

constexpr OpenMode kSharedMode{kReadWriteAccess, kReadWriteAccess};
constexpr std::uint64_t kRangeLength = 4096;

Range MakeRange(std::uint64_t index) { return {index * kRangeLength, kRangeLength}; }

Task<> LockAndUnlock(Client& client, Handle handle, Range range, std::uint32_t timeout_ms = 0) {
  if (co_await client.Lock(handle, range, /*is_exclusive=*/true, timeout_ms)) {
    co_await client.Unlock(handle, range);
  }
}

// Each client repeats one cycle of requests.
class CyclicWorkload : public TimedWorkload {
 public:
  using TimedWorkload::TimedWorkload;

  PathState GetInitialState(PathId /*id*/) const override { return {PathType::kFile}; }

  Task<> Run(Client& client, Timestamp start_time) override {
    std::uint32_t loss_count = 0;
    while (Clock::now() < GetEndTime(start_time)) {
      if (std::exchange(loss_count, client.GetLostSessionCount()) == client.GetLostSessionCount()) {
        co_await RunCycle(client);
      } else {
        co_await Prepare(client);
      }
    }
  }

  void AddResults(const Measurement& measurement, boost::json::object& report) const override {
    AddRequestsPerClient(measurement, report);
  }

 private:
  virtual Task<> RunCycle(Client& client) = 0;
};

class HotFile : public CyclicWorkload {
 public:
  using CyclicWorkload::CyclicWorkload;

  PathId GetPathCount() const override { return 1; }
  std::string GetPath(PathId /*id*/) const override { return "godwit-bench/hot-file"; }

  Task<> Prepare(Client& client) override {
    const Handle handle = handles_[client.GetIndex()] = co_await client.Open(0, kSharedMode);
    for (std::uint64_t index = GetClientQuota(client, options_.held_range_count); index > 0;
         --index) {
      co_await client.Lock(handle, GetRange(client, index), /*is_exclusive=*/true);
    }
  }

 protected:
  Task<> CycleRange(Client& client, Range range, std::uint32_t timeout_ms) {
    const Handle handle = handles_[client.GetIndex()];
    return client.IsOpen(handle) ? LockAndUnlock(client, handle, range, timeout_ms)
                                 : Prepare(client);
  }

 private:
  // The held ranges lie between those that the clients cycle, which have `index` 0.
  Range GetRange(const Client& client, std::uint64_t index) const {
    const std::uint64_t stride = options_.held_range_count / options_.client_count + 2;
    return MakeRange(client.GetIndex() * stride + index);
  }

  Task<> RunCycle(Client& client) override {
    return CycleRange(client, GetRange(client, 0), /*timeout_ms=*/0);
  }

  std::vector<Handle> handles_ = std::vector<Handle>(options_.client_count);
};

class HotQueue : public HotFile {
 public:
  using HotFile::HotFile;

  std::string GetPath(PathId /*id*/) const override { return "godwit-bench/hot-queue"; }

  void AddResults(const Measurement& measurement, boost::json::object& report) const override {
    HotFile::AddResults(measurement, report);
    std::vector<Timestamp> release_times;
    for (const Operation& operation : measurement.history) {
      if (operation.kind == OperationKind::kUnlock) release_times.push_back(operation.send_time);
    }
    std::ranges::sort(release_times);
    std::vector<Duration> handoff_times;
    std::vector<Duration> wait_times;
    for (const Operation& lock : measurement.GetRequests()) {
      if (!lock.was_queued || !lock.IsSuccess()) continue;
      wait_times.push_back(lock.end_time - lock.scheduled_time);
      const auto next_release = std::ranges::lower_bound(release_times, lock.end_time);
      if (next_release == release_times.begin()) continue;
      handoff_times.push_back(lock.end_time - *std::prev(next_release));
    }
    report["handoff_ms"] = SummarizeDurations(std::move(handoff_times));
    report["wait_ms"] = SummarizeDurations(std::move(wait_times));
  }

 private:
  Task<> RunCycle(Client& client) override {
    return CycleRange(client, MakeRange(0), /*timeout_ms=*/60'000);
  }
};

class HotOpen : public CyclicWorkload {
 public:
  using CyclicWorkload::CyclicWorkload;

  PathId GetPathCount() const override { return 2; }
  std::string GetPath(PathId id) const override {
    return id == kFile ? "godwit-bench/hot-open" : "";
  }
  PathState GetInitialState(PathId id) const override {
    return {id == kFile ? PathType::kFile : PathType::kDirectory};
  }

  Task<> Prepare(Client& client) override {
    for (auto count = GetClientQuota(client, options_.handle_count); count > 0; --count) {
      co_await client.Open(kFile, kSharedMode);
    }
    for (auto count = GetClientQuota(client, options_.root_handle_count); count > 0; --count) {
      co_await client.Open(kShareRoot, {kReadAccess, kAllAccess});
    }
  }

 private:
  static constexpr PathId kFile = 0;
  static constexpr PathId kShareRoot = 1;

  Task<> RunCycle(Client& client) override {
    co_await client.Close(co_await client.Open(kFile, kSharedMode));
  }
};

class PrivateFiles : public CyclicWorkload {
 public:
  using CyclicWorkload::CyclicWorkload;

  PathId GetPathCount() const override { return options_.client_count * GetFilesPerClient(); }
  std::string GetPath(PathId id) const override {
    return fmt::format("godwit-bench/private-files/{}/{}", id / GetFilesPerClient(),
                       id % GetFilesPerClient());
  }
  std::string GetMarkerPath() const override {
    return fmt::format("godwit-bench/private-files/ready-{}-{}", options_.client_count,
                       GetFilesPerClient());
  }

 private:
  std::uint32_t GetFilesPerClient() const {
    return std::max(options_.file_count / options_.client_count, 1U);
  }

  Task<> RunCycle(Client& client) override {
    const PathId path = client.GetIndex() * GetFilesPerClient() +
                        cycle_counts_[client.GetIndex()]++ % GetFilesPerClient();
    const Handle handle = co_await client.Open(path, {kReadWriteAccess, kReadAccess});
    co_await LockAndUnlock(client, handle, MakeRange(0));
    co_await client.Close(handle);
  }

  std::vector<std::uint32_t> cycle_counts_ = std::vector<std::uint32_t>(options_.client_count);
};

}  // namespace

std::unique_ptr<Workload> MakeHotFile(const WorkloadOptions& options) {
  return std::make_unique<HotFile>(options);
}

std::unique_ptr<Workload> MakeHotQueue(const WorkloadOptions& options) {
  return std::make_unique<HotQueue>(options);
}

std::unique_ptr<Workload> MakeHotOpen(const WorkloadOptions& options) {
  return std::make_unique<HotOpen>(options);
}

std::unique_ptr<Workload> MakePrivateFiles(const WorkloadOptions& options) {
  return std::make_unique<PrivateFiles>(options);
}

}  // namespace godwit::bench
