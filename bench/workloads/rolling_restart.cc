#include "bench/workloads/rolling_restart.h"

#include <cstring>

#include <fmt/format.h>
#include <spawn.h>
#include <sys/wait.h>
#include <unistd.h>

#include "bench/history/shared_array.h"
#include "bench/workloads/workloads.h"

namespace godwit::bench {
namespace {

constexpr Duration kLogonPeriod = 50ms;
constexpr Duration kQueuedWaiterPeriod = 200ms;
constexpr Duration kRestartPollPeriod = 20ms;
constexpr Duration kGrantTimeout = 60s;  // After the end of the measurement.
constexpr Range kQueuedRange{0, 1};
constexpr OpenMode kSharedCreationMode{kReadWriteAccess, kReadWriteAccess, Disposition::kOpenIf};

// In the order of their client indexes. Each address has one client of the four middle roles.
enum class RestartRole : std::uint8_t {
  kOffice,
  kLeaseHolder,  // Has a lease that must be broken at the end, and not before.
  kLockHolder,   // Releases its lock at the end.
  kFirstWaiter,  // Waits for that lock at the next address, and then breaks that lease.
  kSecondWaiter,
  kNewUser,  // Logs on once. They do so one after another.
};

pid_t StartProcess(std::vector<std::string> command) {
  std::vector<char*> arguments;
  arguments.reserve(command.size() + 1);
  for (std::string& argument : command) arguments.push_back(argument.data());
  arguments.push_back(nullptr);
  // The standard output belongs to the report.
  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  posix_spawn_file_actions_adddup2(&actions, STDERR_FILENO, STDOUT_FILENO);
  pid_t process_id = 0;
  const int error =
      posix_spawn(&process_id, arguments[0], &actions, nullptr, arguments.data(), environ);
  posix_spawn_file_actions_destroy(&actions);
  if (error != 0) ExitWithError(fmt::format("{}: {}", command[0], std::strerror(error)));
  return process_id;
}

class RollingRestart : public OfficeExtension {
 public:
  RollingRestart(const WorkloadOptions& options, std::vector<std::string> command)
      : OfficeExtension(options), command_(std::move(command)) {}

  PathId GetPathCount() const override { return first_path_ + 2 * address_count_; }
  std::string GetPath(PathId id) const override {
    if (id < first_path_) return office_->GetPath(id);
    return fmt::format("godwit-bench/restart-{}", id - first_path_);
  }
  PathState GetInitialState(PathId id) const override {
    return id < first_path_ ? office_->GetInitialState(id) : PathState{PathType::kUnknown};
  }
  std::vector<const DataSet*> GetDataSets() const override { return {office_.get()}; }

  std::uint32_t GetClientCount() const override {
    return first_new_user_ + static_cast<std::uint32_t>(options_.duration / kLogonPeriod);
  }
  std::uint32_t GetClientId(std::uint32_t index) const override {
    const RestartRole role = GetRole(index);
    if (role == RestartRole::kOffice || role == RestartRole::kNewUser) return index;
    if (role == RestartRole::kSecondWaiter) return GetGroup(index) + 2;
    return GetGroup(index) + (role == RestartRole::kFirstWaiter ? 1 : 0);
  }
  bool IsLogonMeasured(std::uint32_t index) const override { return index >= first_new_user_; }

  Task<> Prepare(Client& client) override {
    const std::uint32_t index = client.GetIndex();
    const RestartRole role = GetRole(index);
    if (role == RestartRole::kOffice) co_return co_await office_->Prepare(client);
    if (role == RestartRole::kNewUser) co_return;
    const PathId path =
        role == RestartRole::kLeaseHolder ? GetLeasedPath(index) : GetLockedPath(index);
    GetHandle(index) = co_await client.OpenOrExit(path, kSharedCreationMode);
    if (role == RestartRole::kLockHolder)
      co_await client.Lock(GetHandle(index), kQueuedRange, /*is_exclusive=*/true);
  }

  Task<> Run(Client& client, Timestamp start_time) override {
    const Interval interval = GetMeasuredInterval(start_time);
    switch (GetRole(client.GetIndex())) {
      case RestartRole::kOffice:
        return office_->Run(client, start_time);
      case RestartRole::kLeaseHolder:
        return HoldLease(client, interval);
      case RestartRole::kLockHolder:
        return HoldLock(client, interval);
      case RestartRole::kFirstWaiter:
      case RestartRole::kSecondWaiter:
        return WaitForLock(client, start_time);
      case RestartRole::kNewUser:
        return LogOn(client, interval);
    }
  }

  // The echo shows the checker whether the session, and so its grants, lasted until the end.
  Task<> CleanUp(Client& client) override {
    const RestartRole role = GetRole(client.GetIndex());
    has_failed_[client.GetIndex()] |=
        role == RestartRole::kLeaseHolder && client.GetBreakCount() == 0;
    co_await client.Echo();
    if (role == RestartRole::kOffice) co_await office_->CleanUp(client);
  }

