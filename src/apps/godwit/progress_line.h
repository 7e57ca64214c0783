#pragma once

#include <cstdint>

#include "base/time.h"

namespace godwit::cli {

// Shows a long transfer's progress on standard error if that is a terminal, and erases it at the
// end.
class ProgressLine {
 public:
  // `total_size` is zero if unknown.
  explicit ProgressLine(std::uint64_t total_size);
  ProgressLine(const ProgressLine&) = delete;
  ProgressLine& operator=(const ProgressLine&) = delete;
  ~ProgressLine();

  void AddBytes(std::uint64_t size);

 private:
  std::uint64_t total_size_;
  std::uint64_t transferred_size_ = 0;
  Time start_time_;
  Time next_update_time_;
  bool is_visible_ = false;
};

}  // namespace godwit::cli
