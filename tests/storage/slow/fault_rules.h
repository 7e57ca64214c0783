#pragma once

#include <atomic>
#include <cstdint>
#include <deque>
#include <mutex>
#include <optional>
#include <random>
#include <set>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/function.h"

namespace godwit::slow_storage {

// What happens to a call. A call that blocks and has an error_number fails when it is released.
struct Fault {
  bool is_after_effect = false;  // The call blocks or fails after it has been executed.
  bool is_blocking = false;
  bool is_short = false;        // See ExecuteRequest().
  bool discards_write = false;  // A write reports success, and has no effect.
  int error_number = 0;

  bool operator==(const Fault&) const = default;
};

struct RuleDefinition {
  std::set<std::string, std::less<>> operations;  // Empty means all.
  std::string path_pattern;                       // For fnmatch; `*` also matches a slash.
  std::uint64_t skip_count = 0;  // Matching calls that pass before the first fault.
  std::uint64_t max_fault_count = 0;
  double probability = 1;  // Of a fault in each call that is due.
  Fault fault;
};

struct RuleStatus {
  struct MatchedCall {
    std::string_view operation;
    std::string path;
  };

  std::vector<MatchedCall> calls;  // In order of arrival, including those without a fault.
  std::uint64_t fault_count = 0;
  std::uint64_t blocked_count = 0;
};

// Selects the calls that block or fail. Thread-safe.
class FaultRules {
 public:
  struct Match {
    std::size_t rule_index;
    Fault fault;
  };

  // Returns the rule's index.
  std::size_t AddRule(RuleDefinition definition);
  // Stops matching calls, and continues the blocked ones in their order of arrival.
  void DisableRule(std::size_t index);
  RuleStatus GetStatus(std::size_t index);

  bool HasEnabledRules() const { return enabled_count_ > 0; }
  // Records the call in every rule that matches `operation` and one of `paths`. Returns the fault
  // of the first of those rules that is due.
  std::optional<Match> MatchCall(std::string_view operation, std::span<const std::string> paths);
  // Runs `continuation` when the rule is disabled, or at once if it already is.
  void BlockCall(std::size_t index, Callback continuation);

 private:
  struct Rule {
    RuleDefinition definition;
    bool is_enabled = true;
    RuleStatus status;
    std::vector<Callback> blocked_calls;
  };

  std::mutex mutex_;
  std::deque<Rule> rules_;
  std::mt19937 generator_;
  std::atomic<int> enabled_count_ = 0;
};

}  // namespace godwit::slow_storage
