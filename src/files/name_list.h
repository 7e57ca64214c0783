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

  // Returns the index of the first name above `name`. Requires: the list is sorted.
  std::size_t FindUpperBound(std::string_view name) const {
    const auto get_name = [this](std::size_t offset) { return std::string_view(&text_[offset]); };
    return std::ranges::upper_bound(offsets_, name, {}, get_name) - offsets_.begin();
  }

 private:
  std::string text_;
  std::vector<std::uint32_t> hashes_;
  std::vector<std::size_t> offsets_;
};

}  // namespace godwit::files
