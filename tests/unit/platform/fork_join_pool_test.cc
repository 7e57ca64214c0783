#include "platform/runtime/fork_join_pool.h"

#include <gmock/gmock.h>

#include "base/time.h"

namespace godwit::platform {
namespace {

TEST(ForkJoinPoolTest, CallsEachIndexOnceBeforeReturning) {
  for (const std::size_t thread_count : {0, 3}) {
    ForkJoinPool pool(thread_count);
    for (std::size_t index_count = 0; index_count < 2000; ++index_count) {
      std::vector<int> call_counts(index_count);
      pool.RunBatch(index_count, thread_count, [&](std::size_t index) { ++call_counts[index]; });
      ASSERT_EQ(call_counts, std::vector(index_count, 1));
    }
  }
}

TEST(ForkJoinPoolTest, WaitsForACallOnAnotherThread) {
  ForkJoinPool pool(1);
  const std::thread::id owner_id = std::this_thread::get_id();
  std::vector<std::thread::id> thread_ids;
  do {
    thread_ids.assign(2, {});
    pool.RunBatch(thread_ids.size(), 1, [&](std::size_t index) {
      std::this_thread::sleep_for(std::this_thread::get_id() == owner_id ? 1ms : 20ms);
      thread_ids[index] = std::this_thread::get_id();
    });
  } while (thread_ids == std::vector(2, owner_id));
  EXPECT_THAT(thread_ids, testing::Each(testing::Ne(std::thread::id())));
}

}  // namespace
}  // namespace godwit::platform
