#include <algorithm>

#include <boost/container/flat_set.hpp>
#include <boost/container/small_vector.hpp>
#include <boost/unordered/unordered_flat_map.hpp>

#include "bench/checker/file_history.h"
#include "bench/checker/register.h"

namespace godwit::bench {
namespace {

using FileSet = boost::container::small_flat_set<FileId, 2>;

// What an operation made of a name.
struct Binding {
  enum class Kind : std::uint8_t { kLinked, kRenamedAway, kDeleted };

  Kind kind{};
  OperationIndex operation = 0;
  FileSet files;  // The candidates for the file that was linked or deleted.
};

// The states in which an operation may have found a name.
struct Lookup {
  FileSet files;
  FileSet deleted_files;  // Their name remains for as long as they are open.
  bool is_possibly_absent = false;
  bool is_initial_state = true;  // No other operation can have changed the name.
};

// As when only the letter case changes.
bool IsRenameToSameName(const Operation& operation) {
  return operation.kind == OperationKind::kRename && operation.path == operation.new_path;
}

class NameChecker {
 public:
  NameChecker(std::span<const Operation> history, const DataSet& data_set, CheckResult& result)
      : history_(history), data_set_(data_set), result_(result) {
    for (PathId path = 0; path < data_set.GetPathCount(); ++path) {
      const PathState state = data_set.GetInitialState(path);
      initial_types_.push_back(state.type);
      is_excluded_.push_back(state.has_changing_ancestor);
    }
  }

  std::vector<FileEvent> Run() && {
    CollectBindings();
    for (const auto& [path, assignments] : assignments_) {
      registers_.emplace(path, Register(assignments));
      if (HasRenameRace(assignments)) is_excluded_[path] = true;
    }
    while (PropagateThroughBindings()) {
    }
    for (const auto& [path, assignments] : assignments_) {
      if (!is_excluded_[path]) CheckCreationCount(assignments);
    }
    for (OperationIndex index = 0; index < history_.size(); ++index) CheckOperation(index);
    return std::move(events_);
  }

 private:
  static constexpr std::uint32_t kInitialBinding = UINT32_MAX;

  void CollectBindings() {
    FileId next_file = data_set_.GetPathCount();
    for (OperationIndex index = 0; index < history_.size(); ++index) {
      const Operation& operation = history_[index];
      if (operation.kind == OperationKind::kOpen) {
        const bool can_create = operation.mode.disposition != Disposition::kOpen;
        if (operation.was_created || (can_create && operation.IsError())) {
          AddBinding(operation.path, {Binding::Kind::kLinked, index, {next_file++}});
        }
      } else if (operation.kind == OperationKind::kDelete && operation.IsPossiblyApplied()) {
        AddBinding(operation.path, {Binding::Kind::kDeleted, index});
      } else if (operation.kind == OperationKind::kRename && operation.IsPossiblyApplied()) {
        if (!IsRenameToSameName(operation)) {
          AddBinding(operation.path, {Binding::Kind::kRenamedAway, index});
        }
        AddBinding(operation.new_path, {Binding::Kind::kLinked, index});
      }
    }
    std::ranges::sort(dependent_bindings_, {}, [&](std::uint32_t binding) {
      return history_[bindings_[binding].operation].end_time;
    });
  }

  void AddBinding(PathId path, Binding binding) {
    const Operation& operation = history_[binding.operation];
    const auto binding_index = static_cast<std::uint32_t>(bindings_.size());
    bindings_.push_back(std::move(binding));
    if (operation.kind != OperationKind::kOpen) dependent_bindings_.push_back(binding_index);
    std::vector<Assignment>& assignments = assignments_[path];
    if (assignments.empty()) assignments.push_back({.value = kInitialBinding});
    assignments.push_back(MakeAssignment(operation, binding_index));
  }

  // A rename or delete opens its source first. If another rename then moves that file, the
  // operation applies to a name that the history does not show.
  bool HasRenameRace(std::vector<Assignment> assignments) const {
    std::ranges::sort(assignments, {}, [](const auto& entry) { return entry.interval.start; });
    Timestamp removal_end = Timestamp::min();
    Timestamp rename_end = Timestamp::min();
    for (const Assignment& assignment : std::span(assignments).subspan(1)) {
      const Binding& binding = bindings_[assignment.value];
      const bool is_rename = binding.kind == Binding::Kind::kRenamedAway ||
                             IsRenameToSameName(history_[binding.operation]);
      if (!is_rename && binding.kind != Binding::Kind::kDeleted) continue;
      if (assignment.interval.start < (is_rename ? removal_end : rename_end)) return true;
      removal_end = std::max(removal_end, assignment.interval.end);
      if (is_rename) rename_end = std::max(rename_end, assignment.interval.end);
    }
    return false;
  }

