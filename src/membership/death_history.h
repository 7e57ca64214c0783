#pragma once

#include <vector>

#include "base/task.h"
#include "membership/context.h"

namespace godwit::membership {

// Lists this node's dead incarnations in Options::state_directory. A rollback of the shared storage
// restores a view that has one of them as a member, without the evidence of its death. An entry
// that is missing costs only a fence, so the files are not synced, and a failure is only logged.
class DeathHistory {
 public:
  explicit DeathHistory(const Context& context) : context_(context) {}

  // Publishes the death of each listed incarnation that has a lease file. It does nothing unless
  // the latest admitted one is listed: a reverted log can lack that one, and the fence of an
  // earlier one then stops its writes.
  Task<> RepublishDeaths();

  // Requires: a view has admitted this incarnation.
  Task<> RecordAdmission(std::vector<Member> predecessors);

  // Requires: PublishDeath has succeeded for this incarnation.
  Task<> RecordOwnDeath();

 private:
  Task<> RunJob(Function<cluster_log::LogResult<>(const cluster_log::Directory&)> job);

  const Context& context_;
  bool was_admitted_ = false;
};

}  // namespace godwit::membership
