#include "bench/history/report.h"

#include <gtest/gtest.h>

namespace godwit::bench {
namespace {

TEST(ReportTest, ComputesNearestRankPercentiles) {
  std::vector<Duration> durations(2000);
  for (int index = 0; index < 2000; ++index) durations[index] = (index * 7 % 2000 + 1) * 1ms;
  EXPECT_EQ(FormatAsJson(SummarizeDurations(durations)),
            R"({"p50": 1000.000, "p99": 1980.000, "p999": 1998.000, "max": 2000.000})");
}

TEST(OperationTest, LockStaysUndecidedOnlyNearARecovery) {
  const Operation lock{.end_time = Timestamp(100s),
                       .timeout_ms = 100,
                       .status = Status::kRetry,
                       .kind = OperationKind::kLock};
  EXPECT_TRUE(lock.IsUndecidedWithoutRecovery({}));
  EXPECT_TRUE(lock.IsUndecidedWithoutRecovery(std::vector{Timestamp(84s), Timestamp(116s)}));
  EXPECT_FALSE(lock.IsUndecidedWithoutRecovery(std::vector{Timestamp(103s)}));
}

TEST(ReportTest, MeasuresFromScheduledTimeToFirstAnswerAndExcludesTheWarmUp) {
  const auto make_lock = [](Duration scheduled_time) {
    const Timestamp time(scheduled_time);
    return Operation{.scheduled_time = time,
                     .send_time = time + 3ms,
                     .answer_time = time + 4ms,
                     .end_time = time + 900ms,
                     .status = Status::kLockNotGranted,
                     .kind = OperationKind::kLock};
  };
  const std::vector history = {make_lock(999ms), make_lock(1s), Operation{}, make_lock(3s)};

  const boost::json::value report = SummarizeRequests({history, {Timestamp(1s), Timestamp(3s)}});

  EXPECT_EQ(report.at("request_count"), 1);
  EXPECT_EQ(report.at("error_count"), 0);
  EXPECT_EQ(report.at("requests_per_second"), 0.5);
  EXPECT_EQ(report.at_pointer("/latency_ms/lock/max"), 4.0);
  EXPECT_EQ(report.at_pointer("/send_delay_ms/max"), 3.0);
}

TEST(ReportTest, GeneratorDelayExcludesTheWaitForThePreviousRequest) {
  const auto make_stat = [](Duration scheduled_time, Duration send_time, Duration end_time) {
    return Operation{.scheduled_time = Timestamp(scheduled_time),
                     .send_time = Timestamp(send_time),
                     .end_time = Timestamp(end_time),
                     .kind = OperationKind::kStat};
  };
  const std::vector history = {make_stat(10ms, 12ms, 500ms), make_stat(20ms, 503ms, 504ms)};

  const auto delays = SummarizeGeneratorDelays({history, {Timestamp(0s), Timestamp(1s)}});

  EXPECT_EQ(delays.at("p50"), 2.0);
  EXPECT_EQ(delays.at("max"), 3.0);
}

TEST(ReportTest, CountsAnUnsentRequestInTheLatencyAndAWarmUpRequestAsCompleted) {
  const auto make_entry = [](OperationKind kind, Duration scheduled_time, Duration end_time) {
    return Operation{.scheduled_time = Timestamp(scheduled_time),
                     .send_time = Timestamp(end_time),
                     .answer_time = Timestamp(end_time),
                     .end_time = Timestamp(end_time),
                     .kind = kind,
                     .unsent_kind = OperationKind::kOpen};
  };
  const std::vector history = {make_entry(OperationKind::kOpen, 0s, 2s),
                               make_entry(OperationKind::kOpen, 1s, 4s),
                               make_entry(OperationKind::kUnsent, 2s, 8s)};

  const boost::json::value report = SummarizeRequests({history, {Timestamp(1s), Timestamp(3s)}});

  EXPECT_EQ(report.at("request_count"), 1);
  EXPECT_EQ(report.at("unsent_count"), 1);
  EXPECT_EQ(report.at("completed_count"), 1);
  EXPECT_EQ(report.at("completed_per_second"), 0.5);
  EXPECT_EQ(report.at_pointer("/latency_ms/open/p99"), 6000.0);
}

}  // namespace
}  // namespace godwit::bench
