// Many clients use one SQLite database, while a few others use files of their own.

#include <random>

#include <fmt/format.h>

#include "bench/workloads/poisson_schedule.h"
#include "bench/workloads/workloads.h"

namespace godwit::bench {
namespace {

constexpr PathId kDatabasePath = 0;
constexpr OpenMode kDatabaseMode{kReadWriteAccess, kReadWriteAccess};
constexpr std::uint64_t kPageSize = 4096;
constexpr int kPagesPerTransaction = 3;

// The bytes that SQLite locks on Windows.
constexpr Range kPendingByte{0x40000000, 1};
constexpr Range kReservedByte{kPendingByte.offset + 1, 1};
constexpr Range kSharedRange{kPendingByte.offset + 2, 510};
// The application's own record locks, each on a byte that was never locked before.
constexpr std::uint64_t kFirstRecordOffset = 1ULL << 32;
constexpr double kRecordLockProbability = 0.25;

// SQLite's busy handler repeats the request while the pending byte keeps new readers out.
constexpr int kMaxExclusiveAttemptCount = 20;

constexpr std::uint32_t kUnrelatedClientCount = 24;
constexpr double kUnrelatedRequestsPerSecond = 100;  // Of each client.

// Gives each request of one client its own time in a Poisson schedule.
class ScheduledClient {
 public:
  ScheduledClient(Client& client, PoissonSchedule schedule)
      : client_(client), schedule_(schedule) {}

  bool IsFinished() const { return is_finished_; }

  // Waits for the next request's time. After the run's end it returns at once, so that a
  // transaction releases its locks.
  Task<Client*> WaitForTurn() {
    while (!is_finished_ && schedule_.Advance()) {
      if (!schedule_.IsAbandoned()) {
        co_await client_.ScheduleRequest(schedule_.GetTime());
        co_return &client_;
      }
      client_.RecordUnsentRequest(OperationKind::kLock, schedule_.GetTime());
    }
    is_finished_ = true;
    co_await client_.SleepUntil(schedule_.GetEndTime());
    co_return &client_;
  }

 private:
  Client& client_;
  PoissonSchedule schedule_;
  bool is_finished_ = false;
};

// One client's connection to the database. No lock waits, as in SQLite.
class DatabaseConnection {
 public:
  DatabaseConnection(ScheduledClient& client, Handle handle, std::uint64_t page_count,
                     std::minstd_rand& random)
      : client_(client), handle_(handle), page_count_(page_count), random_(random) {}

  Task<> RunTransaction(bool is_writer) {
    if (!co_await Lock(kPendingByte, /*is_exclusive=*/false)) co_return;
    bool has_shared_lock = co_await Lock(kSharedRange, /*is_exclusive=*/false);
    co_await Unlock(kPendingByte);
    if (!has_shared_lock) co_return;
    for (int index = 0; index < kPagesPerTransaction; ++index) {
      const Range page = index == 0 ? Range{0, kPageSize} : ChoosePage();
      co_await (co_await client_.WaitForTurn())->Read(handle_, page);
    }
    if (is_writer && co_await Lock(kReservedByte, /*is_exclusive=*/true)) {
      if (co_await Lock(kPendingByte, /*is_exclusive=*/true)) {
        co_await Unlock(kSharedRange);
        has_shared_lock = false;
        co_await Commit();
        co_await Unlock(kPendingByte);
      }
      co_await Unlock(kReservedByte);
    }
    if (has_shared_lock) co_await Unlock(kSharedRange);
  }

  Task<> LockRecord(std::uint64_t index) {
    const Range range{kFirstRecordOffset + index, 1};
    if (co_await Lock(range, /*is_exclusive=*/true)) co_await Unlock(range);
  }

 private:
  Task<> Commit() {
    for (int attempt = 0; attempt < kMaxExclusiveAttemptCount; ++attempt) {
      if (!co_await Lock(kSharedRange, /*is_exclusive=*/true)) continue;
      for (const Range page : {Range{0, kPageSize}, ChoosePage()}) {
        co_await (co_await client_.WaitForTurn())->Write(handle_, page);
      }
      co_return co_await Unlock(kSharedRange);
    }
  }

