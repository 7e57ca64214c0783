// An expired value is cached again if one call shows that its file is unchanged.

#include "access/dos_attribute.h"
#include "file_store/extended_attributes.h"
#include "unit/files/file_cluster.h"

namespace godwit::files {
namespace {

using enum Status;

enum class Request : std::uint8_t { kStat, kListing };

class ExpiredValue {
 public:
  // The value is read `file_age` after the file's last change.
  ExpiredValue(const std::string& mount_type, Request request, Duration file_age)
      : cluster_({}, /*seed=*/1, MountInfo{.type = mount_type}), request_(request) {
    cluster_.volume.WriteFile(kStoragePath, "old");
    cluster_.simulation.RunFor(file_age);
    ReadInfo();
    cluster_.volume.SetFaultInjector([this](const FileCall& call) {
      call_count_ += call.path == kStoragePath ? 1 : 0;
      return std::nullopt;
    });
  }
  ~ExpiredValue() { cluster_.volume.SetFaultInjector(nullptr); }

  FileInfo ReadInfo() {
    call_count_ = 0;
    FileService& service = client_.service;
    simulation::Simulation& simulation = cluster_.simulation;
    const FileInfo info =
        request_ == Request::kStat
            ? simulation.RunTask(service.StatPath(*client_.tree, "directory/file")).value()
            : simulation.RunTask(service.ListPath(*client_.tree, "directory", {}))
                  .value()
                  .entries.at(0)
                  .info;
    cluster_.RunUntilIdle();
    return info;
  }

  FileInfo ReadInfoAfterExpiry() {
    cluster_.ExpireCaches();
    return ReadInfo();
  }

  // Changes no metadata.
  void SetReadOnlyAttribute() {
    GetInode().extended_attributes[kDosAttributeKey] =
        access::EncodeDosAttribute({.attributes = 0x1});
  }

  simulation::Inode& GetInode() { return *cluster_.volume.FindInode(kStoragePath); }
  int GetCallCount() const { return call_count_; }  // Of the latest ReadInfo.

 private:
  static constexpr char kStoragePath[] = "/share/directory/file";

  FileCluster cluster_;
  Client client_ = cluster_.Connect(0);
  Request request_;
  int call_count_ = 0;
};

class ExpiredValuesTest : public testing::TestWithParam<std::tuple<std::string, Request>> {
 protected:
  static ExpiredValue CacheValue(Duration file_age) {
    return {std::get<0>(GetParam()), std::get<1>(GetParam()), file_age};
  }
};

TEST_P(ExpiredValuesTest, UnchangedFileTakesOneCallPerExpiry) {
  ExpiredValue value = CacheValue(/*file_age=*/40s);
  for (int index = 0; index < 3; ++index) {
    EXPECT_EQ(value.ReadInfoAfterExpiry().size, 3);
    EXPECT_EQ(value.GetCallCount(), 1);
    EXPECT_EQ(value.ReadInfo().size, 3);
    EXPECT_EQ(value.GetCallCount(), 0);
  }
}

TEST_P(ExpiredValuesTest, DirectChangeIsVisibleAfterTheExpiry) {
  ExpiredValue value = CacheValue(/*file_age=*/40s);
  ASSERT_FALSE(value.ReadInfoAfterExpiry().is_read_only);
  value.SetReadOnlyAttribute();
  value.GetInode().metadata.change_time += 1ms;
  EXPECT_TRUE(value.ReadInfoAfterExpiry().is_read_only);
}

TEST_P(ExpiredValuesTest, RecentChangeTimeHidesNoLaterChange) {
  ExpiredValue value = CacheValue(/*file_age=*/20s);
  value.SetReadOnlyAttribute();
  EXPECT_TRUE(value.ReadInfoAfterExpiry().is_read_only);
}

TEST_P(ExpiredValuesTest, ChangeTimeInWholeSecondsConfirmsNothing) {
  ExpiredValue value = CacheValue(/*file_age=*/40s);
  WallTime& change_time = value.GetInode().metadata.change_time;
  change_time = std::chrono::floor<std::chrono::seconds>(change_time) - 3600s;
  ASSERT_FALSE(value.ReadInfoAfterExpiry().is_read_only);
  value.SetReadOnlyAttribute();
  EXPECT_TRUE(value.ReadInfoAfterExpiry().is_read_only);
}

INSTANTIATE_TEST_SUITE_P(, ExpiredValuesTest,
                         testing::Combine(testing::Values("simulated", "fuse.simulated"),
                                          testing::Values(Request::kStat, Request::kListing)));

TEST(ExpiredCephValuesTest, ChangeFromAHostWhoseClockIsFarBehindIsVisibleAfterTheExpiry) {
  ExpiredValue value("ceph", Request::kStat, /*file_age=*/40s);
  value.SetReadOnlyAttribute();
  EXPECT_TRUE(value.ReadInfoAfterExpiry().is_read_only);
}

}  // namespace
}  // namespace godwit::files
