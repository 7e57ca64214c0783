#include "files/io/append_rules.h"
#include "unit/files/file_cluster.h"

namespace godwit::files {
namespace {

using enum Status;

TEST_P(SemanticsTest, AppendAccessChangesNoExistingByte) {
  OpenFile file = first.Open("file", "p");
  EXPECT_EQ(file.Write("1", kEndOfFileOffset), kSuccess);
  EXPECT_EQ(file.Write("2", 4), kSuccess);
  EXPECT_EQ(file.Write("3", 6), kSuccess);
  EXPECT_EQ(file.Write("x", 5), kAccessDenied);
  EXPECT_EQ(file.Write("34", 6), kAccessDenied);  // Success would reveal the existing byte.
  EXPECT_EQ(volume.ReadFile("/share/file"), std::string("old12") + '\0' + '3');
  EXPECT_EQ(simulation.RunTask(first.service.SetSize(file.handle, 0)), kAccessDenied);
  EXPECT_EQ(simulation.RunTask(first.service.ZeroRange(file.handle, {0, 1})), kAccessDenied);
}

TEST_P(SemanticsTest, AppendWithReadAccessCanRepeatExistingBytes) {
  for (const std::string_view stream_name : {"", "stream"}) {
    SCOPED_TRACE(stream_name);
    OpenOptions options = MakeOptions("rp", "rwd", Disposition::kOpenIf);
    options.stream_name = stream_name;
    OpenFile file = first.Open("file", options);
    EXPECT_EQ(file.Write("old12"), kSuccess);
    EXPECT_EQ(file.Write("1", 3), kSuccess);
    EXPECT_EQ(file.Write("23", 4), kSuccess);
    EXPECT_EQ(file.Write("OLD1234"), kAccessDenied);
    EXPECT_EQ(file.Read(), "old123");
  }
}

TEST_P(SemanticsTest, AppendObeysLocksAtTheEnd) {
  OpenFile holder = second.Open("file", "r");
  ASSERT_EQ(holder.ChangeLocks({{{3, 1}, LockElement::kShared}}), kSuccess);
  EXPECT_EQ(first.Open("file", "p").Write("x", kEndOfFileOffset), kFileLockConflict);
}

TEST_P(SemanticsTest, ConcurrentAppendsOverwriteNothing) {
  const std::array files = {first.Open("file", "p"), second.Open("file", "p")};
  const std::string_view letters = "ABCDEFGHIJKLMNOP";
  std::deque<Future<Status>> appends;
  for (std::size_t index = 0; index < letters.size(); ++index) {
    const OpenFile& file = files[index % 2];
    appends.emplace_back(
        file.service.Write(file.handle, kEndOfFileOffset, letters.substr(index, 1)));
  }
  simulation.RunFor(1s);
  for (auto& append : appends) EXPECT_EQ(append.GetResult(), kSuccess);
  std::string content = *volume.ReadFile("/share/file");
  std::ranges::sort(content.begin() + 3, content.end());
  EXPECT_EQ(content, "old" + std::string(letters));
}

TEST_P(SemanticsTest, AppendIgnoresLocksBeyondItsRange) {
  OpenFile holder = second.Open("file", "r");
  ASSERT_EQ(holder.ChangeLocks({{{4, 1}, LockElement::kExclusive}}), kSuccess);
  EXPECT_EQ(first.Open("file", "p").Write("x", kEndOfFileOffset), kSuccess);
  EXPECT_EQ(volume.ReadFile("/share/file"), "oldx");
}

// The parameter selects a lock far beyond the end, which limits what an append can reserve.
class AppendRaceTest : public FileClusterTest, public testing::WithParamInterface<bool> {
 protected:
  AppendRaceTest() {
    if (GetParam()) {
      EXPECT_EQ(writer.ChangeLocks({{{1000, 1}, LockElement::kExclusive}}), kSuccess);
    }
    // These give the writer's node a delegation.
    for (int count = 0; count < 20; ++count) EXPECT_EQ(writer.Write("o"), kSuccess);
  }

  OpenFile appender = first.Open("file", "p");
  OpenFile writer = second.Open("file", "w");
};

TEST_P(AppendRaceTest, AppendFollowsAnExtendingWriteInProgress) {
  const auto stall = StallCalls(1, FileOperation::kWrite);
  Future write(second.service.Write(writer.handle, 3, "W"));
  RunUntilIdle();
  Future append(first.service.Write(appender.handle, kEndOfFileOffset, "aa"));
  RunUntilIdle();
  simulation.EndStall(stall);
  RunUntilIdle();
  EXPECT_EQ(write.GetResult(), kSuccess);
  EXPECT_EQ(append.GetResult(), kSuccess);
  EXPECT_EQ(volume.ReadFile("/share/file"), "oldWaa");
}

TEST_P(AppendRaceTest, ExtendingWriteWaitsForAnAppendInProgress) {
  const auto stall = StallCalls(0, FileOperation::kWrite);
  Future append(first.service.Write(appender.handle, kEndOfFileOffset, "aa"));
  RunUntilIdle();
  Future write(second.service.Write(writer.handle, 3, "W"));
  EXPECT_EQ(writer.Write("O"), kSuccess);
  RunUntilIdle();
  simulation.EndStall(stall);
  RunUntilIdle();
  EXPECT_EQ(write.GetResult(), kSuccess);
  EXPECT_EQ(append.GetResult(), kSuccess);
  EXPECT_EQ(volume.ReadFile("/share/file"), "OldWa");
}

INSTANTIATE_TEST_SUITE_P(WithAndWithoutLock, AppendRaceTest, testing::Bool());

TEST_P(SemanticsTest, TruncationWaitsForAnAppend) {
  OpenFile appender = first.Open("file", "p");
  OpenFile other = second.Open("file", "w");
  const auto stall = StallCalls(0, FileOperation::kWrite);
  Future append(first.service.Write(appender.handle, kEndOfFileOffset, "x"));
  RunUntilIdle();
  Future set_size(second.service.SetSize(other.handle, 0));
  Future overwrite(second.StartOpen("file", MakeOptions("w", "rwd", Disposition::kOverwrite)));
  RunUntilIdle();
  EXPECT_EQ(volume.ReadFile("/share/file"), "old");
  simulation.EndStall(stall);
  RunUntilIdle();
  EXPECT_EQ(volume.ReadFile("/share/file"), "");
}

}  // namespace
}  // namespace godwit::files
