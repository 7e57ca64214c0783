#pragma once

#include <cstdint>
#include <map>
#include <string>
#include <string_view>
#include <tuple>
#include <vector>

#include "fault/history/operation.h"

namespace godwit::fault {

// The result of a check. docs/fault-tests.md lists the rules.
struct Report {
  struct Violations {
    std::uint64_t count = 0;
    std::vector<std::string> examples;
  };

  // `rule` must have static storage duration. `witness` is the operation that is contradicted.
  void AddViolation(std::string_view rule, const Operation& operation,
                    const Operation* witness = nullptr) {
    constexpr std::size_t kMaxExampleCount = 3;
    Violations& entry = violations[rule];
    if (++entry.count > kMaxExampleCount) return;
    entry.examples.push_back(DescribeOperation(operation));
    if (witness != nullptr) entry.examples.back() += " contradicts " + DescribeOperation(*witness);
  }

  std::map<std::string_view, Violations> violations;  // By rule.

  // Evidence that the history exercised the rules.
  std::map<std::tuple<Protocol, OperationKind, Status>, std::uint64_t> answer_counts;
  std::uint64_t queued_lock_count = 0;
  std::uint64_t lost_session_count = 0;
  Duration max_latency{};
};

}  // namespace godwit::fault
