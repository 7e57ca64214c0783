#pragma once

#include <span>

#include "base/task.h"
#include "files/handles/handle.h"

namespace godwit::files {

class AttributeJobs;
class ChangeReporter;
class DescriptorCache;
class HandleSyncer;
class HandleTable;
class ModificationClaims;

// Returns the key of the record of the stream `name` of the handle's file.
records::RecordKey GetStreamKey(const Handle& handle, std::string_view name);

// A stream has the times and attributes of its file.
inline FileInfo ToStreamInfo(FileInfo file, std::uint64_t size) {
  file.is_directory = false;
  file.size = file.allocated_size = size;
  return file;
}

// The data of named streams. The storage replaces an extended attribute as a whole, so each change
// reads and writes the whole stream, under the file's attribute lock. That lock also orders them.
//
// The Handle of a stream is an open of the file without data or delete access, which keeps the file
// from being removed. Its StreamState has a second claim, in a record of the stream, for the
// stream's own share mode, locks and deletion. So a call that does not know of streams cannot reach
// the file's data.
class StreamData {
 public:
  StreamData(records::LockService& locks, HandleTable& handles, DescriptorCache& descriptors,
             ModificationClaims& modifications, ChangeReporter& reporter, HandleSyncer& syncer,
             AttributeJobs& attribute_jobs)
      : locks_(locks),
        handles_(handles),
        descriptors_(descriptors),
        modifications_(modifications),
        reporter_(reporter),
        syncer_(syncer),
        attribute_jobs_(attribute_jobs) {}

  Task<Result<std::size_t>> ReadStreamData(Handle& handle, std::uint64_t offset,
                                           std::span<char> buffer);
  Task<Status> WriteStreamData(Handle& handle, std::uint64_t offset, std::string_view data);
  // Sets the part of `range` that the stream has to zero.
  Task<Status> ZeroStreamRange(Handle& handle, locking::ByteRange range);
  Task<Status> SetStreamSize(Handle& handle, std::uint64_t size, bool can_extend);

  Task<Result<FileInfo>> QueryStreamInfo(Handle& handle);
  // Replaces the parts of the file's `info` that belong to the stream.
  HandleInfo AddStreamInfo(const Handle& handle, HandleInfo info);
  // See FileService::ListStreams.
  Task<Result<std::vector<StreamInfo>>> ListStreams(Handle& handle);

 private:
  Task<Result<std::string>> ReadRange(Handle& handle, locking::ByteRange range);
  template <typename Change>
  Task<Status> ChangeStream(Handle& handle, Change change);

  records::LockService& locks_;
  HandleTable& handles_;
  DescriptorCache& descriptors_;
  ModificationClaims& modifications_;
  ChangeReporter& reporter_;
  HandleSyncer& syncer_;
  AttributeJobs& attribute_jobs_;
};

}  // namespace godwit::files
