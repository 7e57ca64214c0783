// A node that has missed the end of a deletion adopts it when the deleter's node dies.

#include <gtest/gtest-spi.h>

#include "unit/files/file_cluster.h"

namespace godwit::files {
namespace {

using enum Status;

class RepeatedDeletionTest : public testing::TestWithParam<int>, public FileCluster {
 protected:
  // The records of these files have different masters.
  static constexpr int kFileCount = 12;

  std::vector<std::string> CreateFiles() {
    std::vector<std::string> paths;
    for (int index = 0; index < kFileCount; ++index) {
      paths.push_back(fmt::format("file{}", index));
      volume.WriteFile("/share/" + paths.back(), "old");
    }
    return paths;
  }

  // Node 0 deletes the files or streams, and closes them while the parameter's node is isolated.
  void DeleteDuringIsolation(const std::vector<std::string>& paths) {
    std::vector<OpenFile> files;
    for (const std::string& path : paths) {
      files.push_back(deleter.Open(path, options));
      ASSERT_EQ(files.back().SetDeletePending(), kSuccess);
    }
    SetIsolated(GetParam(), true);
    RunUntilIdle();
    for (OpenFile& file : files) ASSERT_EQ(file.Close(), kSuccess);
  }

  void CrashDeleterAndEndIsolation() {
    CrashNode(0);
    PublishView();
    RunUntilIdle();
    SetIsolated(GetParam(), false);
    simulation.RunFor(5s);
  }

  void SaveFile(const std::string& path) {
    OpenFile file = saver.Open(path, options);
    ASSERT_EQ(file.Write("new"), kSuccess);
    ASSERT_EQ(file.Close(), kSuccess);
  }

  void ExpectSavedContent(const std::vector<std::string>& paths) {
    options.disposition = Disposition::kOpen;
    for (const std::string& path : paths) {
      ASSERT_EQ(saver.TryOpen(path, options), kSuccess) << path;
      EXPECT_EQ(saver.Open(path, options).Read(), "new");
    }
  }

  Client deleter = Connect(0);
  Client saver = Connect(3 - GetParam());
  OpenOptions options = MakeOptions("rwd", "rwd", Disposition::kOpenIf);
};

TEST_P(RepeatedDeletionTest, SparesANewStream) {
  const std::vector<std::string> paths = CreateFiles();
  options.stream_name = "notes";
  DeleteDuringIsolation(paths);
  for (const std::string& path : paths) SaveFile(path);
  CrashDeleterAndEndIsolation();
  ExpectSavedContent(paths);
}

TEST_P(RepeatedDeletionTest, SparesAHardLinkThatHasTakenTheName) {
  const std::vector<std::string> paths = CreateFiles();
  for (const std::string& path : paths)
    volume.CreateHardLink("/share/" + path + "~", "/share/" + path);
  DeleteDuringIsolation(paths);
  for (const std::string& path : paths) {
    ASSERT_EQ(saver.Rename(path + "~", path), kSuccess);
    SaveFile(path);
  }
  CrashDeleterAndEndIsolation();
  ExpectSavedContent(paths);
}

TEST_P(RepeatedDeletionTest, SparesANewFileOnStorageWithoutBirthTimes) {
  volume.DisableBirthTimes();
  const std::vector<std::string> paths = CreateFiles();
  DeleteDuringIsolation(paths);
  for (const std::string& path : paths) SaveFile(path);
  CrashDeleterAndEndIsolation();
  ExpectSavedContent(paths);
}

TEST_P(RepeatedDeletionTest, SparesANewStreamThatIsStillOpen) {
  const std::vector<std::string> paths = CreateFiles();
  options.stream_name = "notes";
  DeleteDuringIsolation(paths);
  std::vector<OpenFile> streams;
  for (const std::string& path : paths) {
    SaveFile(path);
    streams.push_back(saver.Open(path, options));
  }
  CrashDeleterAndEndIsolation();
  for (OpenFile& stream : streams) EXPECT_EQ(stream.Close(), kSuccess);
  ExpectSavedContent(paths);
}

// An expected failure; see the README's known issues.
TEST_P(RepeatedDeletionTest, AdmitsAnotherOpenOfANewStreamThatIsStillOpen) {
  const std::vector<std::string> paths = CreateFiles();
  options.stream_name = "notes";
  DeleteDuringIsolation(paths);
  for (const std::string& path : paths) saver.Open(path, options);
  CrashDeleterAndEndIsolation();
  const auto refusal_count = std::ranges::count_if(paths, [&](const std::string& path) {
    return saver.TryOpen(path, options) == kDeletePending;
  });
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(refusal_count, 0), "refusal_count");
}

INSTANTIATE_TEST_SUITE_P(IsolatedNodes, RepeatedDeletionTest, testing::Values(1, 2));

}  // namespace
}  // namespace godwit::files
