#pragma once

#include "base/task.h"
#include "effects/environment.h"
#include "effects/storage.h"
#include "files/handles/handle.h"
#include "files/io/modification_claims.h"

namespace godwit::files {

class AbandonedHandles;
class ChangeReporter;
class DescriptorCache;
class DescriptorCloser;
class HandleSyncer;
class HandleTable;
class LinkDeleter;
class LinkRemover;
class LostWrites;
class UsedDirectories;
class ReplacedFiles;
class StreamCloser;

// Closes handles. FileService documents the methods of the same names.
class HandleCloser {
 public:
  HandleCloser(Environment environment, Storage& storage, records::LockService& locks,
               DescriptorCloser& closer, HandleTable& handles, AbandonedHandles& abandoned,
               LostWrites& lost_writes, DescriptorCache& descriptors,
               ModificationClaims& modifications, UsedDirectories& used_directories,
               LinkDeleter& deleter, LinkRemover& remover, ChangeReporter& reporter,
               ReplacedFiles& replaced_files, HandleSyncer& syncer, StreamCloser& stream_closer)
      : environment_(environment),
        storage_(storage),
        locks_(locks),
        closer_(closer),
        handles_(handles),
        abandoned_(abandoned),
        lost_writes_(lost_writes),
        descriptors_(descriptors),
        modifications_(modifications),
        used_directories_(used_directories),
        deleter_(deleter),
        remover_(remover),
        reporter_(reporter),
        replaced_files_(replaced_files),
        syncer_(syncer),
        stream_closer_(stream_closer) {
    modifications_.SetIdleHandler(
        [this](Handle& handle) { tasks_.Spawn(ReleaseIdleClaim(handle)); });
  }

  Task<Status> Close(Handle& handle, Interruption* interruption = nullptr,
                     bool is_withdrawable = false);
  void AbandonHandle(Handle& handle);
  // Awaits `query`, whose result the handle's close returns, beside that close's sync.
  Task<Result<FileInfo>> QueryDuringSync(Handle& handle, Task<Result<FileInfo>> query);

 private:
  void ScheduleLeaseEnd(const Handle& handle, Timer& timer);
  Task<Status> WaitForCalls(const Handle& handle, Interruption* withdrawal);
  Task<Status> WaitForAbsentOpeners(Handle& handle, Interruption* withdrawal);
  Task<Result<FileMetadata>> ReadMetadata(Handle& handle);
  Task<Status> CompleteEntryValue(Handle& handle);
  Task<> ReleaseIdleClaim(Handle& handle);
  Task<bool> IsBeingDeleted(Handle& handle);
  Task<Status> SyncBeforeClose(Handle& handle);
  Task<Status> CloseClaim(std::unique_ptr<Handle> handle, bool is_deleted);

  Environment environment_;
  Storage& storage_;
  records::LockService& locks_;
  DescriptorCloser& closer_;
  HandleTable& handles_;
  AbandonedHandles& abandoned_;
  LostWrites& lost_writes_;
  DescriptorCache& descriptors_;
  ModificationClaims& modifications_;
  UsedDirectories& used_directories_;
  LinkDeleter& deleter_;
  LinkRemover& remover_;
  ChangeReporter& reporter_;
  ReplacedFiles& replaced_files_;
  HandleSyncer& syncer_;
  StreamCloser& stream_closer_;
  TaskScope tasks_;
};

}  // namespace godwit::files
