#include "platform/storage/inline_storage.h"

#include <future>
#include <thread>

#include <gtest/gtest.h>
#include <sys/fsuid.h>

#include "effects/wait_queue.h"
#include "unit/platform/thread_limit.h"

namespace godwit::platform {
namespace {

class InlineStorageTest : public testing::Test {
 protected:
  void RunOnLoop(auto make_task) {
    const auto run_and_stop = [&]() -> Task<> {
      co_await make_task();
      loop.Stop();
    };
    loop.Post([&] { tasks.Spawn(run_and_stop()); });
    storage.RunLoop();
  }

  // Runs a job that takes `duration`, and returns true if it had the submitter's thread.
  Task<bool> ProbeIsInline(JobLength length, Duration duration = 0s) {
    return storage.Run(length, [duration, loop_thread = gettid()](FileSystem&) {
      std::this_thread::sleep_for(duration);
      return gettid() == loop_thread;
    });
  }

  Task<> WaitUntil(auto condition) {
    while (!condition()) co_await SleepFor(loop, 1ms);
  }

  EventLoop loop;
  InlineStorage storage{loop, nullptr};
  TaskScope tasks;
};

TEST_F(InlineStorageTest, RunsOnlyShortJobsOnTheThreadOfTheLoop) {
  RunOnLoop([&]() -> Task<> {
    EXPECT_TRUE(co_await ProbeIsInline(JobLength::kShort));
    EXPECT_FALSE(co_await ProbeIsInline(JobLength::kLong));
  });
}

TEST_F(InlineStorageTest, RunsShortJobsInThePoolWhileOffloading) {
  RunOnLoop([&]() -> Task<> {
    storage.SetOffloading(true);
    EXPECT_FALSE(co_await ProbeIsInline(JobLength::kShort));
    storage.SetOffloading(false);
    EXPECT_TRUE(co_await ProbeIsInline(JobLength::kShort));
  });
}

TEST_F(InlineStorageTest, JobSubmittedDuringAFlushWaitsForNoEvent) {
  struct Submitter : EventLoop::Watcher {
    explicit Submitter(Callback callback) : submit(std::move(callback)) {}
    void HandleFlush() override { submit(); }

    Callback submit;
  };
  WaitQueue completion(loop);
  Submitter submitter(
      [&] { storage.SubmitShort([](FileSystem&) {}, [&] { completion.NotifyAll(); }); });
  const Time start_time = loop.GetTime();
  RunOnLoop([&]() -> Task<> {
    for (int count = 0; count < 10; ++count) {
      loop.ScheduleFlush(submitter);
      co_await completion.Wait();
    }
  });
  EXPECT_LT(loop.GetTime() - start_time, 5s);  // An idle loop wakes once per second.
}

TEST_F(InlineStorageTest, BlockedJobsBlockNeitherTimersNorOtherJobs) {
  constexpr int kBlockedJobCount = 100;
  std::promise<void> release;
  const std::shared_future<void> released = release.get_future();
  int completion_count = 0;
  RunOnLoop([&]() -> Task<> {
    for (int index = 0; index < kBlockedJobCount; ++index) {
      storage.SubmitShort([released](FileSystem&) { released.wait(); },
                          [&] { ++completion_count; });
    }
    co_await storage.Run(JobLength::kShort, [](FileSystem&) {});
    co_await SleepFor(loop, 1ms);
    EXPECT_EQ(completion_count, 0);
    release.set_value();
    co_await WaitUntil([&] { return completion_count == kBlockedJobCount; });
  });
}

TEST_F(InlineStorageTest, LoopReturnsToThePrimaryThreadAfterEachBlockedJob) {
  pid_t primary_thread_id = 0;
  const auto run_and_stop = [&]() -> Task<> {
    for (int round = 0; round < 3; ++round) {
      std::promise<void> release;
      bool is_complete = false;
      storage.SubmitShort([released = release.get_future()](FileSystem&) { released.wait(); },
                          [&] { is_complete = true; });
      co_await WaitUntil([&] { return gettid() != primary_thread_id; });
      release.set_value();
      co_await WaitUntil([&] { return is_complete && gettid() == primary_thread_id; });
      EXPECT_EQ(storage.GetLoopThreadId(), primary_thread_id);
    }
    loop.Stop();
  };
  loop.Post([&] { tasks.Spawn(run_and_stop()); });
  storage.RunLoop([&] { primary_thread_id = gettid(); });
}

TEST_F(InlineStorageTest, LoopStopsWhileThePrimaryThreadIsBlocked) {
  std::promise<void> release;
  RunOnLoop([&]() -> Task<> {
    const pid_t primary_thread_id = gettid();
    storage.SubmitShort([released = release.get_future()](FileSystem&) { released.wait(); }, [] {});
    co_await WaitUntil([&] { return gettid() != primary_thread_id; });
  });
  release.set_value();
  bool has_run = false;
  RunOnLoop([&]() -> Task<> {
    co_await storage.Run(JobLength::kShort, [&](FileSystem&) { has_run = true; });
  });
  EXPECT_TRUE(has_run);
}

TEST_F(InlineStorageTest, LoopContinuesAfterABlockedJobIfNoThreadCanStart) {
  RunOnLoop([&]() -> Task<> {
    const pid_t primary_thread_id = gettid();
    const ThreadLimit limit;
    EXPECT_TRUE(co_await ProbeIsInline(JobLength::kShort, 25 * InlineStorage::kWatchdogTimeout));
    EXPECT_EQ(gettid(), primary_thread_id);
  });
}

TEST_F(InlineStorageTest, UsesThePoolOnlyWhileTheStorageIsSlow) {
  RunOnLoop([&]() -> Task<> {
    for (int index = 0; index < 50; ++index) co_await ProbeIsInline(JobLength::kShort, 500us);
    EXPECT_FALSE(co_await ProbeIsInline(JobLength::kShort));
    for (int index = 0; index < 1000; ++index) co_await ProbeIsInline(JobLength::kShort);
    EXPECT_TRUE(co_await ProbeIsInline(JobLength::kShort));
  });
}

TEST_F(InlineStorageTest, CompletesEveryJobOnceWhenItRacesWithTheWatchdog) {
  constexpr int kJobCount = 20'000;
  int run_count = 0;
  int completion_count = 0;
  RunOnLoop([&]() -> Task<> {
    for (int index = 0; index < kJobCount; ++index) {
      co_await storage.Run(JobLength::kShort, [&](FileSystem&) {
        ++run_count;
        if (index % 100 != 0) return;
        std::this_thread::sleep_for(2 * InlineStorage::kWatchdogTimeout * index / kJobCount);
      });
      ++completion_count;
    }
  });
  EXPECT_EQ(run_count, kJobCount);
  EXPECT_EQ(completion_count, kJobCount);
}

TEST_F(InlineStorageTest, EveryJobStartsWithTheCredentialsOfTheDaemon) {
  RunOnLoop([&]() -> Task<> {
    for (int index = 0; index < 10; ++index) {
      co_await storage.Run(JobLength::kShort, [](FileSystem& file_system) {
        EXPECT_EQ(file_system.GetUserId(), geteuid());
        file_system.SetCredentials(Credentials{1234, 1234});
      });
    }
  });
}

TEST_F(InlineStorageTest, PoolThreadDoesNotKeepTheGroupOfAnInlineJob) {
  RunOnLoop([&]() -> Task<> {
    co_await storage.Run(JobLength::kShort, [](FileSystem& file_system) {
      file_system.SetCredentials(Credentials{1234, 5678});
    });
    co_await storage.Run(JobLength::kLong, [](FileSystem& file_system) {
      EXPECT_EQ(setfsgid(-1), getegid());
      file_system.SetCredentials(Credentials{4321, getegid()});
      EXPECT_EQ(setfsgid(-1), getegid());
    });
  });
}

TEST_F(InlineStorageTest, ExceptionInACallbackAborts) {
  GTEST_FLAG_SET(death_test_style, "threadsafe");
  loop.Post([] { throw std::runtime_error("callback failed"); });
  EXPECT_DEATH(storage.RunLoop(), "callback failed");
}

}  // namespace
}  // namespace godwit::platform
