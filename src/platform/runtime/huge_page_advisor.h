#pragma once

#include <algorithm>
#include <array>
#include <atomic>
#include <cstddef>
#include <cstdint>
#include <thread>

#include <pthread.h>
#include <sys/mman.h>

#include "platform/runtime/thread_signal.h"

namespace godwit::platform {

// Asks the kernel for transparent huge pages in one thread's mimalloc heap, which make its cache
// misses cheaper. The first access to such a page can take 5 ms in a virtual machine, so a thread
// of this object makes it before the heap grows there. See journal/cache-misses.md.
//
// Its system calls change no contents, and their failure only costs time. It is never destroyed.
class HugePageAdvisor {
 public:
  static constexpr std::size_t kPageSize = std::size_t{2} << 20;
  static constexpr std::size_t kPrefaultedPageCount = 2;

  HugePageAdvisor() = default;
  ~HugePageAdvisor() = delete;

  void StartThread() {
    std::thread([this] { PrefaultPages(); }).detach();
  }

  // Follows each allocation from the heap, and allocates nothing.
  void HandleAllocation(void* block, std::size_t size) {
    if (size > kMaxBlockSize) return;
    const std::size_t offset = GetSegmentOffset(block);
    char* const start = static_cast<char*>(block) - offset;
    Segment& segment =
        segments_[reinterpret_cast<std::uintptr_t>(start) / kSegmentSize % segments_.size()];
    if (segment.start != start) {
      segment = {start};
      madvise(start, kSegmentSize, MADV_HUGEPAGE);
    }
    const std::size_t page_count = (offset + size) / kPageSize + 1;
    if (page_count < segment.used_page_count) return;
    if (page_count == segment.used_page_count && ++allocation_count_ % kRepetitionInterval != 0)
      return;
    segment.used_page_count = page_count;
    next_page_ = start + std::min(page_count * kPageSize, kSegmentSize);
    request_.Notify();
  }

 private:
  // A heap consists of segments, which are aligned to their size and are filled from their start.
  static constexpr std::size_t kSegmentSize = std::size_t{32} << 20;
  // A larger block can have a mapping of its own size.
  static constexpr std::size_t kMaxBlockSize = kSegmentSize / 4;
  // In allocations. mimalloc can return a segment's unused end to the kernel at any time.
  static constexpr std::size_t kRepetitionInterval = 1024;

  struct Segment {
    char* start = nullptr;
    std::size_t used_page_count = 0;
  };

  static std::size_t GetSegmentOffset(const void* address) {
    return reinterpret_cast<std::uintptr_t>(address) % kSegmentSize;
  }

  [[noreturn]] void PrefaultPages() {
    pthread_setname_np(pthread_self(), "prefault");
    while (true) {
      request_.Wait();
      char* page = next_page_;
      for (std::size_t count = 0; count < kPrefaultedPageCount && GetSegmentOffset(page) != 0;
           ++count, page += kPageSize) {
        madvise(page, kPageSize, MADV_POPULATE_WRITE);
      }
    }
  }

  std::array<Segment, 256> segments_;  // By address; a collision repeats the advice.
  std::size_t allocation_count_ = 0;
  std::atomic<char*> next_page_ = nullptr;
  ThreadSignal request_;
};

}  // namespace godwit::platform
