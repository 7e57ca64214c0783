#include "platform/runtime/allocator.h"

#include <cstdint>
#include <filesystem>
#include <fstream>
#include <memory>
#include <sstream>
#include <string>
#include <thread>
#include <vector>

#include <gtest/gtest.h>
#include <sys/mman.h>

#include "platform/runtime/huge_page_advisor.h"

namespace godwit::platform {
namespace {

// Returns true if the mapping that contains `block` has the flag of MADV_HUGEPAGE; see proc(5).
bool IsAdvised(const void* block) {
  const auto address = reinterpret_cast<std::uintptr_t>(block);
  std::ifstream mappings("/proc/self/smaps");
  bool is_selected = false;
  for (std::string line; std::getline(mappings, line);) {
    std::uintptr_t start = 0;
    std::uintptr_t end = 0;
    char separator = 0;
    if (std::istringstream(line) >> std::hex >> start >> separator >> end && separator == '-')
      is_selected = start <= address && address < end;
    if (is_selected && line.starts_with("VmFlags:")) return line.find(" hg") != std::string::npos;
  }
  return false;
}

TEST(AllocatorTest, OnlyTheSelectedThreadUsesHugePagesAndInAllSegments) {
  if (!std::filesystem::exists("/sys/kernel/mm/transparent_hugepage"))
    GTEST_SKIP() << "the kernel has no transparent huge pages";
  std::thread([] {
    UseHugePages();
    std::vector<std::vector<char>> blocks(100);
    for (std::vector<char>& block : blocks) {
      block.reserve(std::size_t{1} << 20);
      EXPECT_TRUE(IsAdvised(block.data()));
    }
    std::thread([] { EXPECT_FALSE(IsAdvised(std::vector<char>(100'000).data())); }).join();
  }).join();
}

TEST(AllocatorTest, AnotherThreadFaultsTheNextHugePageIn) {
  constexpr std::size_t kPageSize = HugePageAdvisor::kPageSize;
  constexpr std::size_t kSegmentSize = 16 * kPageSize;
  void* mapping = mmap(nullptr, 2 * kSegmentSize, PROT_READ | PROT_WRITE,
                       MAP_PRIVATE | MAP_ANONYMOUS, /*fd=*/-1, /*offset=*/0);
  ASSERT_NE(mapping, MAP_FAILED);
  if (madvise(mapping, 0, MADV_POPULATE_WRITE) != 0) GTEST_SKIP() << "it needs Linux 5.14";
  std::size_t mapping_size = 2 * kSegmentSize;
  char* const segment =
      static_cast<char*>(std::align(kSegmentSize, kSegmentSize, mapping, mapping_size));
  const auto is_resident = [segment](std::size_t page_index) {
    unsigned char flags = 0;
    return mincore(segment + page_index * kPageSize, 1, &flags) == 0 && (flags & 1) != 0;
  };
  static HugePageAdvisor* const advisor = new HugePageAdvisor();
  advisor->StartThread();
  segment[4 * kPageSize] = 'x';
  advisor->HandleAllocation(segment + 3 * kPageSize, 100);
  while (!is_resident(5)) std::this_thread::yield();
  EXPECT_EQ(segment[4 * kPageSize], 'x');
  EXPECT_FALSE(is_resident(3));
  EXPECT_FALSE(is_resident(6));
}

}  // namespace
}  // namespace godwit::platform
