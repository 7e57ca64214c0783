#include "platform/runtime/allocator.h"

#include <cstdint>
#include <filesystem>
#include <fstream>
#include <sstream>
#include <string>
#include <thread>
#include <vector>

#include <gtest/gtest.h>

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

}  // namespace
}  // namespace godwit::platform
