#include "bench/history/clock_offset.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "bench/checker/checker.h"
#include "bench/history/history.h"
#include "unit/bench/history_builder.h"

namespace godwit::bench {
namespace {

// One host's history: an open that shares nothing, and its close.
std::vector<Operation> MakeExclusiveUse(std::uint32_t client, Timestamp start, Duration length) {
  const auto make_request = [&](OperationKind kind, Timestamp time, OpenMode mode) {
    return Operation{.scheduled_time = time,
                     .send_time = time,
                     .answer_time = time + 1ms,
                     .end_time = time + 1ms,
                     .client = client,
                     .session = client,
                     .path = HistoryBuilder::kFile,
                     .kind = kind,
                     .mode = mode};
  };
  return {make_request(OperationKind::kOpen, start, {kReadWriteAccess, 0}),
          make_request(OperationKind::kClose, start + length, {})};
}

TEST(ClockOffsetTest, ConversionInterpolatesTheOffset) {
  std::vector<Operation> operations = MakeExclusiveUse(0, Timestamp(125s), 50s);
  ConvertTimes(operations, {Timestamp(100s), -90s}, {Timestamp(200s), -90s + 4ms});
  EXPECT_EQ(operations[0].scheduled_time, Timestamp(35s + 1ms));
  EXPECT_EQ(operations[1].send_time, Timestamp(85s + 3ms));
  EXPECT_EQ(operations[1].answer_time, Timestamp(85s + 4ms + Duration(40)));
  EXPECT_EQ(operations[1].end_time, operations[1].answer_time);
}

TEST(ClockOffsetTest, ConflictBetweenHostsIsAViolationOnlyBeyondTheMargin) {
  History history;
  history.Merge(MakeExclusiveUse(0, Timestamp(1s), 100ms));
  // Its grant arrives 9 ms before the first host sends its close.
  history.Merge(MakeExclusiveUse(1, Timestamp(1090ms), 100ms));
  const auto find_violations = [&](Duration margin) {
    return CheckHistory(WidenIntervals(history.GetOperations(), margin), HistoryBuilder())
        .violations;
  };
  EXPECT_THAT(find_violations(4ms), ::testing::Contains(::testing::Field(
                                        &Violation::kind, ViolationKind::kConflictingShareModes)));
  EXPECT_THAT(find_violations(5ms), ::testing::IsEmpty());
}

}  // namespace
}  // namespace godwit::bench
