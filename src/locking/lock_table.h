#pragma once

#include <memory>
#include <vector>

#include <absl/functional/function_ref.h>

#include "locking/open_table.h"
#include "locking/range_table.h"

namespace godwit::locking {

// All or part of a LockTable, as plain data.
struct TableContents {
  std::vector<OpenEntry> opens;
  std::vector<LinkState> links;
  std::vector<RangeEntry> ranges;
  std::vector<RangeRequest> waiters;  // In queue order.
  // The request that made a link delete-pending, or zero. Its origin has one of the opens.
  EntryId deletion_request{};

  friend bool operator==(const TableContents&, const TableContents&) = default;
};

// The lock state of one file.
class LockTable {
 public:
  OpenTable& GetOpens() { return opens_; }
  const OpenTable& GetOpens() const { return opens_; }
  RangeTable& GetRanges();

  // See RangeTable.
  bool IsComplete() const { return !ranges_ || ranges_->IsComplete(); }
  bool IsThrottled() const { return ranges_ && ranges_->IsThrottled(); }
  bool HasWork() const { return ranges_ && ranges_->HasWork(); }

  // Returns the number of opens, ranges and waiters.
  std::size_t GetSize() const;

  TableContents ExportContents() const;

  // Adds `contents` to the table, which can leave work for it. Aborts if an entry conflicts.
  void ImportContents(const TableContents& contents);

  // Removes the selected handles with their ranges and waiters, and the link states that no open
  // then uses. It can leave work for the table.
  void EraseEntries(absl::FunctionRef<bool(EntryId)> is_selected);

 private:
  OpenTable opens_;
  std::unique_ptr<RangeTable> ranges_;  // Null until first used: most files are never locked.
};

}  // namespace godwit::locking
