#include "bench/checker/checker.h"

#include <algorithm>

#include <fmt/format.h>

#include "bench/checker/file_history.h"

namespace godwit::bench {
namespace {

std::vector<Timestamp> GetSessionEndTimes(std::span<const Operation> history) {
  std::vector<Timestamp> times;
  for (const Operation& operation : history) {
    if (!operation.IsRequest()) continue;
    if (operation.session >= times.size()) times.resize(operation.session + 1, Timestamp::min());
    Timestamp& time = times[operation.session];
    if (operation.IsSuccess()) time = std::max(time, operation.send_time);
  }
  return times;
}

std::string_view DescribeKind(ViolationKind kind) {
  switch (kind) {
    case ViolationKind::kConflictingShareModes:
      return "conflicting share modes were held at the same time";
    case ViolationKind::kConflictingLocks:
      return "conflicting locks were held at the same time";
    case ViolationKind::kIoInLockedRange:
      return "I/O succeeded in spite of a conflicting lock";
    case ViolationKind::kWaiterOvertaken:
      return "a lock was granted before an earlier conflicting waiter";
    case ViolationKind::kRefusalWithoutCause:
      return "no handle, lock or waiter explains the answer";
    case ViolationKind::kEarlyTimeout:
      return "a lock was refused before its timeout";
    case ViolationKind::kWrongUnlockStatus:
      return "the status of an unlock does not match the handle's locks";
    case ViolationKind::kWrongAccessCheck:
      return "the status does not match the handle's access";
    case ViolationKind::kExistingNameNotFound:
      return "an existing name was treated as absent";
    case ViolationKind::kAbsentNameFound:
      return "an absent name was treated as existing";
    case ViolationKind::kWrongContent:
      return "the answer has stale or wrong content";
    case ViolationKind::kWrongFileSize:
      return "the length of a read contradicts the file's size";
    case ViolationKind::kSurvivorGrantLost:
      return "a client of a node that did not fail lost a grant or its session";
    case ViolationKind::kFailedNodeGrantRetained:
      return "a grant of the failed node was not released in time";
    case ViolationKind::kLogonFailed:
      return "a logon failed although no node did";
  }
}

}  // namespace

CheckResult CheckHistory(std::span<const Operation> history, const DataSet& data_set) {
  CheckResult result;
  for (OperationIndex index = 0; index < history.size(); ++index) {
    if (history[index].has_wrong_content) {
      result.violations.push_back({ViolationKind::kWrongContent, index});
    }
  }

  std::vector<FileEvent> events = CheckNames(history, data_set, result);
  std::ranges::sort(events, {}, [](FileEvent event) {
    return std::uint64_t{event.file} << 32 | event.operation;
  });
  const std::vector<Timestamp> session_end_times = GetSessionEndTimes(history);
  for (auto first = events.begin(), last = first; first != events.end(); first = last) {
    const FileId id = first->file;
    last = std::find_if(first, events.end(), [&](FileEvent event) { return event.file != id; });
    const FileHistory file{.operations = history,
                           .events = {first, last},
                           .session_end_times = session_end_times,
                           .initial_state = id < data_set.GetPathCount()
                                                ? data_set.GetInitialState(id)
                                                : PathState{PathType::kFile}};
    CheckLocks(file, result.violations);
    CheckData(file, result.violations);
  }
  return result;
}

std::string DescribeOperation(const Operation& operation, const DataSet& data_set) {
  std::string text = fmt::format("{} client={}", GetKindName(operation.kind), operation.client);
  if (operation.path < data_set.GetPathCount()) {
    text += fmt::format(" path={:?}", data_set.GetPath(operation.path));
  }
  if (operation.kind == OperationKind::kRename) {
    text += fmt::format(" new_path={:?}", data_set.GetPath(operation.new_path));
  } else if (operation.kind == OperationKind::kOpen) {
    text += fmt::format(" access={} share={} created={}", operation.mode.access,
                        operation.mode.share, bool{operation.was_created});
  } else if (operation.kind == OperationKind::kLock) {
    text += fmt::format(" exclusive={} timeout_ms={} queued={}", bool{operation.is_exclusive},
                        operation.timeout_ms, bool{operation.was_queued});
  }
  if (operation.range != Range{}) {
    text += fmt::format(" offset={} length={}", operation.range.offset, operation.range.length);
  }
  return text + fmt::format(" status={} send_ms={:.3f} end_ms={:.3f}",
                            GetStatusName(operation.status),
                            ToMilliseconds(operation.send_time.time_since_epoch()),
                            ToMilliseconds(operation.end_time.time_since_epoch()));
}

std::string DescribeViolation(const Violation& violation, std::span<const Operation> history,
                              const DataSet& data_set) {
  std::string text = fmt::format("{}: {}", DescribeKind(violation.kind),
                                 DescribeOperation(history[violation.operation], data_set));
  if (violation.conflicting_operation) {
    text += "; and " + DescribeOperation(history[*violation.conflicting_operation], data_set);
  }
  return text;
}

}  // namespace godwit::bench
