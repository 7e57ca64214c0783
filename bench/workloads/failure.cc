#include "bench/workloads/failure.h"

#include <algorithm>

#include "bench/workloads/workloads.h"

namespace godwit::bench {
namespace {

using Role = FailureLayout::Role;

constexpr Duration kWaiterPeriod = 50ms;
constexpr Duration kPollPeriod = 20ms;
constexpr Duration kPromisedReleaseTime = 15s;
constexpr Range kContendedRange{0, 1};
constexpr OpenMode kContendedMode{kReadWriteAccess, kReadWriteAccess, Disposition::kOpenIf};
constexpr OpenMode kRecordMode{kReadWriteAccess, 0};
constexpr OpenMode kVerificationMode{kReadAccess, kAllAccess};

class FailureWorkload : public TimedWorkload {
 public:
  FailureWorkload(const WorkloadOptions& options, FailureLayout layout, FailureActions actions)
      : TimedWorkload(options), layout_(layout), actions_(std::move(actions)) {}

  PathId GetPathCount() const override { return first_record_path_ + options_.record_count; }

  std::string GetPath(PathId id) const override {
    if (id == contended_path_) return "godwit-bench/failure";
    return id < contended_path_ ? office_->GetPath(id) : records_->GetPath(id - first_record_path_);
  }

  PathState GetInitialState(PathId id) const override {
    if (id < contended_path_) return office_->GetInitialState(id);
    return {id == contended_path_ ? PathType::kUnknown : PathType::kFile};
  }

  std::vector<const DataSet*> GetDataSets() const override {
    return {office_.get(), records_.get()};
  }

  std::uint32_t GetClientCount() const override {
    return layout_.first_record_holder + layout_.record_holder_count;
  }
  // The ID also selects the client's user, and the node to which it reconnects.
  std::uint32_t GetClientId(std::uint32_t client_index) const override {
    return client_index - client_index % layout_.node_count + layout_.GetNodeIndex(client_index);
  }

  bool WillReconnect(std::uint32_t client_index) const override {
    return layout_.IsOnFailedNode(client_index);
  }

  // The others on the failed node must not reclaim the grants whose release the run measures.
  bool AllowsDurability(std::uint32_t client_index) const override {
    return layout_.GetRole(client_index) == Role::kOffice || !WillReconnect(client_index);
  }

  Task<> Prepare(Client& client) override {
    const Role role = layout_.GetRole(client.GetIndex());
    if (role == Role::kOffice) {
      co_await office_->Prepare(client);
    } else if (role == Role::kRecordHolder) {
      for (PathId path = GetFirstRecord(client.GetIndex()); path < GetPathCount();
           path += layout_.record_holder_count) {
        co_await client.OpenOrExit(path, kRecordMode);
      }
    } else {
      GetContendedHandle(client) = co_await client.OpenOrExit(contended_path_, kContendedMode);
      if (role == Role::kLockHolder) {
        co_await client.Lock(GetContendedHandle(client), kContendedRange, /*is_exclusive=*/true);
      }
    }
  }

  Task<> Run(Client& client, Timestamp start_time) override {
    const Interval interval = GetMeasuredInterval(start_time);
    switch (layout_.GetRole(client.GetIndex())) {
      case Role::kOffice:
        if (layout_.IsOnFailedNode(client.GetIndex())) {
          scope_.Spawn(EchoAfterSessionLoss(client, interval));
        }
        return office_->Run(client, start_time);
      case Role::kLockHolder:
        return RunLockHolder(client, interval);
      case Role::kWaiter:
        return RunWaiter(client, interval);
      case Role::kRecordHolder:
        return VerifyRecords(client, interval);
    }
  }

  // The echo shows the checker whether the session, and so its grants, lasted until the end.
  Task<> CleanUp(Client& client) override {
    co_await client.Echo();
    if (layout_.GetRole(client.GetIndex()) == Role::kOffice) co_await office_->CleanUp(client);
    while (!scope_.IsEmpty()) co_await client.SleepUntil(Clock::now() + kPollPeriod);
  }

  void AddViolations(const Measurement& measurement,
                     std::vector<Violation>& violations) const override {
    const std::optional<Timestamp> fault_time = FindFaultTime(measurement);
    for (OperationIndex index = 0; index < measurement.history.size(); ++index) {
      const Operation& operation = measurement.history[index];
      if (!operation.IsRequest()) continue;
      if (const auto kind = CheckOperation(operation, fault_time)) {
        violations.push_back({*kind, index});
      }
    }
  }

  void AddResults(const Measurement& measurement, boost::json::object& report) const override {
    AddFailureResults(measurement, layout_, FindFaultTime(measurement), report);
    report["recoveries"] = actions_.query_recoveries();
    if (options_.record_count == 0) return;
    const auto count_records = [&](Status status) {
      return std::ranges::count_if(measurement.history, [&](const Operation& operation) {
        return IsVerification(operation) && operation.status == status;
      });
    };
    report["record_counts"] = {{"enforced", count_records(Status::kSharingViolation)},
                               {"released", count_records(Status::kSuccess)}};
  }

 private:
  Handle& GetContendedHandle(const Client& client) {
    return contended_handles_[client.GetIndex() - layout_.lock_holder];
  }

  PathId GetFirstRecord(std::uint32_t client) const {
    return first_record_path_ +
           (client - layout_.first_record_holder) % layout_.record_holder_count;
  }

  // The client's own schedule would add its idle time to the time until it works again.
  static Task<> EchoAfterSessionLoss(Client& client, Interval interval) {
    for (Timestamp time = interval.start; time < interval.end; time += kPollPeriod) {
      co_await client.SleepUntil(time);
      if (client.GetLostSessionCount() > 0) co_return co_await client.Echo();
    }
  }

