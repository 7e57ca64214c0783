#include "locking/lock_table.h"

#include "base/check.h"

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
    ranges_->GetGranted().AppendEntries(contents.ranges);
    contents.waiters = ranges_->GetWaiters();
  }
  return contents;
}

void LockTable::ImportContents(const TableContents& contents) {
  for (const OpenEntry& open : contents.opens) opens_.Restore(open);
  for (const LinkState& link : contents.links) opens_.Restore(link);
  for (const RangeEntry& range : contents.ranges) GetRanges().Restore(range);
  for (const RangeRequest& waiter : contents.waiters) {
    const RangeOutcome outcome = GetRanges().Acquire(waiter);
    GODWIT_CHECK(outcome == RangeOutcome::kWaiting, "imported waiter id={} has no wait reason",
                 waiter.id);
  }
}

}  // namespace godwit::locking
