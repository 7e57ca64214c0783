#pragma once

#include "base/task.h"
#include "effects/environment.h"
#include "effects/storage.h"
#include "files/handles/handle.h"

namespace godwit::files {

class AbandonedHandles;
class ActivityProfiler;
class ChangeReporter;
class DelayedDeletions;
class DescriptorCloser;
class DataCache;
class EntryClaims;
class FileValidator;
class EntryLocks;
class LinkLocator;
class ModificationClaims;
class PathResolver;
class RecoveryGate;
class RemovedEntries;
struct OpenAttempt;

// Opens an entry that a lookup has found.
//
// The access check and the record's grant rest on a lookup that locks nothing, so the open then
// verifies that lookup. A handle with data access does so by opening its descriptor by name, unless
// the lookup has left one; any other asks the directory's record.
class ExistingFileOpener {
 public:
  ExistingFileOpener(Environment environment, Storage& storage, records::LockService& locks,
                     RecoveryGate& gate, EntryClaims& claims, EntryLocks& entry_locks,
                     ActivityProfiler& profiler, DescriptorCloser& closer,
                     AbandonedHandles& abandoned, DelayedDeletions& delayed_deletions,
                     PathResolver& resolver, LinkLocator& locator,
                     ModificationClaims& modifications, RemovedEntries& removed_entries,
                     ChangeReporter& reporter, FileValidator& validator, DataCache& data_cache)
      : environment_(environment),
        storage_(storage),
        locks_(locks),
        gate_(gate),
        claims_(claims),
        entry_locks_(entry_locks),
        profiler_(profiler),
        closer_(closer),
        abandoned_(abandoned),
        delayed_deletions_(delayed_deletions),
        resolver_(resolver),
        locator_(locator),
        modifications_(modifications),
        removed_entries_(removed_entries),
        reporter_(reporter),
        validator_(validator),
        data_cache_(data_cache) {}

  // The handle gets no right outside `access_limit`. Requires: the entry exists.
  Task<Result<OpenResult>> OpenExistingFile(OpenAttempt& attempt, AccessMask access_limit);

 private:
  class Open;

  Environment environment_;
  Storage& storage_;
  records::LockService& locks_;
  RecoveryGate& gate_;
  EntryClaims& claims_;
  EntryLocks& entry_locks_;
  ActivityProfiler& profiler_;
  DescriptorCloser& closer_;
  AbandonedHandles& abandoned_;
  DelayedDeletions& delayed_deletions_;
  PathResolver& resolver_;
  LinkLocator& locator_;
  ModificationClaims& modifications_;
  RemovedEntries& removed_entries_;
  ChangeReporter& reporter_;
  FileValidator& validator_;
  DataCache& data_cache_;
};

}  // namespace godwit::files
