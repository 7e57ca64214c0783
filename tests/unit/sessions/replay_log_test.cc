#include "sessions/requests/replay_log.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

namespace godwit::sessions {
namespace {

using testing::ElementsAre;

TEST(ReplayLogTest, AcceptsOnlyIncreasingRequestIds) {
  ReplayLog log(1024);
  EXPECT_TRUE(log.RegisterRequest(3));
  EXPECT_FALSE(log.RegisterRequest(3));
  EXPECT_FALSE(log.RegisterRequest(2));
  EXPECT_TRUE(log.RegisterRequest(7));
}

TEST(ReplayLogTest, RetainsResponsesUntilAcknowledged) {
  ReplayLog log(1024);
  for (const char* response : {"first", "", "third", "fourth"}) log.RetainResponse(response);
  log.AcknowledgeResponses(1);
  EXPECT_THAT(log.GetResponses(), ElementsAre("", "third", "fourth"));
  log.AcknowledgeResponses(3);
  log.AcknowledgeResponses(2);
  EXPECT_THAT(log.GetResponses(), ElementsAre("fourth"));
  EXPECT_EQ(log.GetNextSequenceNumber(), 5);
  EXPECT_TRUE(log.CanReplayAfter(0)) << "a delayed resume can carry an old acknowledgement";
}

TEST(ReplayLogTest, IgnoresAcknowledgementOfFutureResponses) {
  ReplayLog log(1024);
  log.AcknowledgeResponses(100);
  log.RetainResponse("first");
  EXPECT_THAT(log.GetResponses(), ElementsAre("first"));
}

TEST(ReplayLogTest, EvictsOldestResponsesBeyondLimit) {
  ReplayLog log(20);
  for (const char* response : {"first", "second", "third"}) log.RetainResponse(response);
  EXPECT_THAT(log.GetResponses(), ElementsAre("second", "third"));
  EXPECT_FALSE(log.CanReplayAfter(0));
  EXPECT_TRUE(log.CanReplayAfter(1));
}

}  // namespace
}  // namespace godwit::sessions
