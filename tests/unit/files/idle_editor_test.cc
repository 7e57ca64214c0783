// On CephFS, a reader's open closes the descriptor of an idle writer that denies writing.

#include "unit/files/file_cluster.h"

namespace godwit::files {
namespace {

using enum Status;

class IdleEditorTest : public FileClusterTest {
 protected:
  explicit IdleEditorTest(const char* mount_type = "fuse.ceph-fuse")
      : FileClusterTest({}, MountInfo{.type = mount_type}) {}
  ~IdleEditorTest() override { volume.SetFaultInjector(nullptr); }

  // Returns the number of descriptors that remain besides the new reader's.
  int OpenReader() {
    std::ignore = first.Open("file", "r");
    RunUntilIdle();
    return volume.FindInode("/share/file")->open_count - 1;
  }
};

TEST_F(IdleEditorTest, EditorKeepsItsDataItsShareModeAndItsAccess) {
  OpenFile editor = first.Open("file", "rw", "r");
  ASSERT_EQ(editor.Write("new"), kSuccess);
  simulation.RunFor(1s);
  EXPECT_EQ(OpenReader(), 0);
  EXPECT_EQ(second.TryOpen("file", MakeOptions("w")), kSharingViolation);
  volume.FindInode("/share/file")->metadata.mode = 0400;
  EXPECT_EQ(editor.Write("er", /*offset=*/3), kSuccess);
  EXPECT_EQ(editor.Close(), kSuccess);
  LosePower();
  EXPECT_EQ(volume.FindInode("/share/file")->data, "newer");
}

TEST_F(IdleEditorTest, LossDuringTheEvictionFailsTheEditorsClose) {
  OpenFile editor = first.Open("file", "rw", "r");
  ASSERT_EQ(editor.Write("new"), kSuccess);
  simulation.RunFor(1s);
  volume.SetFaultInjector([](const FileCall& call) -> std::optional<simulation::FileFault> {
    if (call.operation != FileOperation::kSync) return std::nullopt;
    return simulation::FileFault{.is_data_lost = true};
  });
  OpenReader();
  volume.SetFaultInjector(nullptr);
  EXPECT_EQ(editor.Close(), kUnexpectedIoError);
}

TEST_F(IdleEditorTest, EditorNeverWritesAFileThatHasTakenItsName) {
  OpenFile editor = first.Open("file", "rw", "r");
  simulation.RunFor(1s);
  ASSERT_EQ(OpenReader(), 0);
  volume.FindInode("/share")->entries.erase("file");
  volume.WriteFile("/share/file", "restored");
  EXPECT_NE(editor.Write("new"), kSuccess);
  ExpireCaches();
  EXPECT_EQ(second.Open("file", "r").Read(), "restored");
}

TEST_F(IdleEditorTest, ActiveEditorKeepsItsDescriptor) {
  OpenFile editor = first.Open("file", "rw", "r");
  simulation.RunFor(1s);
  ASSERT_EQ(editor.Write("new"), kSuccess);
  EXPECT_EQ(OpenReader(), 1);
}

TEST_F(IdleEditorTest, WriterThatSharesWritingKeepsItsDescriptor) {
  std::ignore = first.Open("file", "rw", "rw");
  simulation.RunFor(1s);
  EXPECT_EQ(OpenReader(), 1);
}

class IdleNfsEditorTest : public IdleEditorTest {
 protected:
  IdleNfsEditorTest() : IdleEditorTest("nfs4") {}
};

TEST_F(IdleNfsEditorTest, EditorKeepsItsDescriptor) {
  std::ignore = first.Open("file", "rw", "r");
  simulation.RunFor(1s);
  EXPECT_EQ(OpenReader(), 1);
}

}  // namespace
}  // namespace godwit::files
