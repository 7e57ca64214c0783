#pragma once

// The operations of FileService for a handle of a named stream.
//
// Such a Handle is an open of the file without data or delete access, which keeps the file from
// being removed. Its StreamState has a second claim, in a record of the stream, for the stream's
// own share mode, locks and deletion. So a call that does not know of streams cannot reach the
// file's data.

#include <span>
#include <string_view>

#include "base/task.h"
#include "files/file_service.h"

namespace godwit::files {

// Returns the key of the record of the stream `name` of the handle's file.
records::RecordKey GetStreamKey(const Handle& handle, std::string_view name);

// Requires: options.stream_name is not empty.
Task<Result<OpenResult>> OpenStream(FileService& service, Context& context, const Tree& tree,
                                    std::string_view path, OpenOptions options);
// Closes the stream, and leaves the handle as one of the file.
// Requires: the handle has no call in progress.
Task<Status> CloseStream(Context& context, Handle& handle);
Task<Status> SetStreamDeletePending(Context& context, Handle& handle, bool is_delete_pending);
// Completes a deletion whose last handle was lost with its node. `file` has no claim.
Task<Status> RemoveOrphanedStream(Context& context, const Handle& file,
                                  const proto::RemovalTarget& target);

Task<Result<std::size_t>> ReadStreamData(Context& context, Handle& handle, std::uint64_t offset,
                                         std::span<char> buffer);
Task<Status> WriteStreamData(Context& context, Handle& handle, std::uint64_t offset,
                             std::string_view data);
// Sets the part of `range` that the stream has to zero.
Task<Status> ZeroStreamRange(Context& context, Handle& handle, locking::ByteRange range);
Task<Status> SetStreamSize(Context& context, Handle& handle, std::uint64_t size, bool can_extend);
Task<Status> SyncStream(Context& context, Handle& handle);

Task<Result<FileInfo>> QueryStreamInfo(Context& context, Handle& handle);
// Replaces the parts of the file's `info` that belong to the stream.
HandleInfo AddStreamInfo(const Context& context, const Handle& handle, HandleInfo info);

// A stream has the times and attributes of its file.
inline FileInfo ToStreamInfo(FileInfo file, std::uint64_t size) {
  file.is_directory = false;
  file.size = file.allocated_size = size;
  return file;
}

}  // namespace godwit::files
