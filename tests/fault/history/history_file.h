#pragma once

#include <filesystem>
#include <map>
#include <span>
#include <string>
#include <vector>

#include "fault/history/operation.h"
#include "platform/runtime/unique_descriptor.h"

namespace godwit::fault {

// Writes one process's operations to a shared mapping of a file, so that they survive its SIGKILL.
// The file is an array of Operation, for a checker of the same build.
class HistoryWriter {
 public:
  // Aborts if `path` exists or cannot be created.
  explicit HistoryWriter(const std::filesystem::path& path);
  HistoryWriter(const HistoryWriter&) = delete;
  HistoryWriter& operator=(const HistoryWriter&) = delete;
  ~HistoryWriter();

  // Precedes the transmission of the request.
  OperationIndex AppendOperation(Operation operation);
  // The reference stays valid.
  Operation& GetOperation(OperationIndex index) { return operations_[index]; }

 private:
  platform::UniqueDescriptor file_;
  Operation* operations_;
  OperationIndex count_ = 0;
};

// The operations of all processes. Those of one session are in the order of their transmission.
struct History {
  const std::string& GetProcessName(OperationIndex index) const {
    return std::prev(process_names.upper_bound(index))->second;
  }

  std::vector<Operation> operations;
  // By the index of each process's first operation: its file's name without the extension.
  std::map<OperationIndex, std::string> process_names;
};

Result<History, std::string> ReadHistory(std::span<const std::filesystem::path> paths);

}  // namespace godwit::fault
