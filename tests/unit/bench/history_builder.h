#pragma once

#include <deque>
#include <string>
#include <vector>

#include "bench/checker/checker.h"

namespace godwit::bench {

// Builds a history in which each operation is sent after the previous one has ended, unless the
// test delays an answer. Each handle has its own session.
class HistoryBuilder : public DataSet {
 public:
  static constexpr PathId kFile = 0;
  static constexpr PathId kOtherFile = 1;
  static constexpr PathId kAbsentPath = 2;
  static constexpr PathId kUnknownPath = 3;
  static constexpr std::uint64_t kFileSize = 100;
  static constexpr std::uint8_t kInitialByte = 7;

  PathId GetPathCount() const override { return kUnknownPath + 1; }
  std::string GetPath(PathId id) const override { return std::to_string(id); }
  PathState GetInitialState(PathId id) const override {
    if (id < kAbsentPath) return {PathType::kFile, kFileSize, kInitialByte};
    return {id == kAbsentPath ? PathType::kAbsent : PathType::kUnknown};
  }

  Operation& Open(OpenMode mode = {kReadWriteAccess, kAllAccess}, PathId path = kFile) {
    Operation& open = AddPathOperation(OperationKind::kOpen, path);
    open.mode = mode;
    return open;
  }

  Operation& Create(PathId path) {
    Operation& open = Open({kReadWriteAccess, 0, Disposition::kCreate}, path);
    open.was_created = true;
    return open;
  }

  Operation& Stat(PathId path) { return AddPathOperation(OperationKind::kStat, path); }
  Operation& Delete(PathId path) { return AddPathOperation(OperationKind::kDelete, path); }

  Operation& Rename(PathId path, PathId new_path) {
    Operation& rename = AddPathOperation(OperationKind::kRename, path);
    rename.new_path = new_path;
    return rename;
  }

  Operation& Close(const Operation& open) { return AddOperation(OperationKind::kClose, open, {}); }

  Operation& Lock(const Operation& open, bool is_exclusive = true, Range range = {0, 10}) {
    Operation& lock = AddOperation(OperationKind::kLock, open, range);
    lock.is_exclusive = is_exclusive;
    return lock;
  }

  // The test ends the wait with DelayAnswer.
  Operation& QueueLock(const Operation& open) {
    Operation& lock = Lock(open);
    lock.was_queued = true;
    lock.timeout_ms = 1000;
    return lock;
  }

  Operation& Unlock(const Operation& open, Range range = {0, 10}) {
    return AddOperation(OperationKind::kUnlock, open, range);
  }

  Operation& Read(const Operation& open, std::uint8_t value = kInitialByte, Range range = {0, 10}) {
    Operation& read = AddOperation(OperationKind::kRead, open, range);
    read.fill_byte = value;
    read.byte_count = static_cast<std::uint32_t>(range.length);
    return read;
  }

  Operation& Write(const Operation& open, std::uint8_t value, Range range = {0, 10}) {
    Operation& write = Read(open, value, range);
    write.kind = OperationKind::kWrite;
    return write;
  }

  // Makes `operation` end now, and thus concurrent with all that were added after it.
  void DelayAnswer(Operation& operation) { operation.end_time = now_ += 1ms; }

  void AdvanceTime(Duration duration) { now_ += duration; }

  std::vector<ViolationKind> FindViolations() const {
    const std::vector<Operation> history(operations_.begin(), operations_.end());
    std::vector<ViolationKind> kinds;
    for (const Violation& violation : CheckHistory(history, *this).violations) {
      kinds.push_back(violation.kind);
    }
    return kinds;
  }

 private:
  Operation& AddPathOperation(OperationKind kind, PathId path) {
    const auto index = static_cast<OperationIndex>(operations_.size());
    return AddOperation(kind, {.session = index, .handle = index, .path = path}, {});
  }

  Operation& AddOperation(OperationKind kind, const Operation& open, Range range) {
    const Timestamp send_time = now_ += 1ms;
    now_ += 1ms;
    return operations_.emplace_back(Operation{.send_time = send_time,
                                              .answer_time = now_,
                                              .end_time = now_,
                                              .range = range,
                                              .session = open.session,
                                              .handle = open.handle,
                                              .path = open.path,
                                              .kind = kind});
  }

  std::deque<Operation> operations_;
  Timestamp now_;
};

}  // namespace godwit::bench
