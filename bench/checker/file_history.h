#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "bench/checker/checker.h"

namespace godwit::bench {

// Identifies a file across renames. A file that exists initially has the ID of its path.
using FileId = std::uint32_t;

// Relates an operation to a file.
struct FileEvent {
  FileId file = 0;
  OperationIndex operation = 0;
  // The operation may have concerned another file: it can explain a refusal but proves nothing.
  bool is_ambiguous = false;
  // The answer is right only if the file was open, as when its deletion is pending.
  bool requires_open_handle = false;
};

struct FileHistory {
  std::span<const Operation> operations;  // Of all files.
  std::span<const FileEvent> events;      // Of this file, ordered by operation.
  // By session: the send time of its last successful request, until which it certainly existed.
  std::span<const Timestamp> session_end_times;
  PathState initial_state;
};

// Checks the answers about the existence of names, and returns the events of all files.
std::vector<FileEvent> CheckNames(std::span<const Operation> history, const DataSet& data_set,
                                  CheckResult& result);

// Checks share modes, byte-range locks, the order of waiters and the causes of refusals.
void CheckLocks(const FileHistory& file, std::vector<Violation>& violations);

// Checks the content and length of what reads returned.
void CheckData(const FileHistory& file, std::vector<Violation>& violations);

}  // namespace godwit::bench
