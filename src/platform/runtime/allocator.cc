#include "platform/runtime/allocator.h"

#include <cstdint>

#include <mimalloc.h>

#include "platform/runtime/block_cache.h"
#include "platform/runtime/huge_page_advisor.h"

namespace godwit::platform {

#ifdef GODWIT_USES_MIMALLOC
namespace {

enum class CacheState : std::uint8_t { kUnused, kOpen, kClosed };

// These two have no destructor, so an access needs no check for their initialization.
constinit thread_local BlockCache cache;
constinit thread_local CacheState cache_state = CacheState::kUnused;

constinit thread_local HugePageAdvisor* advisor = nullptr;

[[gnu::noinline]] void* AllocateFromHeap(std::size_t size) {
  void* const block = mi_new(size);
  if (advisor != nullptr) advisor->HandleAllocation(block, size);
  return block;
}

// Returns false once the thread is exiting.
[[gnu::noinline]] bool OpenCache() {
  struct Closer {
    ~Closer() {
      cache_state = CacheState::kClosed;
      cache.Clear(mi_free);
    }
  };
  if (cache_state == CacheState::kClosed) return false;
  thread_local const Closer closer;
  cache_state = CacheState::kOpen;
  return true;
}

void* AllocateBlock(std::size_t size) {
  if (size > BlockCache::kMaxBlockSize) return AllocateFromHeap(size);
  void* const block = cache.TakeBlock(size);
  return block != nullptr ? block : AllocateFromHeap(BlockCache::GetBlockSize(size));
}

// `size` is at most that of the allocation.
void FreeBlock(void* block, std::size_t size) {
  if (block == nullptr || size > BlockCache::kMaxBlockSize ||
      (cache_state != CacheState::kOpen && !OpenCache()) || !cache.TryAddBlock(block, size)) {
    mi_free(block);
  }
}

void FreeBlock(void* block) {
  const std::size_t size = mi_usable_size(block);
  if (size != BlockCache::GetBlockSize(size)) return mi_free(block);
  FreeBlock(block, size);
}

}  // namespace

void ConfigureAllocator() {
  constexpr int kDecommitDelayMs = 1000;
  mi_option_set_default(mi_option_decommit_delay, kDecommitDelayMs);
}

void UseHugePages() {
  // By default a thread's first segment is mapped in parts that are smaller than a huge page.
  const auto delay = mi_option_get(mi_option_eager_commit_delay);
  mi_option_set(mi_option_eager_commit_delay, 0);
  advisor = new HugePageAdvisor();
  mi_option_set(mi_option_eager_commit_delay, delay);
  advisor->StartThread();
}

void ReleaseFreeMemory() {
  cache.Clear(mi_free);
  mi_collect(/*force=*/true);
}
#else
void ConfigureAllocator() {}
void UseHugePages() {}
void ReleaseFreeMemory() {}
#endif

}  // namespace godwit::platform

#ifdef GODWIT_USES_MIMALLOC
// The aligned forms are mimalloc's own.
void* operator new(std::size_t size) { return godwit::platform::AllocateBlock(size); }
void* operator new[](std::size_t size) { return godwit::platform::AllocateBlock(size); }
// The standard library's temporary buffers come from these two, and go to the sized delete.
void* operator new(std::size_t size, const std::nothrow_t& /*tag*/) noexcept {
  using godwit::platform::BlockCache;
  return mi_new_nothrow(size > BlockCache::kMaxBlockSize ? size : BlockCache::GetBlockSize(size));
}
void* operator new[](std::size_t size, const std::nothrow_t& tag) noexcept {
  return operator new(size, tag);
}
void operator delete(void* block) noexcept { godwit::platform::FreeBlock(block); }
void operator delete[](void* block) noexcept { godwit::platform::FreeBlock(block); }
void operator delete(void* block, std::size_t size) noexcept {
  godwit::platform::FreeBlock(block, size);
}
void operator delete[](void* block, std::size_t size) noexcept {
  godwit::platform::FreeBlock(block, size);
}
#endif
