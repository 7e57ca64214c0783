// The same cases run on Linux and on the simulator's file system, whose results count only as far
// as the two agree.

#include <csignal>
#include <thread>

#include <fcntl.h>
#include <gmock/gmock.h>
#include <sys/stat.h>

#include "platform/storage/limited_file_system.h"
#include "simulation/process.h"
#include "unit/platform/fixtures.h"

namespace godwit::platform {
namespace {

using std::errc;
using testing::UnorderedElementsAre;

enum class Backend : std::uint8_t { kLinux, kLimited, kSimulated };

// Returns errc() after a success.
errc GetError(const auto& result) { return result ? errc() : result.error(); }

std::uint64_t GetDevice(const std::string& path) {
  struct stat status{};
  EXPECT_EQ(stat(path.c_str(), &status), 0);
  return status.st_dev;
}

class FileSystemTest : public testing::TestWithParam<Backend> {
 protected:
  FileSystemTest() {
    umask(0);
    simulation.GetVolume().CreateDirectories(root_path);
    root = Track(file_system.OpenRoot(root_path));
  }

  // Closes the descriptor at the end of the test.
  Descriptor Track(SystemResult<Descriptor> descriptor) {
    return *descriptors.emplace_back(file_system, descriptor.value());
  }

  Descriptor Open(const std::string& path, OpenMode mode) {
    return Track(file_system.OpenFile(root, path, mode));
  }

  errc GetOpenError(const std::string& path, OpenMode mode = OpenMode::kRead) {
    const auto descriptor = file_system.OpenFile(root, path, mode);
    if (descriptor) file_system.CloseFile(*descriptor);
    return GetError(descriptor);
  }

  Descriptor CreateFile(const std::string& name, std::string_view content = "") {
    const Descriptor file = Track(file_system.CreateFile(root, name, 0666));
    EXPECT_TRUE(file_system.WriteFile(file, 0, content));
    return file;
  }

  Descriptor CreateDirectory(const std::string& name, std::uint32_t mode = 0777) {
    EXPECT_TRUE(file_system.CreateDirectory(root, name, mode));
    return Open(name, OpenMode::kRead);
  }

  void CreateSymbolicLink(const std::string& name, const std::string& target) {
    std::filesystem::create_symlink(target, root_path + "/" + name);
    simulation.GetVolume().CreateSymbolicLink(root_path + "/" + name, target);
  }

  std::string ReadContent(Descriptor file, std::uint64_t offset = 0) {
    std::string content(100, '?');
    content.resize(file_system.ReadFile(file, offset, content).value());
    return content;
  }

  std::vector<std::string> ListNames(Descriptor parent) {
    std::vector<std::string> names;
    const auto entries = file_system.ListDirectory(parent);
    for (const DirectoryEntry& entry : entries.value()) names.push_back(entry.name);
    EXPECT_EQ(file_system.IsDirectoryEmpty(parent), names.empty());
    return names;
  }

  FileMetadata GetMetadata(Descriptor file) { return file_system.GetMetadata(file).value(); }

