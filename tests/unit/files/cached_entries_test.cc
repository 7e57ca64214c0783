// What the directory records answer on network storage, and what they must not.

#include "access/posix_acl.h"
#include "file_store/extended_attributes.h"
#include "files/handles/handle_transfer.h"
#include "unit/access/fixtures.h"
#include "unit/files/file_cluster.h"

namespace godwit::files {
namespace {

using enum Status;

class CachedEntriesTest : public FileClusterTest {
 protected:
  CachedEntriesTest() : FileClusterTest({}, MountInfo{.type = "fuse.simulated"}) {
    volume.WriteFile("/share/directory/file", "old");
    for (Client* client : {&first, &second}) EXPECT_EQ(client->Stat("DIRECTORY/FILE"), kSuccess);
    EXPECT_EQ(first.Stat("directory/absent"), kObjectNameNotFound);
    volume.SetFaultInjector([this](const FileCall& call) {
      // The directory's own times and path are always read from the storage.
      const bool is_scan =
          call.path == "/share/directory" && call.operation == FileOperation::kList;
      if (is_scan || call.path.starts_with("/share/directory/")) ++call_count;
      return std::nullopt;
    });
  }
  ~CachedEntriesTest() override { volume.SetFaultInjector(nullptr); }

  FileInfo GetInfo(Client& client, std::string_view path = "directory/file") {
    return simulation.RunTask(client.service.StatPath(*client.tree, path)).value();
  }
  Status TakeSnapshot(Client& client) {
    const OpenOptions options;
    return GetStatus(
        simulation.RunTask(client.service.TakeSnapshot(*client.tree, "directory/file", options)));
  }
  void RefreshVolume() {
    Client third = Connect(2);
    for (Client* client : {&first, &second, &third}) client->service.DiscardCachedEntries(0);
  }