  Range ChoosePage() { return {random_() % page_count_ * kPageSize, kPageSize}; }

  Task<bool> Lock(Range range, bool is_exclusive) {
    co_return co_await (co_await client_.WaitForTurn())->Lock(handle_, range, is_exclusive);
  }
  Task<> Unlock(Range range) { co_await (co_await client_.WaitForTurn())->Unlock(handle_, range); }

  ScheduledClient& client_;
  Handle handle_;
  std::uint64_t page_count_;
  std::minstd_rand& random_;
};

// The database's clients come first. Unrelated client i has path 1 + i.
class SharedDatabase : public TimedWorkload {
 public:
  using TimedWorkload::TimedWorkload;

  PathId GetPathCount() const override { return 1 + kUnrelatedClientCount; }
  std::string GetPath(PathId id) const override {
    return id == kDatabasePath ? "godwit-bench/shared-database/parts.db"
                               : fmt::format("godwit-bench/unrelated/{}", id);
  }
  PathState GetInitialState(PathId id) const override {
    return {PathType::kFile, id == kDatabasePath ? GetPageCount() * kPageSize : 0,
            MakeFillByte(id)};
  }

  std::uint32_t GetClientCount() const override {
    return options_.client_count + kUnrelatedClientCount;
  }
  std::uint32_t GetClientId(std::uint32_t client_index) const override {
    return options_.uses_one_node && client_index < options_.client_count ? 0 : client_index;
  }

  Task<> Prepare(Client& client) override {
    if (client.GetIndex() >= options_.client_count) co_return;
    handles_[client.GetIndex()] = co_await client.OpenOrExit(kDatabasePath, kDatabaseMode);
  }

  Task<> Run(Client& client, Timestamp start_time) override {
    const Interval run{start_time, GetEndTime(start_time)};
    std::minstd_rand random = MakeRandomGenerator(client);
    if (client.GetIndex() >= options_.client_count) {
      ScheduledClient scheduled(client, {run, kUnrelatedRequestsPerSecond, random});
      co_return co_await RunUnrelatedClient(scheduled,
                                            1 + client.GetIndex() - options_.client_count);
    }
    ScheduledClient scheduled(client, {run, GetRatePerClient(), random});
    DatabaseConnection connection(scheduled, handles_[client.GetIndex()], GetPageCount(), random);
    for (std::uint64_t count = 0; !scheduled.IsFinished(); ++count) {
      co_await connection.RunTransaction(client.GetIndex() < options_.writer_count);
      if (std::bernoulli_distribution(kRecordLockProbability)(random)) {
        co_await connection.LockRecord(count * options_.client_count + client.GetIndex());
      }
    }
  }

  void AddResults(const Measurement& measurement, boost::json::object& report) const override {
    std::vector<Duration> unrelated_latencies;
    for (const Operation& request : measurement.GetScheduledRequests()) {
      if (request.client >= options_.client_count) {
        unrelated_latencies.push_back(request.GetLatency());
      }
    }
    report["offered_requests_per_second"] = options_.requests_per_second;
    report["unrelated_latency_ms"] = SummarizeDurations(std::move(unrelated_latencies));
  }

 private:
  std::uint64_t GetPageCount() const {
    return std::max<std::uint64_t>(options_.file_size / kPageSize, 1);
  }

  static Task<> RunUnrelatedClient(ScheduledClient& client, PathId path) {
    while (!client.IsFinished()) {
      const Handle handle = co_await (co_await client.WaitForTurn())->Open(path, kDatabaseMode);
      co_await (co_await client.WaitForTurn())->Close(handle);
    }
  }

  std::vector<Handle> handles_ = std::vector<Handle>(options_.client_count);
};

}  // namespace

std::unique_ptr<Workload> MakeSharedDatabase(const WorkloadOptions& options) {
  return std::make_unique<SharedDatabase>(options);
}

}  // namespace godwit::bench
