#pragma once

#include <algorithm>
#include <optional>
#include <set>
#include <string>

#include "files/directory_cache.h"

namespace godwit::files {

// Chooses the spellings to look up after a name was absent in the requested one.
class CaseVariantSearch {
 public:
  explicit CaseVariantSearch(std::string_view requested_name) : requested_name_(requested_name) {}

  // Returns nullopt if the name is absent. `equivalents` was read after the last failed lookup.
  std::optional<std::string> SelectNextName(DirectoryCache::Equivalents equivalents) {
    has_lost_race_ = false;
    if (!equivalents.may_include_removed || equivalents != equivalents_) {
      has_lost_race_ = !attempted_names_.empty();
      attempted_names_.clear();
      equivalents_ = equivalents;
    }
    std::erase_if(equivalents.names,
                  [this](const std::string& name) { return attempted_names_.contains(name); });
    if (equivalents.names.empty()) return std::nullopt;
    // If the storage has several, every node chooses the same.
    return *attempted_names_.insert(std::ranges::min(equivalents.names)).first;
  }

  const std::string& GetRequestedName() const { return requested_name_; }
  // True if the spelling before the latest one was removed between a scan and its lookup.
  bool HasLostRace() const { return has_lost_race_; }

 private:
  std::string requested_name_;
  DirectoryCache::Equivalents equivalents_;
  std::set<std::string> attempted_names_;  // Since `equivalents_` last changed.
  bool has_lost_race_ = false;
};

// A lookup fails after it has lost this many races with changes of its path.
inline constexpr int kMaxLookupRaceCount = 64;

}  // namespace godwit::files
