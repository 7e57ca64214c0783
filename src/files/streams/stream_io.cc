// The data of named streams. The storage replaces an extended attribute as a whole, so each change
// reads and writes the whole stream, under the file's attribute lock. That lock also orders them.

#include <algorithm>

#include "effects/interruption.h"
#include "file_store/stream_format.h"
#include "files/attributes/attribute_jobs.h"
#include "files/io/append_rules.h"
#include "files/io/durability.h"
#include "files/io/replaced_files.h"
#include "files/streams/streams.h"

namespace godwit::files {
namespace {

using locking::Access;
using locking::RangeMode;

bool HasStreamAccess(const Handle& handle, Access classes) {
  return HasAny(GetAccessClasses(handle.stream->access), classes);
}

Task<Result<std::string>> ReadWholeStream(Context& context, Handle& handle) {
  return RunAttributeJob(context, handle, [&handle](const ExtendedAttributes& file) {
    return ReadStream(file, handle.stream->name);
  });
}

// Awaits `change(data)`, which modifies the stream's data in memory or fails, and stores the
// result. Its ScopedLock lasts until then. Requires: it runs within the handle's WriteOrder.
template <typename Change>
Task<Status> ChangeStream(Context& context, Handle& handle, Change change) {
  {
    const auto lock = co_await AwaitInterruptibly(LockAttributes(context, handle));
    if (!lock) co_return lock.error();
    auto data = co_await ReadWholeStream(context, handle);
    if (!data) co_return data.error();
    const Result<records::ScopedLock> reservation = co_await change(*data);
    if (!reservation) co_return reservation.error();
    bool has_set_archive = false;
    context.descriptors.MarkStreamWritten(
        handle);  // A loss can be reported before the job has ended.
    const auto written = co_await RunAttributeChange(context, handle, [&](const auto& file) {
      return WriteStream(file, handle.stream->name, *std::move(data)).map([&] {
        // Any error would deny that the stream has changed.
        has_set_archive = SetArchiveAttribute(file).value_or(true);
      });
    });
    if (has_set_archive) context.modifications.RecordAttributeChange(handle);
    if (!written) co_return written.error();
    context.descriptors.MarkStreamWritten(handle);
  }
  co_await ReportStreamChange(context, handle, handle.stream->name,
                              notification::Action::kStreamModified);
  co_return handle.is_write_through ? co_await SyncStream(context, handle) : Status::kSuccess;
}

}  // namespace

Task<Result<std::size_t>> ReadStreamData(Context& context, Handle& handle, std::uint64_t offset,
                                         std::span<char> buffer) {
  if (!HasStreamAccess(handle, Access::kRead)) co_return Fail(Status::kAccessDenied);
  const locking::ByteRange range{offset, buffer.size()};
  if (!range.IsValid()) co_return Fail(Status::kInvalidParameter);
  if (buffer.empty()) co_return 0;
  const HandleTable::Call call(context.handles, handle);
  while (handle.is_unlocking) co_await context.handles.WaitForProgress();
  const HandleTable::Call io(context.handles, handle, HandleTable::Call::Kind::kIo);
  const auto reservation =
      co_await context.locks.ReserveRange(*handle.stream->claim, {range, RangeMode::kRead});
  if (!reservation) co_return Fail(reservation.error());
  const auto data = co_await ReadWholeStream(context, handle);
  if (!data) co_return Fail(data.error());
  if (offset >= data->size()) co_return Fail(Status::kEndOfFile);
  co_return data->copy(buffer.data(), buffer.size(), offset);
}

Task<Status> WriteStreamData(Context& context, Handle& handle, std::uint64_t offset,
                             std::string_view data) {
  if (!HasStreamAccess(handle, Access::kWrite)) co_return Status::kAccessDenied;
  if (data.empty()) co_return Status::kSuccess;
  const auto write = [&](std::string& content) -> Task<Result<records::ScopedLock>> {
    if (IsAppendOnly(handle) && offset == kEndOfFileOffset) offset = content.size();
    if (IsAppendOnly(handle) && offset < content.size() &&
        !(CanRepeatData(handle) && data.starts_with(content.substr(offset, data.size()))))
      co_return Fail(Status::kAccessDenied);
    if (offset > kMaxStreamSize || data.size() > kMaxStreamSize - offset)
      co_return Fail(Status::kDiskFull);
    content.resize(std::max(content.size(), offset + data.size()));
    content.replace(offset, data.size(), data);
    co_return co_await context.locks.ReserveRange(*handle.stream->claim,
                                                  {{offset, data.size()}, RangeMode::kWrite});
  };
  co_return co_await ChangeStream(context, handle, write);
}

Task<Status> ZeroStreamRange(Context& context, Handle& handle, locking::ByteRange range) {
  const auto info = co_await QueryStreamInfo(context, handle);
  if (!info) co_return info.error();
  if (ClipRange(range, info->size).length == 0) co_return Status::kSuccess;
  const auto zero = [&](std::string& content) -> Task<Result<records::ScopedLock>> {
    if (range.offset >= content.size()) co_return records::ScopedLock();
    range.length = std::min(range.length, content.size() - range.offset);
    content.replace(range.offset, range.length, range.length, '\0');
    co_return co_await context.locks.ReserveRange(*handle.stream->claim,
                                                  {range, RangeMode::kWrite});
  };
  co_return co_await ChangeStream(context, handle, zero);
}

Task<Status> SetStreamSize(Context& context, Handle& handle, std::uint64_t size, bool can_extend) {
  if (!HasAny(handle.stream->access, AccessMask::kWriteData)) co_return Status::kAccessDenied;
  if (!can_extend) {
    const auto info = co_await QueryStreamInfo(context, handle);
    if (!info) co_return info.error();
    if (info->size <= size) co_return Status::kSuccess;
  }
  if (size > kMaxStreamSize) co_return Status::kDiskFull;
  const auto resize = [=](std::string& content) -> Task<Result<records::ScopedLock>> {
    if (can_extend || size < content.size()) content.resize(size);
    co_return records::ScopedLock();
  };
  co_return co_await ChangeStream(context, handle, resize);
}

// The handle's own descriptor has no access to data, which a sync needs.
Task<Status> SyncStream(Context& context, Handle& handle) {
  const HandleTable::Call call(context.handles, handle);
  if (handle.sync_status != Status::kSuccess) co_return handle.sync_status;
  const bool has_own_writes = handle.stream->IsDirty();
  const std::uint64_t change_count = handle.stream->change_count;
  Status status = co_await SyncThroughNewDescriptor(context, handle);
  handle.stream->synced_change_count = std::max(handle.stream->synced_change_count, change_count);
  if (has_own_writes && handle.sync_status == Status::kSuccess) handle.sync_status = status;
  if (status == Status::kSuccess) status = co_await SyncHandle(context, handle);
  // A replacement can have completed since the changes.
  co_return status == Status::kSuccess ? co_await CheckFileIsNamed(context, handle) : status;
}

Task<Result<FileInfo>> QueryStreamInfo(Context& context, Handle& handle) {
  const HandleTable::Call call(context.handles, handle);
  co_return co_await RunAttributeJob(context, handle, [&handle](const ExtendedAttributes& file) {
    return ReadStream(file, handle.stream->name).and_then([&](const std::string& data) {
      return ReadFileInfo(file).map(
          [&](const FileInfo& info) { return ToStreamInfo(info, data.size()); });
    });
  });
}

HandleInfo AddStreamInfo(const Context& context, const Handle& handle, HandleInfo info) {
  const StreamState& stream = *handle.stream;
  const locking::LinkState* link = context.locks.FindLinkState(*stream.claim);
  info.path.append(":").append(stream.name);
  info.access = (info.access & AccessMask::kFileAll) | stream.access;
  info.share = stream.share;
  info.is_directory = false;
  info.is_delete_on_close = stream.is_delete_on_close;
  info.is_delete_pending |= link != nullptr && link->is_delete_pending;
  return info;
}

Task<Result<std::vector<StreamInfo>>> FileService::ListStreams(Handle& handle) {
  const HandleTable::Call call(context_->handles, handle);
  co_return co_await RunAttributeJob(*context_, handle, [](const ExtendedAttributes& file) {
    return files::ListStreams(file).map([&](std::vector<StreamInfo> streams) {
      for (StreamInfo& stream : streams) stream.allocated_size = stream.size;
      const FileMetadata& metadata = file.GetMetadata();
      if (!IsDirectory(metadata))
        streams.insert(streams.begin(), {"", metadata.size, metadata.allocated_size});
      return streams;
    });
  });
}

}  // namespace godwit::files
