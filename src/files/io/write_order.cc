#include "files/io/write_order.h"

#include <algorithm>

namespace godwit::files {

WriteOrder::Entry::Entry(WriteOrder& order, const Handle& handle, locking::ByteRange range)
    : order_(order), handle_(handle), range_(range), completion_(order.scheduler_) {
  order_.entries_[&handle_].push_back(*this);
}

WriteOrder::Entry::~Entry() {
  const auto position = order_.entries_.find(&handle_);
  auto& entries = position->second;
  entries.erase(entries.iterator_to(*this));
  if (entries.empty()) order_.entries_.erase(position);
  completion_.NotifyAll();
}

Task<bool> WriteOrder::Entry::WaitForPredecessors() {
  while (Entry* predecessor = FindPredecessor()) co_await predecessor->completion_.Wait();
  co_return !HasWithdrawnPredecessor(co_await GetInterruption());
}

// Returns the latest, so that each completion resumes few successors.
WriteOrder::Entry* WriteOrder::Entry::FindPredecessor() {
  auto& entries = order_.entries_.at(&handle_);
  const auto predecessor =
      std::find_if(std::make_reverse_iterator(entries.iterator_to(*this)),
                   std::make_reverse_iterator(entries.begin()),
                   [this](const Entry& earlier) { return HasOverlap(earlier.range_, range_); });
  return predecessor.base() == entries.begin() ? nullptr : &*predecessor;
}

Task<Status> WriteReservation::Reserve(records::LockService& locks, records::HandleClaim& claim,
                                       locking::RangeLock range) {
  Release();
  auto reserved = co_await locks.ReserveRange(claim, range);
  if (!reserved) co_return reserved.error();
  reservation_ = *std::move(reserved);
  Interruption* const interruption = co_await GetInterruption();
  monitor_.emplace(interruption, [this, interruption] {
    if (interruption->IsAbandoned()) Release();
  });
  co_return Status::kSuccess;
}

}  // namespace godwit::files
