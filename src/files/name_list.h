#pragma once

#include <algorithm>
#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "files/names.h"

namespace godwit::files {

// A compact sequence of names that can be searched without regard to case. It has no hash table:
// most lists are searched only a few times, and a pass over 4 bytes per name is cheaper to prepare.
class NameList {
 public:
  void Reserve(std::size_t name_count, std::size_t total_name_size) {
    text_.reserve(total_name_size + name_count);
    hashes_.reserve(name_count);
    offsets_.reserve(name_count);
  }

  void AddName(std::string_view name) {
    hashes_.push_back(static_cast<std::uint32_t>(HashName(name)));
    offsets_.push_back(text_.size());
    text_.append(name).push_back('\0');
  }

  std::size_t GetSize() const { return offsets_.size(); }
  std::string_view GetName(std::size_t index) const { return &text_[offsets_[index]]; }

  std::size_t GetMemoryUsage() const {
    return text_.capacity() + hashes_.capacity() * sizeof(hashes_[0]) +
           offsets_.capacity() * sizeof(offsets_[0]);
  }

  // Returns the names that are equal to `name` or differ from it only in case.
  std::vector<std::string> FindEquivalents(std::string_view name) const {
    const auto hash = static_cast<std::uint32_t>(HashName(name));
    std::vector<std::string> equivalents;
    for (auto match = std::find(hashes_.begin(), hashes_.end(), hash); match != hashes_.end();
         match = std::find(match + 1, hashes_.end(), hash)) {
      const std::string_view candidate = GetName(match - hashes_.begin());
      if (FoldName(candidate) == FoldName(name)) equivalents.emplace_back(candidate);
    }
    return equivalents;
  }

  bool IsEquivalentToNext(std::size_t index) const {
    return index + 1 < GetSize() && hashes_[index] == hashes_[index + 1] &&
           FoldName(GetName(index)) == FoldName(GetName(index + 1));
  }

  // Returns the index of the first name whose folded form is not below `folded_name`.
  // Requires: the list is sorted by folded name.
  std::size_t FindLowerBound(const std::string& folded_name) const {
    const auto fold_name = [this](std::size_t offset) { return FoldName(&text_[offset]); };
    return std::ranges::lower_bound(offsets_, folded_name, {}, fold_name) - offsets_.begin();
  }

 private:
  std::string text_;
  std::vector<std::uint32_t> hashes_;
  std::vector<std::size_t> offsets_;
};

}  // namespace godwit::files
