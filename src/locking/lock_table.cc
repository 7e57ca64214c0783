#include "locking/lock_table.h"

#include <algorithm>

namespace godwit::locking {

RangeTable& LockTable::GetRanges() {
  if (!ranges_) ranges_ = std::make_unique<RangeTable>();
  return *ranges_;
}

std::size_t LockTable::GetSize() const {
  return opens_.GetSize() + (ranges_ ? ranges_->GetSize() : 0);
}

TableContents LockTable::ExportContents() const {
  const auto& links = opens_.GetLinkStates();
  TableContents contents{.opens = opens_.GetEntries(), .links = {links.begin(), links.end()}};
  if (ranges_) {
    contents.ranges = ranges_->GetGranted();
    contents.waiters = ranges_->GetWaiters();
  }
  return contents;
}

void LockTable::ImportContents(const TableContents& contents) {
  for (const OpenEntry& open : contents.opens) opens_.Restore(open);
  for (const LinkState& link : contents.links) opens_.Restore(link);
  if (!contents.ranges.empty()) GetRanges().Restore(contents.ranges);
  for (const RangeRequest& waiter : contents.waiters) GetRanges().Restore(waiter);
}

void LockTable::EraseEntries(absl::FunctionRef<bool(EntryId)> is_selected) {
  if (ranges_) ranges_->EraseOwners(is_selected);
  for (const OpenEntry& open : opens_.GetEntries()) {
    if (!is_selected(open.id)) continue;
    opens_.ReduceCaching(open.id, Caching::kNone);
    opens_.Remove(open.id);
  }
}

}  // namespace godwit::locking
