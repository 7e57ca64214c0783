#include "storage/slow/fault_rules.h"

#include <algorithm>
#include <utility>

#include <fnmatch.h>

namespace godwit::slow_storage {

std::size_t FaultRules::AddRule(RuleDefinition definition) {
  const std::lock_guard lock(mutex_);
  rules_.push_back({.definition = std::move(definition)});
  ++enabled_count_;
  return rules_.size() - 1;
}

void FaultRules::DisableRule(std::size_t index) {
  std::unique_lock lock(mutex_);
  Rule& rule = rules_.at(index);
  if (std::exchange(rule.is_enabled, false)) --enabled_count_;
  std::vector<Callback> blocked_calls = std::exchange(rule.blocked_calls, {});
  lock.unlock();
  for (Callback& continuation : blocked_calls) continuation();
}

RuleStatus FaultRules::GetStatus(std::size_t index) {
  const std::lock_guard lock(mutex_);
  RuleStatus status = rules_.at(index).status;
  status.blocked_count = rules_[index].blocked_calls.size();
  return status;
}

std::optional<FaultRules::Match> FaultRules::MatchCall(std::string_view operation,
                                                       std::span<const std::string> paths) {
  const std::lock_guard lock(mutex_);
  std::optional<Match> match;
  for (std::size_t index = 0; index < rules_.size(); ++index) {
    auto& [definition, is_enabled, status, blocked_calls] = rules_[index];
    if (!is_enabled) continue;
    if (!definition.operations.empty() && !definition.operations.contains(operation)) continue;
    const auto path = std::ranges::find_if(paths, [&](const std::string& candidate) {
      return fnmatch(definition.path_pattern.c_str(), candidate.c_str(), 0) == 0;
    });
    if (path == paths.end()) continue;
    status.calls.push_back({operation, *path});
    const bool is_due = status.calls.size() > definition.skip_count &&
                        status.fault_count < definition.max_fault_count;
    if (match || !is_due || definition.fault == Fault{}) continue;
    if (!std::bernoulli_distribution(definition.probability)(generator_)) continue;
    ++status.fault_count;
    match = Match{index, definition.fault};
  }
  return match;
}

void FaultRules::BlockCall(std::size_t index, Callback continuation) {
  std::unique_lock lock(mutex_);
  if (Rule& rule = rules_.at(index); rule.is_enabled) {
    rule.blocked_calls.push_back(std::move(continuation));
    return;
  }
  lock.unlock();
  continuation();
}

}  // namespace godwit::slow_storage
