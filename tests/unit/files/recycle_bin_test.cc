#include "unit/files/file_cluster.h"

namespace godwit::files {
namespace {

using simulation::FileCall;
using simulation::FileOperation;

// The cluster's version precedes kRelease05Version, so the last close can only unlink the name.
class RecycleBinUpgradeTest : public FileClusterTest {
 protected:
  RecycleBinUpgradeTest() { volume.WriteFile("/share/plan", "content"); }

  std::optional<std::string> ReadKeptFile() {
    const std::string date = deleter.ListNames("#recycle/0").at(0);
    return volume.ReadFile("/share/#recycle/0/" + date + "/plan");
  }

  Client deleter = Connect(0, {.root_path = "/share", .recycle_days = 1});
};

TEST_F(RecycleBinUpgradeTest, EntryPrecedesTheAcknowledgement) {
  OpenFile reader = second.Open("plan", "r");
  EXPECT_EQ(deleter.Delete("plan"), Status::kSuccess);
  EXPECT_EQ(ReadKeptFile(), "content");
  EXPECT_EQ(reader.Close(), Status::kSuccess);
  EXPECT_EQ(volume.ReadFile("/share/plan"), std::nullopt);
  EXPECT_EQ(ReadKeptFile(), "content");
}

TEST_F(RecycleBinUpgradeTest, DeletionFailsWithoutHardLinks) {
  volume.SetFaultInjector([](const FileCall& call) -> std::optional<simulation::FileFault> {
    if (call.operation != FileOperation::kLink) return std::nullopt;
    return simulation::FileFault{.error = std::errc::operation_not_supported};
  });
  EXPECT_NE(deleter.Delete("plan"), Status::kSuccess);
  EXPECT_EQ(volume.ReadFile("/share/plan"), "content");
}

TEST_F(RecycleBinUpgradeTest, CancellationKeepsTheEntryOfAnotherHandle) {
  OpenFile closing_file =
      deleter.Open("plan", {.access = AccessMask::kDelete, .is_delete_on_close = true});
  OpenFile file = deleter.Open("plan", "d");
  EXPECT_EQ(file.SetDeletePending(), Status::kSuccess);
  EXPECT_EQ(file.SetDeletePending(false), Status::kSuccess);
  EXPECT_EQ(ReadKeptFile(), "content");
  EXPECT_EQ(volume.ReadFile("/share/plan"), "content");
  EXPECT_EQ(file.Close(), Status::kSuccess);
  EXPECT_EQ(closing_file.Close(), Status::kSuccess);
  EXPECT_EQ(volume.ReadFile("/share/plan"), std::nullopt);
  EXPECT_EQ(ReadKeptFile(), "content");
}

}  // namespace
}  // namespace godwit::files
