#include "unit/files/file_cluster.h"

namespace godwit::files {
namespace {

using enum Status;

const OpenOptions kCreation = MakeOptions("rwd", "rwd", Disposition::kCreate);

TEST_F(FileClusterTest, EachConfirmationSurvivesPowerLoss) {
  // Separate directories keep one file's sync from covering another's name.
  const auto create = [&](const std::string& directory, bool is_write_through = false) {
    EXPECT_EQ(simulation.RunTask(first.service.CreateDirectory(*first.tree, directory)), kSuccess);
    OpenOptions options = kCreation;
    options.is_write_through = is_write_through;
    OpenFile file = first.Open(directory + "/file", options);
    EXPECT_EQ(file.Write("data"), kSuccess);
    return file;
  };
  EXPECT_EQ(create("flush").Flush(), kSuccess);
  EXPECT_EQ(create("close").Close(), kSuccess);
  create("write_through", /*is_write_through=*/true);
  create("other_handle");
  EXPECT_EQ(second.Open("other_handle/file", "w").Flush(), kSuccess);
  create("rename");
  EXPECT_EQ(second.Rename("rename/file", "directory/file"), kSuccess);
  create("unconfirmed");
  LosePower();
  for (const char* directory : {"flush", "close", "write_through", "other_handle", "directory"}) {
    EXPECT_EQ(volume.ReadFile(fmt::format("/share/{}/file", directory)), "data") << directory;
  }
  EXPECT_EQ(volume.ReadFile("/share/rename/file"), std::nullopt);
  EXPECT_EQ(volume.ReadFile("/share/unconfirmed/file"), std::nullopt);
}

TEST_F(FileClusterTest, SaveSyncsADirectoryWhoseCreatorDied) {
  StallCalls(0, FileOperation::kSync);
  const Future creation(first.service.CreateDirectory(*first.tree, "new"));
  RunUntilIdle();
  CrashNode(0);
  PublishView();
  EXPECT_EQ(volume.FindInode("/share/new")->metadata.mode & 01000, 0);
  EXPECT_EQ(second.Create("new/file"), kSuccess);
  LosePower();
  EXPECT_EQ(volume.ReadFile("/share/new/file"), "");
}

class SyncCountTest : public FileClusterTest {
 protected:
  SyncCountTest() {
    volume.SetFaultInjector([this](const FileCall& call) {
      if (call.operation == FileOperation::kSync) synced_paths.emplace_back(call.path);
      return std::nullopt;
    });
  }
  ~SyncCountTest() override { volume.SetFaultInjector(nullptr); }

