#include "records/protocol/bucketed_table.h"

#include <map>

#include <gtest/gtest.h>

namespace godwit::records {
namespace {

using InodeTable = BucketedTable<std::uint64_t>;

class BucketedTableTest : public testing::TestWithParam<std::size_t> {
 protected:
  BucketedTableTest() {
    for (std::uint64_t inode = 0; inode < GetParam(); ++inode)
      expected[MakeFileKey(1, inode)] = table.FindOrCreate(MakeFileKey(1, inode)) = inode;
  }

  void CheckContents() const {
    std::map<RecordKey, std::uint64_t> entries;
    table.VisitEntries(kAllBuckets, [&](const RecordKey& key, auto value) {
      EXPECT_EQ(*table.Find(key), value);
      entries[key] = value;
    });
    EXPECT_TRUE(entries == expected);
    EXPECT_EQ(table.GetSize(), expected.size());
  }

  InodeTable table;
  std::map<RecordKey, std::uint64_t> expected;
};

TEST_P(BucketedTableTest, KeepsEachEntryUntilItsErasure) {
  EXPECT_EQ(table.FindOrCreate(MakeFileKey(1, 7)), 7U);
  EXPECT_FALSE(table.Erase(MakeFileKey(2, 7)));
  CheckContents();
  EXPECT_TRUE(table.Erase(MakeFileKey(1, 7)));
  EXPECT_FALSE(table.Contains(MakeFileKey(1, 7)));
  expected.erase(MakeFileKey(1, 7));
  CheckContents();
}

TEST_P(BucketedTableTest, SelectsWholeBuckets) {
  std::size_t test_count = 0;
  const auto is_selected = [&](const RecordKey& key) {
    ++test_count;
    return GetBucketIndex(key) % 24 == 0;
  };
  std::size_t visit_count = 0;
  table.VisitEntries(is_selected, [&](const RecordKey&, auto) { ++visit_count; });
  EXPECT_LE(test_count, GetParam() > InodeTable::kSplitSize ? kBucketCount : GetParam());
  EXPECT_EQ(visit_count, std::ranges::count_if(
                             expected, [&](const auto& item) { return is_selected(item.first); }));

  table.EraseEntries(is_selected, [](const RecordKey&, auto value) { return value % 2 == 0; });
  std::erase_if(expected,
                [&](const auto& item) { return is_selected(item.first) && item.second % 2 == 0; });
  CheckContents();
}

INSTANTIATE_TEST_SUITE_P(Sizes, BucketedTableTest,
                         testing::Values(1000, InodeTable::kSplitSize, 2 * InodeTable::kSplitSize));

}  // namespace
}  // namespace godwit::records
