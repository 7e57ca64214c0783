#pragma once

#include "base/task.h"
#include "effects/environment.h"
#include "effects/storage.h"
#include "files/handles/handle.h"

namespace godwit::files {

class DescriptorBudget;
class DescriptorCache;
class DirectorySyncer;
class HandleTable;
class LinkLocator;
class LostWrites;
class ReplacedFiles;

// Makes a handle's changes durable, and the name through which they are reached.
class HandleSyncer {
 public:
  HandleSyncer(Environment environment, Storage& storage, records::LockService& locks,
               DescriptorBudget& budget, HandleTable& handles, LinkLocator& locator,
               LostWrites& lost_writes, DescriptorCache& descriptors,
               DirectorySyncer& directory_syncer, ReplacedFiles& replaced_files)
      : environment_(environment),
        storage_(storage),
        locks_(locks),
        budget_(budget),
        handles_(handles),
        locator_(locator),
        lost_writes_(lost_writes),
        descriptors_(descriptors),
        directory_syncer_(directory_syncer),
        replaced_files_(replaced_files) {}

  // See FileService::Flush.
  Task<Status> Flush(Handle& handle);

  // Syncs the handle's completed writes and its name. With `is_forced` it syncs the file even if
  // the handle has no unsynced writes. Requires: the caller holds a HandleTable::Call, or is
  // closing the handle.
  Task<Status> SyncHandle(Handle& handle, bool is_forced = false);
  Task<Status> SyncStream(Handle& handle);
  // Syncs the handle's changes of times and attributes. Requires the same as SyncHandle.
  Task<Status> SyncAttributes(Handle& handle);
  // A failure becomes the handle's `sync_status`, which its close reports.
  Task<> SyncAttributesBeforeMove(Handle& handle);

  // Makes the data of the handle's file durable, whichever handle wrote it, before the file gets a
  // new name. `file` is readable or writable. Fails while any handle of the file has lost writes.
  Task<Status> SyncAllWrites(Handle& handle, OwnedDescriptor file);
  // The same for a handle whose own descriptor can have OpenMode::kPath.
  Task<Status> SyncThroughNewDescriptor(Handle& handle);

 private:
  Task<Status> SyncName(Handle& handle);

  Environment environment_;
  Storage& storage_;
  records::LockService& locks_;
  DescriptorBudget& budget_;
  HandleTable& handles_;
  LinkLocator& locator_;
  LostWrites& lost_writes_;
  DescriptorCache& descriptors_;
  DirectorySyncer& directory_syncer_;
  ReplacedFiles& replaced_files_;
};

}  // namespace godwit::files
