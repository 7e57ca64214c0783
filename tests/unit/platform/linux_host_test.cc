#include "platform/host/linux_host.h"

#include <csignal>
#include <fstream>
#include <thread>

#include <gmock/gmock.h>
#include <sys/stat.h>

#include "unit/platform/fixtures.h"

namespace godwit::platform {
namespace {

using testing::HasSubstr;

struct TestHost {
  explicit TestHost(HostOptions options = {})
      : host(std::move(options), loop, {record_loop, lease_guard, record_thread_id}, log) {}

  EventLoop loop;
  EventLoop record_loop;
  LeaseGuard lease_guard;
  std::atomic<pid_t> record_thread_id = gettid();
  AsyncLog log{NodeId{}, spdlog::level::info};
  LinuxHost host;
};

// Returns the error of fencing node 3, or "success".
std::string RunAgent(std::vector<std::string> agent, Duration timeout = 60s,
                     membership::AgentAction action = membership::AgentAction::kFence) {
  TestHost test(
      {.fence_agent = std::move(agent), .fence_parameters = {{NodeId{3}, {{"plug", "a b; $c"}}}}});
  std::string outcome;
  test.host.RunFenceAgent(
      action, {NodeId{3}, Incarnation{1}}, {"first"}, timeout,
      [&](Result<void, std::string> result) { outcome = result ? "success" : result.error(); });
  EXPECT_EQ(outcome, "");
  EXPECT_TRUE(RunUntil(test.loop, [&] { return !outcome.empty(); }));
  return outcome;
}

TEST(FenceAgentTest, SucceedsOnExitStatusZero) { EXPECT_EQ(RunAgent({"/bin/true"}), "success"); }

TEST(FenceAgentTest, ReceivesItsParametersOnStandardInput) {
  EXPECT_EQ(
      RunAgent({"/bin/sh", "-c", "cat; exit 7"}),
      R"("/bin/sh" exited with status=7; output="action=off\nnodename=3\nplug=a b; $c\nmount=first\n")");
}

TEST(FenceAgentTest, ControlsPowerOnlyIfItsMetadataListsRebootAndOn) {
  const auto check_agent = [](const std::string& script) {
    return RunAgent({"/bin/sh", "-c", script}, 60s, membership::AgentAction::kCheckPowerControl);
  };
  EXPECT_EQ(check_agent(R"(echo '<action name="on" automatic="0"/><action name="reboot" />')"),
            "success");
  EXPECT_THAT(check_agent(R"(echo '<action name="on" automatic="1"/><action name="off" />')"),
              HasSubstr("reboot"));
  EXPECT_THAT(check_agent("cat; exit 1"), HasSubstr(R"(output="action=metadata\n")"));
}

TEST(FenceAgentTest, DoesNotInheritTheUmask) {
  umask(0);
  EXPECT_THAT(RunAgent({"/bin/sh", "-c", "umask; exit 1"}), HasSubstr("0022"));
}

TEST(FenceAgentTest, IsKilledAtItsTimeout) {
  EXPECT_THAT(RunAgent({"/bin/sleep", "600"}, 50ms), HasSubstr("killed after timeout_ms=50"));
}

TEST(FenceAgentTest, ReportsAMissingProgram) {
  EXPECT_THAT(RunAgent({"/nonexistent"}),
              testing::AllOf(HasSubstr(R"("/nonexistent" exited with status=127)"),
                             HasSubstr("No such file or directory")));
}

TEST(FenceAgentTest, NamesOneMountPerPath) {
  const auto identify_mounts = [](const char* script) {
    TestHost test({.fence_agent = {"/bin/sh", "-c", script}, .mount_paths = {"/a", "/b"}});
    std::optional<Result<membership::MountNames, std::string>> result;
    test.host.IdentifyMounts([&](auto names) { result = std::move(names); });
    EXPECT_TRUE(RunUntil(test.loop, [&] { return result.has_value(); }));
    return result.value();
  };
  EXPECT_EQ(identify_mounts("sed s,path=/,mount=,"), (membership::MountNames{"a", "b"}));
  EXPECT_THAT(identify_mounts("true").error(), HasSubstr("printed 0 lines"));
}

TEST(FenceAgentTest, WatchIsAChildOfTheDaemon) {
  const std::string path = fmt::format("{}/watch-parent-{}", testing::TempDir(), getpid());
  const std::string script =
      R"(grep -q action=watch || exec echo mount=a; echo $PPID > "$0.new"; mv "$0.new" "$0")";
  TestHost test({.fence_agent = {"/bin/sh", "-c", script, path}, .mount_paths = {"/a"}});
  test.host.IdentifyMounts([](const auto& /*names*/) {});
  ASSERT_TRUE(RunUntil(test.loop, [&] { return ::access(path.c_str(), F_OK) == 0; }));
  pid_t parent_id = 0;
  std::ifstream(path) >> parent_id;
  unlink(path.c_str());
  EXPECT_EQ(parent_id, getpid());
}

TEST(LinuxHostTest, CleanExitWaitsForAWriteInFlight) {
  TestHost test;
  test.lease_guard.ExtendTo(Time::max());
  bool has_stopped = false;
  test.host.StopServing([&] { has_stopped = true; });
  std::jthread record_thread;
  test.lease_guard.RunWrite([&] {
    record_thread = std::jthread([&] { EXPECT_TRUE(test.host.CompleteWrites([] { FAIL(); })); });
    const Time end_time = test.loop.GetTime() + 50ms;
    return RunUntil(test.loop, [&] { return test.loop.GetTime() >= end_time; });
  });
  EXPECT_FALSE(has_stopped);
  EXPECT_TRUE(RunUntil(test.loop, [&] { return has_stopped; }));
}

TEST(LinuxHostTest, DistinguishesARunningRecordThreadFromABlockedOne) {
  TestHost test;
  const membership::ThreadActivity first = test.host.GetRecordThreadActivity();
  EXPECT_TRUE(first.is_runnable);
  const Time deadline = test.loop.GetTime() + 10s;
  const auto wait_until = [&](auto predicate) {
    while (!predicate(test.host.GetRecordThreadActivity()))
      ASSERT_LT(test.loop.GetTime(), deadline);
  };
  wait_until([&](auto activity) { return activity.cpu_time > first.cpu_time; });
  std::thread(wait_until, [](auto activity) { return !activity.is_runnable; }).join();
}

TEST(LinuxHostTest, RecordLoopBetweenTwoThreadsIsNotBlocked) {
  TestHost test;
  test.record_thread_id = 0;
  EXPECT_TRUE(test.host.GetRecordThreadActivity().is_runnable);
}

TEST(LinuxHostTest, RecordThreadThatWaitsForARunnableThreadIsNotBlocked) {
  TestHost test;
  std::thread([&] {
    const Time deadline = test.loop.GetTime() + 10s;
    while (test.host.GetRecordThreadActivity().is_runnable)
      ASSERT_LT(test.loop.GetTime(), deadline);
    const std::jthread lock_holder([](const std::stop_token& stop_token) {
      while (!stop_token.stop_requested()) std::this_thread::yield();
    });
    while (!test.host.GetRecordThreadActivity().is_runnable)
      ASSERT_LT(test.loop.GetTime(), deadline);
  }).join();
}

TEST(LinuxHostTest, ConfiguredHostsHaveDifferentBootIds) {
  EXPECT_EQ(TestHost().host.GetIdentity().boot_id, TestHost().host.GetIdentity().boot_id);
  EXPECT_NE(TestHost({.host_id = "a"}).host.GetIdentity().boot_id,
            TestHost({.host_id = "b"}).host.GetIdentity().boot_id);
}

TEST(LinuxHostDeathTest, KillTimerKillsAStoppedProcess) {
  const auto run = [] {
    TestHost test;
    test.host.ArmKillTimer(test.loop.GetTime() + 50ms);
    raise(SIGSTOP);
  };
  EXPECT_EXIT(run(), testing::KilledBySignal(SIGKILL), "");
}

TEST(LinuxHostDeathTest, RestartCancelsTheKillTimer) {
  const auto run = [] {
    TestHost test({.restart_arguments = {"/bin/sh", "-c", "sleep 1.2; exit 5"}});
    test.host.ArmKillTimer(test.loop.GetTime() + 1s);
    test.host.RestartProcess();
  };
  EXPECT_EXIT(run(), testing::ExitedWithCode(5), "");
}

TEST(LinuxHostDeathTest, ExitWritesItsReason) {
  EXPECT_EXIT(TestHost().host.ExitProcess("no storage"), testing::ExitedWithCode(1), "no storage");
}

}  // namespace
}  // namespace godwit::platform
