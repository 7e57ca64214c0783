#include "audit/change_monitor.h"

namespace godwit::audit {
namespace {

constexpr Duration kWindowDuration = 60s;

}  // namespace

bool ChangeMonitor::CountEvent(const Event& event, Time now) {
  if (max_count_ == 0 || event.share.empty() || event.type == "backup_open") return false;
  if (now >= next_cleanup_time_) {
    std::erase_if(windows_, [&](const auto& entry) { return entry.second.end <= now; });
    next_cleanup_time_ = now + kWindowDuration;
  }
  Window& window = windows_[event.user];
  if (window.end <= now) window = {now + kWindowDuration};
  return window.count++ == max_count_;
}

}  // namespace godwit::audit
