// Interposes on malloc, which also covers OpenSSL and the C library. A glibc arena cannot serve as
// the control heap: a thread cannot select one, and free takes the lock of the block's arena.
// Here, a block of the other heap goes to a lock-free stack, which that heap's threads empty.

#include "platform/runtime/control_heap.h"

#include <algorithm>
#include <array>
#include <cstring>
#include <mutex>

#include <absl/base/config.h>
#include <boost/interprocess/mem_algo/rbtree_best_fit.hpp>
#include <boost/interprocess/sync/mutex_family.hpp>
#include <dlfcn.h>
#include <malloc.h>
#include <sys/mman.h>

#include "platform/runtime/atomic_stack.h"

// The sanitizers need their own functions.
#if !defined(ABSL_HAVE_ADDRESS_SANITIZER) && !defined(ABSL_HAVE_THREAD_SANITIZER)

namespace godwit::platform {
namespace {

constexpr std::size_t kMaxPageSize = std::size_t{64} << 10;

// Only the pages that have been used are resident. The general heap serves what does not fit.
alignas(kMaxPageSize) std::array<std::byte, std::size_t{64} << 20> control_memory;

struct FreeBlock {
  FreeBlock* next;
};

class ControlHeap {
 public:
  ControlHeap() {
    madvise(control_memory.data(), control_memory.size(), MADV_NOHUGEPAGE);
    allocator_ = new (control_memory.data()) Allocator(control_memory.size(), 0);
  }

  static bool ContainsBlock(const void* block) {
    return reinterpret_cast<std::uintptr_t>(block) -
               reinterpret_cast<std::uintptr_t>(control_memory.data()) <
           control_memory.size();
  }

  // Returns null if there is no space.
  void* AllocateBlock(std::size_t size, std::size_t alignment) {
    if (size >= control_memory.size()) return nullptr;
    const std::lock_guard lock(mutex_);
    freed_blocks_.ConsumeAll([this](FreeBlock* block) { allocator_->deallocate(block); });
    return allocator_->allocate_aligned(size, alignment);
  }

  // These two take no lock.
  void DeallocateBlock(void* block) { freed_blocks_.Push(new (block) FreeBlock); }
  std::size_t GetBlockSize(const void* block) const { return allocator_->size(block); }

 private:
  using Allocator = boost::interprocess::rbtree_best_fit<boost::interprocess::null_mutex_family,
                                                         void*, alignof(std::max_align_t)>;

  std::mutex mutex_;
  Allocator* allocator_;
  AtomicStack<FreeBlock> freed_blocks_;
};

template <typename Signature>
Signature* FindNextDefinition(const char* name) {
  return reinterpret_cast<Signature*>(dlsym(RTLD_NEXT, name));
}

// The C library's allocator, or a preloaded one.
struct GeneralHeap {
  void FreeDeferredBlocks() { blocks_freed_by_control_threads.ConsumeAll(deallocate); }

  decltype(&malloc) allocate = FindNextDefinition<decltype(malloc)>("malloc");
  decltype(&calloc) allocate_zeroed = FindNextDefinition<decltype(calloc)>("calloc");
  decltype(&aligned_alloc) allocate_aligned =
      FindNextDefinition<decltype(aligned_alloc)>("aligned_alloc");
  decltype(&realloc) reallocate = FindNextDefinition<decltype(realloc)>("realloc");
  decltype(&free) deallocate = FindNextDefinition<decltype(free)>("free");
  decltype(&malloc_usable_size) get_size =
      FindNextDefinition<decltype(malloc_usable_size)>("malloc_usable_size");
  AtomicStack<FreeBlock> blocks_freed_by_control_threads;
};

template <typename Heap>
Heap& GetHeap() {
  static_assert(std::is_trivially_destructible_v<Heap>, "exit handlers still use it");
  static Heap heap;
  return heap;
}

void* TryAllocateControlBlock(std::size_t size, std::size_t alignment = alignof(std::max_align_t)) {
  if (!uses_control_heap) return nullptr;
  void* const block = GetHeap<ControlHeap>().AllocateBlock(size, alignment);
  // The caller is about to take the general heap's lock anyway. While the other threads are idle,
  // nothing else would free the blocks that it got there earlier.
  if (block == nullptr) GetHeap<GeneralHeap>().FreeDeferredBlocks();
  return block;
}

}  // namespace

// NOLINTBEGIN(readability-inconsistent-declaration-parameter-name): glibc's names are reserved.
extern "C" void* malloc(std::size_t size) noexcept {
  void* const block = TryAllocateControlBlock(size);
  return block != nullptr ? block : GetHeap<GeneralHeap>().allocate(size);
}

extern "C" void* aligned_alloc(std::size_t alignment, std::size_t size) noexcept {
  void* const block = TryAllocateControlBlock(size, alignment);
  return block != nullptr ? block : GetHeap<GeneralHeap>().allocate_aligned(alignment, size);
}

extern "C" void* calloc(std::size_t element_count, std::size_t element_size) noexcept {
  std::size_t size = 0;
  if (!__builtin_mul_overflow(element_count, element_size, &size)) {
    if (void* const block = TryAllocateControlBlock(size)) return std::memset(block, 0, size);
  }
  return GetHeap<GeneralHeap>().allocate_zeroed(element_count, element_size);
}

extern "C" void* realloc(void* block, std::size_t size) noexcept {
  if (!uses_control_heap && !ControlHeap::ContainsBlock(block)) {
    return GetHeap<GeneralHeap>().reallocate(block, size);
  }
  void* const new_block = malloc(size);
  if (block != nullptr && new_block != nullptr) {
    std::memcpy(new_block, block, std::min(size, malloc_usable_size(block)));
    free(block);
  }
  return new_block;
}

extern "C" void free(void* block) noexcept {
  if (block == nullptr) return;
  if (ControlHeap::ContainsBlock(block)) return GetHeap<ControlHeap>().DeallocateBlock(block);
  auto& heap = GetHeap<GeneralHeap>();
  if (uses_control_heap) return heap.blocks_freed_by_control_threads.Push(new (block) FreeBlock);
  heap.FreeDeferredBlocks();
  heap.deallocate(block);
}

extern "C" std::size_t malloc_usable_size(void* block) noexcept {
  return ControlHeap::ContainsBlock(block) ? GetHeap<ControlHeap>().GetBlockSize(block)
                                           : GetHeap<GeneralHeap>().get_size(block);
}
// NOLINTEND(readability-inconsistent-declaration-parameter-name)

}  // namespace godwit::platform

#endif
