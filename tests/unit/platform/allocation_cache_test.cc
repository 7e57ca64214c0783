#include <thread>
#include <vector>

#include <gtest/gtest.h>
#include <malloc.h>

namespace godwit::platform {
namespace {

constexpr std::size_t kMaxTestedSize = 6000;

std::ptrdiff_t GetAllocatedByteCount() { return static_cast<std::ptrdiff_t>(mallinfo2().uordblks); }

TEST(AllocationCacheTest, ReusedBlocksAreLargeEnough) {
  for (std::size_t size = 0; size < kMaxTestedSize; ++size) {
    char* const block = std::allocator<char>().allocate(size);
    EXPECT_GE(malloc_usable_size(block), size);
    std::allocator<char>().deallocate(block, size);
  }
}

TEST(AllocationCacheTest, RetainsABoundedAmount) {
  const std::ptrdiff_t initial_byte_count = GetAllocatedByteCount();
  EXPECT_EQ(std::vector(10'000, std::string(1000, 'x')).size(), 10'000U);
  EXPECT_LT(GetAllocatedByteCount() - initial_byte_count, 64 << 10);
}

TEST(AllocationCacheTest, ReleasesTheBlocksOfAnExitingThread) {
  const std::ptrdiff_t initial_byte_count = GetAllocatedByteCount();
  std::thread([] {
    // It is destroyed after the cache, which its first allocation creates.
    thread_local std::vector<std::string> late_blocks;
    late_blocks.reserve(kMaxTestedSize);
    for (std::size_t size = 0; size < kMaxTestedSize; ++size) late_blocks.emplace_back(size, 'x');
    EXPECT_EQ(std::vector(late_blocks), late_blocks);
  }).join();
  EXPECT_LT(GetAllocatedByteCount() - initial_byte_count, 64 << 10);
}

}  // namespace
}  // namespace godwit::platform