  // The echoes show until when the failed node served.
  Task<> RunLockHolder(Client& client, Interval interval) {
    const Handle handle = GetContendedHandle(client);
    for (Timestamp time = interval.start; time < interval.end && client.IsOpen(handle);
         time = Clock::now() + kPollPeriod) {
      co_await client.SleepUntil(time);
      co_await client.Echo();
      if (actions_.inject_fault && Clock::now() >= interval.start + options_.duration / 5) {
        injection_time_[0] = Clock::now();
        std::exchange(actions_.inject_fault, nullptr)();
      }
    }
    co_await client.Unlock(handle, kContendedRange);
  }

  Task<> RunWaiter(Client& client, Interval interval) {
    const Handle handle = GetContendedHandle(client);
    co_await client.SleepUntil(interval.start +
                               (client.GetIndex() - layout_.lock_holder - 1) * kWaiterPeriod);
    if (co_await client.Lock(handle, kContendedRange, /*is_exclusive=*/true,
                             GetWaiterTimeoutMs())) {
      co_await client.Unlock(handle, kContendedRange);
    }
  }

  std::uint32_t GetWaiterTimeoutMs() const {
    return static_cast<std::uint32_t>((options_.duration + 4 * kPromisedReleaseTime) / 1ms);
  }

  Task<> VerifyRecords(Client& client, Interval interval) {
    co_await client.SleepUntil(interval.end);
    for (PathId path = GetFirstRecord(client.GetIndex() + 1); path < GetPathCount();
         path += layout_.record_holder_count) {
      co_await client.Close(co_await client.Open(path, kVerificationMode));
    }
  }

  // A fault from outside happened after the last successful request of the lock holder's session.
  std::optional<Timestamp> FindFaultTime(const Measurement& measurement) const {
    if (injection_time_[0] != Timestamp{}) return injection_time_[0];
    const Operation* last_success = nullptr;
    for (const Operation& operation : measurement.history) {
      if (operation.client != layout_.lock_holder || !operation.IsSuccess()) continue;
      if (last_success && operation.session != last_success->session)
        return last_success->send_time;
      last_success = &operation;
    }
    return std::nullopt;
  }

  bool IsVerification(const Operation& operation) const {
    return operation.kind == OperationKind::kOpen && operation.path >= first_record_path_ &&
           operation.mode.share == kVerificationMode.share;
  }

  std::optional<ViolationKind> CheckOperation(const Operation& operation,
                                              std::optional<Timestamp> fault_time) const {
    if (IsVerification(operation)) {
      const std::uint32_t node_index = (operation.path - first_record_path_) % layout_.node_count;
      if (fault_time && node_index == layout_.failed_node_index) {
        if (!operation.IsSuccess()) return ViolationKind::kFailedNodeGrantRetained;
      } else if (operation.status != Status::kSharingViolation) {
        return ViolationKind::kSurvivorGrantLost;
      }
    } else if (operation.kind == OperationKind::kEcho) {
      const bool is_first_session = operation.session == operation.client;
      if (!is_first_session && !layout_.IsOnFailedNode(operation.client)) {
        return ViolationKind::kSurvivorGrantLost;
      }
    } else if (fault_time && operation.kind == OperationKind::kLock &&
               operation.client == layout_.lock_holder + 1 &&
               operation.end_time > *fault_time + kPromisedReleaseTime) {
      return ViolationKind::kFailedNodeGrantRetained;
    }
    return std::nullopt;
  }

  FailureLayout layout_;
  FailureActions actions_;
  std::unique_ptr<Workload> office_ = MakeOfficePeak(options_);
  std::unique_ptr<DataSet> records_ = MakeHold(options_.record_count, layout_.node_count);
  PathId contended_path_ = office_->GetPathCount();
  PathId first_record_path_ = contended_path_ + 1;
  std::vector<Handle> contended_handles_ = std::vector<Handle>(layout_.waiter_count + 1);
  SharedArray<Timestamp> injection_time_{1};
  TaskScope scope_;
};

}  // namespace

FailureLayout::FailureLayout(const WorkloadOptions& options, std::uint32_t nodes,
                             std::uint32_t failed_node)
    : node_count(nodes),
      failed_node_index(failed_node),
      lock_holder(options.client_count),
      waiter_count(static_cast<std::uint32_t>(options.duration / kWaiterPeriod + 1)),
      first_record_holder(lock_holder + 1 + waiter_count),
      // Each holder opens about 1,000 records, one at a time.
      record_holder_count(nodes * (options.record_count / nodes / 1000 + 1)) {}

Role FailureLayout::GetRole(std::uint32_t client) const {
  if (client < lock_holder) return Role::kOffice;
  if (client == lock_holder) return Role::kLockHolder;
  return client < first_record_holder ? Role::kWaiter : Role::kRecordHolder;
}

std::uint32_t FailureLayout::GetNodeIndex(std::uint32_t client) const {
  switch (GetRole(client)) {
    case Role::kOffice:
      return client % node_count;
    case Role::kLockHolder:
      return failed_node_index;
    case Role::kWaiter:
      return (failed_node_index + 1 + client % (node_count - 1)) % node_count;
    case Role::kRecordHolder:
      return (client - first_record_holder) % node_count;
  }
}

std::unique_ptr<Workload> MakeFailureWorkload(const WorkloadOptions& options, FailureLayout layout,
                                              FailureActions actions) {
  return std::make_unique<FailureWorkload>(options, layout, std::move(actions));
}

}  // namespace godwit::bench
