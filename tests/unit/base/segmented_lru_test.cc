#include "base/segmented_lru.h"

#include <map>

#include <gtest/gtest.h>

namespace godwit {
namespace {

class SegmentedLruTest : public testing::Test {
 protected:
  static constexpr int kCapacity = 100;

  struct Item : SegmentedLruHook {
    int key = 0;
  };

  // Returns the number of misses among the keys from `begin` to `end - 1`, each used twice at once.
  int UseKeys(int begin, int end) {
    int miss_count = 0;
    for (int key = begin; key < end; ++key) {
      for (int count = 0; count < 2; ++count) {
        const auto [entry, is_new] = items.try_emplace(key);
        miss_count += int{is_new};
        entry->second.key = key;
        lru.MarkUsed(entry->second, now += 1ms);
        if (items.size() > kCapacity) items.erase(int{lru.SelectVictim(kCapacity).key});
      }
    }
    now += 2s;
    return miss_count;
  }

  Time now;
  std::map<int, Item> items;
  SegmentedLru<Item> lru;
};

TEST_F(SegmentedLruTest, ScanEvictsNoItemThatWasUsedAgain) {
  UseKeys(0, 70);
  UseKeys(0, 70);
  EXPECT_EQ(UseKeys(1000, 11'000), 10'000);
  EXPECT_EQ(UseKeys(0, 70), 0);
}

TEST_F(SegmentedLruTest, NewWorkingSetReplacesAProtectedOneThatFillsTheCache) {
  UseKeys(0, kCapacity);
  UseKeys(0, kCapacity);
  for (int begin = 1000; begin < 1060; begin += 20) {
    EXPECT_EQ(UseKeys(begin, begin + 20), 20);
    EXPECT_EQ(UseKeys(1000, begin + 20), 0);
  }
}

TEST_F(SegmentedLruTest, FindsIdleItemsOfBothSegments) {
  UseKeys(0, 2);
  UseKeys(1, 3);
  const Time limit = now;
  UseKeys(2, 4);
  while (const Item* item = lru.FindIdleItem(limit)) items.erase(int{item->key});
  EXPECT_EQ(items.size(), 2);
  EXPECT_EQ(UseKeys(2, 4), 0);
}

}  // namespace
}  // namespace godwit
