#include "locking/open_table.h"

#include <gtest/gtest.h>

namespace godwit::locking {
namespace {

constexpr NameHash kName{100};
constexpr NameHash kOtherName{200};
constexpr ShareMode kShareAll{Access::kAll, Access::kAll};

class OpenTableTest : public testing::Test {
 protected:
  EntryId Open(NameHash name, ShareMode mode = kShareAll, OpenState state = OpenState::kOpen) {
    const Version version = MakeVersion();
    const EntryId id{ToInteger(version.sequence_number)};
    EXPECT_TRUE(table.Open(id, name, mode, state, version));
    return id;
  }

  Status Check(NameHash name, ShareMode mode = {}) const {
    return table.CheckOpen(name, mode, OpenState::kOpen);
  }
  Status SetDeletePending(EntryId id) {
    return table.UpdateLink(id, {.is_delete_pending = true}, MakeVersion());
  }
  Status SetNames(EntryId id, std::vector<LinkName> names) {
    return table.UpdateLink(id, {.names = std::move(names)}, MakeVersion());
  }
  Version MakeVersion() { return {Generation{1}, SequenceNumber{++change_count}}; }

  OpenTable table;
  std::uint64_t change_count = 0;
};

TEST_F(OpenTableTest, RefusesALinkBeyondTheMaximum) {
  table.AddCaching(EntryId{UINT32_MAX}, Caching::kRead);
  const EntryId first = Open(NameHash{0});
  for (std::uint64_t name = 1; name < OpenTable::kMaxLinkCount; ++name) Open(NameHash{name});
  const NameHash further_name{OpenTable::kMaxLinkCount};
  EXPECT_EQ(Check(further_name), Status::kInsufficientResources);
  EXPECT_EQ(Check(NameHash{0}), Status::kSuccess);
  table.Close(first);
  EXPECT_EQ(Check(further_name), Status::kSuccess);
}

TEST_F(OpenTableTest, FindsTheLastOpenOfALinkAmongMany) {
  std::vector<EntryId> ids(200);
  for (EntryId& id : ids) id = Open(kName, {});
  const EntryId reader = Open(kOtherName, {Access::kAll, Access::kRead});
  table.ReduceAccess(reader, Access::kRead);
  const EntryId moved_reader{UINT32_MAX};
  ASSERT_TRUE(table.ReassignOpen(reader, moved_reader));
  EXPECT_FALSE(table.ReassignOpen(reader, reader));
  EXPECT_EQ(table.Close(reader), std::nullopt);
  EXPECT_EQ(table.FindConflictingOpen(std::nullopt, kShareAll), moved_reader);
  EXPECT_EQ(table.FindConflictingOpen(kName, kShareAll), std::nullopt);
  EXPECT_TRUE(table.IsOnlyOpen(moved_reader));

  ASSERT_EQ(SetDeletePending(ids.front()), Status::kSuccess);
  for (const EntryId id : ids) {
    EXPECT_EQ(table.IsOnlyOpen(id), id == ids.back());
    EXPECT_EQ(table.Close(id), id == ids.back() ? OpenState::kUnlinking : OpenState::kClosing);
  }
  EXPECT_FALSE(table.HasOtherHandle(moved_reader));
  for (const EntryId id : ids) {
    EXPECT_FALSE(table.GetLinkStates().empty());
    table.Remove(id);
  }
  EXPECT_TRUE(table.GetLinkStates().empty());
}

TEST_F(OpenTableTest, ChecksEveryPairOfShareModes) {
  for (unsigned held = 0; held < 64; ++held) {
    const EntryId id = Open(kName, {static_cast<Access>(held / 8), static_cast<Access>(held % 8)});
    for (unsigned requested = 0; requested < 64; ++requested) {
      const bool has_conflict =
          held / 8 != 0 && requested / 8 != 0 &&
          ((held / 8 & ~(requested % 8)) | (requested / 8 & ~(held % 8))) != 0;
      EXPECT_EQ(
          Check(kName, {static_cast<Access>(requested / 8), static_cast<Access>(requested % 8)}),
          has_conflict ? Status::kSharingViolation : Status::kSuccess);
      EXPECT_EQ(Check(kOtherName,
                      {static_cast<Access>(requested / 8), static_cast<Access>(requested % 8)}),
                has_conflict ? Status::kOtherLinkConflict : Status::kSuccess)
          << "held=" << held << " requested=" << requested;
    }
    EXPECT_EQ(table.Close(id), std::nullopt);
  }
}

TEST_F(OpenTableTest, ReducedAccessNoLongerConflicts) {
  const EntryId id = Open(kName, {Access::kRead | Access::kWrite, Access::kRead});
  EXPECT_EQ(Check(kName, {Access::kRead, Access::kRead}), Status::kSharingViolation);
  table.ReduceAccess(id, Access::kRead);
  EXPECT_EQ(Check(kName, {Access::kRead, Access::kRead}), Status::kSuccess);
}

TEST_F(OpenTableTest, LastHandleOfDeletePendingLinkMustUnlink) {
  const EntryId first = Open(kName);
  const EntryId last = Open(kName, {});
  Open(kOtherName);
  ASSERT_EQ(SetDeletePending(first), Status::kSuccess);
  EXPECT_EQ(Check(kOtherName), Status::kSuccess);
  EXPECT_EQ(table.Close(first), OpenState::kClosing);
  EXPECT_EQ(table.Close(last), OpenState::kUnlinking);
  table.Remove(first);
  EXPECT_EQ(Check(kName), Status::kRetry);
  ASSERT_EQ(table.UpdateLink(last, {.is_delete_pending = false}, MakeVersion()), Status::kSuccess);
  EXPECT_EQ(Check(kName), Status::kRetry);
  table.Remove(last);
  EXPECT_EQ(Check(kName), Status::kSuccess);
}

TEST_F(OpenTableTest, LinkStateFollowsRename) {
  const EntryId renamed = Open(kName);
  ASSERT_EQ(SetNames(renamed, {{kOtherName, "new"}}), Status::kSuccess);
  const EntryId new_link = Open(kName);
  ASSERT_EQ(SetDeletePending(renamed), Status::kSuccess);
  EXPECT_EQ(Check(kOtherName), Status::kDeletePending);
  EXPECT_EQ(Check(kName), Status::kSuccess);
  EXPECT_EQ(table.Close(renamed), OpenState::kUnlinking);
  table.Remove(renamed);
  ASSERT_EQ(SetDeletePending(new_link), Status::kSuccess);
  EXPECT_EQ(Check(kName), Status::kDeletePending);
}

TEST_F(OpenTableTest, RefusesRenameOfDeletePendingLinkOrToAnOpenName) {
  const EntryId id = Open(kName);
  Open(kOtherName);
  EXPECT_EQ(SetNames(id, {{kName, "old"}, {kOtherName, "new"}}), Status::kOtherLinkConflict);
  ASSERT_EQ(SetDeletePending(id), Status::kSuccess);
  EXPECT_EQ(SetNames(id, {{kName, "old"}, {NameHash{300}, "new"}}), Status::kDeletePending);
}

TEST_F(OpenTableTest, ReplacementNeedsSharedDeletionAndDelaysOpens) {
  constexpr ShareMode kReplacement{Access::kDelete, Access::kAll};
  const EntryId reader = Open(kName, {Access::kRead, Access::kRead});
  EXPECT_EQ(table.CheckOpen(kName, kReplacement, OpenState::kReplacing), Status::kAccessDenied);
  table.Close(reader);
  const EntryId replacer = Open(kName, kReplacement, OpenState::kReplacing);
  EXPECT_EQ(table.FindLinkState(replacer), nullptr);
  EXPECT_EQ(Check(kName), Status::kRetry);
}

TEST_F(OpenTableTest, LastHandleOfAReplacedLinkRemovesItsHiddenName) {
  const LinkName hidden_name{kHiddenNameHash, "hidden"};
  const EntryId holder = Open(kName, {});
  const EntryId replacer = Open(kName, {}, OpenState::kReplacing);
  ASSERT_NE(table.FindLinkState(replacer), nullptr);
  const LinkName name{kName, "name"};
  EXPECT_EQ(table.UpdateLink(replacer, {.names = {name, hidden_name}}, MakeVersion()),
            Status::kSuccess);
  EXPECT_EQ(table.Close(replacer), OpenState::kClosing);
  EXPECT_EQ(table.Close(holder), OpenState::kUnlinking);
}

// A recovery restores a closing handle before its close is repeated.
TEST_F(OpenTableTest, OpensWaitWhileTheLastHandleOfADeletedFileCloses) {
  const LinkId link{ToInteger(kName)};
  table.Restore(OpenEntry{.id = EntryId{9}, .link = link, .state = OpenState::kClosing});
  table.Restore(LinkState{.id = link, .original_name = kName, .is_delete_pending = true});
  EXPECT_EQ(Check(kName), Status::kRetry);
  EXPECT_EQ(table.CheckOpen(kName, {}, OpenState::kReplacing), Status::kRetry);
}

TEST_F(OpenTableTest, RenameWaitsForAnAdoptedDeletionOfItsNewName) {
  const LinkId link{ToInteger(kOtherName)};
  table.Restore(OpenEntry{.id = EntryId{9}, .link = link, .state = OpenState::kClosing});
  table.Restore(LinkState{.id = link, .original_name = kOtherName, .is_delete_pending = true});
  EXPECT_EQ(SetNames(Open(kName), {{kName, "old"}, {kOtherName, "new"}}), Status::kRetry);
}

TEST_F(OpenTableTest, AbortsOnConflictingClaims) {
  Open(kName, {Access::kRead, Access::kNone});
  EXPECT_DEATH(table.Restore(OpenEntry{.id = EntryId{9}, .mode = kShareAll}), "conflicts");
}

}  // namespace
}  // namespace godwit::locking
