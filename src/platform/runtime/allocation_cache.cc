// Replaces the global operator new and operator delete with per-thread free lists in front of
// malloc. glibc's own thread cache has only seven blocks per size and none above 1 KiB, so a
// request's coroutine frames and buffers would take the arena's lock and be split and merged.

#include <array>
#include <cstdlib>
#include <new>
#include <utility>

#include <absl/base/config.h>

// The sanitizers need their own operators.
#if !defined(ABSL_HAVE_ADDRESS_SANITIZER) && !defined(ABSL_HAVE_THREAD_SANITIZER)

namespace godwit::platform {
namespace {

// The size classes are glibc's, so that rounding up takes no memory: 8, 24, 40, and so on.
constexpr std::size_t kSizeStep = 16;
constexpr std::size_t kMinBlockSize = 8;
constexpr std::size_t kSizeClassCount = 320;
constexpr std::size_t kMaxByteCountPerSizeClass = std::size_t{32} << 10;

struct FreeBlock {
  FreeBlock* next;
};

struct FreeList {
  FreeBlock* head = nullptr;
  std::size_t spare_byte_count = 0;  // Zero while the thread has no cache.
};

thread_local constinit std::array<FreeList, kSizeClassCount> free_lists;

std::size_t GetSizeClass(std::size_t size) {
  return size / kSizeStep + (size % kSizeStep > kMinBlockSize ? 1 : 0);
}
std::size_t GetBlockSize(std::size_t size_class) { return kMinBlockSize + size_class * kSizeStep; }

// Enables the thread's free lists for its own lifetime.
struct ThreadCacheScope {
  ThreadCacheScope() {
    for (FreeList& list : free_lists) list.spare_byte_count = kMaxByteCountPerSizeClass;
  }
  ~ThreadCacheScope() {
    for (FreeList& list : free_lists) {
      while (list.head != nullptr) std::free(std::exchange(list.head, list.head->next));
      list.spare_byte_count = 0;
    }
  }
};

void* AllocateFromHeap(std::size_t size) {
  thread_local const ThreadCacheScope scope;
  void* const block = std::malloc(size);
  if (block == nullptr) throw std::bad_alloc();
  return block;
}

void* AllocateBlock(std::size_t size) {
  const std::size_t size_class = GetSizeClass(size);
  if (size_class >= kSizeClassCount) return AllocateFromHeap(size);
  FreeList& list = free_lists[size_class];
  if (list.head == nullptr) return AllocateFromHeap(GetBlockSize(size_class));
  list.spare_byte_count += GetBlockSize(size_class);
  return std::exchange(list.head, list.head->next);
}

void DeallocateBlock(void* block, std::size_t size) {
  const std::size_t size_class = GetSizeClass(size);
  if (block == nullptr || size_class >= kSizeClassCount ||
      free_lists[size_class].spare_byte_count < GetBlockSize(size_class)) {
    return std::free(block);
  }
  FreeList& list = free_lists[size_class];
  list.spare_byte_count -= GetBlockSize(size_class);
  list.head = new (block) FreeBlock{list.head};
}

}  // namespace
}  // namespace godwit::platform

void* operator new(std::size_t size) { return godwit::platform::AllocateBlock(size); }

void operator delete(void* block, std::size_t size) noexcept {
  godwit::platform::DeallocateBlock(block, size);
}

void operator delete(void* block) noexcept { std::free(block); }

#endif
