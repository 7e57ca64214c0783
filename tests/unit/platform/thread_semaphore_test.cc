#include "platform/runtime/thread_semaphore.h"

#include <latch>
#include <thread>
#include <vector>

#include <gtest/gtest.h>

namespace godwit::platform {
namespace {

TEST(ThreadSemaphoreTest, NeitherExceedsNorLosesPermits) {
  constexpr int kPermitCount = 3;
  ThreadSemaphore semaphore(kPermitCount);
  std::atomic<int> holder_count = 0;
  std::latch all_permits(kPermitCount);
  std::vector<std::jthread> threads;
  while (threads.size() < 8) {
    threads.emplace_back([&] {
      for (int index = 0; index < 5000; ++index) {
        semaphore.RunWithPermit([&] {
          EXPECT_LE(++holder_count, kPermitCount);
          if (index % 500 == 0) std::this_thread::yield();
          --holder_count;
        });
      }
    });
  }
  threads.clear();
  while (threads.size() < kPermitCount)
    threads.emplace_back([&] { semaphore.RunWithPermit([&] { all_permits.arrive_and_wait(); }); });
}

}  // namespace
}  // namespace godwit::platform
