#include "inspection/report_merge.h"

#include <google/protobuf/text_format.h>
#include <gtest/gtest.h>

namespace godwit::inspection {
namespace {

std::string MergeTexts(std::initializer_list<std::string> texts) {
  std::vector<Report> reports;
  for (const std::string& text : texts) {
    EXPECT_TRUE(google::protobuf::TextFormat::ParseFromString(text, &reports.emplace_back()));
  }
  return MergeReports(reports).ShortDebugString();
}

TEST(ReportMergeTest, EndsThePageWhereAnIncompleteNodePageEnds) {
  EXPECT_EQ(
      MergeTexts({"sessions { id: 1 } sessions { id: 9 }", "sessions { id: 4 } has_more: true"}),
      "sessions { id: 1 } sessions { id: 4 } has_more: true");
}

TEST(ReportMergeTest, SelectsTheLatestLocationOfAMigratingRecord) {
  const std::string latest = "record { generation: 5 data_master: 0 sequence_number: 8 }";
  EXPECT_EQ(MergeTexts({"record { generation: 4 data_master: 3 sequence_number: 90 }", latest,
                        "record { generation: 5 data_master: 2 sequence_number: 7 }",
                        "record { generation: 5 }", ""}),
            latest);
}

}  // namespace
}  // namespace godwit::inspection
