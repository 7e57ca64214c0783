#pragma once

#include <algorithm>
#include <map>
#include <string>

#include "base/ids.h"
#include "base/time.h"

namespace godwit::names {

// Decides what of one directory is read again before it expires, so that no request waits for that:
// its names, and the values of its subdirectories that are on paths. One node, the *refresher*,
// asks for that work periodically.
//
// An item qualifies once it is used at over half of its maximum age, and stays so while it is used.
// A program that walks a whole tree uses each directory only briefly, and so causes no refresh.
class RefreshState {
 public:
  // How often the refresher asks.
  static Duration GetInterval(Duration max_age) { return max_age / 3; }
  static Duration GetDueAge(Duration max_age) { return max_age / 2; }
  static bool IsDue(Duration age, Duration max_age) { return age > GetDueAge(max_age); }

  void RecordNamesUse(Time now, Duration age, Duration max_age) {
    if (IsDue(age, max_age) || NeedsNames(now)) names_deadline_ = GetDeadline(now, max_age);
  }

  void RecordValueUse(const std::string& key, Time now, Duration age, Duration max_age) {
    if (IsDue(age, max_age) || value_deadlines_.contains(key)) {
      value_deadlines_[key] = GetDeadline(now, max_age);
    }
  }

  bool NeedsNames(Time now) const { return now < names_deadline_; }
  const std::map<std::string, Time>& GetValueKeys() const { return value_deadlines_; }

  // Makes `node` the refresher if there is work and no refresher.
  bool TryAppoint(NodeId node, Time now, Duration max_age) {
    if (now < refresher_deadline_ || !HasWork(now)) return false;
    refresher_ = node;
    refresher_deadline_ = now + max_age;
    return true;
  }

  // Returns false if `node` is not, or no longer needed as, the refresher.
  bool ContinueRefresh(NodeId node, Time now, Duration timeout) {
    if (node != refresher_) return false;
    std::erase_if(value_deadlines_, [now](const auto& entry) { return entry.second <= now; });
    refresher_deadline_ = HasWork(now) ? now + timeout : Time::min();
    return HasWork(now);
  }

 private:
  static Time GetDeadline(Time now, Duration max_age) {
    return now + std::min<Duration>(12 * max_age, 120s);
  }
  bool HasWork(Time now) const { return NeedsNames(now) || !value_deadlines_.empty(); }

  Time names_deadline_ = Time::min();
  std::map<std::string, Time> value_deadlines_;
  NodeId refresher_{};
  Time refresher_deadline_ = Time::min();
};

}  // namespace godwit::names
