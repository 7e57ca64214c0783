#include "cluster_log/cluster_log.h"

#include <deque>
#include <ranges>

#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "cluster_log/encoding.h"
#include "godwit/proto/log.pb.h"
#include "simulation/process.h"

namespace godwit::cluster_log {
namespace {

using simulation::FileCall;
using simulation::FileFault;
using simulation::FileOperation;
using simulation::Future;
using testing::AllOf;
using testing::ElementsAre;
using testing::HasSubstr;
using enum LogErrorCode;

constexpr char kDirectory[] = "/shared/cluster";
constexpr Member kMember{NodeId{3}, Incarnation{33}};
constexpr Generation kGeneration{1};

template <typename Value>
std::optional<LogErrorCode> GetErrorCode(const LogResult<Value>& result) {
  return result ? std::nullopt : std::optional(result.error().code);
}

std::string GetEntryPath(LogIndex index) { return fmt::format("{}/log/{}", kDirectory, index); }

// Starts with a log whose entry 1 is a view.
class ClusterLogTest : public testing::Test {
 protected:
  ClusterLogTest() {
    volume_.CreateDirectories(kDirectory);
    EXPECT_TRUE(log_.CreateCluster(/*cluster_id=*/7));
    state_ = log_.AppendView(log_.ReadState().value(), view_).value();
  }

  void AppendBatches(LogIndex first_index, LogIndex last_index) {
    for (LogIndex index = first_index; index <= last_index; ++index) {
      ASSERT_TRUE(log_.AppendBatch(index, kGeneration, fmt::format("batch {}", index)));
    }
  }

  void InjectFault(FileOperation operation, std::string_view path_part, FileFault fault) {
    volume_.SetFaultInjector([=](const FileCall& call) -> std::optional<FileFault> {
      if (call.operation != operation || call.path.find(path_part) == std::string::npos) return {};
      return fault;
    });
  }

  std::vector<std::string> ListNames(std::string_view directory) {
    const auto names =
        volume_.FindInode(fmt::format("{}/{}", kDirectory, directory))->entries | std::views::keys;
    return {names.begin(), names.end()};
  }

  template <typename Job>
  auto RunJob(Job job) {
    return process_.GetStorage().Run(
        [job](FileSystem& file_system) { return job(ClusterLog(file_system, kDirectory)); });
  }

