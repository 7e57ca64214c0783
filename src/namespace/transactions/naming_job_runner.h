#pragma once

#include <set>

#include "namespace/transactions/name_transaction.h"
#include "namespace/transactions/naming_job.h"

namespace godwit::intent_log {
class IntentLog;
}  // namespace godwit::intent_log

namespace godwit::files {

class DescriptorBudget;
class DescriptorCache;
class LostWrites;
class MoveCounter;
class NameRecovery;
class RemovedEntries;
class TunnelCache;

// Applies a rename or hard link whose entries and records are prepared. The file gets the
// permissions and the creation time that belong to its new name, and a job of several calls gets an
// intent.
class NamingJobRunner {
 public:
  struct Services {
    Storage& storage;
    records::LockService& locks;
    intent_log::IntentLog& intent_log;
    DescriptorBudget& budget;
    DescriptorCloser& closer;
    PathResolver& resolver;
    LostWrites& lost_writes;
    DescriptorCache& descriptors;
    TunnelCache& tunnels;
    RemovedEntries& removed_entries;
    MoveCounter& moves;
    NameRecovery& name_recovery;
  };

  explicit NamingJobRunner(Services services) : services_(services) {}

  // Leaves both parents open. Fails with kRetry if a direct change has outdated the job.
  Task<Status> ApplyJob(NameTransaction& transaction, Handle& handle, NamingJob& job);

 private:
  Task<Status> PlanJob(NamingJob& job);
  Task<records::ScopedLock> CloseDescriptorsOfRemovedName(const NamingJob& job);
  Task<SystemResult<>> RunJob(Handle& handle, NamingJob& job, std::optional<EntryValue>& value);
  Task<SystemResult<>> RunWithoutIntent(JobKey key, NamingJob& job,
                                        std::optional<EntryValue>& value);
  Task<SystemResult<>> RunWithIntent(JobKey key, NamingJob& job, std::optional<EntryValue>& value);

  Services services_;
  std::set<std::uint32_t> volumes_with_split_renames_;  // See NamingJob::NeedsIntent.
};

}  // namespace godwit::files
