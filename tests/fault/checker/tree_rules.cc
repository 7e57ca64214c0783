#include "fault/checker/tree_rules.h"

#include <algorithm>
#include <map>
#include <set>

#include "fault/checker/prefix_maximum.h"
#include "fault/checker/tree_answers.h"

namespace godwit::fault {
namespace {

using enum OperationKind;

// Each failed change can double the states, and no later answer need tell them apart.
constexpr std::size_t kMaxExactStateCount = 64;

// A last close reports a failed unlink. The name stays delete-pending while its node repeats that.
constexpr Duration kUnlinkRetryTimeout = 15s;

bool IsObservation(const Operation& operation) {
  return operation.kind == kStat || operation.kind == kList;
}

// A request that is not answered with its result may have taken effect or not.
bool HasKnownOutcome(const Operation& operation) {
  return operation.IsSuccessful() || operation.IsRefused();
}

// Whether another client's handle, and so no state of the tree, can cause `status`.
bool IsHandleConflict(Status status) {
  return status == Status::kSharingViolation || status == Status::kAccessDenied;
}

// A rename's or link's own handle keeps its target open if that is another link of the same file.
bool IsTargetOwnFile(const Operation& operation, const TreeState& state) {
  const TreeArguments& names = operation.tree;
  return names.new_entry != names.entry &&
         state[names.new_entry].identity == state[names.entry].identity;
}

// Whether the outcome of `change` can depend on the name `entry`.
bool DependsOnEntry(const Operation& change, EntryIndex entry) {
  const auto is_related = [entry](EntryIndex name) {
    return name == entry || (name != kRootEntry && GetParentEntry(name) == entry) ||
           name == GetParentEntry(entry);
  };
  const bool has_new_name = change.kind == kRename || change.kind == kLink;
  return change.kind != kClose &&
         (is_related(change.tree.entry) || (has_new_name && is_related(change.tree.new_entry)));
}

// Adds the states that follow from the last close of each deleted name before `change`. The names
// that it does not depend on stay undecided, or n of them would need 3^n states.
void AddRemovals(const Operation& change, std::vector<TreeState>& states) {
  const Time time = change.send_time;
  for (EntryIndex entry = 0; entry < kRootEntry; ++entry) {
    if (!DependsOnEntry(change, entry)) continue;
    for (std::size_t index = 0, count = states.size(); index < count; ++index) {
      const std::optional<Time> deadline = states[index][entry].removal_deadline;
      if (!deadline) continue;
      const TreeState state = states[index];
      if (time < deadline) states.push_back(state);
      // A deletion that was not acknowledged may have left the name in place.
      if (deadline == kNever) states.emplace_back(state)[entry].removal_deadline.reset();
      states[index][entry] = {};
    }
  }
}

// Adds `state` without the deleted names that must be gone at `time`, and without all of them.
// These two suffice for an observation, whose names are checked one by one.
void AddExtremeRemovals(Time time, TreeState state, std::vector<TreeState>& states) {
  for (const Time removal_time : {time, kNever}) {
    for (EntryState& entry : state) {
      if (entry.removal_deadline && entry.removal_deadline <= removal_time) entry = {};
    }
    if (states.empty() || states.back() != state) states.push_back(state);
  }
}

class TreeChecker {
 public:
  TreeChecker(std::span<const Operation> operations, TreeFaults faults, Report& report)
      : operations_(operations), faults_(faults), report_(report) {}

