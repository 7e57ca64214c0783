// Times GetGrantedAccess for a user in 300 groups. Exits with status 1 if a typical check exceeds
// 2 us.

#include <chrono>

#include <fmt/format.h>

#include "access/access_check.h"

namespace godwit::access {
namespace {

using Nanoseconds = std::chrono::duration<double, std::nano>;

constexpr std::uint32_t kGroupCount = 300;
constexpr std::uint32_t kTokenCount = 1000;  // Their 40 MB exceed a core's cache, as on a node.
constexpr int kRoundCount = 1000;

Sid MakeDomainSid(std::uint32_t rid) { return {5, {21, 2892169182, 1024097398, 3934014015, rid}}; }

// Only the DACL's last entry applies.
Nanoseconds TimeCheck(const std::vector<Token>& tokens, std::uint32_t entry_count) {
  SecurityDescriptor descriptor{.owner = kAdministratorsSid, .dacl = Acl()};
  for (std::uint32_t index = entry_count; index > 0; --index) {
    descriptor.dacl->push_back(
        {.access = AccessMask::kFileAll, .sid = MakeDomainSid(kGroupCount + index - 1)});
  }
  const auto start_time = std::chrono::steady_clock::now();
  for (int round = 0; round < kRoundCount; ++round) {
    for (const Token& token : tokens) {
      if (!HasAll(GetGrantedAccess(token, descriptor), AccessMask::kFileRead)) std::abort();
    }
  }
  return Nanoseconds(std::chrono::steady_clock::now() - start_time) / (kRoundCount * kTokenCount);
}

int RunBenchmark() {
  TokenOptions options;
  for (std::uint32_t rid = 1; rid <= kGroupCount; ++rid) {
    options.group_sids.push_back(MakeDomainSid(rid));
  }
  std::vector<Token> tokens;
  tokens.reserve(kTokenCount);
  while (tokens.size() < kTokenCount) tokens.emplace_back(options);

  constexpr std::uint32_t kTypicalEntryCount = 16;
  bool is_too_slow = false;
  for (const std::uint32_t entry_count : {4U, kTypicalEntryCount, 64U}) {
    const Nanoseconds time = TimeCheck(tokens, entry_count);
    fmt::print("entry_count={}: {:.0f} ns per check\n", entry_count, time.count());
    is_too_slow |= entry_count <= kTypicalEntryCount && time > std::chrono::microseconds(2);
  }
  return is_too_slow ? 1 : 0;
}

}  // namespace
}  // namespace godwit::access

int main() { return godwit::access::RunBenchmark(); }
