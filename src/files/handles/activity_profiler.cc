#include "files/handles/activity_profiler.h"

#include <algorithm>

#include "files/handles/handle_table.h"

namespace godwit::files {
namespace {

constexpr std::size_t kMaxFileCount = 8192;

void DropLessActiveHalf(ActivityProfile& profile) {
  std::vector<std::uint64_t> counts;
  for (const auto& [key, activity] : profile) counts.push_back(activity.GetTotalCount());
  const auto median = counts.begin() + std::ssize(counts) / 2;
  std::ranges::nth_element(counts, median);
  boost::unordered::erase_if(
      profile, [&](const auto& entry) { return entry.second.GetTotalCount() <= *median; });
}

}  // namespace

Task<ActivityProfile> ActivityProfiler::RecordProfile(Duration duration) {
  const auto position = profiles_.emplace(profiles_.end());
  co_await SleepFor(scheduler_, duration);
  ActivityProfile profile = std::move(*position);
  profiles_.erase(position);
  co_return profile;
}

void ActivityProfiler::AddToProfiles(Counter counter, const records::RecordKey& key,
                                     const std::string& path) {
  for (ActivityProfile& profile : profiles_) {
    FileActivity& activity = profile[key];
    activity.path = EscapeName(path);
    ++(activity.*counter);
    if (profile.size() > kMaxFileCount) DropLessActiveHalf(profile);
  }
}

void ActivityProfiler::AddToProfiles(Counter counter, const Handle& handle) {
  AddToProfiles(counter, GetFileKey(handle),
                GetCandidatePaths(handle, locks_.FindLinkState(*handle.claim)).front());
}

}  // namespace godwit::files