  void IndexHandles(std::span<const OperationIndex> indices) {
    for (const OperationIndex index : indices) {
      const Operation& operation = operations_[index];
      // An SMB client opens what it observes.
      const bool is_smb_observation =
          IsObservation(operation) && operation.protocol == Protocol::kSmb;
      const bool is_answered =
          operation.status != Status::kSessionLost && operation.status != Status::kPending;
      const Handle ended{is_answered ? operation.receive_time : faults_.get_release_time(operation),
                         HasKnownOutcome(operation) || operation.status == Status::kRetry,
                         operation.HasStorageError()};
      if (operation.kind == kClose) {
        handles_[operation.open_index] = ended;
      } else if (operation.kind == kOpen && operation.IsSuccessful()) {
        handles_[index] = {faults_.get_release_time(operation), false};
      } else if (operation.kind == kOpen || is_smb_observation) {
        handles_[index] = ended;
      }
    }
    for (const auto& [index, handle] : handles_) {
      all_handles_.AddEntry(operations_[index].send_time, handle.end_time, index);
      if (operations_[index].kind == kOpen)
        changing_handles_.AddEntry(operations_[index].send_time, handle.end_time, index);
      const EntryIndex entry = operations_[index].tree.entry;
      if (entry != kRootEntry) {
        handles_by_parent_.at(GetParentEntry(entry))
            .AddEntry(operations_[index].send_time, handle.end_time, index);
      }
    }
    for (PrefixMaximum<Time>& handles : handles_by_parent_) handles.BuildIndex();
    all_handles_.BuildIndex();
    changing_handles_.BuildIndex();
  }

  // Returns false at the first answer that no state explains, because later states are undefined.
  bool CheckChanges(std::vector<OperationIndex> indices) {
    std::ranges::sort(indices, {}, [this](OperationIndex index) {
      return std::pair(operations_[index].send_time, index);
    });
    std::map<OperationIndex, Time> answer_times;  // The latest so far, by session.
    for (const OperationIndex index : indices) {
      const Operation& operation = operations_[index];
      std::vector<TreeState> states = FindNextStates(index);
      if (states.empty()) return false;
      if (states != steps_.back().states) steps_.push_back({index, std::move(states)});
      // Pipelined requests can take effect in any order, so a step needs the earlier answers too.
      Time& answer_time = answer_times[operation.connect_index];
      answer_time = std::max(answer_time, operation.receive_time);
      if (HasKnownOutcome(operation)) completed_steps_.AddEntry(answer_time, steps_.size(), index);
      step_counts_[index] = steps_.size();
      if (operation.kind == kRename) {
        last_rename_time_ = HasKnownOutcome(operation) ? operation.receive_time : kNever;
      }
    }
    completed_steps_.BuildIndex();
    return true;
  }

  void CheckObservation(OperationIndex index) {
    const Operation& operation = operations_[index];
    if (!HasKnownOutcome(operation)) return;
    const auto witness = completed_steps_.FindGreater(operation.send_time, 0, index);
    const std::size_t first_step = witness ? step_counts_.at(*witness) - 1 : 0;
    std::vector<TreeState> states;
    for (const Step& step : std::span(steps_).subspan(first_step)) {
      if (!states.empty() && operations_[step.index].send_time > operation.receive_time) break;
      for (const TreeState& state : step.states)
        AddExtremeRemovals(operation.send_time, state, states);
    }
    if (const char* rule = CheckStatOrListing(operation, states)) {
      report_.AddViolation(rule, operation, GetLastChange(first_step));
    }
  }

 private:
  struct Handle {
    Time end_time;                   // The latest possible.
    bool is_closed;                  // Its close succeeded.
    bool has_storage_error = false;  // In its close.
  };

  // The states in which the tree can be from the transmission of a change until the next step.
  struct Step {
    OperationIndex index = kNoOperation;
    std::vector<TreeState> states;
  };

  const Operation* GetLastChange(std::size_t step) const {
    return step == 0 ? nullptr : &operations_[steps_[step].index];
  }

  TreeChange DescribeChange(OperationIndex index) const {
    const Operation& operation = operations_[index];
    const Handle& handle = handles_.at(operation.kind == kOpen ? index : operation.open_index);
    TreeChange change{operation, index, handle.is_closed, kNever};
    if (operation.kind != kDelete || !operation.IsSuccessful()) return change;
    const auto last = all_handles_.FindGreater(handle.end_time, Time::min(), kNoOperation);
    change.removal_deadline = handles_.at(*last).end_time;
    if (handle.has_storage_error || handles_.at(*last).has_storage_error) {
      const Time close_time = change.removal_deadline;
      const Duration delay = faults_.get_unlink_deadline(operation, close_time) - close_time;
      change.removal_deadline += std::clamp(delay, Duration::zero(), kUnlinkRetryTimeout);
    }
    return change;
  }

