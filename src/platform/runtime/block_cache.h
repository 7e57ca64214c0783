#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <cstddef>
#include <new>
#include <utility>

namespace godwit::platform {

// One thread's recently freed memory blocks, by size class. It returns the newest first, which is
// still in the processor's cache, whichever thread has allocated it. See journal/allocator.md.
class BlockCache {
 public:
  static constexpr std::size_t kMaxBlockSize = 8192;
  static constexpr std::size_t kMaxBytesPerClass = 32768;

  // Returns the size of the blocks that serve `size`: a multiple of 16, and above 128 one of four
  // per power of two, as in mimalloc. Requires: size <= kMaxBlockSize, here and below.
  static std::size_t GetBlockSize(std::size_t size) {
    return ((GetLastOffset(size) >> GetStepShift(size)) + 1) << GetStepShift(size);
  }

  // Returns a block of GetBlockSize(size) bytes, or null.
  void* TakeBlock(std::size_t size) {
    List& list = lists_[GetClassIndex(size)];
    FreeBlock* const block = list.top;
    if (block == nullptr) return nullptr;
    list.top = block->next;
    __builtin_prefetch(list.top, /*rw=*/1);
    --list.block_count;
    return block;
  }

  // `block` has at least GetBlockSize(size) bytes. Returns false if the class is full.
  bool TryAddBlock(void* block, std::size_t size) {
    List& list = lists_[GetClassIndex(size)];
    if (list.block_count * GetBlockSize(size) >= kMaxBytesPerClass) return false;
    list.top = new (block) FreeBlock{list.top};
    ++list.block_count;
    return true;
  }

  // Calls `free_block(block)` for each block, and empties the cache.
  void Clear(auto free_block) {
    for (List& list : lists_) {
      while (list.top != nullptr) free_block(std::exchange(list.top, list.top->next));
      list.block_count = 0;
    }
  }

 private:
  struct FreeBlock {
    FreeBlock* next;
  };

  struct List {
    FreeBlock* top = nullptr;
    std::size_t block_count = 0;
  };

  // These have no branch, whose prediction would often fail.
  static std::size_t GetLastOffset(std::size_t size) { return std::max<std::size_t>(size, 1) - 1; }
  static std::size_t GetStepShift(std::size_t size) {
    return std::bit_width(GetLastOffset(size) | 127) - 3;
  }
  static std::size_t GetClassIndex(std::size_t size) {
    return 4 * (GetStepShift(size) - 4) + (GetLastOffset(size) >> GetStepShift(size));
  }

  std::array<List, 32> lists_{};
};

}  // namespace godwit::platform
