// Storage calls that fail during an operation on names.

#include <cerrno>

#include "unit/files/file_cluster.h"

namespace godwit::files {
namespace {

using enum Status;
using simulation::FileFault;
using std::errc;
using testing::AnyOf;

constexpr errc kStale{ESTALE};

// Fails the call with this index, among those that `is_selected` accepts.
class OneFault {
 public:
  OneFault(simulation::Volume& volume, int index, FileFault fault,
           Function<bool(const FileCall&)> is_selected)
      : volume_(volume), remaining_count_(index), is_selected_(std::move(is_selected)) {
    volume.SetFaultInjector([this, fault](const FileCall& call) -> std::optional<FileFault> {
      if (!is_selected_(call) || remaining_count_-- != 0) return std::nullopt;
      return fault;
    });
  }
  OneFault(const OneFault&) = delete;
  OneFault& operator=(const OneFault&) = delete;
  ~OneFault() { volume_.SetFaultInjector(nullptr); }

  bool HasOccurred() const { return remaining_count_ < 0; }

 private:
  simulation::Volume& volume_;
  int remaining_count_;
  Function<bool(const FileCall&)> is_selected_;
};

std::vector<std::string> GetStoredNames(const simulation::Volume& volume) {
  std::vector<std::string> names;
  for (const auto& [name, inode] : volume.FindInode("/share")->entries) names.push_back(name);
  return names;
}

struct NameOperation {
  const char* label;
  Status (*run)(Client&);
  std::vector<std::string> expected_names;
};

const NameOperation kNameOperations[] = {
    {"create",
     [](Client& client) { return client.Create("new"); },
     {"directory", "file", "new", "other"}},
    {"mkdir",
     [](Client& client) {
       return client.simulation.RunTask(client.service.CreateDirectory(*client.tree, "new"));
     },
     {"directory", "file", "new", "other"}},
    {"unlink", [](Client& client) { return client.Delete("file"); }, {"directory", "other"}},
    {"rmdir", [](Client& client) { return client.Delete("directory"); }, {"file", "other"}},
    {"rename",
     [](Client& client) { return client.Rename("file", "new"); },
     {"directory", "new", "other"}},
    {"replace",
     [](Client& client) { return client.Rename("other", "FILE", /*can_replace=*/true); },
     {"FILE", "directory"}},
    {"link",
     [](Client& client) { return client.Link("file", "new"); },
     {"directory", "file", "new", "other"}},
    {"replacing link",
     [](Client& client) { return client.Link("other", "file", /*can_replace=*/true); },
     {"directory", "file", "other"}},
};

// Runs each operation with `fault` in each selected call, and passes its status to `check_status`.
void RunWithEachFault(FileFault fault, bool (*is_selected)(const FileCall&),
                      void (*check_status)(Status, bool is_unchanged)) {
  for (const NameOperation& operation : kNameOperations) {
    bool has_occurred = true;
    for (int index = 0; has_occurred; ++index) {
      SCOPED_TRACE(
          fmt::format("{} error={} index={}", operation.label, ToInteger(fault.error), index));
      FileCluster cluster;
      cluster.volume.WriteFile("/share/other", "other");
      Client client = cluster.Connect(0);
      cluster.RunUntilIdle();
      const auto old_names = GetStoredNames(cluster.volume);
      const OneFault injection(cluster.volume, index, fault, is_selected);
      const Status status = operation.run(client);
      has_occurred = injection.HasOccurred();
      auto names = GetStoredNames(cluster.volume);
      std::erase(names, ".godwit:links");  // If its removal failed, it is empty.
      if (status == kSuccess) EXPECT_EQ(names, operation.expected_names);
      check_status(status, names == old_names && cluster.volume.ReadFile("/share/file") == "old");
    }
  }
}

bool ChangesNames(const FileCall& call) {
  return call.operation == FileOperation::kCreate ||
         call.operation >= FileOperation::kCreateDirectory;
}

TEST(NameErrorsTest, ChangeThatTookEffectSucceeds) {
  for (const errc error : {errc::no_such_file_or_directory, errc::file_exists, errc::io_error}) {
    RunWithEachFault({.error = error, .is_applied = true}, ChangesNames,
                     [](Status status, bool) { EXPECT_EQ(status, kSuccess); });
  }
}

TEST(NameErrorsTest, FailedCallGivesNoWrongAnswer) {
  for (const errc error : {errc::io_error, kStale}) {
    RunWithEachFault(
        {.error = error}, [](const FileCall&) { return true; },
        [](Status status, bool) { EXPECT_THAT(status, AnyOf(kSuccess, kUnexpectedIoError)); });
  }
}

TEST(NameErrorsTest, FullStorageIsReportedOnlyIfNothingChanged) {
  RunWithEachFault({.error = errc::no_space_on_device}, ChangesNames,
                   [](Status status, bool is_unchanged) {
                     EXPECT_THAT(status, AnyOf(kSuccess, kDiskFull, kUnexpectedIoError));
                     if (status == kDiskFull) EXPECT_TRUE(is_unchanged);
                   });
}

// Another node can remove that directory as soon as it is empty.
TEST_F(FileClusterTest, RetransmittedLinkSucceedsWithoutItsHiddenDirectory) {
  volume.WriteFile("/share/other", "other");
  Client client = Connect(0);
  bool is_renamed = false;
  volume.SetFaultInjector([&](const FileCall& call) -> std::optional<FileFault> {
    if (is_renamed && call.path.starts_with("/share/.godwit:links"))
      return FileFault{.error = kStale};
    if (call.operation != FileOperation::kRename) return std::nullopt;
    is_renamed = true;
    return FileFault{.is_retransmitted = true};
  });
  EXPECT_EQ(client.Link("other", "file", /*can_replace=*/true), kSuccess);
  volume.SetFaultInjector(nullptr);
  EXPECT_EQ(volume.ReadFile("/share/file"), "other");
}

// Another client can have opened and written it without the entry's lock.
TEST(NameErrorsTest, FailedCreationKeepsAFileThatHasLostItsMarker) {
  int published_count = 0;
  bool has_occurred = true;
  for (int index = 0; has_occurred; ++index) {
    FileCluster cluster;
    Client client = cluster.Connect(0);
    cluster.RunUntilIdle();
    bool is_published = false;
    int call_count = 0;
    cluster.volume.SetFaultInjector([&](const FileCall&) -> std::optional<FileFault> {
      const auto inode = cluster.volume.FindInode("/share/new");
      is_published |= inode && (inode->metadata.mode & kCreationMarker) == 0;
      if (call_count++ != index) return std::nullopt;
      return FileFault{.is_applied = true};
    });
    const Status status = client.Create("new");
    cluster.volume.SetFaultInjector(nullptr);
    has_occurred = call_count > index;
    if (status == kSuccess || !is_published) continue;
    ++published_count;
    EXPECT_EQ(status, kUnexpectedIoError) << index;
    EXPECT_TRUE(cluster.volume.FindInode("/share/new")) << index;
  }
  EXPECT_GT(published_count, 0);
}

// From the call with `call_index` on, behaves like a ceph-fuse mount that has been fenced.
// Returns false if `run` made fewer calls.
bool RunUntilFenced(int call_index, void (*run)(Client&, const simulation::Volume&)) {
  FileCluster cluster;
  cluster.volume.SetMountInfo({.type = "fuse.ceph-fuse"});
  Client client = cluster.Connect(0);
  cluster.RunUntilIdle();
  cluster.volume.SetFaultInjector([&](const FileCall& call) -> std::optional<FileFault> {
    if (call_index-- > 0) return std::nullopt;
    const bool is_stat =
        call.operation == FileOperation::kGetMetadata || call.operation == FileOperation::kOpen;
    return FileFault{.error = is_stat ? errc::no_such_file_or_directory : errc{ESHUTDOWN}};
  });
  run(client, cluster.volume);
  cluster.volume.SetFaultInjector(nullptr);
  return call_index < 0;
}

TEST(NameErrorsTest, FencedMountNeverDeniesThatANameExists) {
  using simulation::Volume;
  for (const auto run : std::initializer_list<void (*)(Client&, const Volume&)>{
           [](Client& client, const Volume& volume) {
             const Status status = client.Delete("file");
             EXPECT_THAT(status, AnyOf(kSuccess, kUnexpectedIoError));
             if (status == kSuccess) EXPECT_FALSE(volume.FindInode("/share/file"));
           },
           [](Client& client, const Volume&) {
             EXPECT_THAT(client.Stat("file"), AnyOf(kSuccess, kUnexpectedIoError));
           },
           [](Client& client, const Volume&) {
             EXPECT_THAT(client.Rename("file", "directory/file"),
                         AnyOf(kSuccess, kUnexpectedIoError));
           },
           [](Client& client, const Volume&) {
             const auto page =
                 client.simulation.RunTask(client.service.ListPath(*client.tree, "", {}));
             EXPECT_THAT(GetStatus(page), AnyOf(kSuccess, kUnexpectedIoError));
             if (page) EXPECT_EQ(page->entries.size(), 2);
           }}) {
    for (int call_index = 0; RunUntilFenced(call_index, run) && !HasFailure();) ++call_index;
  }
}

TEST_F(FileClusterTest, FailedScanIsNotTakenForAnEmptyDirectory) {
  const auto is_scan = [](const FileCall& call) { return call.operation == FileOperation::kList; };
  const FileFault fault{.error = errc::no_such_file_or_directory};
  RunUntilIdle();
  {
    const OneFault injection(volume, 0, fault, is_scan);
    EXPECT_EQ(first.Create("FILE"), kObjectNameCollision);
  }
  const OneFault injection(volume, 0, fault, is_scan);
  EXPECT_THAT(first.ListNames(""), ElementsAre("directory", "file"));
}

TEST_F(FileClusterTest, ListingIsCompleteOrFails) {
  volume.CreateSymbolicLink("/share/link", "file");
  RunUntilIdle();
  for (const errc error : {errc::io_error, kStale}) {
    bool has_occurred = true;
    for (int index = 0; has_occurred; ++index) {
      SCOPED_TRACE(fmt::format("error={} index={}", ToInteger(error), index));
      const OneFault injection(volume, index, {.error = error}, [](auto&) { return true; });
      const auto page = simulation.RunTask(first.service.ListPath(*first.tree, "", {}));
      has_occurred = injection.HasOccurred();
      if (!page && error != kStale) {
        EXPECT_EQ(page.error(), kUnexpectedIoError);
        continue;
      }
      ASSERT_EQ(page.value().entries.size(), 3);
      EXPECT_EQ(page->entries[2].info.inode, page->entries[1].info.inode);
    }
  }
}

TEST_F(FileClusterTest, OpenIsRepeatedAfterAStaleFileHandle) {
  RunUntilIdle();
  bool has_occurred = true;
  for (int index = 0; has_occurred; ++index) {
    const OneFault injection(volume, index, {.error = kStale}, [](const FileCall& call) {
      return call.operation == FileOperation::kOpen ||
             call.operation == FileOperation::kGetMetadata;
    });
    EXPECT_EQ(first.TryOpen("FILE", MakeOptions("r")), kSuccess) << index;
    has_occurred = injection.HasOccurred();
  }
}

TEST_F(FileClusterTest, AcknowledgedDeletionSurvivesAFailedUnlink) {
  OpenFile reader = second.Open("file", "r");
  EXPECT_EQ(first.Delete("file"), kSuccess);
  const OneFault injection(volume, 0, {}, ChangesNames);
  EXPECT_EQ(reader.Close(), kSuccess);
  EXPECT_TRUE(injection.HasOccurred());
  EXPECT_FALSE(volume.FindInode("/share/file"));
}

TEST_F(FileClusterTest, RenameKeepsATargetThatAppearedAfterItsCheck) {
  const auto stall = StallCalls(0, FileOperation::kRename);
  Future rename(first.StartRename("file", "new"));
  RunUntilIdle();
  volume.WriteFile("/share/new", "direct");
  simulation.EndStall(stall);
  RunUntilIdle();
  EXPECT_EQ(rename.GetResult(), kObjectNameCollision);
  EXPECT_EQ(volume.ReadFile("/share/new"), "direct");
}

// The recovery of the first failure can get the name locks only after the second rename has failed.
TEST(FailedRenameTest, HandleKeepsItsFileAfterTwoRenamesThatChangeTheCase) {
  for (std::uint64_t seed = 1; seed <= 8; ++seed) {
    // Bit N makes the storage's Nth rename fail.
    for (unsigned failure_mask = 0; failure_mask < 32; ++failure_mask) {
      SCOPED_TRACE(fmt::format("seed={} failure_mask={:b}", seed, failure_mask));
      FileCluster cluster({}, seed);
      cluster.volume.WriteFile("/share/temporary", "new");
      Client saver = cluster.Connect(0);
      OpenFile file = saver.Open("temporary", "rd");
      cluster.volume.SetFaultInjector(
          [mask =
               failure_mask](const FileCall& call) mutable -> std::optional<simulation::FileFault> {
            if (call.operation != FileOperation::kRename) return std::nullopt;
            if ((std::exchange(mask, mask >> 1) & 1) == 0) return std::nullopt;
            return simulation::FileFault{};
          });
      if (file.Rename("FILE", /*can_replace=*/true) != Status::kSuccess) {
        std::ignore = file.Rename("FILE", /*can_replace=*/true);
      }
      cluster.simulation.RunFor(5s);
      cluster.volume.SetFaultInjector(nullptr);
      ASSERT_EQ(file.Rename("final"), Status::kSuccess);
      ASSERT_EQ(cluster.volume.ReadFile("/share/final"), "new");
    }
  }
}

}  // namespace
}  // namespace godwit::files
