#include <algorithm>
#include <map>
#include <ranges>

#include <boost/unordered/unordered_flat_map.hpp>

#include "fault/checker/prefix_maximum.h"
#include "fault/checker/rules.h"

namespace godwit::fault {
namespace {

bool IsWrite(const Operation& operation) {
  return operation.kind == OperationKind::kWrite || operation.kind == OperationKind::kRename ||
         operation.kind == OperationKind::kCommit;
}

bool IsNameLookup(const Operation& operation) {
  return operation.kind == OperationKind::kOpen &&
         operation.object.type == ObjectType::kRenamedFile;
}

bool IsSuccessfulRead(const Operation& operation) {
  return operation.IsSuccessful() &&
         (operation.kind == OperationKind::kRead || operation.kind == OperationKind::kGet ||
          IsNameLookup(operation));
}

// Checks one slot, name or key. The counts order its writes, so no search for an order is needed.
class RegisterChecker {
 public:
  explicit RegisterChecker(const CheckContext& context)
      : operations_(context.history.operations), report_(context.report) {}

  // `save_time` is when the write was confirmed as saved, or kNever.
  void AddWrite(OperationIndex index, Time save_time) {
    const Operation& write = operations_[index];
    Time& first_send_time = GetEntry(write.value.count).first_send_time;
    first_send_time = std::min(first_send_time, write.send_time);
    possible_writes_.emplace_back(write.value, write.send_time);
    if (save_time == kNever) return;
    lower_bounds_.AddEntry(save_time, write.value.count, index);
    CountEntry& entry = GetEntry(write.value.count);
    if (entry.saved_write != nullptr) report_.AddViolation("lost_update", write, entry.saved_write);
    entry.saved_write = &write;
  }

  // A transaction is visible only once it is committed. File data can be read before it is saved,
  // so a read of it sets no bound.
  void AddDatabaseRead(OperationIndex index) {
    lower_bounds_.AddEntry(operations_[index].receive_time, operations_[index].value.count, index);
  }

  void BuildIndex() {
    lower_bounds_.BuildIndex();
    std::ranges::sort(possible_writes_);
  }

  void CheckRead(OperationIndex index) {
    const Operation& read = operations_[index];
    if (!WasValueWritten(read)) return report_.AddViolation("value_never_written", read);
    if (const auto newer = lower_bounds_.FindGreater(read.send_time, read.value.count, index)) {
      const bool is_database = read.kind == OperationKind::kGet;
      return report_.AddViolation(is_database ? "commit_not_visible" : "saved_data_lost", read,
                                  &operations_[*newer]);
    }
    // The saved write's client read the previous count, so the other write landed after that read.
    const Operation* saved_write = GetEntry(read.value.count).saved_write;
    if (saved_write != nullptr && saved_write->value != read.value) {
      report_.AddViolation("stale_write_applied", read, saved_write);
    }
  }

  // `refusal` states that the register had already reached `count`.
  void CheckRefusal(const Operation& refusal, std::uint32_t count) {
    if (GetEntry(count).first_send_time > refusal.receive_time) {
      report_.AddViolation("refusal_without_cause", refusal);
    }
  }

 private:
  struct CountEntry {
    Time first_send_time = kNever;
    const Operation* saved_write = nullptr;
  };

  CountEntry& GetEntry(std::uint32_t count) { return counts_[count]; }

  bool WasValueWritten(const Operation& read) const {
    if (read.value == Value{}) return true;
    const auto write =
        std::ranges::lower_bound(possible_writes_, std::pair(read.value, Time::min()));
    return write != possible_writes_.end() && write->first == read.value &&
           write->second < read.receive_time;
  }

  const std::vector<Operation>& operations_;
  Report& report_;
  boost::unordered_flat_map<std::uint32_t, CountEntry> counts_;
  std::vector<std::pair<Value, Time>> possible_writes_;  // With their send times.
  PrefixMaximum<std::uint32_t> lower_bounds_;
};

}  // namespace

void CheckValues(const CheckContext& context, std::span<const OperationIndex> indices) {
  const std::vector<Operation>& operations = context.history.operations;
  std::map<std::uint8_t, RegisterChecker> registers;
  const auto get_register = [&](const Operation& operation) -> RegisterChecker& {
    return registers.try_emplace(operation.slot, context).first->second;
  };

  // By handle: the answer time of its next successful flush or close. That confirms all earlier
  // writes, also if a previous attempt has reported an error.
  boost::unordered_flat_map<OperationIndex, Time> sync_times;
  for (const OperationIndex index : std::views::reverse(indices)) {
    const Operation& operation = operations[index];
    Time save_time = operation.IsSuccessful() ? operation.receive_time : kNever;
    if (!operation.MayHaveEffect()) continue;
    if (operation.kind == OperationKind::kFlush || operation.kind == OperationKind::kClose) {
      if (operation.IsSuccessful()) sync_times[operation.open_index] = save_time;
    } else if (operation.kind == OperationKind::kGet && operation.IsSuccessful()) {
      get_register(operation).AddDatabaseRead(index);
    } else if (IsWrite(operation)) {
      if (operation.kind == OperationKind::kWrite &&
          !operations[operation.open_index].is_write_through) {
        save_time =
            std::max(save_time, sync_times.try_emplace(operation.open_index, kNever).first->second);
      }
      get_register(operation).AddWrite(index, save_time);
    }
  }
  for (auto& [slot, checker] : registers) checker.BuildIndex();

  for (const OperationIndex index : indices) {
    const Operation& operation = operations[index];
    if (IsSuccessfulRead(operation)) {
      get_register(operation).CheckRead(index);
    } else if (operation.status == Status::kCompareFailed) {
      get_register(operation).CheckRefusal(operation, operation.value.count);
    } else if (operation.status == Status::kObjectNameNotFound && IsNameLookup(operation)) {
      get_register(operation).CheckRefusal(operation, operation.value.count + 1);
    }
  }
}

}  // namespace godwit::fault
