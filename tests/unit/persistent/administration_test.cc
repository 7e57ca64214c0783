#include "unit/persistent/database_cluster.h"

namespace godwit::persistent {
namespace {

using enum Status;

class DatabaseAdministrationTest : public DatabaseCluster {
 protected:
  AdminResult ExecuteRequest(const proto::AdminRequest& request) {
    return simulation.RunTask(GetNode(1).administration.ExecuteRequest(request));
  }

  void PutValueIn(const std::string& database, const std::string& value) {
    auto commit = BuildPut("key", value);
    commit.set_database(database);
    ASSERT_EQ(CommitOn(0, commit), kSuccess);
  }

  std::string CreateBackup() { return simulation.RunTask(GetNode(2).service.CreateBackup()); }

  Status RestoreBackup(const std::string& backup, bool includes_identities = false) {
    proto::AdminRequest request;
    request.mutable_database_restore()->set_includes_identities(includes_identities);
    proto::BackupChunk& chunk = *request.mutable_database_restore()->mutable_chunk();
    chunk.set_transfer_id(simulation.GetRandom().DrawBytes(kTransactionIdSize));
    chunk.set_data(backup);
    chunk.set_is_last(true);
    return GetStatus(ExecuteRequest(request));
  }
};

TEST_F(DatabaseAdministrationTest, NoNameReachesTheReservedDatabase) {
  PutValueIn("", "secret");
  for (const std::string& name : {std::string(), std::string(1, '\0')}) {
    proto::AdminRequest request;
    request.mutable_database_get()->set_database(name);
    EXPECT_EQ(GetStatus(ExecuteRequest(request)), kInvalidParameter);
    request.mutable_database_list()->set_database(name);
    EXPECT_EQ(GetStatus(ExecuteRequest(request)), kInvalidParameter);
    *request.mutable_database_commit() = BuildPut("key", "");
    request.mutable_database_commit()->set_database(name);
    EXPECT_EQ(GetStatus(ExecuteRequest(request)), kInvalidParameter);
  }
}

TEST_F(DatabaseAdministrationTest, ListsTheOrdinaryDatabases) {
  for (const char* name : {"ab", "", "a", "b"}) PutValueIn(name, "");
  proto::AdminRequest request;
  request.mutable_database_names();
  EXPECT_THAT(ExecuteRequest(request).value().database_names().names(),
              testing::ElementsAre("a", "ab", "b"));
}

TEST_F(DatabaseAdministrationTest, PagesCoverAPrefixExactlyOnce) {
  for (const char* key : {"a", "b", "b1", "b2", "b3", "b4", "c"})
    PutValue(key, std::string(100'000, 'x'));
  proto::AdminRequest request;
  request.mutable_database_list()->set_database("test");
  request.mutable_database_list()->set_prefix("b");
  std::vector<std::string> keys;
  int page_count = 0;
  for (bool has_more = true; has_more; ++page_count) {
    const auto page = ExecuteRequest(request).value().database_list();
    for (const auto& entry : page.entries()) keys.push_back(entry.key());
    request.mutable_database_list()->set_start_after(keys.back());
    has_more = page.has_more();
  }
  EXPECT_THAT(keys, testing::ElementsAre("b", "b1", "b2", "b3", "b4"));
  EXPECT_EQ(page_count, 3);
}

TEST_F(DatabaseAdministrationTest, ABackupIgnoresCommitsDuringItsTransfer) {
  const std::string value(400'000, 'x');
  PutValue("first", value);
  PutValue("second", value);
  proto::AdminRequest request;
  request.mutable_database_backup()->set_transfer_id(std::string(kTransactionIdSize, 'i'));
  std::string backup;
  for (bool is_last = false; !is_last;) {
    request.mutable_database_backup()->set_offset(backup.size());
    const auto chunk = ExecuteRequest(request).value().database_backup();
    backup += chunk.data();
    is_last = chunk.is_last();
    PutValue("second", "changed");
    PutValue("third", "added");
  }
  ASSERT_EQ(RestoreBackup(backup), kSuccess);
  for (const int id : {0, 1, 2}) {
    EXPECT_EQ(StartRead(id, "second").GetResult(), value);
    EXPECT_EQ(StartRead(id, "third").GetResult(), std::nullopt);
  }
  simulation.RunFor(1s);
  RestartCluster();
  EXPECT_EQ(ReadValue(2, "third"), std::nullopt);
  EXPECT_EQ(GetNode(2).GetCount("persistent.replica_rejected"), 0);
}

TEST_F(DatabaseAdministrationTest, ARestoreReplacesTheReservedDatabaseOnlyOnRequest) {
  PutValueIn("", "old");
  const std::string backup = CreateBackup();
  PutValueIn("", "new");
  for (const bool includes_identities : {false, true}) {
    ASSERT_EQ(RestoreBackup(backup, includes_identities), kSuccess);
    EXPECT_EQ(simulation.RunTask(GetNode(2).service.ReadValue("", "key")),
              includes_identities ? "old" : "new");
  }
}

// Every open reads the reserved database after a change of its version.
TEST_F(DatabaseAdministrationTest, AnOrdinaryRestoreDelaysNoReadOfTheReservedDatabase) {
  const std::string backup = CreateBackup();
  const auto stall = simulation.StallStorage(
      [](const simulation::FileCall& call) { return call.caller.id == NodeId{0}; });
  CommitFuture restore(GetNode(1).service.RestoreBackup(std::string(kTransactionIdSize, 'i'),
                                                        backup, RestoreScope::kOrdinaryDatabases));
  simulation.RunFor(1s);
  const ReadFuture reserved_read(GetNode(2).service.ReadValue(kReservedDatabase, "key"));
  const ReadFuture ordinary_read = StartRead(2, "key");
  const simulation::Future second_backup(GetNode(2).service.CreateBackup());
  simulation.RunFor(1s);
  EXPECT_TRUE(reserved_read.IsReady());
  EXPECT_FALSE(ordinary_read.IsReady());
  EXPECT_FALSE(second_backup.IsReady());
  simulation.EndStall(stall);
  simulation.RunFor(1s);
  EXPECT_EQ(GetStatus(restore.GetResult()), kSuccess);
}

TEST_F(DatabaseAdministrationTest, ARestoreIsSentInPartsAndAgainInANewView) {
  const std::string value(1'000'000, 'x');
  PutValue("key", value);
  const std::string backup = CreateBackup();
  PutValue("key", "changed");
  const auto get_message_count = [&] { return GetNode(1).GetCount("node.message_sent"); };
  const std::uint64_t initial_count = get_message_count();
  CommitFuture restore(GetNode(1).service.RestoreBackup(std::string(kTransactionIdSize, 'i'),
                                                        backup, RestoreScope::kOrdinaryDatabases));
  ASSERT_TRUE(simulation.RunUntil([&] { return get_message_count() == initial_count + 5; }));
  PublishView({2, 0, 1});
  EXPECT_EQ(GetStatus(WaitForResult(restore)), kSuccess);
  EXPECT_EQ(ReadValue(0, "key"), value);
}

TEST_F(DatabaseAdministrationTest, ARestoreKeepsTheTransactionIds) {
  const std::string backup = CreateBackup();
  const auto commit = BuildPut("key", "value");
  ASSERT_EQ(CommitOn(1, commit), kSuccess);
  ASSERT_EQ(RestoreBackup(backup), kSuccess);
  EXPECT_EQ(CommitOn(1, commit), kSuccess);
  EXPECT_EQ(ReadValue(1, "key"), std::nullopt);
}

TEST_F(DatabaseAdministrationTest, ATruncatedOrDamagedBackupChangesNothing) {
  PutValue("key", "old");
  const std::string backup = CreateBackup();
  PutValue("key", "new");
  for (std::size_t index = 0; index < backup.size(); ++index) {
    std::string damaged = backup;
    damaged[index] ^= 1;
    EXPECT_EQ(RestoreBackup(damaged), kInvalidParameter) << "index=" << index;
    EXPECT_EQ(RestoreBackup(backup.substr(0, index)), kInvalidParameter) << "size=" << index;
  }
  EXPECT_EQ(ReadValue(1, "key"), "new");
}

TEST_F(DatabaseAdministrationTest, AbandonedTransfersAreBoundedAndExpire) {
  const auto start_upload = [&] {
    proto::AdminRequest request;
    request.mutable_database_restore()->mutable_chunk()->set_transfer_id(
        simulation.GetRandom().DrawBytes(kTransactionIdSize));
    return GetStatus(ExecuteRequest(request));
  };
  for (int count = 0; count < 4; ++count) EXPECT_EQ(start_upload(), kSuccess);
  EXPECT_EQ(start_upload(), kInsufficientResources);
  simulation.RunFor(31s);
  EXPECT_EQ(start_upload(), kSuccess);
}

}  // namespace
}  // namespace godwit::persistent
