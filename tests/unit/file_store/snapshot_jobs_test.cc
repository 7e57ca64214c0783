#include "file_store/snapshot_jobs.h"

#include <absl/time/time.h>
#include <gtest/gtest.h>

namespace godwit::files {
namespace {

TEST(SnapshotJobsTest, FindsTheTimeInAName) {
  constexpr std::pair<const char*, const char*> kTestCases[] = {
      {"autosnap_2027-01-31_12:05:09_hourly", "2027-01-31 12:05:09"},
      {"zfs-auto-snap_frequent-2027-01-31-1215", "2027-01-31 12:15:00"},
      {"data.20270131T120509", "2027-01-31 12:05:09"},
      {"20270131120509", "2027-01-31 12:05:09"},
      {"volume12_2027.01.31", "2027-01-31 00:00:00"},
      {"auto-20270131.1205-90d", "2027-01-31 12:05:00"},
      {"auto-20270131.1205-12m", "2027-01-31 12:05:00"},
      {"2027-01-31-12-05-09daily", "2027-01-31 12:05:09"},
      {"2027-02-30", ""},
      {"2027-01-31-2500", ""},
      {"12027-01-31", ""},
      {"hourly.0", ""}};
  for (const auto& [name, expected] : kTestCases) {
    std::string text;
    if (const auto time = FindTimeInName(name))
      text = absl::FormatTime("%F %T", absl::FromChrono(*time), absl::UTCTimeZone());
    EXPECT_EQ(text, expected) << name;
  }
}

}  // namespace
}  // namespace godwit::files