  void AddViolations(const Measurement& measurement,
                     std::vector<Violation>& violations) const override {
    for (OperationIndex index = 0; index < measurement.history.size(); ++index) {
      const Operation& operation = measurement.history[index];
      if (operation.kind != OperationKind::kEcho || !has_failed_[operation.client]) continue;
      violations.push_back({GetRole(operation.client) == RestartRole::kNewUser
                                ? ViolationKind::kLogonFailed
                                : ViolationKind::kSurvivorGrantLost,
                            index});
    }
  }

  void AddResults(const Measurement& measurement, boost::json::object& report) const override {
    Duration longest_wait{};
    std::vector<Duration> logon_times;
    for (const Operation& request : measurement.GetRequests()) {
      const Duration wait = request.answer_time - request.send_time;
      if (GetRole(request.client) == RestartRole::kNewUser) {
        logon_times.push_back(wait);
      } else {
        longest_wait = std::max(longest_wait, wait);
      }
    }
    report["longest_wait_ms"] = ToMilliseconds(longest_wait);
    report["logon_ms"] = SummarizeDurations(std::move(logon_times));
    report["restart_time_s"] = ToMilliseconds(restart_time_[0]) / 1000;
  }

 private:
  RestartRole GetRole(std::uint32_t index) const {
    if (index < options_.client_count) return RestartRole::kOffice;
    if (index >= first_new_user_) return RestartRole::kNewUser;
    return static_cast<RestartRole>(1 + (index - options_.client_count) / address_count_);
  }
  std::uint32_t GetGroup(std::uint32_t index) const {
    return (index - options_.client_count) % address_count_;
  }
  PathId GetLeasedPath(std::uint32_t index) const { return first_path_ + 2 * GetGroup(index); }
  PathId GetLockedPath(std::uint32_t index) const { return GetLeasedPath(index) + 1; }
  Handle& GetHandle(std::uint32_t index) { return handles_[index - options_.client_count]; }

  Task<> RestartNodes(Client& client, Interval interval) {
    co_await client.SleepUntil(interval.start);
    const pid_t process_id = StartProcess(command_);
    int status = 0;
    while (waitpid(process_id, &status, WNOHANG) == 0)
      co_await client.SleepUntil(Clock::now() + kRestartPollPeriod);
    restart_time_[0] = Clock::now() - interval.start;
    if (status != 0) ExitWithError(fmt::format("{} has failed", fmt::join(command_, " ")));
    if (Clock::now() > interval.end) {
      ExitWithError(fmt::format("the restarts took {:.1f} s; expected a longer --duration",
                                ToMilliseconds(restart_time_[0]) / 1000));
    }
  }

  Task<> HoldLease(Client& client, Interval interval) {
    if (GetGroup(client.GetIndex()) == 0) co_await RestartNodes(client, interval);
    co_await client.SleepUntil(interval.end);
    has_failed_[client.GetIndex()] = client.GetBreakCount() > 0;
  }

  Task<> HoldLock(Client& client, Interval interval) {
    co_await client.SleepUntil(interval.end + kQueuedWaiterPeriod);
    co_await client.Unlock(GetHandle(client.GetIndex()), kQueuedRange);
  }

  // The checker finds a waiter that is overtaken.
  Task<> WaitForLock(Client& client, Timestamp start_time) {
    const std::uint32_t index = client.GetIndex();
    const bool is_first = GetRole(index) == RestartRole::kFirstWaiter;
    co_await client.SleepUntil(start_time + (is_first ? Duration{} : kQueuedWaiterPeriod));
    const auto timeout_ms = static_cast<std::uint32_t>(
        (options_.warmup_duration + options_.duration + kGrantTimeout) / 1ms);
    has_failed_[index] =
        !co_await client.Lock(GetHandle(index), kQueuedRange, /*is_exclusive=*/true, timeout_ms);
    co_await client.Unlock(GetHandle(index), kQueuedRange);
    if (is_first)
      co_await client.Close(co_await client.Open(GetLeasedPath(index), kSharedCreationMode));
  }

  Task<> LogOn(Client& client, Interval interval) {
    const std::uint32_t index = client.GetIndex();
    co_await client.SleepUntil(interval.start + (index - first_new_user_) * kLogonPeriod);
    co_await client.Echo();
    has_failed_[index] = client.GetFailedLogonCount() > 0;
  }

  const std::vector<std::string> command_;
  const std::uint32_t address_count_ = options_.node_count;
  const std::uint32_t first_new_user_ = options_.client_count + 4 * address_count_;
  const PathId first_path_ = office_->GetPathCount();
  std::vector<Handle> handles_ = std::vector<Handle>(first_new_user_ - options_.client_count);
  SharedArray<bool> has_failed_{RollingRestart::GetClientCount()};
  SharedArray<Duration> restart_time_{1};
};

}  // namespace

std::unique_ptr<Workload> MakeRollingRestart(const WorkloadOptions& options,
                                             std::vector<std::string> command) {
  return std::make_unique<RollingRestart>(options, std::move(command));
}

}  // namespace godwit::bench