  std::vector<std::string> synced_paths;
};

TEST_F(SyncCountTest, RenameSyncsAFileWithoutAWriterOnce) {
  second.Open("file", "r");
  EXPECT_EQ(first.Rename("file", "moved"), kSuccess);
  EXPECT_THAT(synced_paths, ElementsAre("/share/file", "/share"));
}

TEST_F(SyncCountTest, CloseDoesNotSyncAFileThatItDeletes) {
  OpenOptions options = MakeOptions("wd", "d", Disposition::kCreate);
  options.is_delete_on_close = true;
  OpenFile file = first.Open("temporary", options);
  EXPECT_EQ(file.Write("data"), kSuccess);
  EXPECT_EQ(file.Close(), kSuccess);
  EXPECT_THAT(synced_paths, ElementsAre("/share"));
}

TEST_F(SyncCountTest, ConcurrentRenamesShareTheSyncOfTheirDirectory) {
  constexpr int kRenameCount = 20;
  const auto get_path = [](int index) { return fmt::format("directory/{}", index); };
  std::deque<std::string> paths;
  for (int index = 0; index < 2 * kRenameCount; ++index) paths.push_back(get_path(index));
  for (int index = 0; index < kRenameCount; ++index) volume.WriteFile("/share/" + paths[index], "");
  const auto stall = simulation.StallStorage([](const FileCall& call) {
    return call.operation == FileOperation::kSync && call.path == "/share/directory";
  });
  std::deque<Future<Status>> renames;
  for (int index = 0; index < kRenameCount; ++index)
    renames.emplace_back(first.StartRename(paths[index], paths[kRenameCount + index]));
  RunUntilIdle();
  simulation.EndStall(stall);
  RunUntilIdle();
  for (auto& rename : renames) EXPECT_EQ(rename.GetResult(), kSuccess);
  EXPECT_EQ(first.GetCount("files.directory_syncs"), 2);
  LosePower();
  for (int index = kRenameCount; index < 2 * kRenameCount; ++index)
    EXPECT_TRUE(volume.FindInode("/share/" + paths[index]));
}

TEST(RenameDurabilityTest, SyncsTheWritesOfAHandleThatWasAbandonedOrLost) {
  for (const bool is_lost : {false, true}) {
    for (const bool is_joiner : {false, true}) {
      SCOPED_TRACE(fmt::format("is_lost={} is_joiner={}", is_lost, is_joiner));
      FileCluster cluster;
      cluster.CrashNode(2);
      cluster.PublishView();
      cluster.simulation.RunFor(240s);
      OpenFile file = cluster.Connect(0).Open("temporary", kCreation);
      ASSERT_EQ(file.Write("data"), kSuccess);
      if (is_lost) {
        cluster.CrashNode(0);
        cluster.PublishView();
      } else {
        file.service.AbandonHandle(file.handle);
        ASSERT_EQ(file.Close(), kSuccess);
      }
      cluster.StartNode(2);
      cluster.PublishView();
      EXPECT_EQ(cluster.Connect(is_joiner ? 2 : 1).Rename("temporary", "file", true), kSuccess);
      cluster.LosePower();
      EXPECT_EQ(cluster.volume.ReadFile("/share/file"), "data");
    }
  }
}

TEST_F(FileClusterTest, ConfirmedCloseOfAFileThatOutlivesItsDeletionSurvivesPowerLoss) {
  const auto write_file = [&](const char* path) {
    OpenFile file = first.Open(path, "wd", "d");
    EXPECT_EQ(file.Write("new"), kSuccess);
    EXPECT_EQ(file.SetDeletePending(), kSuccess);
    EXPECT_EQ(file.Close(), kSuccess);
  };
  OpenFile other = second.Open("file", "d");
  write_file("file");
  EXPECT_EQ(other.SetDeletePending(false), kSuccess);
  volume.WriteFile("/share/linked", "old");
  volume.CreateHardLink("/share/link", "/share/linked");
  write_file("linked");
  LosePower();
  EXPECT_EQ(volume.ReadFile("/share/file"), "new");
  EXPECT_EQ(volume.ReadFile("/share/link"), "new");
}

// The steps with which applications replace "file" with a completely written "temporary".
enum class SaveMethod : std::uint8_t { kBackup, kDelete, kReplace };

Task<> SaveDocument(Client& client, SaveMethod method) {
  FileService& service = client.service;
  Handle& handle = *(co_await client.StartOpen("temporary", kCreation)).value().handle;
  EXPECT_EQ(co_await service.Write(handle, 0, "ne"), kSuccess);
  EXPECT_EQ(co_await service.Write(handle, 2, "w"), kSuccess);
  if (method == SaveMethod::kBackup) {
    EXPECT_EQ(co_await client.StartRename("file", "backup"), kSuccess);
  } else if (method == SaveMethod::kDelete) {
    EXPECT_EQ(co_await service.Flush(handle), kSuccess);
    EXPECT_EQ(co_await service.DeletePath(*client.tree, "file"), kSuccess);
  }
  EXPECT_EQ(co_await service.Rename(handle, "FILE", method == SaveMethod::kReplace), kSuccess);
  if (method == SaveMethod::kBackup) {
    EXPECT_EQ(co_await service.DeletePath(*client.tree, "backup"), kSuccess);
  }
}

// Crashes the saving node after `event_count` events. Returns true if the save had completed.
bool InterruptSave(SaveMethod method, bool is_power_loss, int event_count) {
  FileCluster cluster;
  Client client = cluster.Connect(0);
  const Future save(SaveDocument(client, method));
  EXPECT_TRUE(cluster.simulation.RunUntil([&] { return save.IsReady() || event_count-- == 0; }));
  if (is_power_loss) {
    cluster.LosePower();
    cluster.StartNode(1);
  } else {
    cluster.CrashNode(0);
    cluster.volume.LoseCachedData(NodeId{0});
  }
  cluster.PublishView();
  cluster.RunUntilIdle();  // A survivor may still complete a deletion.

  Client survivor = cluster.Connect(1);
  const auto read = [&](const char* path) {
    return survivor.Stat(path) == kSuccess ? survivor.Open(path, "rwd", "").Read().value_or("")
                                           : "absent";
  };
  const std::string content = read("file");
  if (save.IsReady()) {
    EXPECT_EQ(content, "new");
  } else if (content == "absent" && method != SaveMethod::kReplace) {
    EXPECT_TRUE(read("backup") == "old" || read("temporary") == "new");
  } else {
    EXPECT_THAT(content, testing::AnyOf("old", "new"));
  }
  return save.IsReady();
}

TEST(SaveTest, CrashAfterAnyEventLeavesACompleteVersion) {
  for (const SaveMethod method : {SaveMethod::kBackup, SaveMethod::kDelete, SaveMethod::kReplace}) {
    for (const bool is_power_loss : {false, true}) {
      bool is_complete = false;
      for (int event_count = 0; !is_complete && !HasFailure(); ++event_count) {
        SCOPED_TRACE(fmt::format("method={} is_power_loss={} event_count={}", ToInteger(method),
                                 is_power_loss, event_count));
        is_complete = InterruptSave(method, is_power_loss, event_count);
      }
    }
  }
}

}  // namespace
}  // namespace godwit::files
