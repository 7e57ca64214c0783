#include "namespace/recycling/calendar.h"

#include <algorithm>

#include "file_store/recycle_bin_index.h"

namespace godwit::files {
namespace {

// Also the step of this host's clock that the other members learn of.
constexpr Duration kRefreshInterval = 60s;

}  // namespace

Duration Calendar::GetOffset(WallTime reading) const {
  return reading.time_since_epoch() - environment_.scheduler.GetTime().time_since_epoch();
}

void Calendar::HandleView() {
  std::erase_if(peer_offsets_,
                [this](const auto& entry) { return !poll_.GetView().HasNode(entry.first); });
  if (IsPublishing()) StartPublishing();
}

void Calendar::StartPublishing() {
  const WallTime reading = environment_.scheduler.GetWallTime();
  if (std::chrono::abs(GetOffset(reading) - published_offset_) > kRefreshInterval) {
    published_offset_ = GetOffset(reading);
    informed_members_.clear();
  }
  for (const Member member : poll_.GetView().members) {
    if (member == environment_.self || std::ranges::binary_search(informed_members_, member))
      continue;
    proto::FilesMessage message;
    message.set_clock_reading(reading.time_since_epoch().count());
    poll_.SendMessage(member.id, std::move(message));
  }
  informed_members_ = poll_.GetView().members;
  publication_timer_.Start(kRefreshInterval, [this] { StartPublishing(); });
}

void Calendar::HandleReading(NodeId sender, WallTime reading) {
  peer_offsets_[sender] = GetOffset(reading);
}

Task<Calendar::Estimate> Calendar::EstimateTime() {
  if (environment_.scheduler.GetTime() >= next_storage_read_time_) {
    const auto reading = co_await storage_.Run([this](FileSystem& file_system) {
      return ReadStorageClock(file_system, cluster_directory_);
    });
    if (reading) storage_offset_ = GetOffset(*reading);
    if (reading || reading.error() == std::errc::operation_not_supported)
      next_storage_read_time_ = environment_.scheduler.GetTime() + kRefreshInterval;
  }
  std::vector<Duration> offsets{GetOffset(environment_.scheduler.GetWallTime())};
  if (storage_offset_) offsets.push_back(*storage_offset_);
  for (const auto& [node, offset] : peer_offsets_) offsets.push_back(offset);
  std::ranges::sort(offsets);
  const WallTime base(environment_.scheduler.GetTime().time_since_epoch());
  co_return Estimate{base + offsets[(offsets.size() - 1) / 2], base + offsets[offsets.size() / 2],
                     offsets.size()};
}

}  // namespace godwit::files
