#include "fault/checker/tree_rules.h"

#include <numeric>

#include <gmock/gmock.h>

namespace godwit::fault {
namespace {

using enum OperationKind;
using testing::ElementsAre;
using testing::IsEmpty;

constexpr EntryIndex kLeft = 0;
constexpr EntryIndex kRight = 1;
constexpr EntryIndex kFirst = 2;
constexpr EntryIndex kSecond = 3;
constexpr Status kNotFound = Status::kObjectNameNotFound;

// Each request takes 1 ms and follows the previous one. Most tests check a valid history, and then
// the same history with one invalid change.
class TreeRulesTest : public testing::Test {
 protected:
  TreeRulesTest() { operations_.reserve(100); }  // Tests keep references.

  Operation& AddRequest(Operation operation, Status status = Status::kSuccess) {
    operation.object = {ObjectType::kTree};
    operation.open_index = open_index_;
    operation.send_time = Time(2ms * operations_.size());
    operation.receive_time = operation.send_time + 1ms;
    operation.status = status;
    return operations_.emplace_back(operation);
  }

  Operation& AddOpen(EntryIndex entry, Status status = Status::kSuccess) {
    open_index_ = static_cast<OperationIndex>(operations_.size());
    const Disposition disposition = status == kNotFound ? Disposition::kOpen : Disposition::kOpenIf;
    return AddRequest({.kind = kOpen, .disposition = disposition, .tree = {.entry = entry}},
                      status);
  }

  // Sends `change` through a new handle, which is closed if it succeeds.
  Operation& AddChange(Operation change, Status status = Status::kSuccess) {
    AddOpen(change.tree.entry);
    Operation& request = AddRequest(change, status);
    if (status != Status::kSessionLost) AddRequest({.kind = kClose});
    return request;
  }

  Operation& AddStat(EntryIndex entry, EntryInfo info = {}) {
    info.is_present = true;
    return AddRequest({.kind = kStat, .tree = {.entry = entry}, .infos = {info}});
  }

  std::vector<std::string_view> GetViolatedRules() {
    std::vector<OperationIndex> indices(operations_.size());
    std::iota(indices.begin(), indices.end(), 0);
    Report report;
    CheckTree(operations_, indices,
              {[](const Operation&) { return Time(1s); },
               [this](const Operation&, Time) { return unlink_deadline; }},
              report);
    std::vector<std::string_view> rules;
    rules.reserve(report.violations.size());
    for (const auto& [rule, entry] : report.violations) rules.push_back(rule);
    return rules;
  }

  Time unlink_deadline = kNever;