  TemporaryDirectory temporary_directory;
  std::string root_path = temporary_directory.GetPath();
  CallLimiter limiter{GetDevice(root_path), /*max_deferred_close_count=*/8};
  std::unique_ptr<FileSystem> linux_file_system =
      CreateLimitedFileSystem(nullptr, GetParam() == Backend::kLimited ? &limiter : nullptr);
  simulation::Simulation simulation;
  simulation::Process process{simulation, NodeId{0}};
  FileSystem& file_system =
      GetParam() == Backend::kSimulated ? process.GetFileSystem() : *linux_file_system;
  std::vector<ScopedDescriptor> descriptors;
  Descriptor root{};
};

INSTANTIATE_TEST_SUITE_P(, FileSystemTest,
                         testing::Values(Backend::kLinux, Backend::kLimited, Backend::kSimulated),
                         [](const auto& test) {
                           if (test.param == Backend::kLimited) return "Limited";
                           return test.param == Backend::kLinux ? "Linux" : "Simulated";
                         });

TEST_P(FileSystemTest, ReadsWritesAndTruncates) {
  const Descriptor file = CreateFile("file", "abc");
  EXPECT_TRUE(file_system.WriteFile(file, 5, "z"));
  EXPECT_EQ(ReadContent(file), std::string("abc\0\0z", 6));
  EXPECT_EQ(ReadContent(file, 7), "");
  EXPECT_TRUE(file_system.WriteFile(file, 50, ""));
  EXPECT_EQ(GetMetadata(file).size, 6);
  EXPECT_TRUE(file_system.TruncateFile(file, 1));
  EXPECT_TRUE(file_system.TruncateFile(file, 2));
  EXPECT_EQ(ReadContent(file), std::string("a\0", 2));
  EXPECT_TRUE(file_system.SyncFile(file));
  EXPECT_TRUE(file_system.SyncFile(root));
}

TEST_P(FileSystemTest, EnforcesTheOpenMode) {
  CreateFile("file", "abc");
  char buffer[1];
  for (const OpenMode mode : {OpenMode::kPath, OpenMode::kRead}) {
    EXPECT_EQ(GetError(file_system.WriteFile(Open("file", mode), 0, "x")),
              errc::bad_file_descriptor);
    EXPECT_FALSE(file_system.TruncateFile(Open("file", mode), 0));
    EXPECT_EQ(GetError(file_system.TryLockFile(Open("file", mode))), errc::bad_file_descriptor);
  }
  for (const OpenMode mode : {OpenMode::kPath, OpenMode::kWrite}) {
    EXPECT_EQ(GetError(file_system.ReadFile(Open("file", mode), 0, buffer)),
              errc::bad_file_descriptor);
  }
  EXPECT_EQ(GetError(file_system.SyncFile(Open(".", OpenMode::kPath))), errc::bad_file_descriptor);
}

TEST_P(FileSystemTest, ResolvesPathsBeneathTheDirectoryAndFollowsNoSymbolicLink) {
  CreateFile("file");
  CreateDirectory("directory");
  CreateSymbolicLink("link", "directory");
  const std::pair<std::string, errc> test_cases[] = {
      {"directory/../file", errc()},
      {".", errc()},
      {"FILE", errc::no_such_file_or_directory},
      {"missing/file", errc::no_such_file_or_directory},
      {"file/child", errc::not_a_directory},
      {"..", errc::cross_device_link},
      {"directory/../..", errc::cross_device_link},
      {root_path + "/file", errc::cross_device_link},
      {"link/.", errc::too_many_symbolic_link_levels},
      {"link/../file", errc::too_many_symbolic_link_levels},
      {std::string(256, 'x'), errc::filename_too_long},
  };
  for (const auto& [path, expected] : test_cases) {
    EXPECT_EQ(GetOpenError(path, OpenMode::kPath), expected) << path;
    EXPECT_EQ(GetOpenError(path, OpenMode::kRead), expected) << path;
  }
  EXPECT_EQ(GetOpenError("directory", OpenMode::kReadWrite), errc::is_a_directory);
}

TEST_P(FileSystemTest, EmptyPathOpensTheDescriptorsOwnFile) {
  const FileMetadata original = GetMetadata(CreateFile("file"));
  const Descriptor path = Open("file", OpenMode::kPath);
  for (const OpenMode mode : {OpenMode::kPath, OpenMode::kReadWrite}) {
    const ScopedDescriptor file(file_system, file_system.OpenFile(path, "", mode).value());
    EXPECT_EQ(GetMetadata(*file).inode, original.inode);
    EXPECT_EQ(file_system.TruncateFile(*file, 1).has_value(), mode != OpenMode::kPath);
  }
}

TEST_P(FileSystemTest, TreatsASymbolicLinkAsAName) {
  CreateFile("file");
  CreateSymbolicLink("link", "missing");
  EXPECT_EQ(file_system.GetMetadataAt(root, "link").value().type, FileType::kSymbolicLink);
  EXPECT_EQ(file_system.ReadSymbolicLink(root, "link").value(), "missing");
  EXPECT_EQ(GetError(file_system.ReadSymbolicLink(root, "file")), errc::invalid_argument);
  EXPECT_EQ(GetError(file_system.CreateFile(root, "link", 0600)), errc::file_exists);
  EXPECT_EQ(GetError(file_system.CreateDirectory(root, "link", 0700)), errc::file_exists);
}

TEST_P(FileSystemTest, ChangesAttributesThroughAPathDescriptor) {
  const FileMetadata original = GetMetadata(CreateFile("file"));
  EXPECT_EQ(original.mode, 0666);
  const Descriptor file = Open("file", OpenMode::kPath);
  const WallTime time(1'000'000'000s + 5us);
  EXPECT_TRUE(file_system.CheckWriteAccess(file));
  EXPECT_TRUE(file_system.SetMode(file, 01440));
  EXPECT_TRUE(file_system.SetTimes(file, std::nullopt, time));
  EXPECT_EQ(GetMetadata(file).mode, 01440);
  EXPECT_EQ(GetMetadata(file).modification_time, time);
  EXPECT_EQ(GetMetadata(file).access_time, original.access_time);
  EXPECT_EQ(GetMetadata(file).birth_time, original.birth_time);
  EXPECT_GT(file_system.GetSpaceUsage(file).value().total_bytes, 0);
}

TEST_P(FileSystemTest, LinksAndUnlinks) {
  const Descriptor file = CreateFile("file", "abc");
  EXPECT_TRUE(file_system.LinkFile(root, "file", root, "link"));
  EXPECT_EQ(GetError(file_system.LinkFile(root, "file", root, "link")), errc::file_exists);
  EXPECT_EQ(file_system.GetMetadataAt(root, "link").value().inode, GetMetadata(file).inode);
  EXPECT_TRUE(file_system.RenameFile(root, "file", root, "link"));  // POSIX keeps both names.
  EXPECT_EQ(GetMetadata(file).link_count, 2);
  EXPECT_TRUE(file_system.UnlinkFile(root, "file"));
  EXPECT_TRUE(file_system.UnlinkFile(root, "link"));
  EXPECT_EQ(GetError(file_system.UnlinkFile(root, "link")), errc::no_such_file_or_directory);
  EXPECT_EQ(GetMetadata(file).link_count, 0);
  EXPECT_EQ(ReadContent(file), "abc");
}

TEST_P(FileSystemTest, RemovesOnlyAnEmptyDirectory) {
  const Descriptor parent = CreateDirectory("parent");
  Track(file_system.CreateFile(parent, "file", 0600));
  EXPECT_EQ(GetError(file_system.RemoveDirectory(root, "parent")), errc::directory_not_empty);
  EXPECT_EQ(GetError(file_system.UnlinkFile(root, "parent")), errc::is_a_directory);
  EXPECT_EQ(GetError(file_system.RemoveDirectory(parent, "file")), errc::not_a_directory);
  EXPECT_TRUE(file_system.UnlinkFile(parent, "file"));
  EXPECT_TRUE(file_system.RemoveDirectory(root, "parent"));
  EXPECT_EQ(GetError(file_system.CreateFile(parent, "file", 0600)),
            errc::no_such_file_or_directory);
}

TEST_P(FileSystemTest, RenamesAndReplaces) {
  CreateFile("source", "new");
  const Descriptor replaced = CreateFile("target", "old");
  const Descriptor parent = CreateDirectory("parent");
  EXPECT_THAT(ListNames(root), UnorderedElementsAre("source", "target", "parent"));
  EXPECT_EQ(GetError(file_system.RenameFile(root, "source", root, "parent")), errc::is_a_directory);
  EXPECT_EQ(GetError(file_system.RenameFile(root, "parent", root, "source")),
            errc::not_a_directory);
  EXPECT_EQ(GetError(file_system.RenameFile(root, "parent", parent, "child")),
            errc::invalid_argument);
  EXPECT_TRUE(file_system.RenameFile(root, "source", root, "target"));
  EXPECT_THAT(ListNames(root), UnorderedElementsAre("target", "parent"));
  EXPECT_EQ(ReadContent(Open("target", OpenMode::kRead)), "new");
  EXPECT_EQ(ReadContent(replaced), "old");
}

TEST_P(FileSystemTest, LockBelongsToOneDescriptor) {
  const Descriptor holder = file_system.CreateFile(root, "file", 0600).value();
  const Descriptor contender = Open("file", OpenMode::kReadWrite);
  EXPECT_TRUE(file_system.TryLockFile(holder).value());
  EXPECT_TRUE(file_system.TryLockFile(holder).value());
  EXPECT_EQ(GetOpenError("file"), errc());  // This close would release a process-owned lock.
  EXPECT_FALSE(file_system.TryLockFile(contender).value());
  file_system.CloseFile(holder);
  EXPECT_TRUE(file_system.TryLockFile(contender).value());
}

TEST_P(FileSystemTest, ChecksPermissionsAsTheSelectedUser) {
  if (GetParam() != Backend::kSimulated && geteuid() != 0) GTEST_SKIP() << "requires root";
  EXPECT_TRUE(file_system.SetMode(root, 0755));
  const Descriptor private_file = Track(file_system.CreateFile(root, "private", 0660));
  const Descriptor shared = CreateDirectory("shared", 01777);
  Track(file_system.CreateFile(shared, "foreign", 0666));

  file_system.SetCredentials(Credentials{1234, 5678});
  EXPECT_EQ(file_system.GetUserId(), 1234);
  EXPECT_EQ(GetOpenError("private"), errc::permission_denied);
  EXPECT_EQ(GetOpenError("private", OpenMode::kPath), errc());
  EXPECT_EQ(GetError(file_system.CheckWriteAccess(private_file)), errc::permission_denied);
  EXPECT_EQ(GetError(file_system.CheckWriteAccess(root)), errc::permission_denied);
  EXPECT_EQ(GetError(file_system.SetMode(private_file, 0666)), errc::operation_not_permitted);
  EXPECT_EQ(GetError(file_system.UnlinkFile(root, "private")), errc::permission_denied);
  EXPECT_EQ(GetError(file_system.UnlinkFile(shared, "foreign")), errc::operation_not_permitted);
  const Descriptor own_file = Track(file_system.CreateFile(shared, "own", 0600));
  EXPECT_EQ(GetMetadata(own_file).uid, 1234);
  EXPECT_EQ(GetMetadata(own_file).gid, 5678);
  EXPECT_TRUE(file_system.SetMode(own_file, 0400));

  file_system.SetCredentials(std::nullopt);
  EXPECT_EQ(GetOpenError("private"), errc());
  EXPECT_EQ(GetMetadata(Track(file_system.CreateFile(root, "group", 0060))).gid, 0);
  file_system.SetCredentials(Credentials{1234, 5678});
  EXPECT_EQ(GetOpenError("group"), errc::permission_denied);
  file_system.SetCredentials(std::nullopt);
  ASSERT_TRUE(file_system.CreateDirectory(root, "new", 0700));
  EXPECT_EQ(file_system.GetMetadataAt(root, "new").value().gid, 0);
}

TEST_P(FileSystemTest, GrantsAccessThroughSupplementaryGroups) {
  if (GetParam() != Backend::kSimulated && geteuid() != 0) GTEST_SKIP() << "requires root";
  EXPECT_TRUE(file_system.SetMode(root, 0755));
  const Descriptor file = Track(file_system.CreateFile(root, "file", 0640));
  ASSERT_TRUE(file_system.SetOwner(file, 7, 99));
  EXPECT_EQ(GetMetadata(file).uid, 7);

  file_system.SetCredentials(Credentials{1234, 5678, {98, 99}});
  EXPECT_EQ(GetOpenError("file"), errc());
  EXPECT_EQ(GetError(file_system.SetOwner(file, 1234, {})), errc::operation_not_permitted);
  file_system.SetCredentials(std::nullopt);
  file_system.SetCredentials(Credentials{1234, 5678});
  EXPECT_EQ(GetOpenError("file"), errc::permission_denied);
  file_system.SetCredentials(Credentials{geteuid(), getegid()});
}

TEST_P(FileSystemTest, StoresExtendedAttributesByDescriptorAndName) {
  const Descriptor file = CreateFile("file");
  const std::string value(3000, 'v');
  const errc error = GetError(file_system.WriteExtendedAttribute(root, "file", "user.key", value));
  if (error == errc::operation_not_supported) GTEST_SKIP() << "requires user attributes";
  EXPECT_EQ(file_system.ReadExtendedAttribute(file, "", "user.key").value(), value);
  EXPECT_TRUE(file_system.RemoveExtendedAttribute(Open("file", OpenMode::kPath), "", "user.key"));
  EXPECT_EQ(GetError(file_system.ReadExtendedAttribute(root, "file", "user.key")),
            errc::no_message_available);
  EXPECT_EQ(GetError(file_system.RemoveExtendedAttribute(root, "file", "user.key")),
            errc::no_message_available);
}

TEST_P(FileSystemTest, RenamesWithoutReplacing) {
  simulation.GetVolume().DisableNoReplaceRename();
  CreateFile("first", "1");
  CreateFile("second", "2");
  CreateDirectory("directory");
  EXPECT_EQ(GetError(RenameWithoutReplacing(file_system, root, "first", root, "second")),
            errc::file_exists);
  EXPECT_TRUE(RenameWithoutReplacing(file_system, root, "first", root, "third"));
  EXPECT_TRUE(RenameWithoutReplacing(file_system, root, "directory", root, "first"));
  EXPECT_THAT(ListNames(root), UnorderedElementsAre("first", "second", "third"));
  EXPECT_EQ(ReadContent(Open("second", OpenMode::kRead)), "2");
  EXPECT_EQ(ReadContent(Open("third", OpenMode::kRead)), "1");
}

TEST_P(FileSystemTest, TransfersUnalignedRangesOfAnUncachedFile) {
  CreateFile("file", "abcde");
  const Descriptor file =
      Track(OpenUncachedFile(file_system, root, "file", OpenMode::kReadWrite, IoMode::kDirectSync));
  EXPECT_TRUE(file_system.WriteFile(file, 1, "X"));
  EXPECT_EQ(ReadContent(file, 1), "Xcde");
}

TEST_P(FileSystemTest, FindsTheDataAroundAHole) {
  constexpr std::uint64_t kPartSize = 1 << 16;
  const Descriptor file = CreateFile("file", std::string(3 * kPartSize, 'x'));
  const SystemResult<> punched = file_system.PunchHole(file, kPartSize, kPartSize);
  EXPECT_EQ(file_system.FindData(file, 1).value().value().begin, 1);
  EXPECT_EQ(file_system.FindData(file, 3 * kPartSize).value().has_value(), false);
  if (GetError(punched) == errc::operation_not_supported) return;
  EXPECT_EQ(ReadContent(file, kPartSize), std::string(100, '\0'));
  EXPECT_EQ(file_system.FindData(file, 0).value().value().end, kPartSize);
  EXPECT_EQ(file_system.FindData(file, kPartSize).value().value().begin, 2 * kPartSize);
}

TEST_P(FileSystemTest, OpenWaitsForTheBreakOfAKernelLease) {
  if (GetParam() == Backend::kSimulated) GTEST_SKIP() << "the simulator has no leases";
  const int holder = open((root_path + "/file").c_str(), O_CREAT | O_RDONLY | O_CLOEXEC, 0666);
  ASSERT_EQ(fcntl(holder, F_SETSIG, SIGURG), 0);  // Ignored by default.
  if (fcntl(holder, F_SETLEASE, F_RDLCK) != 0) GTEST_SKIP() << "requires kernel leases";
  const std::jthread release([holder] {
    while (fcntl(holder, F_GETLEASE) == F_RDLCK) std::this_thread::sleep_for(1ms);
    std::this_thread::sleep_for(50ms);
    close(holder);
  });
  EXPECT_EQ(GetOpenError("file", OpenMode::kWrite), errc());
}

class DeferredOpenTest : public FileSystemTest {
 protected:
  // The file belongs to a user, because root passes every permission check.
  DeferredOpenTest() {
    EXPECT_TRUE(file_system.SetMode(root, 0777));
    file_system.SetCredentials(Credentials{1234, 5678});
    busy_file = CreateFile("file", "data");
  }
  ~DeferredOpenTest() override { file_system.SetCredentials(Credentials{geteuid(), getegid()}); }

  SystemResult<Descriptor> OpenDuringCall(OpenMode mode) {
    const FileMetadata metadata = GetMetadata(busy_file);
    return limiter.RunFileCall({metadata.device, metadata.inode},
                               [&] { return file_system.OpenFile(root, "file", mode); });
  }

  Descriptor busy_file{};
};

INSTANTIATE_TEST_SUITE_P(, DeferredOpenTest, testing::Values(Backend::kLimited));

TEST_P(DeferredOpenTest, HasTheRequestedMode) {
  const Descriptor file = Track(OpenDuringCall(OpenMode::kRead));
  EXPECT_EQ(ReadContent(file), "data");
  EXPECT_EQ(GetError(file_system.WriteFile(file, 0, "x")), errc::bad_file_descriptor);
}

TEST_P(DeferredOpenTest, ChecksPermissionsAtTheOpen) {
  if (geteuid() != 0) GTEST_SKIP() << "requires root";
  const Descriptor file = Track(OpenDuringCall(OpenMode::kReadWrite));
  ASSERT_TRUE(file_system.SetMode(busy_file, 0444));
  EXPECT_EQ(GetError(OpenDuringCall(OpenMode::kReadWrite)), errc::permission_denied);
  EXPECT_EQ(GetError(file_system.SetMode(file, 0666)), errc());
  EXPECT_EQ(GetError(file_system.WriteFile(file, 0, "x")), errc());
}

}  // namespace
}  // namespace godwit::platform
