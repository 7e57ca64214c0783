#pragma once

#include <vector>

#include "base/task.h"
#include "cluster_log/directory.h"
#include "effects/environment.h"
#include "effects/storage.h"
#include "membership/local_node.h"
#include "membership/options.h"

namespace godwit::membership {

// Lists this node's dead incarnations in Options::state_directory. A rollback of the shared storage
// restores a view that has one of them as a member, without the evidence of its death. An entry
// that is missing costs only a fence, so the files are not synced, and a failure is only logged.
class DeathHistory {
 public:
  DeathHistory(Environment environment, const LocalNode& node, const Options& options,
               Storage& storage)
      : environment_(environment), node_(node), options_(options), storage_(storage) {}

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

  Environment environment_;
  const LocalNode& node_;
  const Options& options_;
  Storage& storage_;
  bool was_admitted_ = false;
};

}  // namespace godwit::membership
