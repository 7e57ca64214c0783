#include <atomic>

#include <absl/strings/numbers.h>

#include "bench/history/shared_array.h"
#include "bench/workloads/workloads.h"

namespace godwit::bench {
namespace {

// Each client increments its own counter with a comparison, which fails only if a commit was lost
// or reordered. It also reads the counter of a client on another node, which must include every
// commit acknowledged before the read.
class Persistent : public TimedWorkload {
 public:
  using TimedWorkload::TimedWorkload;

  PathId GetPathCount() const override { return 0; }
  std::string GetPath(PathId /*id*/) const override { return {}; }
  PathState GetInitialState(PathId /*id*/) const override { return {}; }

  Task<> Prepare(Client& client) override {
    co_await client.Commit(std::to_string(client.GetIndex()), std::nullopt, "0");
  }

  Task<> Run(Client& client, Timestamp start_time) override {
    const std::string key = std::to_string(client.GetIndex());
    std::atomic<std::uint64_t>& count = acknowledged_counts_[client.GetIndex()];
    while (Clock::now() < GetEndTime(start_time)) {
      if (!co_await client.Commit(key, std::to_string(count), std::to_string(count + 1))) break;
      if (++count % kCommitsPerRead == 0) {
        co_await CheckCounter(client, (client.GetIndex() + 1) % options_.client_count);
      }
    }
  }

  void AddResults(const Measurement& measurement, boost::json::object& report) const override {
    double commit_count = 0;
    for (const Operation& request : measurement.GetRequests()) {
      if (request.kind == OperationKind::kCommit && request.IsSuccess()) ++commit_count;
    }
    const double seconds = report.at("duration_s").as_double();
    report["commits_per_second"] = commit_count / seconds;
  }

 private:
  static constexpr std::uint64_t kCommitsPerRead = 4;

  Task<> CheckCounter(Client& client, std::uint32_t writer_index) {
    const std::uint64_t min_count = acknowledged_counts_[writer_index];
    co_await client.Get(std::to_string(writer_index), [&](const std::string& value) {
      std::uint64_t count = 0;
      return absl::SimpleAtoi(value, &count) && count >= min_count &&
             count <= acknowledged_counts_[writer_index] + 1;
    });
  }

  SharedArray<std::atomic<std::uint64_t>> acknowledged_counts_{options_.client_count};
};

}  // namespace

std::unique_ptr<Workload> MakePersistent(const WorkloadOptions& options) {
  return std::make_unique<Persistent>(options);
}

}  // namespace godwit::bench
