#include "platform/runtime/block_cache.h"

#include <deque>
#include <set>

#include <gtest/gtest.h>

namespace godwit::platform {
namespace {

struct alignas(16) Block {
  std::array<char, 16> bytes;
};

TEST(BlockCacheTest, ABlockServesOnlySizesThatItHolds) {
  Block block{};
  for (std::size_t size = 0; size <= BlockCache::kMaxBlockSize; ++size) {
    const std::size_t block_size = BlockCache::GetBlockSize(size);
    ASSERT_GE(block_size, size);
    ASSERT_LE(block_size, std::max(size + 16, size + size / 4));
    ASSERT_EQ(block_size % 16, 0);
    BlockCache cache;
    ASSERT_TRUE(cache.TryAddBlock(&block, size));
    if (block_size < BlockCache::kMaxBlockSize) ASSERT_EQ(cache.TakeBlock(block_size + 1), nullptr);
    ASSERT_EQ(cache.TakeBlock(block_size), &block) << size;
    ASSERT_EQ(cache.TakeBlock(size), nullptr);
  }
}

TEST(BlockCacheTest, ReturnsTheNewestBlockAndIsBounded) {
  constexpr std::size_t kSize = 1024;
  BlockCache cache;
  std::deque<Block> blocks;
  while (cache.TryAddBlock(&blocks.emplace_back(), kSize)) {
  }
  blocks.pop_back();
  EXPECT_EQ(blocks.size() * kSize, BlockCache::kMaxBytesPerClass);
  EXPECT_EQ(cache.TakeBlock(kSize), &blocks.back());
  std::set<void*> freed_blocks;
  cache.Clear([&](void* block) { freed_blocks.insert(block); });
  EXPECT_EQ(freed_blocks.size(), blocks.size() - 1);
  EXPECT_EQ(cache.TakeBlock(kSize), nullptr);
}

}  // namespace
}  // namespace godwit::platform
