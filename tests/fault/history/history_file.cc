#include "fault/history/history_file.h"

#include <atomic>
#include <fstream>

#include <fcntl.h>
#include <sys/mman.h>

#include "base/check.h"
#include "platform/runtime/system_error.h"

namespace godwit::fault {
namespace {

constexpr OperationIndex kMaxOperationCount = 1 << 27;
constexpr OperationIndex kGrowthCount = 1024;
constexpr std::size_t kMappingSize = kMaxOperationCount * sizeof(Operation);

// Converts the operation's references from indices in its file to indices in the history.
bool RebaseReferences(Operation& operation, OperationIndex first_index, OperationIndex own_index) {
  if (operation.kind == OperationKind::kConnect) operation.connect_index = own_index - first_index;
  for (OperationIndex* reference : {&operation.connect_index, &operation.open_index,
                                    &operation.lock_index, &operation.target_index}) {
    if (*reference == kNoOperation) continue;
    if (*reference > own_index - first_index) return false;
    *reference += first_index;
  }
  return true;
}

}  // namespace

HistoryFileWriter::HistoryFileWriter(const std::filesystem::path& path)
    : file_(open(path.c_str(), O_RDWR | O_CREAT | O_EXCL | O_CLOEXEC, 0644)) {
  GODWIT_CHECK(file_.IsOpen(), "cannot create {:?}: {}", path.string(), platform::DescribeErrno());
  void* mapping = mmap(nullptr, kMappingSize, PROT_READ | PROT_WRITE, MAP_SHARED, *file_, 0);
  GODWIT_CHECK(mapping != MAP_FAILED, "mmap failed: {}", platform::DescribeErrno());
  operations_ = static_cast<Operation*>(mapping);
}

HistoryFileWriter::~HistoryFileWriter() { munmap(operations_, kMappingSize); }

OperationIndex HistoryFileWriter::AppendOperation(Operation operation) {
  if (count_ % kGrowthCount == 0) {
    GODWIT_CHECK(count_ < kMaxOperationCount &&
                     ftruncate(*file_, (count_ + kGrowthCount) * sizeof(Operation)) == 0,
                 "cannot extend the history beyond operation_count={}", count_);
  }
  // The kind is stored last, so a kill never leaves a partial operation.
  const OperationKind kind = std::exchange(operation.kind, OperationKind::kNone);
  operations_[count_] = operation;
  std::atomic_signal_fence(std::memory_order_seq_cst);
  operations_[count_].kind = kind;
  return count_++;
}

Result<History, std::string> ReadHistory(std::span<const std::filesystem::path> paths) {
  History history;
  std::uintmax_t total_size = 0;
  for (const auto& path : paths) total_size += file_size(path);
  history.operations.reserve(total_size / sizeof(Operation));

  for (const auto& path : paths) {
    const auto error = Fail(fmt::format("{:?} is not a readable history file", path.string()));
    std::ifstream file(path, std::ios::binary);
    if (!file || file_size(path) % sizeof(Operation) != 0) return error;
    const auto first_index = static_cast<OperationIndex>(history.operations.size());
    history.process_names[first_index] = path.stem();
    Operation operation;
    for (OperationIndex index = first_index;
         file.read(reinterpret_cast<char*>(&operation), sizeof(operation)) &&
         operation.kind != OperationKind::kNone;
         ++index) {
      if (!RebaseReferences(operation, first_index, index)) return error;
      history.operations.push_back(operation);
    }
  }
  return history;
}

}  // namespace godwit::fault