  // Passes files and exclusions on through renames and deletes. Returns true if anything changed.
  bool PropagateThroughBindings() {
    bool has_changed = false;
    for (const std::uint32_t binding_index : dependent_bindings_) {
      Binding& binding = bindings_[binding_index];
      const Operation& operation = history_[binding.operation];
      if (operation.kind == OperationKind::kRename &&
          is_excluded_[operation.path] != is_excluded_[operation.new_path]) {
        is_excluded_[operation.path] = is_excluded_[operation.new_path] = has_changed = true;
      }
      if (is_excluded_[operation.path]) continue;
      for (const FileId file : LookUpName(operation.path, binding.operation).files) {
        has_changed |= binding.files.insert(file).second;
      }
    }
    return has_changed;
  }

  // Concurrent creations each find the name possibly absent, but only one can succeed per removal.
  void CheckCreationCount(const std::vector<Assignment>& assignments) {
    std::vector<std::pair<Timestamp, OperationIndex>> creation_ends;
    std::vector<Timestamp> removal_starts = {Timestamp::min()};
    for (const Assignment& assignment : std::span(assignments).subspan(1)) {
      const Binding& binding = bindings_[assignment.value];
      const Operation& operation = history_[binding.operation];
      if (binding.kind != Binding::Kind::kLinked) {
        removal_starts.push_back(assignment.interval.start);
      } else if (assignment.is_certain && !operation.is_replacing &&
                 !IsRenameToSameName(operation)) {
        creation_ends.emplace_back(assignment.interval.end, binding.operation);
      }
    }
    std::ranges::sort(creation_ends);
    std::ranges::sort(removal_starts);
    auto removal_start = removal_starts.begin();
    for (const auto& [end_time, index] : creation_ends) {
      if (removal_start != removal_starts.end() && *removal_start <= end_time) {
        ++removal_start;
      } else {
        result_.violations.push_back({ViolationKind::kExistingNameNotFound, index});
      }
    }
  }

  Lookup LookUpName(PathId path, OperationIndex index) const {
    Lookup lookup;
    const auto add_binding = [&](std::uint32_t binding_index) {
      if (binding_index == kInitialBinding) {
        const PathType type = initial_types_[path];
        if (type != PathType::kAbsent) lookup.files.insert(path);
        lookup.is_possibly_absent |= type == PathType::kAbsent || type == PathType::kUnknown;
      } else if (const Binding& binding = bindings_[binding_index]; binding.operation != index) {
        lookup.is_initial_state = false;
        lookup.is_possibly_absent |= binding.kind != Binding::Kind::kLinked;
        if (binding.kind != Binding::Kind::kRenamedAway) {
          (binding.kind == Binding::Kind::kLinked ? lookup.files : lookup.deleted_files)
              .insert(binding.files.begin(), binding.files.end());
        }
      }
      return false;
    };
    if (const auto entry = registers_.find(path); entry != registers_.end()) {
      // An unanswered request may take effect at any later time, as its assignments do.
      entry->second.FindValue(MakeAssignment(history_[index], 0).interval, add_binding);
    } else {
      add_binding(kInitialBinding);
    }
    return lookup;
  }

  void CheckOperation(OperationIndex index) {
    const Operation& operation = history_[index];
    switch (operation.kind) {
      case OperationKind::kOpen:
        handle_files_.emplace(index, CheckPathOperation(index));
        break;
      case OperationKind::kStat:
      case OperationKind::kList:
      case OperationKind::kDelete:
      case OperationKind::kRename:
        CheckPathOperation(index);
        break;
      case OperationKind::kLock:
      case OperationKind::kUnlock:
      case OperationKind::kRead:
      case OperationKind::kReadExtent:
      case OperationKind::kWrite:
      case OperationKind::kClose:
        if (is_excluded_[history_[operation.handle].path]) ++result_.unchecked_count;
        AddEvents(handle_files_.at(operation.handle), index);
        if (operation.kind == OperationKind::kClose) handle_files_.erase(operation.handle);
        break;
      default:
        break;
    }
  }

  // Returns the files that the operation may have found at its path.
  FileSet CheckPathOperation(OperationIndex index) {
    const Operation& operation = history_[index];
    if (is_excluded_[operation.path] ||
        (operation.kind == OperationKind::kRename && is_excluded_[operation.new_path])) {
      ++result_.unchecked_count;
      // A refused rename of a checked path still opens its source.
      if (!is_excluded_[operation.path]) AddPossibleEvents(operation.path, index);
      return {};
    }
    Lookup lookup = LookUpName(operation.path, index);
    if (operation.kind == OperationKind::kRename && CheckRenameTarget(index, lookup)) {
      AddPossibleEvents(operation.path, index);
    } else if (operation.IsError()) {
      AddPossibleEvents(operation.path, index);
      if (const Binding* creation = FindCreation(index)) AddEvents(creation->files, index);
    } else if (operation.was_created) {
      ExpectAbsent(operation.path, index, lookup);
      lookup.files = FindCreation(index)->files;
      AddEvents(lookup.files, index);
    } else if (operation.status == Status::kObjectNameNotFound ||
               operation.status == Status::kObjectPathNotFound) {
      ExpectAbsent(operation.path, index, lookup);
      AddPossibleEvents(operation.path, index);
    } else {
      ExpectPresent(operation.path, index, lookup);
    }
    return lookup.files;
  }

