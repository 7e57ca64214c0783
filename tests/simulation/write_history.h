#pragma once

#include <algorithm>
#include <cstdint>
#include <vector>

namespace godwit::simulation {

// Detects a late write of one file: a storage call that takes effect after an overlapping one which
// began later. A change of the size overlaps everything from the new size on.
class WriteHistory {
 public:
  struct Call {
    std::uint64_t sequence_number = 0;  // In the order in which the calls began.
    std::uint64_t begin = 0;
    std::uint64_t end = 0;
  };

  Call BeginCall(std::uint64_t begin, std::uint64_t end) { return {++call_count_, begin, end}; }

  // Returns false if `call` is late.
  bool ApplyCall(const Call& call) {
    const bool is_late = std::ranges::any_of(applied_calls_, [&](const Call& other) {
      return other.sequence_number > call.sequence_number && other.begin < call.end &&
             call.begin < other.end;
    });
    std::erase_if(applied_calls_, [&](const Call& other) {
      return other.sequence_number < call.sequence_number && call.begin <= other.begin &&
             other.end <= call.end;
    });
    applied_calls_.push_back(call);
    return !is_late;
  }

 private:
  std::uint64_t call_count_ = 0;
  std::vector<Call> applied_calls_;
};

}  // namespace godwit::simulation
