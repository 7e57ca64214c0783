#include "platform/runtime/control_heap.h"

#include <future>
#include <random>
#include <thread>

#include <absl/functional/function_ref.h>
#include <gtest/gtest.h>
#include <malloc.h>

#include "platform/host/thread_activity.h"
#include "platform/runtime/async_log.h"
#include "platform/storage/thread_pool_storage.h"

namespace godwit::platform {
namespace {

// malloc_stats writes to stderr while it holds the lock of glibc's first arena.
void RunWithArenaLock(std::optional<absl::FunctionRef<void()>> callback) {
  const auto handle_write = [](void* cookie, const char* /*data*/, std::size_t size) {
    auto& pending_callback = *static_cast<decltype(callback)*>(cookie);
    if (pending_callback) (*pending_callback)();
    pending_callback.reset();
    return static_cast<ssize_t>(size);
  };
  FILE* const stream = fopencookie(&callback, "w", {.write = handle_write});
  setvbuf(stream, nullptr, _IONBF, 0);
  FILE* const original_stream = std::exchange(stderr, stream);
  malloc_stats();
  fclose(std::exchange(stderr, original_stream));
}

// Returns whether a thread completes `job` within `timeout` while another is inside malloc.
bool CompletesDuringAllocation(Callback job, Duration timeout) {
  std::promise<void> start;
  std::packaged_task<void()> task([&, started = start.get_future()] {
    started.wait();
    job();
  });
  const std::future<void> completion = task.get_future();
  const std::jthread thread(std::move(task));
  bool is_complete = false;
  RunWithArenaLock([&] {
    start.set_value();
    is_complete = completion.wait_for(timeout) == std::future_status::ready;
  });
  return is_complete;
}

// What the control loop does in a tick and a lease renewal.
void RunControlLoopWork(AsyncLog& log) {
  EXPECT_TRUE(ReadThreadActivity(gettid()).is_runnable);
  log.GetControlLogger().info("{:2000}", "");
  EventLoop loop;
  ThreadPoolStorage storage(loop, nullptr);
  std::string entry;
  storage.Submit([&](FileSystem&) { entry.resize(10'000); }, [&] { loop.Stop(); });
  loop.Run();
}

TEST(ControlHeapTest, ControlThreadsDoNotWaitForAThreadInsideMalloc) {
  mallopt(M_ARENA_MAX, 1);  // As in the daemon.
  AsyncLog log(NodeId{}, spdlog::level::info);
  auto general_block = std::make_unique<std::string>(10'000, 'x');
  EXPECT_TRUE(CompletesDuringAllocation(
      [&] {
        uses_control_heap = true;
        general_block.reset();
        RunControlLoopWork(log);
      },
      20s));
  EXPECT_FALSE(CompletesDuringAllocation([&] { RunControlLoopWork(log); }, 100ms));
}

TEST(ControlHeapTest, BlocksKeepTheirContentsAcrossThreads) {
  constexpr std::size_t kAlignment = 64;
  std::mt19937 random(1);
  std::array<std::span<char>, 100> blocks;
  const auto replace_block = [&](char index) {
    std::span<char>& block = blocks[index];
    ASSERT_EQ(std::ranges::count(block, index), std::ssize(block));
    const std::size_t size = 1 + random() % (1U << random() % 14);
    char* data = nullptr;
    if (index % 3 == 0) {
      data = static_cast<char*>(realloc(block.data(), size));
      const std::span kept_bytes(data, std::min(size, block.size()));
      EXPECT_EQ(std::ranges::count(kept_bytes, index), std::ssize(kept_bytes));
    } else if (index % 3 == 1) {
      free(block.data());
      data = static_cast<char*>(calloc(size, 1));
      EXPECT_EQ(std::string_view(data, size).find_first_not_of('\0'), std::string_view::npos);
    } else {
      free(block.data());
      data = static_cast<char*>(aligned_alloc(kAlignment, size));
      EXPECT_EQ(reinterpret_cast<std::uintptr_t>(data) % kAlignment, 0U);
    }
    EXPECT_GE(malloc_usable_size(data), size);
    block = {data, size};
    std::ranges::fill(block, index);
  };
  for (int round = 0; round < 20; ++round) {
    std::thread([&] {
      uses_control_heap = round % 2 == 0;
      for (int step = 0; step < 10'000; ++step) {
        replace_block(static_cast<char>(random() % blocks.size()));
      }
    }).join();
  }
  for (const std::span<char> block : blocks) free(block.data());
}

TEST(ControlHeapTest, GeneralHeapServesWhatDoesNotFitAndGetsItBack) {
  constexpr std::size_t kBlockSize = std::size_t{40} << 20;
  const auto count_general_blocks = [] { return mallinfo2().hblkhd / kBlockSize; };
  for (int round = 0; round < 2; ++round) {
    std::thread([&] {
      uses_control_heap = true;
      std::array<std::string, 3> blocks;
      for (std::string& block : blocks) block.reserve(kBlockSize);
      EXPECT_EQ(count_general_blocks(), 2U);
    }).join();
    void* volatile block = malloc(1);
    free(block);  // Also frees the control thread's blocks.
    EXPECT_EQ(count_general_blocks(), 0U);
  }
}

TEST(ControlHeapTest, OverflowDoesNotAccumulateWhileTheOtherThreadsAreIdle) {
  constexpr std::size_t kBlockSize = std::size_t{70} << 20;
  std::thread([&] {
    uses_control_heap = true;
    for (int round = 0; round < 5; ++round) {
      void* volatile block = malloc(kBlockSize);
      EXPECT_EQ(mallinfo2().hblkhd / kBlockSize, 1U);
      free(block);
    }
  }).join();
}

}  // namespace
}  // namespace godwit::platform