  // Returns true if the target, rather than the source, accounts for the answer.
  bool CheckRenameTarget(OperationIndex index, const Lookup& source) {
    const Operation& operation = history_[index];
    const Lookup target = LookUpName(operation.new_path, index);
    switch (operation.status) {
      case Status::kSuccess:
        if (!operation.is_replacing && operation.path != operation.new_path) {
          ExpectAbsent(operation.new_path, index, target);
        }
        // Replacing the target excludes other opens of it for a moment.
        if (operation.is_replacing) AddPossibleEvents(operation.new_path, index);
        return false;
      case Status::kObjectPathNotFound:
        return data_set_.GetInitialState(operation.new_path).type == PathType::kUnknown;
      case Status::kSharingViolation:
        return data_set_.GetInitialState(operation.new_path).has_opened_parent;
      case Status::kAccessDenied:
      case Status::kDeletePending:
        if (source.deleted_files.empty()) ExpectPresent(operation.new_path, index, target);
        return true;
      case Status::kObjectNameCollision:
        ExpectPresent(operation.new_path, index, target);
        return true;
      default:
        return false;
    }
  }

  void ExpectAbsent(PathId path, OperationIndex index, const Lookup& lookup) {
    if (!lookup.is_possibly_absent) {
      result_.violations.push_back({ViolationKind::kExistingNameNotFound, index});
    }
    LearnInitialType(path, lookup, PathType::kAbsent);
  }

  void ExpectPresent(PathId path, OperationIndex index, const Lookup& lookup) {
    const Operation& operation = history_[index];
    const bool is_delete_pending = operation.status == Status::kDeletePending;
    FileSet files = is_delete_pending ? FileSet{} : lookup.files;
    const bool requires_open_handle = files.empty() || operation.status == Status::kAccessDenied;
    if (!operation.IsSuccess() || operation.kind == OperationKind::kStat) {
      files.insert(lookup.deleted_files.begin(), lookup.deleted_files.end());
    }
    if (files.empty()) {
      result_.violations.push_back({is_delete_pending ? ViolationKind::kRefusalWithoutCause
                                                      : ViolationKind::kAbsentNameFound,
                                    index});
    }
    AddEvents(files, index, requires_open_handle);
    LearnInitialType(path, lookup, PathType::kFile);
  }

  // The first answer about an unknown path is taken as true, and binds the others.
  void LearnInitialType(PathId path, const Lookup& lookup, PathType type) {
    if (lookup.is_initial_state && initial_types_[path] == PathType::kUnknown) {
      initial_types_[path] = type;
    }
  }

  const Binding* FindCreation(OperationIndex index) const {
    if (history_[index].kind != OperationKind::kOpen) return nullptr;
    const auto binding = std::ranges::lower_bound(bindings_, index, {}, &Binding::operation);
    return binding != bindings_.end() && binding->operation == index ? &*binding : nullptr;
  }

  void AddEvents(const FileSet& files, OperationIndex index, bool requires_open_handle = false) {
    const bool is_ambiguous = files.size() > 1;
    if (is_ambiguous) ++result_.unchecked_count;
    for (FileId file : files) events_.push_back({file, index, is_ambiguous, requires_open_handle});
  }

  // Records that the operation may have had a file at `path` open while it ran.
  void AddPossibleEvents(PathId path, OperationIndex index) {
    for (const FileId file : LookUpName(path, index).files) {
      events_.push_back({.file = file, .operation = index, .is_ambiguous = true});
    }
  }

  std::span<const Operation> history_;
  const DataSet& data_set_;
  CheckResult& result_;
  std::vector<PathType> initial_types_;
  std::vector<bool> is_excluded_;                  // By path: its history cannot be determined.
  std::vector<Binding> bindings_;                  // Ordered by operation.
  std::vector<std::uint32_t> dependent_bindings_;  // Of renames and deletes, ordered by time.
  // By changed path. The values index bindings_, except for the first, which is kInitialBinding.
  boost::unordered_flat_map<PathId, std::vector<Assignment>> assignments_;
  boost::unordered_flat_map<PathId, Register> registers_;
  boost::unordered_flat_map<OperationIndex, FileSet> handle_files_;
  std::vector<FileEvent> events_;
};

}  // namespace

std::vector<FileEvent> CheckNames(std::span<const Operation> history, const DataSet& data_set,
                                  CheckResult& result) {
  return NameChecker(history, data_set, result).Run();
}

}  // namespace godwit::bench
