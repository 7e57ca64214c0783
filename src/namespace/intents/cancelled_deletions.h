#pragma once

// An old copy of an intent log can have a deletion that was cancelled since. So a cancellation is
// also stored with its file, where it is lost only together with the data that was saved after it.

#include "files/attributes/attribute_jobs.h"
#include "namespace/intents/intents.h"

namespace godwit::files {

class HandleSyncer;

struct CancellationServices {
  records::LockService& locks;
  ModificationClaims& modifications;
  AttributeJobs& attribute_jobs;
  HandleSyncer& syncer;
};

// Follows a cancellation through `handle`, which stays in effect if the storage has no space for
// the attribute. The caller holds a HandleTable::Call.
Task<Status> StoreCancellation(CancellationServices services, Handle& handle);

// Runs inside a Storage job. A rollback precedes this node's admission, so an attribute with a
// later generation than `admission_generation` stems from a cluster directory that was replaced.
SystemResult<bool> IsDeletionCancelled(FileSystem& file_system, const UnfinishedIntent& intent,
                                       Generation admission_generation);

}  // namespace godwit::files