  // Whether another handle can have caused the refusal of the change `index` in `state`.
  bool MayConflictWithHandle(OperationIndex index, const TreeState& state) const {
    const Operation& operation = operations_[index];
    const TreeArguments& names = operation.tree;
    const auto has_other_handle = [&](const PrefixMaximum<Time>& handles) {
      const OperationIndex own = operation.kind == kOpen ? index : operation.open_index;
      return handles.FindGreater(operation.receive_time, operation.send_time, own).has_value();
    };
    if (operation.status == Status::kSharingViolation) {
      return operation.kind == kOpen && state[names.entry].IsPresent() &&
             has_other_handle(changing_handles_);
    }
    if (operation.kind != kRename && operation.kind != kLink) return false;
    if (IsDirectoryEntry(names.entry)) {
      // An earlier rename can have moved a handle into the directory.
      return has_other_handle(handles_by_parent_.at(names.entry)) ||
             all_handles_.FindGreater(std::min(last_rename_time_, operation.send_time),
                                      operation.send_time, operation.open_index);
    }
    if (!names.can_replace || !state[names.new_entry].IsPresent()) return false;
    // Only a rename can replace an open file, and only if its handles share deletion.
    return IsTargetOwnFile(operation, state) ||
           has_other_handle(operation.kind == kLink ? all_handles_ : changing_handles_);
  }

  // Reports a violation and returns no state if none explains the answer.
  std::vector<TreeState> FindNextStates(OperationIndex index) {
    const Operation& operation = operations_[index];
    std::vector<TreeState> states = steps_.back().states;
    if (operation.status == Status::kRetry) return states;
    AddRemovals(operation, states);
    const TreeChange change = DescribeChange(index);
    const bool is_conflict = IsHandleConflict(operation.status);
    const char* rule = is_conflict ? "refusal_without_cause" : "stale_name";
    std::set<TreeState> next_states;
    for (TreeState& state : states) {
      if (!HasKnownOutcome(operation) || (is_conflict && MayConflictWithHandle(index, state))) {
        next_states.insert(state);
      }
      const Status expected = ApplyChange(change, state);
      if (HasKnownOutcome(operation) && operation.status != expected &&
          (expected != Status::kDeletePending || !operation.IsRefused())) {
        continue;
      }
      if (const char* broken_rule =
              CheckHandleResult(operation, state[operation.tree.entry].file)) {
        rule = broken_rule;
      } else {
        next_states.insert(state);
      }
    }
    if (next_states.empty())
      report_.AddViolation(rule, operation, GetLastChange(steps_.size() - 1));
    if (next_states.size() > kMaxExactStateCount) return MergeStates(next_states);
    return {next_states.begin(), next_states.end()};
  }

  std::span<const Operation> operations_;
  TreeFaults faults_;
  Report& report_;
  std::map<OperationIndex, Handle> handles_;  // By the operation that opened it.
  PrefixMaximum<Time> all_handles_;
  PrefixMaximum<Time> changing_handles_;  // Without those of observations, which share all access.
  std::array<PrefixMaximum<Time>, kRootEntry + 1> handles_by_parent_;  // At their open.
  Time last_rename_time_ = Time::min();  // By which the changes so far have moved any name.
  std::vector<Step> steps_{{.states = {CreateEmptyTree()}}};
  std::map<OperationIndex, std::size_t> step_counts_;  // After each change.
  PrefixMaximum<std::size_t> completed_steps_;
};

}  // namespace

void CheckTree(std::span<const Operation> operations, std::span<const OperationIndex> indices,
               TreeFaults faults, Report& report) {
  std::vector<OperationIndex> changes;
  std::vector<OperationIndex> observations;
  for (const OperationIndex index : indices) {
    (IsObservation(operations[index]) ? observations : changes).push_back(index);
  }
  TreeChecker checker(operations, faults, report);
  checker.IndexHandles(indices);
  if (!checker.CheckChanges(std::move(changes))) return;
  for (const OperationIndex index : observations) checker.CheckObservation(index);
}

}  // namespace godwit::fault