  simulation::Simulation simulation_;
  simulation::Volume& volume_ = simulation_.GetVolume();
  simulation::Process process_{simulation_, NodeId{0}};
  ClusterLog log_{process_.GetFileSystem(), kDirectory};
  View view_{.members = {kMember},
             .recovery_master = kMember.id,
             .evicted = {{NodeId{1}, Incarnation{11}}}};
  ClusterState state_;
};

TEST_F(ClusterLogTest, ReadsBackViewAndAddresses) {
  view_.generation = kGeneration;
  EXPECT_EQ(state_, (ClusterState{.index = 1, .cluster_id = 7, .view = view_}));
  AppendBatches(2, 3);
  const AddressAssignment addresses{{"10.0.0.1", kMember}};
  const ClusterState assigned = log_.AppendAddresses(state_, addresses).value();
  EXPECT_EQ(assigned, (ClusterState{4, 7, view_, addresses}));
  AppendBatches(5, 5);
  const ClusterState latest = log_.AppendView(assigned, view_).value();
  EXPECT_EQ(latest.view.generation, Generation{6});
  EXPECT_EQ(latest.addresses, addresses);
  EXPECT_EQ(log_.ReadState().value(), latest);
  EXPECT_EQ(log_.ReadStateChanges({}).value().states, (std::vector{state_, assigned, latest}));
  EXPECT_EQ(process_.GetDescriptorCount(), 0);
  // Each of the three states has an evicted node.
  EXPECT_THAT(ListNames("temporary"), testing::UnorderedElementsAre(testing::EndsWith(".after.0"),
                                                                    testing::EndsWith(".after.1"),
                                                                    testing::EndsWith(".after.4")));
  ASSERT_TRUE(log_.CompactEntries({5, "snapshot"}));
  EXPECT_THAT(ListNames("temporary"), ElementsAre(testing::EndsWith(".after.4")));
  ASSERT_TRUE(log_.CompactEntries({6, "snapshot"}));
  EXPECT_THAT(ListNames("temporary"), ElementsAre());
}

TEST_F(ClusterLogTest, OnlyPublishedEvictionKeepsItsTemporaryNameUntilItIsCompacted) {
  const auto kept_names = ElementsAre(testing::EndsWith(".after.0"));
  EXPECT_THAT(ListNames("temporary"), kept_names);
  AppendBatches(2, 3);
  const View death{.members = {kMember}, .recovery_master = kMember.id};
  const ClusterState latest = log_.AppendView(state_, death).value();
  ASSERT_TRUE(log_.AppendAddresses(latest, {{"10.0.0.1", kMember}}));
  EXPECT_EQ(GetErrorCode(log_.AppendView(state_, view_)), kConflict);
  EXPECT_THAT(ListNames("temporary"), kept_names);
  ASSERT_TRUE(log_.CompactEntries({5, "snapshot"}));
  EXPECT_THAT(ListNames("temporary"), ElementsAre());
  EXPECT_THAT(ListNames("log"), ElementsAre("5"));
}

TEST_F(ClusterLogTest, CreateClusterLeavesExistingClusterUnchanged) {
  EXPECT_TRUE(log_.CreateCluster(/*cluster_id=*/8));
  EXPECT_EQ(log_.ReadState().value(), state_);
}

TEST_F(ClusterLogTest, RefusesUnmountedStorageAndNamesThePath) {
  volume_.CreateDirectories("/mount");
  ClusterLog unmounted(process_.GetFileSystem(), "/mount");
  const auto state = unmounted.ReadState();
  ASSERT_EQ(GetErrorCode(state), kMissing);
  EXPECT_THAT(state.error().message, AllOf(HasSubstr("/mount/log"), HasSubstr("not mounted")));
  EXPECT_EQ(GetErrorCode(unmounted.ReadEntry(1)), kMissing);
}

TEST_F(ClusterLogTest, FindsTailWithLogarithmicCallCount) {
  int call_count = 0;
  volume_.SetFaultInjector([&](const FileCall&) {
    ++call_count;
    return std::nullopt;
  });
  for (LogIndex index = 2; index <= 1100; ++index) {
    AppendBatches(index, index);
    call_count = 0;
    const StateChanges changes = log_.ReadStateChanges({1, 1}).value();
    ASSERT_EQ(changes.cursor.tail_index, index);
    ASSERT_TRUE(changes.states.empty());
    ASSERT_LE(call_count, 30);
  }
}

TEST_F(ClusterLogTest, ExactlyOneOfConcurrentIdenticalAppendsWins) {
  std::deque<Future<LogResult<>>> appends;
  for (int count = 0; count < 8; ++count) {
    appends.emplace_back(
        RunJob([](ClusterLog log) { return log.AppendBatch(2, kGeneration, "a"); }));
  }
  simulation_.RunFor(1s);
  std::map<std::optional<LogErrorCode>, int> counts;
  for (auto& append : appends) ++counts[GetErrorCode(append.GetResult())];
  EXPECT_EQ(counts, (decltype(counts){{std::nullopt, 1}, {kConflict, 7}}));
}

TEST_F(ClusterLogTest, DeposedMasterCannotAppend) {
  ASSERT_TRUE(log_.AppendView(state_, view_));
  EXPECT_EQ(GetErrorCode(log_.AppendBatch(2, kGeneration, "a")), kConflict);
  EXPECT_EQ(GetErrorCode(log_.AppendBatch(3, kGeneration, "a")), kConflict);
  EXPECT_EQ(GetErrorCode(log_.AppendView(state_, view_)), kConflict);
  EXPECT_EQ(GetErrorCode(log_.AppendAddresses(state_, {})), kConflict);
}

TEST_F(ClusterLogTest, ContinuousBatchesDoNotStarveView) {
  Future batches(RunJob([](ClusterLog log) {
    LogIndex index = 2;
    while (log.AppendBatch(index, kGeneration, "a")) ++index;
    return index;
  }));
  simulation_.RunFor(500ms);
  const ClusterState state =
      simulation_
          .RunTask(RunJob([&](ClusterLog log) { return log.AppendView(state_, view_); }), 20ms)
          .value();
  simulation_.RunFor(100ms);
  EXPECT_GT(state.index, 100);
  EXPECT_EQ(batches.GetResult(), state.index);
}

TEST_F(ClusterLogTest, ReportsEachFailureOfAnAppend) {
  struct TestCase {
    const char* name;
    FileOperation operation;
    const char* path_part;
    FileFault fault;
    std::optional<LogErrorCode> expected_code;
    bool is_visible;
  };
  using enum FileOperation;
  const TestCase test_cases[] = {
      {"full disk", kWrite, "/temporary", {std::errc::no_space_on_device}, kDiskFull, false},
      {"file sync", kSync, "/temporary", {}, kIoError, false},
      {"link", kLink, "/log", {}, kOutcomeUnknown, false},
      {"lost link reply", kLink, "/log", {std::errc::file_exists, true}, std::nullopt, true},
      {"directory sync", kSync, "/log", {}, kOutcomeUnknown, true},
  };
  LogIndex index = 2;
  for (const TestCase& test_case : test_cases) {
    SCOPED_TRACE(test_case.name);
    InjectFault(test_case.operation, test_case.path_part, test_case.fault);
    EXPECT_EQ(GetErrorCode(log_.AppendBatch(index, kGeneration, "a")), test_case.expected_code);
    ASSERT_EQ(volume_.ReadFile(GetEntryPath(index)).has_value(), test_case.is_visible);
    if (test_case.is_visible) ++index;
  }
}

TEST_F(ClusterLogTest, LookupErrorDoesNotMarkTheTail) {
  InjectFault(FileOperation::kGetMetadata, "/log/2", {});
  EXPECT_EQ(GetErrorCode(log_.ReadStateChanges({1, 1})), kIoError);
  InjectFault(FileOperation::kOpen, "/log/2", {});
  EXPECT_EQ(GetErrorCode(log_.ReadEntry(2)), kIoError);
}

TEST_F(ClusterLogTest, DeletedEntryIsNotMissingWhileTheSnapshotsCannotBeListed) {
  AppendBatches(2, 4);
  ASSERT_TRUE(log_.CompactEntries({4, "data"}));
  InjectFault(FileOperation::kOpen, "/snapshots", {});
  EXPECT_EQ(GetErrorCode(log_.ReadEntry(2)), kIoError);
  EXPECT_EQ(GetErrorCode(log_.FindTailIndex(2)), kIoError);
}

TEST_F(ClusterLogTest, RefusesEveryFlippedByteAndEveryTruncation) {
  const std::string original = volume_.ReadFile(GetEntryPath(1)).value();
  for (std::size_t offset = 0; offset < original.size(); ++offset) {
    std::string flipped = original;
    flipped[offset] ^= 0x10;
    for (const std::string& content : {flipped, original.substr(0, offset)}) {
      volume_.WriteFile(GetEntryPath(1), content);
      const auto state = log_.ReadState();
      ASSERT_EQ(GetErrorCode(state), kDamaged) << "offset=" << offset;
      EXPECT_THAT(state.error().message, HasSubstr(GetEntryPath(1)));
    }
  }
}

TEST_F(ClusterLogTest, RefusesUnknownFormatVersion) {
  proto::LogFile file;
  ASSERT_TRUE(file.ParseFromString(volume_.ReadFile(GetEntryPath(1)).value()));
  file.set_format_version(3);
  volume_.WriteFile(GetEntryPath(1), file.SerializeAsString());
  const auto entries = log_.ReadEntry(1);
  ASSERT_EQ(GetErrorCode(entries), kDamaged);
  EXPECT_THAT(entries.error().message, HasSubstr("format_version=3"));
}

// Releases up to 0.3.0 ignore the cluster version, and 0.4.0 reads only the first format.
TEST_F(ClusterLogTest, ViewHasTheFirstFormatOnlyUntilTheUpgradeIsFinal) {
  const auto get_format_version = [](ClusterVersion version) {
    proto::LogFile file;
    EXPECT_TRUE(file.ParseFromString(EncodeState({}, {.view = {.cluster_version = version}})));
    return file.format_version();
  };
  EXPECT_EQ(get_format_version(kRelease04Version), 1);
  EXPECT_EQ(get_format_version(kRelease05Version), 2);
}

TEST_F(ClusterLogTest, ReadEntryReturnsNothingPastTheTail) {
  AppendBatches(2, 5);
  const auto entry = log_.ReadEntry(5).value();
  EXPECT_EQ(std::get<Batch>(entry.value().content).payload, "batch 5");
  EXPECT_FALSE(log_.ReadEntry(6).value());
}

TEST_F(ClusterLogTest, CompactionDeletesEveryEntryBelowTheSnapshotExceptItsState) {
  EXPECT_EQ(log_.ReadSnapshot().value().index, 0);
  AppendBatches(2, 4);
  const ClusterState latest = log_.AppendAddresses(state_, {{"10.0.0.1", kMember}}).value();
  AppendBatches(6, 9);
  ASSERT_TRUE(log_.CompactEntries({4, "old"}));
  ASSERT_TRUE(log_.CompactEntries({9, "new"}));
  ASSERT_TRUE(log_.CompactEntries({9, "new"}));
  ASSERT_TRUE(log_.CompactEntries({4, "late"}));
  EXPECT_EQ(log_.ReadSnapshot().value().data, "new");
  EXPECT_THAT(ListNames("snapshots"), ElementsAre("9"));
  for (LogIndex index = 1; index < 9; ++index) {
    EXPECT_EQ(GetErrorCode(log_.ReadEntry(index)), kCompacted);
    EXPECT_EQ(GetErrorCode(log_.AppendBatch(index, kGeneration, "stale")), kConflict);
  }
  EXPECT_EQ(GetErrorCode(log_.AppendView(state_, view_)), kConflict);
  EXPECT_TRUE(log_.CreateCluster(/*cluster_id=*/8));
  EXPECT_THAT(ListNames("log"), ElementsAre("5", "9"));
  EXPECT_EQ(log_.ReadState().value(), latest);
  EXPECT_EQ(log_.AppendView(latest, view_).value().index, 10);
}

TEST_F(ClusterLogTest, ReaderBelowTheSnapshotLearnsWhetherItMissedAState) {
  const ClusterState second = log_.AppendAddresses(state_, {}).value();
  const ClusterState third = log_.AppendAddresses(second, {}).value();
  AppendBatches(4, 5);
  ASSERT_TRUE(log_.CompactEntries({5, "data"}));
  const ClusterState fourth = log_.AppendAddresses(third, {}).value();
  for (const LogIndex known_index : {1, 2}) {
    const StateChanges changes = log_.ReadStateChanges({known_index, known_index}).value();
    EXPECT_THAT(changes.states, ElementsAre(third, fourth));
    EXPECT_EQ(changes.has_gap, known_index == 1);
  }
}

TEST_F(ClusterLogTest, LinkOfADeletedNameNeitherSucceedsNorIsRead) {
  const auto stall = simulation_.StallStorage(
      [](const FileCall& call) { return call.operation == FileOperation::kLink; });
  Future batch(RunJob([](ClusterLog log) { return log.AppendBatch(2, kGeneration, "stale"); }));
  simulation_.RunFor(1s);
  AppendBatches(2, 2);
  Future view(RunJob([&](ClusterLog log) { return log.AppendView(state_, {}); }));
  simulation_.RunFor(1s);
  AppendBatches(3, 6);
  ASSERT_TRUE(log_.CompactEntries({5, "data"}));
  simulation_.EndStall(stall);
  simulation_.RunFor(1s);

  ASSERT_THAT(ListNames("log"), ElementsAre("1", "2", "3", "5", "6"));
  EXPECT_EQ(GetErrorCode(batch.GetResult()), kOutcomeUnknown);
  EXPECT_EQ(GetErrorCode(view.GetResult()), kOutcomeUnknown);
  EXPECT_EQ(GetErrorCode(log_.ReadEntry(2)), kCompacted);
  const StateChanges changes = log_.ReadStateChanges({1, 1}).value();
  EXPECT_EQ(changes.cursor.tail_index, 6);
  EXPECT_THAT(changes.states, ElementsAre());
  ASSERT_TRUE(log_.CompactEntries({6, "data"}));
  EXPECT_THAT(ListNames("log"), ElementsAre("1", "6"));
}

TEST_F(ClusterLogTest, ReadThatOverlapsACompactionDoesNotTakeADeletedNameForTheTail) {
  const auto stall =
      simulation_.StallStorage([](const FileCall& call) { return call.path == GetEntryPath(2); });
  Future changes(RunJob([](ClusterLog log) { return log.ReadStateChanges({1, 1}); }));
  Future entry(RunJob([](ClusterLog log) { return log.ReadEntry(2); }));
  simulation_.RunFor(1s);
  AppendBatches(2, 4);
  ASSERT_TRUE(log_.CompactEntries({4, "data"}));
  simulation_.EndStall(stall);
  simulation_.RunFor(1s);
  EXPECT_EQ(changes.GetResult().value().cursor.tail_index, 4);
  EXPECT_EQ(GetErrorCode(entry.GetResult()), kCompacted);
}

TEST_F(ClusterLogTest, StatesAreReadAndAppendedWithoutReadingABatch) {
  AppendBatches(2, 2);
  volume_.FindInode(GetEntryPath(2))->data.resize(kBatchHeaderSize);
  EXPECT_EQ(log_.ReadState().value(), state_);
  EXPECT_EQ(log_.ReadStateChanges({1, 1}).value().cursor.tail_index, 2);
  EXPECT_EQ(log_.AppendView(state_, view_).value().index, 3);
}

TEST_F(ClusterLogTest, ReadsABatchWhoseHeaderIsAbsentOrDamaged) {
  AppendBatches(2, 2);
  std::string content = volume_.ReadFile(GetEntryPath(2)).value();
  content[1] ^= 1;
  for (const std::size_t offset : {std::size_t{0}, kBatchHeaderSize}) {
    volume_.WriteFile(GetEntryPath(2), content.substr(offset));
    EXPECT_EQ(log_.ReadState().value(), state_);
  }
}

TEST_F(ClusterLogTest, AppendsStatesFromTheReserveWhileTheVolumeIsFull) {
  ASSERT_TRUE(log_.ReplenishReserve(/*member_count=*/1));
  const std::size_t reserve_size = ListNames("reserve").size();
  InjectFault(FileOperation::kCreate, "/temporary", {std::errc::no_space_on_device});
  EXPECT_EQ(GetErrorCode(log_.AppendBatch(2, kGeneration, "a")), kDiskFull);
  for (std::size_t count = 0; count < reserve_size; ++count) {
    state_ = log_.AppendView(state_, view_).value();
    ASSERT_EQ(log_.ReadState().value(), state_);
  }
  EXPECT_EQ(GetErrorCode(log_.AppendView(state_, view_)), kDiskFull);
  volume_.SetFaultInjector(nullptr);
  ASSERT_TRUE(log_.ReplenishReserve(/*member_count=*/1));
  EXPECT_EQ(ListNames("reserve").size(), reserve_size);
}

TEST_F(ClusterLogTest, OnlyStopsAndFailoversUseTheFailoverReserve) {
  constexpr int kMemberCount = 24;
  View view;
  AddressAssignment addresses;
  for (int id = 0; id < kMemberCount; ++id) {
    view.members.push_back({static_cast<NodeId>(id), Incarnation{1}});
    addresses[std::to_string(id)] = view.members.back();
  }
  state_ = log_.AppendAddresses(log_.AppendView(state_, view).value(), addresses).value();
  ASSERT_TRUE(log_.ReplenishReserve(kMemberCount));
  InjectFault(FileOperation::kCreate, "/temporary", {std::errc::no_space_on_device});
  while (const auto state = log_.AppendView(state_, view)) state_ = *state;

  while (view.members.size() > 1) {
    const Member member = view.members.back();
    addresses[std::to_string(ToInteger(member.id))] = view.members.front();
    EXPECT_EQ(GetErrorCode(log_.AppendAddresses(state_, addresses)), kDiskFull);
    view.modes = {{member.id, NodeMode::kDrained}};
    EXPECT_EQ(GetErrorCode(log_.AppendView(state_, view)), kDiskFull);
    view.modes = {{member.id, NodeMode::kStopping}};
    state_ = log_.AppendView(state_, view).value();
    EXPECT_EQ(GetErrorCode(log_.AppendView(state_, view)), kDiskFull);
    EXPECT_EQ(GetErrorCode(log_.AppendAddresses(state_, state_.addresses)), kDiskFull);
    const bool is_moved_in_stop = view.members.size() % 2 == 0;
    if (is_moved_in_stop) state_ = log_.AppendAddresses(state_, addresses).value();
    view.modes.clear();
    view.members.pop_back();
    view.evicted = {member};
    state_ = log_.AppendView(state_, view).value();
    view.have_evicted_leases_ended = true;
    state_ = log_.AppendView(state_, view).value();
    view.evicted.clear();
    view.have_evicted_leases_ended = false;
    state_ = log_.AppendView(state_, view).value();
    if (!is_moved_in_stop) state_ = log_.AppendAddresses(state_, addresses).value();
    EXPECT_EQ(GetErrorCode(log_.AppendView(state_, view)), kDiskFull);
  }
}

TEST_F(ClusterLogTest, FlappingLinkOfADrainedMemberUsesOneFileOfTheFailoverReserve) {
  View view{.members = {kMember}, .modes = {{kMember.id, NodeMode::kDrained}}};
  ASSERT_TRUE(log_.ReplenishReserve(/*member_count=*/1));
  InjectFault(FileOperation::kCreate, "/temporary", {std::errc::no_space_on_device});
  while (const auto state = log_.AppendView(state_, view)) state_ = *state;

  view.unlinked_ids = {kMember.id};
  state_ = log_.AppendView(state_, view).value();
  EXPECT_EQ(GetErrorCode(log_.AppendView(state_, view)), kDiskFull);
  view.unlinked_ids.clear();
  EXPECT_EQ(GetErrorCode(log_.AppendView(state_, view)), kDiskFull);
}

TEST_F(ClusterLogTest, ConcurrentWritersDoNotShareAFileOfTheReserve) {
  ASSERT_TRUE(log_.ReplenishReserve(/*member_count=*/1));
  InjectFault(FileOperation::kCreate, "/temporary", {std::errc::no_space_on_device});
  std::deque<Future<LogResult<ClusterState>>> appends;
  for (int count = 0; count < 4; ++count) {
    appends.emplace_back(RunJob([this, count](ClusterLog log) {
      return log.AppendAddresses(state_, {{std::to_string(count), kMember}});
    }));
  }
  simulation_.RunFor(1s);
  std::vector<ClusterState> winners;
  for (auto& append : appends) {
    if (const auto state = append.GetResult()) winners.push_back(*state);
  }
  EXPECT_THAT(winners, ElementsAre(log_.ReadState().value()));
}

TEST_F(ClusterLogTest, CompetingProposalsUseOneFileOfTheReserveEach) {
  constexpr std::uint16_t kProposerCount = 11;
  ASSERT_TRUE(log_.ReplenishReserve(/*member_count=*/1));
  const std::size_t reserve_size = ListNames("reserve").size();
  InjectFault(FileOperation::kCreate, "/temporary", {std::errc::no_space_on_device});
  std::deque<Future<LogResult<ClusterState>>> appends;
  for (std::uint16_t id = 0; id < kProposerCount; ++id) {
    appends.emplace_back(RunJob([this, node_id = NodeId{id}](ClusterLog log) {
      return log.AppendView(state_,
                            {.members = {{node_id, Incarnation{1}}}, .recovery_master = node_id});
    }));
  }
  simulation_.RunFor(1s);
  EXPECT_EQ(log_.ReadState().value().index, state_.index + 1);
  EXPECT_GE(ListNames("reserve").size(), reserve_size - kProposerCount);
}

// An expected failure; see docs/known-issues.md.
TEST_F(ClusterLogTest, ReserveSufficesIfAllSurvivorsProposeEachEviction) {
  constexpr std::uint16_t kMemberCount = 24;
  View view;
  for (std::uint16_t id = 0; id < kMemberCount; ++id)
    view.members.push_back({NodeId{id}, Incarnation{1}});
  state_ = log_.AppendView(state_, view).value();
  ASSERT_TRUE(log_.ReplenishReserve(kMemberCount));
  InjectFault(FileOperation::kCreate, "/temporary", {std::errc::no_space_on_device});
  while (view.members.size() > 1) {
    view.members.pop_back();
    for (const Member proposer : view.members) {
      view.recovery_master = proposer.id;
      std::ignore = log_.AppendView(state_, view);
    }
    state_ = log_.ReadState().value();
  }
  ASSERT_LT(state_.view.members.size(), kMemberCount);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(state_.view.members.size(), 1), "members.size()");
}

TEST_F(ClusterLogTest, CompactionDeletesNothingUnlessSnapshotIsDurable) {
  AppendBatches(2, 4);
  InjectFault(FileOperation::kSync, "/snapshots", {});
  EXPECT_FALSE(log_.CompactEntries({4, "data"}));
  EXPECT_FALSE(log_.CompactEntries({4, "data"}));  // Now the name exists, but is not synced.
  EXPECT_THAT(ListNames("log"), ElementsAre("0", "1", "2", "3", "4"));
}

TEST_F(ClusterLogTest, RefusesDamagedSnapshot) {
  ASSERT_TRUE(log_.CompactEntries({1, "data"}));
  volume_.FindInode("/shared/cluster/snapshots/1")->data.back() = 'X';
  EXPECT_EQ(GetErrorCode(log_.ReadSnapshot()), kDamaged);
}

TEST_F(ClusterLogTest, EntriesAndSnapshotSurvivePowerLoss) {
  AppendBatches(2, 4);
  ASSERT_TRUE(log_.CompactEntries({3, "data"}));
  AppendBatches(5, 5);
  process_.Crash();
  volume_.LoseUnsyncedState();
  simulation::Process restarted(simulation_, NodeId{0});
  ClusterLog log(restarted.GetFileSystem(), kDirectory);
  EXPECT_EQ(log.ReadState().value(), state_);
  EXPECT_EQ(log.ReadSnapshot().value().data, "data");
  for (const LogIndex index : {4, 5}) EXPECT_TRUE(log.ReadEntry(index).value());
}

}  // namespace
}  // namespace godwit::cluster_log