 private:
  std::vector<Operation> operations_;
  OperationIndex open_index_ = kNoOperation;
};

TEST_F(TreeRulesTest, StatShowsTheOldSizeOnlyDuringTheWrite) {
  const Operation& write = AddChange({.kind = kWrite, .slot = 1, .tree = {.entry = kFirst}});
  AddStat(kFirst, {.size = 24});
  Operation& stat = AddStat(kFirst, {.size = 0});
  EXPECT_THAT(GetViolatedRules(), ElementsAre("stale_size"));
  stat.send_time = write.send_time;
  EXPECT_THAT(GetViolatedRules(), IsEmpty());
}

TEST_F(TreeRulesTest, TimeIsSharedByHardLinksAndEndsWithAWrite) {
  AddChange({.kind = kLink, .tree = {.entry = kFirst, .new_entry = kSecond}});
  AddChange({.kind = kSetTime, .tree = {.entry = kFirst, .time = 7}});
  AddStat(kSecond, {.time = 7});
  AddOpen(kSecond).infos[0].time = 7;
  AddRequest({.kind = kWrite, .tree = {.entry = kSecond}});
  AddRequest({.kind = kClose});
  Operation& stat = AddStat(kFirst, {.size = 8});
  EXPECT_THAT(GetViolatedRules(), IsEmpty());
  stat.infos[0].time = 7;
  EXPECT_THAT(GetViolatedRules(), ElementsAre("stale_time"));
}

TEST_F(TreeRulesTest, SavedTimeIsNeverLost) {
  AddChange({.kind = kSetTime, .tree = {.entry = kFirst, .time = 7}});
  AddStat(kFirst);
  EXPECT_THAT(GetViolatedRules(), ElementsAre("stale_time"));
}

TEST_F(TreeRulesTest, TruncationErasesData) {
  AddChange({.kind = kWrite, .value = {1, 1}, .tree = {.entry = kFirst}});
  AddOpen(kFirst).infos[0].size = 8;
  AddRequest({.kind = kSetSize, .tree = {.entry = kFirst}});
  Operation& read = AddRequest({.kind = kRead, .tree = {.entry = kFirst}});
  AddRequest({.kind = kClose});
  EXPECT_THAT(GetViolatedRules(), IsEmpty());
  read.value = {1, 1};
  EXPECT_THAT(GetViolatedRules(), ElementsAre("stale_data"));
}

TEST_F(TreeRulesTest, FilesFollowTheirRenamedDirectory) {
  AddChange({.kind = kRead, .tree = {.entry = kLeft}});
  AddChange({.kind = kRead, .tree = {.entry = GetChildEntry(kLeft, kFirst)}});
  AddChange({.kind = kRename, .tree = {.entry = kLeft, .new_entry = kRight}});
  AddStat(GetChildEntry(kRight, kFirst));
  EXPECT_THAT(GetViolatedRules(), IsEmpty());
  AddStat(GetChildEntry(kLeft, kFirst));
  EXPECT_THAT(GetViolatedRules(), ElementsAre("stale_name"));
}

TEST_F(TreeRulesTest, ListingHasANameWhoseLetterCaseChangesDuringIt) {
  const Operation& rename = AddChange(
      {.kind = kRename, .tree = {.entry = kFirst, .new_entry = kFirst, .is_uppercase = true}});
  Operation& listing = AddRequest({.kind = kList});
  listing.send_time = rename.send_time;
  EXPECT_THAT(GetViolatedRules(), ElementsAre("stale_name"));
  listing.infos[kFirst].is_present = true;
  EXPECT_THAT(GetViolatedRules(), IsEmpty());
  listing.send_time = listing.receive_time;
  EXPECT_THAT(GetViolatedRules(), ElementsAre("stale_name"));
}

TEST_F(TreeRulesTest, UnansweredRenameTakesEffectWhollyAndBeforeTheNextHolder) {
  AddChange({.kind = kRename, .tree = {.entry = kFirst, .new_entry = kSecond}},
            Status::kSessionLost);
  AddOpen(kSecond, kNotFound);
  AddStat(kFirst);
  EXPECT_THAT(GetViolatedRules(), IsEmpty());
  AddOpen(kFirst, kNotFound);
  EXPECT_THAT(GetViolatedRules(), ElementsAre("stale_name"));
}

TEST_F(TreeRulesTest, WriteMayBeLostOnlyIfItsCloseFails) {
  AddOpen(kFirst);
  AddRequest({.kind = kWrite, .tree = {.entry = kFirst}});
  Operation& close = AddRequest({.kind = kClose}, Status::kDiskFull);
  AddStat(kFirst, {.size = 0});
  EXPECT_THAT(GetViolatedRules(), IsEmpty());
  close.status = Status::kSuccess;
  EXPECT_THAT(GetViolatedRules(), ElementsAre("stale_size"));
}

TEST_F(TreeRulesTest, FailedCloseExcusesNoLossOfSavedData) {
  AddChange({.kind = kWrite, .value = {1, 1}, .tree = {.entry = kFirst}});
  AddOpen(kFirst).infos[0].size = 8;
  AddRequest({.kind = kWrite, .slot = 1, .value = {1, 2}, .tree = {.entry = kFirst}});
  AddRequest({.kind = kClose}, Status::kDiskFull);
  Operation& read = AddChange({.kind = kRead, .value = {1, 1}, .tree = {.entry = kFirst}});
  EXPECT_THAT(GetViolatedRules(), IsEmpty());
  read.value = {};
  EXPECT_THAT(GetViolatedRules(), ElementsAre("stale_data"));
}

TEST_F(TreeRulesTest, FailedWriteExcusesNoLossOfAnotherOne) {
  AddOpen(kFirst);
  AddRequest({.kind = kWrite, .value = {1, 1}, .tree = {.entry = kFirst}});
  AddRequest({.kind = kWrite, .slot = 1, .tree = {.entry = kFirst}}, Status::kDiskFull);
  AddRequest({.kind = kClose});
  Operation& read = AddChange({.kind = kRead, .value = {1, 1}, .tree = {.entry = kFirst}});
  EXPECT_THAT(GetViolatedRules(), IsEmpty());
  read.value = {};
  EXPECT_THAT(GetViolatedRules(), ElementsAre("stale_data"));
}

TEST_F(TreeRulesTest, DeletedNameRemainsOnlyWhileAnSmbClientHasItOpen) {
  const Operation& deletion = AddChange({.kind = kDelete, .tree = {.entry = kFirst}});
  AddStat(kFirst);
  Operation& concurrent_stat = AddStat(kFirst);
  concurrent_stat.send_time = deletion.send_time;
  EXPECT_THAT(GetViolatedRules(), ElementsAre("stale_name"));
  concurrent_stat.protocol = Protocol::kSmb;
  EXPECT_THAT(GetViolatedRules(), IsEmpty());
}

TEST_F(TreeRulesTest, DeletionSurvivesTheLossOfItsLastHandle) {
  AddOpen(kFirst);
  AddRequest({.kind = kDelete, .tree = {.entry = kFirst}});
  AddRequest({.kind = kClose}, Status::kSessionLost);
  Operation& stat = AddStat(kFirst);
  EXPECT_THAT(GetViolatedRules(), IsEmpty());
  stat.send_time = stat.receive_time = Time(2s);
  EXPECT_THAT(GetViolatedRules(), ElementsAre("stale_name"));
}

TEST_F(TreeRulesTest, FailedUnlinkDelaysADeletionButDoesNotUndoIt) {
  AddOpen(kFirst);
  AddRequest({.kind = kDelete, .tree = {.entry = kFirst}});
  AddRequest({.kind = kClose}, Status::kUnexpectedIoError);
  Operation& stat = AddStat(kFirst);
  EXPECT_THAT(GetViolatedRules(), IsEmpty());
  stat.send_time = stat.receive_time = Time(16s);
  EXPECT_THAT(GetViolatedRules(), ElementsAre("stale_name"));
  stat.send_time = stat.receive_time = Time(2s);
  EXPECT_THAT(GetViolatedRules(), IsEmpty());
  unlink_deadline = Time(1s);
  EXPECT_THAT(GetViolatedRules(), ElementsAre("stale_name"));
}

TEST_F(TreeRulesTest, StatDuringAReplacementShowsTheSizeAndTimeOfOneFile) {
  AddChange({.kind = kWrite, .slot = 1, .tree = {.entry = kSecond}});
  AddOpen(kFirst);
  AddRequest({.kind = kSetTime, .tree = {.entry = kFirst, .time = 7}});
  const Operation& rename = AddRequest(
      {.kind = kRename, .tree = {.entry = kFirst, .new_entry = kSecond, .can_replace = true}});
  AddRequest({.kind = kClose});
  Operation& stat = AddStat(kSecond, {.size = 24});
  stat.send_time = rename.send_time;
  EXPECT_THAT(GetViolatedRules(), IsEmpty());
  stat.infos[0].time = 7;
  EXPECT_THAT(GetViolatedRules(), ElementsAre("stale_time"));
  stat.infos[0].size = 0;
  EXPECT_THAT(GetViolatedRules(), IsEmpty());
}

TEST_F(TreeRulesTest, OnlyAHandleBelowADirectoryRefusesItsRename) {
  const Operation& rename = AddChange(
      {.kind = kRename, .tree = {.entry = kLeft, .new_entry = kRight}}, Status::kAccessDenied);
  Operation& stat =
      AddRequest({.kind = kStat, .tree = {.entry = kFirst}, .protocol = Protocol::kSmb}, kNotFound);
  stat.send_time = rename.send_time;
  EXPECT_THAT(GetViolatedRules(), ElementsAre("refusal_without_cause"));
  stat.tree.entry = GetChildEntry(kLeft, kFirst);
  EXPECT_THAT(GetViolatedRules(), IsEmpty());
}

TEST_F(TreeRulesTest, UnansweredRenameDoesNotLeaveBothNames) {
  AddChange({.kind = kRename, .tree = {.entry = kFirst, .new_entry = kSecond}},
            Status::kSessionLost);
  AddOpen(kFirst, Status::kObjectNameCollision).disposition = Disposition::kCreate;
  AddOpen(kSecond, Status::kObjectNameCollision).disposition = Disposition::kCreate;
  EXPECT_THAT(GetViolatedRules(), ElementsAre("stale_name"));
}

TEST_F(TreeRulesTest, ManyFailedChangesStillLeaveTheNamesKnown) {
  for (const EntryIndex entry : {kFirst, kSecond}) {
    AddOpen(entry);
    for (std::uint16_t time = 1; time < 30; ++time) {
      AddRequest({.kind = kSetTime, .tree = {.entry = entry, .time = time}}, Status::kDiskFull);
    }
    AddRequest({.kind = kClose});
  }
  AddStat(kFirst, {.time = 3});
  Operation& stat = AddStat(kSecond, {.time = 7});
  EXPECT_THAT(GetViolatedRules(), IsEmpty());
  stat.status = kNotFound;
  EXPECT_THAT(GetViolatedRules(), ElementsAre("stale_name"));
}

TEST_F(TreeRulesTest, SharingViolationNeedsAnotherHandle) {
  AddOpen(kFirst);
  Operation& close = AddRequest({.kind = kClose}, Status::kSessionLost);
  AddOpen(kFirst, Status::kSharingViolation);
  EXPECT_THAT(GetViolatedRules(), IsEmpty());
  close.status = Status::kSuccess;
  EXPECT_THAT(GetViolatedRules(), ElementsAre("refusal_without_cause"));
}

TEST_F(TreeRulesTest, HandleOfAnObservationRefusesNoOpenAndNoRenameOfAFile) {
  Operation& rename = AddChange({.kind = kRename, .tree = {.entry = kFirst, .new_entry = kSecond}});
  Operation& open = AddOpen(kSecond);
  Operation& listing = AddRequest({.kind = kList, .protocol = Protocol::kSmb});
  listing.send_time = Time::min();
  EXPECT_THAT(GetViolatedRules(), IsEmpty());
  open.status = Status::kSharingViolation;
  EXPECT_THAT(GetViolatedRules(), ElementsAre("refusal_without_cause"));
  rename.status = Status::kAccessDenied;
  open.status = Status::kSuccess;
  EXPECT_THAT(GetViolatedRules(), ElementsAre("refusal_without_cause"));
}

}  // namespace
}  // namespace godwit::fault
