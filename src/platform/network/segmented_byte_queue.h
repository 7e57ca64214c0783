#pragma once

#include <cstddef>
#include <list>
#include <string_view>

#include "platform/runtime/byte_queue.h"

namespace godwit::platform {

// A FIFO of bytes that starts a new segment where a ByteQueue would move a large backlog. It holds
// no memory once it has been emptied.
class SegmentedByteQueue {
 public:
  bool IsEmpty() const { return size_ == 0; }
  std::size_t GetSize() const { return size_; }
  // Empty only if the queue is. Valid until the next modification.
  std::string_view GetFirstSegment() const { return first_segment_.GetBytes(); }

  // Appends `size` contiguous bytes, which the caller fills.
  char* AllocateBytes(std::size_t size) {
    ByteQueue* segment = later_segments_.empty() ? &first_segment_ : &later_segments_.back();
    if (!segment->IsEmpty() && segment->GetSize() + size > kMaxSharedSegmentSize) {
      segment = &later_segments_.emplace_back();
    }
    size_ += size;
    return segment->AllocateBytes(size);
  }

  // Requires: `size` is at most that of the first segment.
  void ConsumeBytes(std::size_t size) {
    size_ -= size;
    first_segment_.ConsumeBytes(size);
    if (!first_segment_.IsEmpty() || later_segments_.empty()) return;
    first_segment_ = std::move(later_segments_.front());
    later_segments_.pop_front();
  }

 private:
  static constexpr std::size_t kMaxSharedSegmentSize = std::size_t{256} << 10;

  ByteQueue first_segment_;
  std::list<ByteQueue> later_segments_;
  std::size_t size_ = 0;
};

}  // namespace godwit::platform
