#pragma once

#include "base/task.h"
#include "effects/storage.h"
#include "files/handles/handle.h"
#include "godwit/proto/files.pb.h"

namespace godwit::files {

class AttributeJobs;
class ChangeReporter;
class DescriptorBudget;
class DescriptorCache;
class EntryClaims;
class HandleSyncer;
class HandleTable;
class LinkLocator;
class LostWrites;
class StreamDeleter;

// Closes and deletes named streams.
class StreamCloser {
 public:
  StreamCloser(Storage& storage, records::LockService& locks, EntryClaims& claims,
               DescriptorBudget& budget, HandleTable& handles, LinkLocator& locator,
               LostWrites& lost_writes, DescriptorCache& descriptors, StreamDeleter& deleter,
               ChangeReporter& reporter, HandleSyncer& syncer, AttributeJobs& attribute_jobs)
      : storage_(storage),
        locks_(locks),
        claims_(claims),
        budget_(budget),
        handles_(handles),
        locator_(locator),
        lost_writes_(lost_writes),
        descriptors_(descriptors),
        deleter_(deleter),
        reporter_(reporter),
        syncer_(syncer),
        attribute_jobs_(attribute_jobs) {}

  // Closes the stream, and leaves the handle as one of the file.
  // Requires: the handle has no call in progress.
  Task<Status> CloseStream(Handle& handle);
  Task<Status> SetStreamDeletePending(Handle& handle, bool is_delete_pending);
  // Completes a deletion whose last handle was lost with its node. `file` has no claim.
  Task<Status> RemoveOrphanedStream(const Handle& file, const proto::RemovalTarget& target);

 private:
  Task<Status> RemoveDeletedStream(Handle& handle, const locking::LinkState& link);

  Storage& storage_;
  records::LockService& locks_;
  EntryClaims& claims_;
  DescriptorBudget& budget_;
  HandleTable& handles_;
  LinkLocator& locator_;
  LostWrites& lost_writes_;
  DescriptorCache& descriptors_;
  StreamDeleter& deleter_;
  ChangeReporter& reporter_;
  HandleSyncer& syncer_;
  AttributeJobs& attribute_jobs_;
};

}  // namespace godwit::files
