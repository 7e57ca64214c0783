// A file gets the name once, by a kReplace, and keeps it at least while a handle denies deletion.
// Its content identifies it, so no search for an order of the files is needed.

#include <algorithm>
#include <map>
#include <ranges>

#include "fault/checker/prefix_maximum.h"
#include "fault/checker/replaced_handles.h"
#include "fault/checker/rules.h"

namespace godwit::fault {
namespace {

struct Handle {
  OperationIndex index = kNoOperation;  // Its kOpen or kReplace.
  const Operation* read = nullptr;
  Time deletion_request_time = kNever;  // From then on it may have made the name delete-pending.
  const Operation* deletion = nullptr;  // The successful kDelete or kClose that did.
};

struct File {
  std::vector<const Handle*> handles;  // The first gave it the name.
  // It had the name at or before `first_seen_time`, and at or after `last_seen_time`.
  Time first_seen_time = kNever;
  Time last_seen_time = Time::min();
  OperationIndex last_seen_index = kNoOperation;
  Time last_open_time = Time::min();  // It had a handle at or after this time.
};

class ReplacementChecker {
 public:
  ReplacementChecker(const CheckContext& context, std::span<const OperationIndex> indices)
      : context_(context), operations_(context.history.operations), report_(context.report) {
    for (const OperationIndex index : indices) AddOperation(index);
    for (const auto& [index, handle] : handles_) IdentifyFile(handle);
    IndexFiles();
    IndexDeletions();
  }

  void CheckFiles() {
    for (const auto& [content, file] : files_) {
      if (file.first_seen_time == kNever) continue;
      if (const auto other = certain_files_.FindGreater(file.last_seen_time, file.first_seen_time,
                                                        file.last_seen_index)) {
        report_.AddViolation("replaced_file_used", operations_[file.last_seen_index],
                             &operations_[*other]);
      }
      std::vector<OperationIndex> open_indices;
      for (const Handle* handle : file.handles) {
        if (handle->deletion != nullptr) CheckDeletion(file, *handle->deletion);
        open_indices.push_back(handle->index);
      }
      CheckHandlesOfFile(context_, open_indices);
    }
  }

  void CheckRefusal(OperationIndex index) {
    const Operation& open = operations_[index];
    const auto overlaps = [&](const PrefixMaximum<Time>& intervals) {
      return intervals.FindGreater(open.receive_time, open.send_time, index).has_value();
    };
    if (open.status == Status::kDeletePending && !overlaps(possible_deletions_)) {
      report_.AddViolation("refusal_without_cause", open);
    }
    if (open.status == Status::kObjectNameNotFound && !overlaps(possible_absences_) &&
        open.send_time > GetReplacementTime(Time::min())) {
      report_.AddViolation("saved_data_lost", open);
    }
  }

 private:
  void AddOperation(OperationIndex index) {
    const Operation& operation = operations_[index];
    if (!operation.MayHaveEffect()) return;
    if (operation.kind == OperationKind::kReplace) {
      handles_[index] = {.index = index};
      return AddHandle(files_[operation.value], handles_[index]);
    }
    if (operation.kind == OperationKind::kOpen) {
      handles_[index] = {
          .index = index,
          .deletion_request_time = operation.is_delete_on_close ? GetEnd(index).earliest : kNever};
      return;
    }
    Handle& handle = handles_.at(operation.open_index);
    if (operation.kind == OperationKind::kDelete)
      handle.deletion_request_time = operation.send_time;
    if (!operation.IsSuccessful()) return;
    if (operation.kind == OperationKind::kRead) handle.read = &operation;
    if (operation.kind == OperationKind::kDelete) handle.deletion = &operation;
    if (operation.kind != OperationKind::kClose) return;
    if (operations_[handle.index].is_delete_on_close) handle.deletion = &operation;
  }

  void IdentifyFile(const Handle& handle) {
    if (operations_[handle.index].kind == OperationKind::kReplace) return;
    if (handle.read == nullptr) return;  // Its session ended before a read.
    const auto file = files_.find(handle.read->value);
    if (file == files_.end() ||
        GetReplacement(file->second).send_time > operations_[handle.index].receive_time) {
      return report_.AddViolation("value_never_written", *handle.read);
    }
    AddHandle(file->second, handle);
  }

  void AddHandle(File& file, const Handle& handle) {
    file.handles.push_back(&handle);
    const Operation& operation = operations_[handle.index];
    if (operation.IsSuccessful()) {
      file.first_seen_time = std::min(file.first_seen_time, operation.receive_time);
    }
    const Time open_time = std::max(operation.send_time, GetEnd(handle.index).earliest);
    file.last_open_time = std::max(file.last_open_time, open_time);
    const Time seen_time = CanLoseName(operation) ? operation.send_time : open_time;
    if (seen_time <= file.last_seen_time) return;
    file.last_seen_time = seen_time;
    file.last_seen_index = handle.index;
  }

  void IndexFiles() {
    for (const auto& [content, file] : files_) {
      certain_files_.AddEntry(file.first_seen_time, file.last_seen_time, file.last_seen_index);
      replacement_times_.emplace(GetReplacement(file).send_time, file.first_seen_time);
    }
    certain_files_.BuildIndex();
    Time minimum = kNever;
    for (auto& [send_time, time] : std::views::reverse(replacement_times_)) {
      minimum = time = std::min(minimum, time);
    }
  }

  void IndexDeletions() {
    for (const auto& [index, handle] : handles_) {
      if (handle.deletion_request_time == kNever) continue;
      const Operation& open = operations_[index];
      const Time end =
          GetReplacementTime(open.IsSuccessful() ? open.receive_time : GetEnd(index).latest);
      const auto file = handle.read != nullptr ? files_.find(handle.read->value) : files_.end();
      const Time last_open_time = file != files_.end() ? file->second.last_open_time : Time::min();
      possible_deletions_.AddEntry(handle.deletion_request_time, end, index);
      possible_absences_.AddEntry(std::max(handle.deletion_request_time, last_open_time), end,
                                  index);
    }
    possible_deletions_.BuildIndex();
    possible_absences_.BuildIndex();
  }

  void CheckDeletion(const File& file, const Operation& deletion) {
    for (const Handle* handle : file.handles) {
      const Operation& open = operations_[handle->index];
      if (open.send_time >= deletion.receive_time)
        report_.AddViolation("deleted_file_opened", open, &deletion);
    }
  }

  // Returns the time by which some kReplace that was sent after `time` had taken effect, or kNever.
  Time GetReplacementTime(Time time) const {
    const auto entry = replacement_times_.upper_bound(time);
    return entry == replacement_times_.end() ? kNever : entry->second;
  }

  const Operation& GetReplacement(const File& file) const {
    return operations_[file.handles.front()->index];
  }

  const EndBounds& GetEnd(OperationIndex index) const { return context_.end_bounds[index]; }

  const CheckContext& context_;
  const std::vector<Operation>& operations_;
  Report& report_;
  std::map<OperationIndex, Handle> handles_;
  std::map<Value, File> files_;             // By content.
  std::map<Time, Time> replacement_times_;  // See GetReplacementTime.
  PrefixMaximum<Time> certain_files_;
  PrefixMaximum<Time> possible_deletions_;
  PrefixMaximum<Time> possible_absences_;
};

}  // namespace

void CheckReplacements(const CheckContext& context, std::span<const OperationIndex> indices) {
  ReplacementChecker checker(context, indices);
  checker.CheckFiles();
  for (const OperationIndex index : indices) checker.CheckRefusal(index);
}

}  // namespace godwit::fault
