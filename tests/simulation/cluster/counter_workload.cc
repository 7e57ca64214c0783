#include <array>

#include <absl/strings/numbers.h>

#include "simulation/cluster/workload.h"

namespace godwit::simulation {
namespace {

constexpr const char* kCountersPath = "counters";
constexpr std::uint32_t kDigitCount = 8;

class CounterWorkload final : public Workload {
 public:
  explicit CounterWorkload(Cluster& cluster)
      : cluster_(cluster), random_(cluster.GetSimulation().GetRandom()) {
    Volume& volume = cluster.GetSimulation().GetVolume();
    volume.WriteFile(GetStoragePath(kCountersPath),
                     std::string(counters_.size() * kDigitCount, '0'));
    file_id_ = volume.FindInode(GetStoragePath(kCountersPath))->metadata.inode;
  }

  Task<> RunIteration(ClientSession& session) override {
    return IncrementCounter(session, random_.DrawElement(counters_));
  }

  Task<> CheckFinalState(ClientSession& session) override {
    for (Counter& counter : counters_) {
      const int previous_value = counter.saved_value;
      co_await IncrementCounter(session, counter);
      if (counter.saved_value == previous_value) {
        cluster_.ReportViolation(
            fmt::format("the final increment failed: offset={}", counter.offset));
      }
    }
  }

 private:
  struct Counter {
    std::uint64_t offset = 0;
    int saved_value = 0;    // The highest that a flush or a close has confirmed.
    int written_value = 0;  // The highest that a client has sent.
  };

  Task<> IncrementCounter(ClientSession& session, Counter& counter) {
    const bool uses_lock = random_.DrawBool(0.8);
    auto handle = co_await session.Open(
        {.path = kCountersPath, .file_id = file_id_, .share = uses_lock ? kAllAccess : 0});
    if (!handle) co_return;
    const LockArguments lock{.offset = counter.offset, .length = kDigitCount, .timeout = kNever};
    int value = 0;
    if (!uses_lock || co_await session.Lock(*handle, lock) == Status::kSuccess) {
      value = co_await WriteNextValue(session, *handle, counter);
      if (uses_lock && random_.DrawBool(0.5)) {
        ConfirmValue(counter, value, co_await session.Flush(*handle));
        co_await session.Unlock(*handle, lock.offset, lock.length);
      }
    }
    ConfirmValue(counter, value, co_await session.Close(*handle));
  }

  // Returns the written value, or zero.
  Task<int> WriteNextValue(ClientSession& session, ClientHandle& handle, Counter& counter) {
    const int saved_value = counter.saved_value;
    const auto text = co_await session.Read(handle, counter.offset, kDigitCount);
    if (!text) co_return 0;
    int value = 0;
    if (!absl::SimpleAtoi(*text, &value) || value < saved_value || value > counter.written_value) {
      cluster_.ReportViolation(
          fmt::format("a counter has a wrong value: text={:?} saved_value={} written_value={}",
                      *text, saved_value, counter.written_value));
    }
    co_await session.SleepForThinkTime();
    counter.written_value = std::max(counter.written_value, ++value);
    const Status status =
        co_await session.Write(handle, counter.offset, fmt::format("{:0{}}", value, kDigitCount));
    co_return status == Status::kSuccess ? value : 0;
  }

  static void ConfirmValue(Counter& counter, int value, Status status) {
    if (status == Status::kSuccess) counter.saved_value = std::max(counter.saved_value, value);
  }

  Cluster& cluster_;
  Random& random_;
  std::array<Counter, 2> counters_{{{.offset = 0}, {.offset = kDigitCount}}};
  std::uint64_t file_id_ = 0;
};

}  // namespace

std::unique_ptr<Workload> CreateCounterWorkload(Cluster& cluster) {
  return std::make_unique<CounterWorkload>(cluster);
}

}  // namespace godwit::simulation
