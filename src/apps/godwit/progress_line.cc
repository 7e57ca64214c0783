#include "apps/godwit/progress_line.h"

#include <fmt/format.h>
#include <unistd.h>

#include "apps/godwit/errors.h"
#include "platform/runtime/clock.h"

namespace godwit::cli {
namespace {

constexpr Duration kUpdateInterval = 500ms;
constexpr char kEraseLine[] = "\r\x1b[K";

}  // namespace

ProgressLine::ProgressLine(std::uint64_t total_size)
    : total_size_(total_size),
      start_time_(platform::ReadBootClock()),
      next_update_time_(isatty(STDERR_FILENO) ? start_time_ + kUpdateInterval : Time::max()) {}

ProgressLine::~ProgressLine() {
  if (is_visible_) std::fputs(kEraseLine, stderr);
}

void ProgressLine::AddBytes(std::uint64_t size) {
  transferred_size_ += size;
  const Time now = platform::ReadBootClock();
  if (now < next_update_time_) return;
  next_update_time_ = now + kUpdateInterval;
  is_visible_ = true;
  const double size_mib = static_cast<double>(transferred_size_) / (1 << 20);
  PrintDiagnostic("{}{:.0f} MiB, {:.1f} MiB/s", kEraseLine, size_mib,
                  1000 * size_mib / ToMilliseconds(now - start_time_));
  if (total_size_ > 0) PrintDiagnostic(", {}%", 100 * transferred_size_ / total_size_);
}

}  // namespace godwit::cli
