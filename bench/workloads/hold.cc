#include <atomic>
#include <csignal>
#include <cstdio>

#include <fmt/format.h>

#include "bench/driver/workers.h"
#include "bench/workloads/workloads.h"

namespace godwit::bench {
namespace {

// Shared, so that a signal to any process stops all workers.
std::atomic<bool>& GetStopFlag() {
  static const SharedArray<std::atomic<bool>> flag(1);
  return flag[0];
}

// Client c opens the records c, c + client count, and so on. The client count is a multiple of the
// node count, so record i is opened through node i modulo the node count.
class HoldRecords : public Workload {
 public:
  HoldRecords(std::uint32_t record_count, std::uint32_t node_count)
      : record_count_(record_count),
        open_counts_(node_count * (record_count / node_count / kMaxHandlesPerClient + 1)) {}

  PathId GetPathCount() const override { return record_count_; }
  std::string GetPath(PathId id) const override { return fmt::format("hold/{}/{}", id / 1000, id); }
  PathState GetInitialState(PathId /*id*/) const override { return {PathType::kFile}; }
  std::string GetMarkerPath() const override {
    return fmt::format("godwit-bench/hold-ready-{}", record_count_);
  }
  bool IsReadOnly() const override { return true; }

  std::uint32_t GetClientCount() const override {
    return static_cast<std::uint32_t>(open_counts_.size());
  }
  std::uint32_t GetQueueDepth() const override { return 32; }

  Task<> Prepare(Client& client) override {
    while (!GetStopFlag()) {
      const PathId path = client.GetIndex() + open_counts_[client.GetIndex()]++ * GetClientCount();
      if (path >= record_count_) break;
      co_await client.OpenOrExit(path, {kReadWriteAccess, 0, Disposition::kOpenIf});
    }
  }

  void HandlePrepared() override {
    if (GetStopFlag()) return;
    std::puts("ready");
    std::fflush(stdout);
  }

  Task<> Run(Client& client, Timestamp /*start_time*/) override {
    while (!GetStopFlag()) co_await client.SleepUntil(Clock::now() + 100ms);
  }

 private:
  static constexpr std::uint32_t kMaxHandlesPerClient = 10'000;

  std::uint32_t record_count_;
  std::vector<std::uint32_t> open_counts_;  // By client.
};

}  // namespace

void StopHoldOnSignals() {
  GetStopFlag() = false;
  for (const int signal_number : {SIGTERM, SIGINT}) {
    std::signal(signal_number, [](int) { GetStopFlag() = true; });
  }
}

std::unique_ptr<Workload> MakeHold(std::uint32_t record_count, std::uint32_t node_count) {
  return std::make_unique<HoldRecords>(record_count, node_count);
}

}  // namespace godwit::bench
