#include "audit/change_monitor.h"

#include <gtest/gtest.h>

namespace godwit::audit {
namespace {

// Returns how many of `event_count` events cause an alert.
int CountAlerts(ChangeMonitor& monitor, const Event& event, int event_count, Duration time) {
  int alert_count = 0;
  for (int index = 0; index < event_count; ++index)
    alert_count += monitor.CountEvent(event, Time() + time) ? 1 : 0;
  return alert_count;
}

TEST(ChangeMonitorTest, AlertsOncePerUserAndMinute) {
  ChangeMonitor monitor(3);
  const Event alice{.type = kWriteType, .user = "alice", .share = "data"};
  const Event bob{.type = "delete", .user = "bob", .share = "data"};
  EXPECT_EQ(CountAlerts(monitor, alice, 3, 0s), 0);
  EXPECT_EQ(CountAlerts(monitor, bob, 3, 30s), 0);
  EXPECT_EQ(CountAlerts(monitor, alice, 100, 59s), 1);
  EXPECT_EQ(CountAlerts(monitor, alice, 3, 60s), 0);
  EXPECT_EQ(CountAlerts(monitor, alice, 1, 61s), 1);
  EXPECT_EQ(CountAlerts(monitor, bob, 1, 61s), 1);
}

TEST(ChangeMonitorTest, CountsNoLogonAndNoBackup) {
  ChangeMonitor monitor(1);
  EXPECT_EQ(CountAlerts(monitor, {.type = "logon", .user = "alice"}, 10, 0s), 0);
  EXPECT_EQ(CountAlerts(monitor, {.type = "backup_open", .user = "alice", .share = "data"}, 10, 0s),
            0);
}

}  // namespace
}  // namespace godwit::audit
