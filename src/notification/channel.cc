#include "notification/channel.h"

#include <algorithm>

namespace godwit::notification {

Channel::Cursor Channel::AddCursor() {
  const Cursor cursor{GetEnd()};
  ++cursor_counts_[cursor];
  return cursor;
}

void Channel::RemoveCursor(Cursor cursor) {
  if (HasOverflowed(cursor)) return;
  if (--cursor_counts_[cursor] == 0) cursor_counts_.erase(cursor);
  DropUnusedEntries();
}

void Channel::AppendChange(ChangePointer change) {
  std::size_t byte_count = sizeof(Entry) + change->GetByteCount();
  // Descriptors are interned, and consecutive changes mostly have the same ones.
  if (change->descriptor &&
      (entries_.empty() || entries_.back().change->descriptor != change->descriptor))
    byte_count += EstimateByteCount(*change->descriptor);
  const Descriptors* previous = entries_.empty() ? nullptr : &entries_.back().change->ancestors;
  for (auto ancestor = change->ancestors.begin(); ancestor != change->ancestors.end(); ++ancestor) {
    if (std::find(change->ancestors.begin(), ancestor, *ancestor) == ancestor &&
        (previous == nullptr || std::ranges::find(*previous, *ancestor) == previous->end())) {
      byte_count += EstimateByteCount(**ancestor);
    }
  }
  entries_.push_back({std::move(change), byte_count});
  byte_count_ += byte_count;
  total_byte_count_ += byte_count;

  const std::size_t limit =
      total_byte_count_ > kMaxTotalLogBytes ? kReservedLogBytes : kMaxLogBytes;
  while (byte_count_ > limit) DropFirstEntry();
  DropUnusedEntries();
}

void Channel::OverflowCursors() {
  cursor_counts_.clear();
  DropUnusedEntries();
  ++begin_;
}

void Channel::DropFirstEntry() {
  byte_count_ -= entries_.front().byte_count;
  total_byte_count_ -= entries_.front().byte_count;
  entries_.pop_front();
  cursor_counts_.erase(Cursor{begin_++});
}

void Channel::DropUnusedEntries() {
  const std::uint64_t first_used =
      cursor_counts_.empty() ? GetEnd() : ToInteger(cursor_counts_.begin()->first);
  while (begin_ < first_used) DropFirstEntry();
  if (entries_.empty()) entries_.shrink_to_fit();
}

}  // namespace godwit::notification
