#pragma once

#include <cstddef>
#include <string>

#include "base/ids.h"
#include "godwit/proto/admin.pb.h"

namespace godwit::inspection {

// One node's answer to a query, or the merged answer of all.
using Report = proto::InspectResponse;
using Problem = Report::Problem;

// A page of sessions ends with the one that reaches this size, and so does a session's list of
// handles and locks.
inline constexpr std::size_t kPageByteCount = std::size_t{128} << 10;

inline Problem MakeProblem(Problem::Check check, NodeId node, std::string description,
                           std::string remedy) {
  Problem problem;
  problem.set_check(check);
  problem.set_node_id(ToInteger(node));
  problem.set_description(std::move(description));
  problem.set_remedy(std::move(remedy));
  return problem;
}

}  // namespace godwit::inspection
