#pragma once

#include <filesystem>
#include <map>
#include <span>
#include <string>
#include <vector>

#include "fault/history/operation.h"
#include "platform/runtime/unique_descriptor.h"

namespace godwit::fault {

class HistoryWriter {
 public:
  virtual ~HistoryWriter() = default;

  // Precedes the transmission of the request.
  virtual OperationIndex AppendOperation(Operation operation) = 0;
  // The reference stays valid.
  virtual Operation& GetOperation(OperationIndex index) = 0;
};

// Writes one process's operations to a shared mapping of a file, so that they survive its SIGKILL.
// The file is an array of Operation, for a checker of the same build.
class HistoryFileWriter final : public HistoryWriter {
 public:
  // Aborts if `path` exists or cannot be created.
  explicit HistoryFileWriter(const std::filesystem::path& path);
  HistoryFileWriter(const HistoryFileWriter&) = delete;
  HistoryFileWriter& operator=(const HistoryFileWriter&) = delete;
  ~HistoryFileWriter() override;

  OperationIndex AppendOperation(Operation operation) override;
  Operation& GetOperation(OperationIndex index) override { return operations_[index]; }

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
