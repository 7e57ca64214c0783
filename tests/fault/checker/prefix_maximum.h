#pragma once

#include <algorithm>
#include <optional>
#include <vector>

#include "fault/history/operation.h"

namespace godwit::fault {

// Finds, in logarithmic time, the greatest key among the entries before a given time. With the ends
// of intervals as keys, this is an overlap query.
template <typename Key>
class PrefixMaximum {
 public:
  struct Entry {
    Key key{};
    OperationIndex index = kNoOperation;
  };

  // An operation has at most one entry.
  void AddEntry(Time time, Key key, OperationIndex index) { rows_.push_back({time, {key, index}}); }

  // Follows the last AddEntry and precedes the first query.
  void BuildIndex() {
    std::ranges::sort(rows_, {}, &Row::time);
    Entry greatest;
    Entry second_greatest;
    for (Row& row : rows_) {
      Entry entry = row.greatest;
      if (IsGreater(entry, greatest)) std::swap(entry, greatest);
      if (IsGreater(entry, second_greatest)) second_greatest = entry;
      row.greatest = greatest;
      row.second_greatest = second_greatest;
    }
  }

  // Returns an operation, other than `excluded_index`, with a time below `time` and a key above
  // `key`.
  std::optional<OperationIndex> FindGreater(Time time, Key key,
                                            OperationIndex excluded_index) const {
    const auto end = std::ranges::lower_bound(rows_, time, {}, &Row::time);
    if (end == rows_.begin()) return std::nullopt;
    const Row& row = *std::prev(end);
    const Entry& entry = row.greatest.index == excluded_index ? row.second_greatest : row.greatest;
    if (entry.index == kNoOperation || entry.key <= key) return std::nullopt;
    return entry.index;
  }

 private:
  struct Row {
    Time time;
    Entry greatest;
    Entry second_greatest;
  };

  static bool IsGreater(const Entry& left, const Entry& right) {
    return left.index != kNoOperation && (right.index == kNoOperation || left.key > right.key);
  }

  std::vector<Row> rows_;
};

}  // namespace godwit::fault
