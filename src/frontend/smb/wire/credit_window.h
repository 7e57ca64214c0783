#pragma once

#include <algorithm>
#include <bitset>
#include <cstdint>
#include <vector>

namespace godwit::frontend::smb {

// The message IDs that a client may use (MS-SMB2 3.3.1.1). Each is accepted once, which is what
// prevents the replay of a signed or encrypted request.
class CreditWindow {
 public:
  static constexpr std::uint64_t kMaxSize = 8192;

  CreditWindow() = default;
  CreditWindow(std::uint64_t first_unused_id, std::uint64_t end_id)
      : begin_(first_unused_id), end_(end_id) {}

  std::uint64_t GetFirstUnusedId() const { return begin_; }
  std::uint64_t GetEndId() const { return end_; }
  // Returns those after the first unused ID.
  std::vector<std::uint64_t> ListUsedIds() const {
    std::vector<std::uint64_t> ids;
    const std::size_t count = used_ids_.count();
    for (std::uint64_t id = begin_; ids.size() < count; ++id) {
      if (used_ids_[id % kMaxSize]) ids.push_back(id);
    }
    return ids;
  }

  // Returns false, and changes nothing, unless all `count` IDs are granted and unused.
  bool ConsumeIds(std::uint64_t first_id, std::uint64_t count) {
    if (first_id < begin_ || first_id > end_ || count > end_ - first_id) return false;
    for (std::uint64_t id = first_id; id < first_id + count; ++id) {
      if (used_ids_[id % kMaxSize]) return false;
    }
    for (std::uint64_t id = first_id; id < first_id + count; ++id) used_ids_[id % kMaxSize] = true;
    for (; used_ids_[begin_ % kMaxSize]; ++begin_) used_ids_[begin_ % kMaxSize] = false;
    return true;
  }

  // Returns the granted count. The client is never left without a credit.
  std::uint16_t GrantCredits(std::uint16_t requested_count) {
    const std::uint64_t size = end_ - begin_;
    const auto count =
        std::clamp<std::uint64_t>(requested_count, size == 0 ? 1 : 0, kMaxSize - size);
    end_ += count;
    return static_cast<std::uint16_t>(count);
  }

 private:
  std::uint64_t begin_ = 0;  // The lowest unused ID.
  std::uint64_t end_ = 1;
  std::bitset<kMaxSize> used_ids_;
};

}  // namespace godwit::frontend::smb
