#include "fault/checker/lost_write_rules.h"

#include <algorithm>

namespace godwit::fault {
namespace {

using enum OperationKind;

struct Interval {
  bool HasOverlap(Interval other) const { return start <= other.end && other.start <= end; }

  Time start;
  Time end;
};

// A time in which a handle may have had unsynced writes.
struct DirtyInterval : Interval {
  OperationIndex open_index;
};

bool ChangesName(OperationKind kind) {
  return kind == kRename || kind == kReplace || kind == kLink;
}

bool SyncsOrWrites(OperationKind kind) {
  return kind == kWrite || kind == kWritePadding || kind == kSetSize || kind == kFlush ||
         ChangesName(kind);
}

// A sync counts like a write, because it can receive the report of another handle's loss.
std::map<Object, std::vector<DirtyInterval>> FindDirtyIntervals(const History& history) {
  std::map<Object, std::vector<DirtyInterval>> intervals;
  std::multimap<OperationIndex, const Operation*> unsynced_operations;  // By handle.
  const auto add_interval = [&](OperationIndex open_index, Time start, Time end) {
    intervals[history.operations[open_index].object].push_back({{start, end}, open_index});
  };
  for (OperationIndex index = 0; index < history.operations.size(); ++index) {
    const Operation& operation = history.operations[index];
    if (operation.kind == kOpen && operation.IsSuccessful() &&
        operation.GetDisposition() != Disposition::kOpen) {
      unsynced_operations.emplace(index, &operation);
    }
    const OperationIndex open_index = operation.open_index;
    if (operation.kind == kOpen || open_index == kNoOperation) continue;
    if (operation.IsSuccessful() && (operation.kind == kFlush || operation.kind == kClose)) {
      for (auto [entry, end] = unsynced_operations.equal_range(open_index); entry != end;) {
        const bool is_covered = entry->second->receive_time <= operation.send_time;
        if (is_covered) add_interval(open_index, entry->second->send_time, operation.receive_time);
        entry = is_covered ? unsynced_operations.erase(entry) : std::next(entry);
      }
    } else if (SyncsOrWrites(operation.kind)) {
      unsynced_operations.emplace(open_index, &operation);
    }
  }
  for (const auto& [open_index, operation] : unsynced_operations) {
    add_interval(open_index, operation->send_time, kNever);
  }
  return intervals;
}

}  // namespace

LostWriteRules::LostWriteRules(const CheckContext& context) : context_(context) {
  if (std::ranges::none_of(context.faults, &Fault::causes_storage_errors)) return;
  for (const auto& [object, intervals] : FindDirtyIntervals(context.history)) {
    // The storage can report a write that it has lost until that write is synced. The report then
    // fails every handle of the file that has unsynced writes.
    Interval reports{kNever, Time()};
    for (const DirtyInterval& interval : intervals) {
      const Operation& open = context.history.operations[interval.open_index];
      const Operation& connection = context.history.operations[open.connect_index];
      if (!MayHaveStorageError(context.faults, connection, open.node, interval.start, interval.end))
        continue;
      reports = {std::min(reports.start, interval.start), std::max(reports.end, interval.end)};
    }
    for (const DirtyInterval& interval : intervals) {
      if (reports.start != kNever && interval.HasOverlap(reports)) {
        losses_[object].push_back({interval.open_index, interval.start, interval.end});
      }
    }
  }
}

bool LostWriteRules::MayReportLoss(const Operation& operation) const {
  const std::vector<Operation>& operations = context_.history.operations;
  const auto is_reported = [&](const Loss& loss) {
    if (loss.start_time > operation.receive_time || loss.end_time < operation.send_time)
      return false;
    if (operation.kind == kLogOff) {
      return operations[loss.open_index].connect_index == operation.connect_index;
    }
    if (loss.open_index == operation.open_index) return true;
    // No node renames a file until the handles that have lost writes are closed.
    return ChangesName(operation.kind) &&
           context_.end_bounds[loss.open_index].latest >= operation.send_time;
  };
  const auto has_reported_loss = [&](const auto& entry) {
    return std::ranges::any_of(entry.second, is_reported);
  };
  if (operation.kind == kLogOff) return std::ranges::any_of(losses_, has_reported_loss);
  if (operation.kind != kClose && !SyncsOrWrites(operation.kind)) return false;
  const bool has_handle = operation.open_index != kNoOperation;
  const auto entry =
      losses_.find(has_handle ? operations[operation.open_index].object : operation.object);
  return entry != losses_.end() && has_reported_loss(*entry);
}

}  // namespace godwit::fault
