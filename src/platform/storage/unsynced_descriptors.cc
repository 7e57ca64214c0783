#include "platform/storage/unsynced_descriptors.h"

#include <array>
#include <atomic>

#include "base/ids.h"

namespace godwit::platform {
namespace {

// A descriptor's number keeps them when it is reused, so a late RecordSync hides no change.
struct Counts {
  std::atomic<std::uint32_t> change_count;
  std::atomic<std::uint32_t> synced_count;
};

// Returns null beyond the numbers that the daemon's budget uses.
Counts* FindCounts(Descriptor file) {
  static std::array<Counts, std::size_t{1} << 17> counts;
  const auto index = static_cast<std::size_t>(ToInteger(file));
  return index < counts.size() ? &counts[index] : nullptr;
}

}  // namespace

void RecordChange(Descriptor file) {
  if (Counts* counts = FindCounts(file)) ++counts->change_count;
}

std::uint32_t GetChangeCount(Descriptor file) {
  const Counts* counts = FindCounts(file);
  return counts != nullptr ? counts->change_count.load() : 0;
}

void RecordSync(Descriptor file, std::uint32_t change_count) {
  if (Counts* counts = FindCounts(file)) counts->synced_count = change_count;
}

bool MayHaveUnsyncedChanges(Descriptor file) {
  const Counts* counts = FindCounts(file);
  return counts == nullptr || counts->synced_count != counts->change_count;
}

}  // namespace godwit::platform
