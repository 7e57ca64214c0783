// Many clients update the records of shared files, each under a lock that waits.

#include <random>

#include <boost/unordered/unordered_flat_map.hpp>
#include <fmt/format.h>

#include "bench/workloads/poisson_schedule.h"
#include "bench/workloads/workloads.h"

namespace godwit::bench {
namespace {

constexpr OpenMode kDatabaseMode{kReadWriteAccess, kReadWriteAccess};
constexpr std::uint32_t kLockTimeoutMs = 30'000;

// Client c uses the database c mod the file count.
class RecordUpdates : public TimedWorkload {
 public:
  using TimedWorkload::TimedWorkload;

  PathId GetPathCount() const override { return options_.file_count; }
  std::string GetPath(PathId id) const override {
    return fmt::format("godwit-bench/record-updates/{}.db", id);
  }
  PathState GetInitialState(PathId id) const override {
    return {PathType::kFile, std::uint64_t{options_.record_count} * options_.request_size,
            MakeFillByte(id)};
  }

  // Each database has clients on all nodes.
  std::uint32_t GetClientId(std::uint32_t client_index) const override {
    return options_.uses_one_node ? 0 : client_index / options_.file_count;
  }

  Task<> Prepare(Client& client) override {
    handles_[client.GetIndex()] =
        co_await client.OpenOrExit(client.GetIndex() % options_.file_count, kDatabaseMode);
  }

  Task<> Run(Client& client, Timestamp start_time) override {
    std::minstd_rand random = MakeRandomGenerator(client);
    PoissonSchedule schedule({start_time, GetEndTime(start_time)}, GetRatePerClient(), random);
    while (schedule.Advance()) {
      if (schedule.IsAbandoned()) {
        client.RecordUnsentRequest(OperationKind::kLock, schedule.GetTime());
        continue;
      }
      co_await client.ScheduleRequest(schedule.GetTime());
      const bool is_updated = co_await UpdateRecord(client, ChooseRecord(random));
      client.RecordSave(schedule.GetTime(), is_updated ? Status::kSuccess : Status::kCancelled);
    }
  }

  void AddResults(const Measurement& measurement, boost::json::object& report) const override {
    boost::unordered_flat_map<std::uint32_t, Timestamp> grant_times;  // The latest, by client.
    std::vector<Duration> grant_delays;
    std::vector<Duration> hold_times;
    std::vector<Duration> update_times;
    for (const Operation& entry : measurement.history) {
      if (entry.kind == OperationKind::kLock) grant_times[entry.client] = entry.end_time;
      if (entry.scheduled_time < measurement.interval.start) continue;
      const bool is_unsent = entry.kind == OperationKind::kUnsent;
      if (entry.kind != OperationKind::kSave && !is_unsent) continue;
      const Timestamp grant_time = is_unsent ? entry.end_time : grant_times[entry.client];
      grant_delays.push_back(grant_time - entry.scheduled_time);
      update_times.push_back(entry.GetLatency());
      if (!is_unsent && entry.IsSuccess()) hold_times.push_back(entry.end_time - grant_time);
    }
    report["grant_time_ms"] = SummarizeDurations(std::move(grant_delays));
    report["hold_time_ms"] = SummarizeDurations(std::move(hold_times));
    report["update_time_ms"] = SummarizeDurations(std::move(update_times));
  }

 private:
  Range ChooseRecord(std::minstd_rand& random) const {
    const bool is_hot = random() % 100 < options_.hot_percent;
    const std::uint64_t index = is_hot ? 0 : random() % options_.record_count;
    return {index * options_.request_size, options_.request_size};
  }

  // Returns false if the lock was not granted.
  Task<bool> UpdateRecord(Client& client, Range record) {
    const Handle handle = handles_[client.GetIndex()];
    if (!co_await client.Lock(handle, record, /*is_exclusive=*/true, kLockTimeoutMs))
      co_return false;
    co_await client.Read(handle, record);
    co_await client.Write(handle, record);
    co_await client.Unlock(handle, record);
    co_return true;
  }

  std::vector<Handle> handles_ = std::vector<Handle>(options_.client_count);
};

}  // namespace

std::unique_ptr<Workload> MakeRecordUpdates(const WorkloadOptions& options) {
  return std::make_unique<RecordUpdates>(options);
}

}  // namespace godwit::bench
