#pragma once

#include <cstdint>
#include <utility>

namespace godwit::frontend::smb {

// One handle's ChannelSequence (MS-SMB2 3.3.5.2.10). A client increments it before it repeats the
// requests of a failed connection, so that a delayed original cannot replace newer data.
class ChannelSequence {
 public:
  std::uint16_t GetValue() const { return value_; }

  // For a CREATE, whose `value` can be any. Its replay can find changes in progress.
  void SetValue(std::uint16_t value) {
    if (std::exchange(value_, value) != value)
      outdated_change_count_ += std::exchange(change_count_, 0);
  }

  // For every request on the handle. Returns false if `value` is outdated.
  bool AdvanceTo(std::uint16_t value) {
    if (static_cast<std::int16_t>(value - value_) < 0) return false;
    SetValue(value);
    return true;
  }

  // For a request that changes the file. Returns false if it must fail: `value` is outdated, or the
  // original of this replay may be in progress. Otherwise EndChange follows.
  bool BeginChange(std::uint16_t value, bool is_replay) {
    if (!AdvanceTo(value) || (is_replay && outdated_change_count_ > 0)) return false;
    ++change_count_;
    return true;
  }

  // The count is checked too, because `value_` can wrap around during a change.
  void EndChange(std::uint16_t value) {
    --(value == value_ && change_count_ > 0 ? change_count_ : outdated_change_count_);
  }

 private:
  std::uint16_t value_ = 0;
  std::uint32_t change_count_ = 0;           // In progress, with `value_`.
  std::uint32_t outdated_change_count_ = 0;  // In progress, with earlier values.
};

}  // namespace godwit::frontend::smb
