#include <deque>

#include <gtest/gtest.h>

#include "platform/runtime/io_thread_pool.h"
#include "sessions/requests/request_scheduler.h"
#include "unit/platform/fixtures.h"

namespace godwit::platform {
namespace {

// The I/O loops deliver all input, and the scheduler bounds how much of it starts per iteration.
TEST(InputBacklogTest, OwnerRunsOtherWorkDuringABacklogOfInput) {
  constexpr int kInputCount = 1000;
  EventLoop owner;
  IoThreadPool pool(owner, 2);
  Counters counters;
  spdlog::logger logger("test");
  sessions::RequestScheduler scheduler({Member(), owner, counters, logger});
  const auto user =
      std::make_shared<sessions::UserQueue>(scheduler, identity::User{"user", "user"});
  const std::string address = "127.0.0.1:50000";
  std::deque<sessions::RequestGate> gates;
  int start_count = 0;
  const auto handle_frame = [&] {
    sessions::RequestGate& gate = gates.emplace_back(scheduler, address);
    if (!gate.TryStart(user, {})) return gate.Hold(user, {}, [&] { ++start_count; });
    ++start_count;
  };

  std::optional<int> count_at_timer;
  IoLoop& io_loop = pool.SelectLoop();
  io_loop.Post([&] {
    io_loop.PostToOwner(
        [&] { owner.StartTimer(owner.GetTime(), [&] { count_at_timer = start_count; }); });
    for (int index = 0; index < kInputCount; ++index) io_loop.PostToOwner(handle_frame);
  });
  ASSERT_TRUE(RunUntil(owner, [&] { return start_count == kInputCount && count_at_timer; }));
  EXPECT_LT(count_at_timer, 100);
}

}  // namespace
}  // namespace godwit::platform