  int call_count = 0;
};

TEST_F(CachedEntriesTest, RequestsWithoutDataAccessMakeNoStorageCall) {
  EXPECT_EQ(GetInfo(second, "Directory/File").size, 3);
  EXPECT_EQ(second.Stat("directory/other"), kObjectNameNotFound);
  EXPECT_THAT(second.ListNames("directory"), ElementsAre("file"));
  EXPECT_EQ(TakeSnapshot(second), kSuccess);
  OpenFile file = second.Open("directory/file", "d", "");
  EXPECT_EQ(simulation.RunTask(file.service.QueryInfo(file.handle)).value().size, 3);
  EXPECT_EQ(first.TryOpen("directory/file", MakeOptions("r")), kSharingViolation);
  EXPECT_EQ(file.Close(), kSuccess);
  EXPECT_EQ(call_count, 0);
}

TEST_F(CachedEntriesTest, ListingOfASmallDirectoryServesTheLookupsOfItsFiles) {
  RefreshVolume();
  EXPECT_THAT(first.ListNames("directory"), ElementsAre("file"));
  RunUntilIdle();
  call_count = 0;
  EXPECT_EQ(GetInfo(second).size, 3);
  EXPECT_EQ(call_count, 0);
}

TEST_F(CachedEntriesTest, DirectoryInUseIsReadAgainInTheBackground) {
  simulation.RunFor(6s);
  EXPECT_EQ(second.Stat("directory/other"), kObjectNameNotFound);
  simulation.RunFor(6s);
  EXPECT_EQ(second.Stat("directory/other"), kObjectNameNotFound);
  volume.WriteFile("/share/directory/added", "direct");
  simulation.RunFor(60s);

  const auto stall = simulation.StallStorage();
  EXPECT_EQ(first.Stat("directory/other"), kObjectNameNotFound);
  simulation.EndStall(stall);
  EXPECT_THAT(first.ListNames("directory"), ElementsAre("added", "file"));
  simulation.RunFor(130s);
  call_count = 0;
  simulation.RunFor(60s);
  EXPECT_EQ(call_count, 0);
}

TEST_F(CachedEntriesTest, DirectoryThatWasUsedOnceIsNotReadAgain) {
  simulation.RunFor(60s);
  EXPECT_EQ(call_count, 0);
}

TEST_F(CachedEntriesTest, SaveLeavesItsEntriesCached) {
  OpenFile file = first.Open("directory/new.tmp", MakeOptions("w", "", Disposition::kCreate));
  EXPECT_EQ(file.Write("newer"), kSuccess);
  EXPECT_EQ(file.Close(), kSuccess);
  EXPECT_EQ(first.Rename("directory/file", "directory/old.tmp"), kSuccess);
  EXPECT_EQ(first.Rename("directory/new.tmp", "directory/file"), kSuccess);
  EXPECT_EQ(first.Delete("directory/old.tmp"), kSuccess);
  RunUntilIdle();
  call_count = 0;
  EXPECT_THAT(second.ListNames("directory"), ElementsAre("file"));
  const FileInfo cached = GetInfo(second);
  EXPECT_EQ(call_count, 0);

  RefreshVolume();
  const FileInfo stored = GetInfo(second);
  EXPECT_GT(call_count, 0);
  EXPECT_EQ(cached.size, 5);
  EXPECT_EQ(cached.creation_time, stored.creation_time);
  EXPECT_EQ(cached.modification_time, stored.modification_time);
  EXPECT_EQ(cached.change_time, stored.change_time);
}

TEST_F(CachedEntriesTest, EachWriteIsVisibleAlsoAfterIdlenessAndRenames) {
  OpenFile file = first.Open("directory/file", "w");
  std::string path = "directory/file";
  for (std::uint64_t size = 4; size < 16; ++size) {
    EXPECT_EQ(file.Write("x", size - 1), kSuccess);
    EXPECT_EQ(GetInfo(second, path).size, size);
    if (size % 2 == 0) simulation.RunFor(2s);
    if (size % 3 == 0) {
      const std::string new_path = fmt::format("{}{}", size % 2 == 0 ? "" : "directory/", size);
      EXPECT_EQ(second.Rename(path, new_path), kSuccess);
      path = new_path;
    }
    EXPECT_EQ(GetInfo(second, path).size, size);
  }
}

TEST_F(CachedEntriesTest, IdleWriterLeavesItsEntryCached) {
  OpenFile file = first.Open("directory/file", "w");
  // Only the first write changes the stored attributes.
  for (std::uint64_t size = 4; size < 7; ++size) {
    EXPECT_EQ(file.Write("x", size - 1), kSuccess);
    simulation.RunFor(1s);
    call_count = 0;
    EXPECT_EQ(GetInfo(second).size, size);
    if (size > 4) EXPECT_EQ(call_count, 0);
  }
}

TEST_F(CachedEntriesTest, HandleThatIsPreparedForExportStartsNoCall) {
  OpenFile file = first.Open("directory/file", "w");
  for (int count = 0; count < 2; ++count) {
    simulation.RunFor(1s);
    ASSERT_EQ(file.Write("x"), kSuccess);
  }
  ASSERT_EQ(file.Flush(), kSuccess);
  ASSERT_TRUE(HandleTransfer(first.service).PrepareExport(file.handle));
  EXPECT_FALSE(simulation.RunUntil([&] { return file.handle.call_count > 0; }, 1s));
}

TEST_F(CachedEntriesTest, RenameHidesNoSimultaneousDirectChangeOfThePermissions) {
  access::PosixAcl acl = access::PosixAcl::FromMode(0644);
  acl.named_entries[{access::UnixIdType::kUser, 7}] = 0;
  acl.mask = acl.group;
  Client user = Connect(2, {.root_path = "/share", .credentials = Credentials{7, 7}});
  OpenFile file = first.Open("directory/old", MakeOptions("wd", "rwd", Disposition::kCreate));
  const auto inode = volume.FindInode("/share/directory/old");
  inode->metadata.mode = 0644;
  simulation.RunFor(1s);
  ASSERT_EQ(user.TryOpen("directory/old", MakeOptions("r")), kSuccess);
  ASSERT_EQ(user.Stat("directory/old"), kSuccess);
  simulation.RunFor(1s);
  volume.SetFaultInjector([&](const FileCall& call) -> std::optional<simulation::FileFault> {
    if (call.operation == FileOperation::kRename)
      inode->extended_attributes[kAccessAclKey] = access::EncodePosixAcl(acl);
    return std::nullopt;
  });
  ASSERT_EQ(file.Rename("directory/new"), kSuccess);
  volume.SetFaultInjector(nullptr);
  simulation.RunFor(1s);
  EXPECT_EQ(user.TryOpen("directory/new", MakeOptions("r")), kAccessDenied);
}

TEST_F(CachedEntriesTest, WriteDuringTheReadOfAnIdleWritersValueIsVisible) {
  OpenFile file = first.Open("directory/file", "w");
  for (std::uint64_t size = 4; size < 200; ++size) {
    EXPECT_EQ(file.Write("x", size - 1), kSuccess);
    // The next write starts after each event of that read in turn.
    call_count = 0;
    std::ignore = simulation.RunUntil([&] { return call_count > 0; }, 1s);
    std::uint64_t event_count = size % 8;
    ASSERT_TRUE(simulation.RunUntil([&] { return event_count-- == 0; }));
    EXPECT_EQ(file.Write("x", size++), kSuccess);
    simulation.RunFor(1s);
    ASSERT_EQ(GetInfo(second).size, size);
  }
}

TEST_F(CachedEntriesTest, ChangeThroughTheClusterHidesNoDirectChangeOfThePermissions) {
  // The POSIX ACL refuses the user, and leaves the mode as it is.
  access::PosixAcl acl = access::PosixAcl::FromMode(0644);
  acl.named_entries[{access::UnixIdType::kUser, 7}] = 0;
  acl.mask = acl.group;
  Client user = Connect(2, {.root_path = "/share", .credentials = Credentials{7, 7}});
  for (const std::string name : {"close", "idle", "rename", "close existing", "idle existing"}) {
    std::string path = "directory/" + name;
    if (name.ends_with("existing")) ASSERT_EQ(first.Create(path), kSuccess);
    OpenFile file = first.Open(path, MakeOptions("wd", "rwd", Disposition::kOpenIf));
    const auto inode = volume.FindInode("/share/" + path);
    inode->metadata.mode = 0644;
    RunUntilIdle();
    simulation.RunFor(1s);
    ASSERT_EQ(user.TryOpen(path, MakeOptions("r")), kSuccess);
    ASSERT_EQ(user.Stat(path), kSuccess);
    simulation.RunFor(1s);
    inode->extended_attributes[kAccessAclKey] = access::EncodePosixAcl(acl);
    inode->metadata.change_time += 500ms;
    if (name == "rename") {
      ASSERT_EQ(file.Rename(path += "d"), kSuccess);
    } else {
      ASSERT_EQ(file.Write("new"), kSuccess);
    }
    if (name.starts_with("close")) ASSERT_EQ(file.Close(), kSuccess);
    simulation.RunFor(1s);
    EXPECT_EQ(user.TryOpen(path, MakeOptions("r")), kAccessDenied) << name;
  }
}

TEST_F(CachedEntriesTest, WriteThatARenameOvertakesIsVisibleUnderTheNewName) {
  OpenFile file = first.Open("directory/file", "w");
  const auto stall = StallCalls(0, FileOperation::kWrite);
  Future write(file.service.Write(file.handle, 0, "newer"));
  RunUntilIdle();
  EXPECT_EQ(second.Rename("directory/file", "moved"), kSuccess);
  EXPECT_EQ(GetInfo(second, "moved").size, 3);
  simulation.EndStall(stall);
  RunUntilIdle();
  EXPECT_EQ(write.GetResult(), kSuccess);
  EXPECT_EQ(GetInfo(second, "moved").size, 5);
}

TEST_F(CachedEntriesTest, SnapshotSeesADeletionThatIsPending) {
  EXPECT_EQ(TakeSnapshot(second), kSuccess);
  OpenFile file = first.Open("directory/file", "d");
  EXPECT_EQ(file.SetDeletePending(), kSuccess);
  for (int index = 0; index < 3; ++index) {
    EXPECT_EQ(TakeSnapshot(second), kRetry);
    simulation.RunFor(2s);
  }
}

TEST_F(CachedEntriesTest, SnapshotHidesNoEquivalentName) {
  volume.WriteFile("/share/directory/FILE", "other");
  RefreshVolume();
  ASSERT_EQ(first.Stat("directory/absent"), kObjectNameNotFound);  // It scans the directory.
  EXPECT_EQ(TakeSnapshot(second), kSuccess);
  simulation.RunFor(100ms);
  EXPECT_EQ(GetInfo(first, "directory/FILE").size, 5);
  EXPECT_EQ(GetInfo(first, "directory/file").size, 3);
}

TEST_F(CachedEntriesTest, OpenForDataSeesDirectChangesAtOnce) {
  volume.WriteFile("/share/directory/file", "longer");
  EXPECT_EQ(
      simulation.RunTask(second.StartOpen("directory/file", MakeOptions("r"))).value().info.size,
      6);
  EXPECT_EQ(GetInfo(first).size, 6);

  Client user = Connect(2, {.root_path = "/share", .credentials = Credentials{7, 7}});
  for (const std::uint32_t mode : {0600, 0644, 0600}) {
    GetInfo(first);
    volume.FindInode("/share/directory/file")->metadata.mode = mode;
    EXPECT_EQ(user.TryOpen("directory/file", MakeOptions("r")),
              mode == 0644 ? kSuccess : kAccessDenied);
  }
}

TEST_F(CachedEntriesTest, DirectoryHasItsCurrentTimesWithoutARereadOfItsPermissions) {
  const auto inode = volume.FindInode("/share/directory");
  int directory_call_count = 0;
  volume.SetFaultInjector([&](const FileCall& call) {
    directory_call_count += call.path == "/share/directory";
    return std::nullopt;
  });
  simulation.RunFor(1s);
  ASSERT_EQ(first.Create("directory/new"), kSuccess);
  directory_call_count = 0;
  EXPECT_EQ(GetInfo(second, "directory").modification_time, inode->metadata.modification_time);
  EXPECT_EQ(directory_call_count, 1);

  Client user = Connect(2, {.root_path = "/share", .credentials = Credentials{7, 7}});
  ASSERT_EQ(user.TryOpen("directory", MakeOptions("r")), kSuccess);
  inode->extended_attributes[kNtaclKey] = "undecodable";
  inode->metadata.change_time += 1s;
  EXPECT_EQ(user.TryOpen("directory", MakeOptions("r")), kAccessDenied);
  volume.SetFaultInjector(nullptr);
}

TEST_F(CachedEntriesTest, FinalQueryOfAReaderUsesTheRecord) {
  OpenFile reader = first.Open("directory/file", "r");
  const auto query_size = [&] {
    return simulation.RunTask(first.service.QueryFinalInfo(reader.handle)).value().size;
  };
  call_count = 0;
  EXPECT_EQ(query_size(), 3);
  EXPECT_EQ(call_count, 0);
  EXPECT_EQ(second.Open("directory/file", "w").Write("longer"), kSuccess);
  EXPECT_EQ(query_size(), 6);
}

TEST_F(CachedEntriesTest, FinalQueryOfAnIdleWriterUsesTheRecord) {
  OpenFile writer = first.Open("directory/file", "w");
  const auto query_size = [&] {
    return simulation.RunTask(first.service.QueryFinalInfo(writer.handle)).value().size;
  };
  // Only the first write changes the stored attributes.
  for (const std::string_view data : {"long", "longer"}) {
    EXPECT_EQ(writer.Write(data), kSuccess);
    EXPECT_EQ(query_size(), data.size());
    simulation.RunFor(1s);
  }
  call_count = 0;
  EXPECT_EQ(query_size(), 6);
  EXPECT_EQ(call_count, 0);
  EXPECT_EQ(second.Open("directory/file", "w").Write("longest"), kSuccess);
  EXPECT_EQ(query_size(), 7);
}

TEST_F(CachedEntriesTest, ExclusiveShareOpensAFileAgainWithoutACallUntilAClientChangesIt) {
  Client reader = Connect(2, {.root_path = "/share", .is_storage_exclusive = true});
  const auto read_file = [&] {
    OpenFile file = reader.Open("directory/file", "r", "r");
    const std::string content = file.Read().value();
    EXPECT_EQ(file.Close(), kSuccess);
    return content;
  };
  EXPECT_EQ(read_file(), "old");
  for (const std::string_view content : {"longer", "replaced", "recreated"}) {
    if (content == "recreated") ASSERT_EQ(first.Delete("directory/file"), kSuccess);
    const char* const path = content == "replaced" ? "directory/new" : "directory/file";
    OpenFile file = first.Open(path, MakeOptions("w", "", Disposition::kOpenIf));
    ASSERT_EQ(file.Write(content), kSuccess);
    ASSERT_EQ(file.Close(), kSuccess);
    if (content == "replaced") ASSERT_EQ(first.Rename(path, "directory/file", true), kSuccess);
    RunUntilIdle();
    EXPECT_EQ(read_file(), content);
    call_count = 0;
    EXPECT_EQ(read_file(), content);
    EXPECT_EQ(call_count, 0) << content;
  }
}

TEST_F(CachedEntriesTest, OpenOfAnOldFileDoesNotReadItsDescriptorAgain) {
  const auto count_open_calls = [&] {
    EXPECT_EQ(first.Stat("directory/file"), kSuccess);
    call_count = 0;
    EXPECT_EQ(first.TryOpen("directory/file", MakeOptions("r")), kSuccess);
    return call_count;
  };
  count_open_calls();
  const int call_count_of_new_file = count_open_calls();
  ExpireCaches();
  count_open_calls();
  EXPECT_EQ(count_open_calls(), call_count_of_new_file - 1);
}

TEST_F(CachedEntriesTest, OpenThatReadTheStorageSeesAWriteBeforeItsGrant) {
  OpenFile writer = second.Open("directory/file", "w");
  RefreshVolume();
  // The open reads the size, and stalls in its next call.
  const auto stall = simulation.StallStorage([read_count = 0](const FileCall& call) mutable {
    return call.caller.id == NodeId{0} && call.path == "/share/directory/file" &&
           call.operation == FileOperation::kGetMetadata && ++read_count > 1;
  });
  Future open(first.StartOpen("directory/file", MakeOptions("r", "r")));
  RunUntilIdle();
  EXPECT_FALSE(open.IsReady());
  EXPECT_EQ(writer.Write("longer"), kSuccess);
  EXPECT_EQ(writer.Close(), kSuccess);
  simulation.EndStall(stall);
  RunUntilIdle();
  EXPECT_EQ(open.GetResult().value().info.size, 6);
  EXPECT_EQ(simulation.RunTask(first.service.Close(*open.GetResult()->handle)), kSuccess);
}

// On CephFS a change from a host whose clock is behind leaves the change time as it is.
TEST_F(CachedEntriesTest, OpenForDataSeesADirectChangeOfOnlyTheDescriptor) {
  const auto set_dacl = [&](std::string_view path, const access::Sid& sid) {
    access::Acl dacl{access::MakeAllowEntry(sid, AccessMask::kFileAll)};
    EXPECT_EQ(simulation.RunTask(first.service.SetPathDescriptor(
                  *first.tree, path, {access::DescriptorParts::kDacl, {.dacl = dacl}}, false)),
              kSuccess);
  };
  set_dacl("directory/file", access::kEveryoneSid);
  Client user = Connect(2, {.root_path = "/share", .credentials = Credentials{7, 7}});
  RunUntilIdle();
  simulation.RunFor(2s);
  EXPECT_EQ(user.TryOpen("directory/file", MakeOptions("r")), kSuccess);
  volume.FindInode("/share/directory/file")->extended_attributes[kNtaclKey] = "undecodable";
  EXPECT_EQ(user.TryOpen("directory/file", MakeOptions("r")), kAccessDenied);
}

TEST_F(CachedEntriesTest, RenameSeesTheDeletionOfAStreamThatItsCachedValueLacks) {
  volume.FindInode("/share/directory/file")->extended_attributes["user.DosStream.s:$DATA"] =
      std::string("direct\0", 7);
  OpenOptions options = MakeOptions("d");
  options.stream_name = "s";
  OpenFile stream = first.Open("directory/file", options);
  ASSERT_EQ(stream.SetDeletePending(), kSuccess);
  EXPECT_EQ(second.Rename("directory/file", "directory/new"), kSharingViolation);
}

TEST_F(CachedEntriesTest, StaleEntryNeverCostsAFileThatWasStoredDirectly) {
  volume.WriteFile("/share/directory/absent", "direct");
  EXPECT_EQ(first.Create("directory/absent"), kObjectNameCollision);
  volume.WriteFile("/share/directory/other", "direct");
  EXPECT_EQ(first.Rename("file", "directory/other"), kObjectNameCollision);

  OpenFile file = first.Open("directory/file", "d");
  volume.CreateHardLink("/share/old", "/share/directory/file");  // Its inode is not reused.
  volume.FindInode("/share/directory")->entries.erase("file");
  volume.WriteFile("/share/directory/file", "direct");
  EXPECT_EQ(file.Rename("moved"), kUnexpectedIoError);
  std::ignore = file.SetDeletePending();
  EXPECT_EQ(file.Close(), kSuccess);
  for (const char* name : {"absent", "other", "file"})
    EXPECT_EQ(volume.ReadFile(fmt::format("/share/directory/{}", name)), "direct") << name;
}

TEST_F(CachedEntriesTest, DirectChangeAppearsAfterTheCacheAgeOrARefreshOrAtOnceWithoutACache) {
  Client uncached = Connect(2, {.root_path = "/share", .max_cache_age = 0s});
  volume.WriteFile("/share/directory/a", "");
  EXPECT_EQ(first.Stat("directory/a"), kObjectNameNotFound);
  simulation.RunFor(TreeOptions().max_cache_age);
  EXPECT_EQ(first.Stat("directory/a"), kSuccess);
  volume.WriteFile("/share/directory/b", "");
  RefreshVolume();
  EXPECT_THAT(first.ListNames("directory"), ElementsAre("a", "b", "file"));
  volume.WriteFile("/share/directory/c", "");
  volume.WriteFile("/share/directory/file", "longer");
  EXPECT_EQ(uncached.Stat("directory/C"), kSuccess);
  EXPECT_EQ(GetInfo(uncached).size, 6);
}

}  // namespace
}  // namespace godwit::files
