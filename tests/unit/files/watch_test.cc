#include "files/directories/directory_watch.h"
#include "notification/notifier.h"
#include "unit/files/file_cluster.h"

namespace godwit::files {
namespace {

using notification::Event;
using notification::Events;
using notification::Filter;
using testing::Optional;
using enum notification::Action;
using enum Status;

constexpr Filter kNames = Filter::kFileName | Filter::kDirectoryName;

// Node 2 watches, and nodes 0 and 1 make the changes.
class WatchTest : public FileClusterTest {
 protected:
  void StartWatch(Client& client, std::string_view path, WatchOptions options) {
    Handle& handle = client.Open(path, "r").handle;
    watch = simulation.RunTask(client.service.WatchDirectory(handle, options)).value();
    RunUntilIdle();
  }

  // Fails with kCancelled if there is no event.
  Result<Events> TakeEvents() {
    RunUntilIdle();
    DirectoryWatch::Request request(watcher.process.GetEventLoop(), 100, [&] { request.Cancel(); });
    return simulation.RunTask(watch->WaitForEvents(request));
  }

  Client watcher = Connect(2);
  std::shared_ptr<DirectoryWatch> watch;
};

TEST_F(WatchTest, ReportsEveryChangeOfAName) {
  StartWatch(watcher, "", {kNames, /*is_recursive=*/true});
  ASSERT_EQ(first.Create("DIRECTORY/a"), kSuccess);
  ASSERT_EQ(first.Rename("directory/a", "directory/b"), kSuccess);
  ASSERT_EQ(first.Rename("directory/b", "c"), kSuccess);
  ASSERT_EQ(first.Link("c", "d"), kSuccess);
  ASSERT_EQ(first.Delete("C"), kSuccess);
  ASSERT_EQ(first.Delete("directory"), kSuccess);
  ASSERT_EQ(first.Create("d"), kObjectNameCollision);
  EXPECT_THAT(TakeEvents().value(),
              Optional(ElementsAre(Event{kAdded, "directory/a"}, Event{kRenamedFrom, "directory/a"},
                                   Event{kRenamedTo, "directory/b"}, Event{kRemoved, "directory/b"},
                                   Event{kAdded, "c"}, Event{kAdded, "d"}, Event{kRemoved, "c"},
                                   Event{kRemoved, "directory"})));
}

TEST_F(WatchTest, ReportsEveryModification) {
  StartWatch(watcher, "", {Filter::kAll});
  const auto expect_modification = [this](Status status) {
    EXPECT_EQ(status, kSuccess);
    simulation.RunFor(notification::kModificationInterval);
    EXPECT_EQ(TakeEvents().value(), Events({{kModified, "file"}}));
  };
  OpenFile file = first.Open("file", {.access = AccessMask::kFileAll});
  EXPECT_EQ(GetStatus(TakeEvents()), kCancelled);
  expect_modification(file.Write("new"));
  expect_modification(simulation.RunTask(first.service.SetSize(file.handle, 1)));
  expect_modification(simulation.RunTask(
      first.service.SetAttributes(file.handle, {.dos_attributes = DosAttributes::kSystem})));
  expect_modification(simulation.RunTask(
      first.service.SetDescriptor(file.handle, {access::DescriptorParts::kDacl, {}})));
  OpenOptions options = MakeOptions("w", "rwd", Disposition::kOverwrite);
  options.dos_attributes = DosAttributes::kSystem;
  expect_modification(second.TryOpen("file", options));
}

TEST_F(WatchTest, RecursiveWatchAddsNoStorageJobToAChange) {
  ASSERT_EQ(first.Create("directory/a"), kSuccess);
  const auto count_jobs = [this](std::string_view path) {
    RunUntilIdle();
    const int previous_count = GetJobCount(0);
    EXPECT_EQ(first.Create(path), kSuccess);
    RunUntilIdle();
    return GetJobCount(0) - previous_count;
  };
  const int unwatched_count = count_jobs("directory/b");
  StartWatch(watcher, "", {kNames, /*is_recursive=*/true});
  EXPECT_LE(count_jobs("directory/c"), unwatched_count);
  EXPECT_EQ(TakeEvents().value(), Events({{kAdded, "directory/c"}}));
}

TEST_F(WatchTest, SeesChangesThroughAnOverlappingShare) {
  StartWatch(watcher, "", {kNames, /*is_recursive=*/true});
  ASSERT_EQ(Connect(0, {.root_path = "/share/directory"}).Create("a"), kSuccess);
  EXPECT_EQ(TakeEvents().value(), Events({{kAdded, "directory/a"}}));
}

TEST_F(WatchTest, FollowsItsDirectoryAndNotItsOldName) {
  StartWatch(watcher, "directory", {kNames});
  ASSERT_EQ(first.Rename("directory", "renamed"), kSuccess);
  ASSERT_EQ(simulation.RunTask(first.service.CreateDirectory(*first.tree, "directory")), kSuccess);
  ASSERT_EQ(first.Create("directory/a"), kSuccess);
  EXPECT_EQ(TakeEvents().value(), Events(std::nullopt));
  ASSERT_EQ(second.Create("directory/b"), kSuccess);
  ASSERT_EQ(second.Create("renamed/c"), kSuccess);
  EXPECT_EQ(TakeEvents().value(), Events({{kAdded, "c"}}));
}

TEST_F(WatchTest, DeletionOfTheDirectoryEndsAWaitingRequest) {
  StartWatch(watcher, "directory", {kNames});
  DirectoryWatch::Request request(watcher.process.GetEventLoop(), 100, nullptr);
  Future waiting(watch->WaitForEvents(request));
  ASSERT_EQ(first.Delete("directory"), kSuccess);
  RunUntilIdle();
  EXPECT_EQ(GetStatus(waiting.GetResult()), kDeletePending);
}

// An event can start that check after a move has exported the handle, which it then discards.
TEST_F(WatchTest, AccessCheckOfARecursiveWatchKeepsNoReferenceToTheHandle) {
  Handle& handle = watcher.Open("directory", "r").handle;
  watch =
      simulation.RunTask(watcher.service.WatchDirectory(handle, {kNames, /*is_recursive=*/true}))
          .value();
  ExpireCaches();
  DirectoryWatch::Request request(watcher.process.GetEventLoop(), 100, nullptr);
  Future waiting(watch->WaitForEvents(request));
  EXPECT_EQ(handle.call_count, 0);
  watch->Stop();
  RunUntilIdle();
  EXPECT_EQ(GetStatus(waiting.GetResult()), kFileClosed);
}

TEST_F(WatchTest, HidesNamesThatItsUserCouldNotListWhenTheyChanged) {
  volume.CreateDirectories("/share/private/public");
  for (const char* path : {"/share", "/share/directory", "/share/private/public"}) {
    volume.FindInode(path)->metadata.mode = 0755;
  }
  volume.FindInode("/share/private")->metadata.mode = 0711;
  Client bob = Connect(2, {.root_path = "/share", .credentials = Credentials{1002, 2001}});
  StartWatch(bob, "", {kNames, /*is_recursive=*/true});

  for (const char* path : {"private/a", "private/public/b", "directory/c"}) {
    ASSERT_EQ(first.Create(path), kSuccess);
  }
  ASSERT_EQ(first.Rename("private/a", "directory/d"), kSuccess);
  volume.FindInode("/share/private")->metadata.mode = 0755;
  EXPECT_EQ(TakeEvents().value(), Events({{kAdded, "directory/c"}, {kAdded, "directory/d"}}));
}

TEST_F(WatchTest, RefreshAfterADirectChangeOverflows) {
  StartWatch(watcher, "", {kNames});
  watcher.service.DiscardCachedEntries(0);
  EXPECT_EQ(TakeEvents().value(), Events(std::nullopt));
}

TEST_F(WatchTest, NeedsADirectoryThatIsOpenForListing) {
  const auto get_status = [this](std::string_view path, std::string_view access) {
    return GetStatus(simulation.RunTask(
        first.service.WatchDirectory(first.Open(path, access).handle, {kNames})));
  };
  EXPECT_EQ(get_status("file", "r"), kInvalidParameter);
  EXPECT_EQ(get_status("directory", "t"), kAccessDenied);
}

}  // namespace
}  // namespace godwit::files
