#include "files/streams/stream_data.h"

#include <algorithm>

#include "effects/interruption.h"
#include "file_store/stream_format.h"
#include "files/attributes/attribute_jobs.h"
#include "files/descriptors/descriptor_cache.h"
#include "files/directories/change_reporter.h"
#include "files/handles/handle_table.h"
#include "files/io/append_rules.h"
#include "files/io/handle_syncer.h"
#include "files/io/modification_claims.h"
#include "records/lock_service.h"

namespace godwit::files {
namespace {

using locking::Access;
using locking::RangeMode;

bool HasStreamAccess(const Handle& handle, Access classes) {
  return HasAny(GetAccessClasses(handle.stream->access), classes);
}

}  // namespace

Task<Result<std::string>> StreamData::ReadRange(Handle& handle, locking::ByteRange range) {
  const std::string key = MakeAnchorKey(handle.stream->name);
  const auto read_stream = [&handle, range](const ExtendedAttributes& file) {
    return ReadStream(file, handle.stream->name, range);
  };
  co_return co_await attribute_jobs_.RunAttributeJob(handle, read_stream,
                                                     ExpectedKeys(1, key.c_str()));
}

// Awaits `change(data)`, which modifies the stream's data in memory or fails, and stores the
// result. Its ScopedLock lasts until then. Requires: it runs within the handle's WriteOrder.
template <typename Change>
Task<Status> StreamData::ChangeStream(Handle& handle, Change change) {
  {
    const auto lock = co_await AwaitInterruptibly(attribute_jobs_.LockAttributes(handle));
    if (!lock) co_return lock.error();
    const auto previous_data = co_await ReadRange(handle, locking::MakeUnboundedRange(0));
    if (!previous_data) co_return previous_data.error();
    std::string data = *previous_data;
    const Result<records::ScopedLock> reservation = co_await change(data);
    if (!reservation) co_return reservation.error();
    bool has_set_archive = false;
    descriptors_.MarkStreamWritten(handle);  // A loss can be reported before the job has ended.
    const auto write_stream = [&](const auto& file) {
      return WriteStream(file, handle.stream->name, data, *previous_data).map([&] {
        // Any error would deny that the stream has changed.
        has_set_archive = SetArchiveAttribute(file).value_or(true);
      });
    };
    const auto written = co_await attribute_jobs_.RunAttributeChange(
        handle, write_stream, ExpectedKeys(1, kDosAttributeKey));
    if (has_set_archive) modifications_.RecordAttributeChange(handle);
    if (!written) co_return written.error();
    descriptors_.MarkStreamWritten(handle);
  }
  co_await reporter_.ReportStreamChange(handle, handle.stream->name,
                                        notification::Action::kStreamModified);
  co_return handle.is_write_through ? co_await syncer_.SyncStream(handle) : Status::kSuccess;
}

Task<Result<std::size_t>> StreamData::ReadStreamData(Handle& handle, std::uint64_t offset,
                                                     std::span<char> buffer) {
  if (!HasStreamAccess(handle, Access::kRead)) co_return Fail(Status::kAccessDenied);
  const locking::ByteRange range{offset, buffer.size()};
  if (!range.IsValid()) co_return Fail(Status::kInvalidParameter);
  if (buffer.empty()) co_return 0;
  const HandleTable::Call call(handles_, handle);
  while (handle.is_unlocking) co_await handles_.WaitForProgress();
  const HandleTable::Call io(handles_, handle, HandleTable::Call::Kind::kIo);
  const auto reservation =
      co_await locks_.ReserveRange(*handle.stream->claim, {range, RangeMode::kRead});
  if (!reservation) co_return Fail(reservation.error());
  const auto data = co_await ReadRange(handle, range);
  if (!data) co_return Fail(data.error());
  if (data->empty()) co_return Fail(Status::kEndOfFile);
  co_return data->copy(buffer.data(), buffer.size());
}

Task<Status> StreamData::WriteStreamData(Handle& handle, std::uint64_t offset,
                                         std::string_view data) {
  if (!HasStreamAccess(handle, Access::kWrite)) co_return Status::kAccessDenied;
  if (data.empty()) co_return Status::kSuccess;
  const auto write = [&](std::string& content) -> Task<Result<records::ScopedLock>> {
    if (IsAppendOnly(handle) && offset == kEndOfFileOffset) offset = content.size();
    if (IsAppendOnly(handle) && offset < content.size() &&
        !(CanRepeatData(handle) && data.starts_with(content.substr(offset, data.size()))))
      co_return Fail(Status::kAccessDenied);
    if (offset > kMaxStreamSize || data.size() > kMaxStreamSize - offset)
      co_return Fail(Status::kFileSystemLimitation);
    content.resize(std::max(content.size(), offset + data.size()));
    content.replace(offset, data.size(), data);
    co_return co_await locks_.ReserveRange(*handle.stream->claim,
                                           {{offset, data.size()}, RangeMode::kWrite});
  };
  co_return co_await ChangeStream(handle, write);
}

Task<Status> StreamData::ZeroStreamRange(Handle& handle, locking::ByteRange range) {
  const auto info = co_await QueryStreamInfo(handle);
  if (!info) co_return info.error();
  if (ClipRange(range, info->size).length == 0) co_return Status::kSuccess;
  const auto zero = [&](std::string& content) -> Task<Result<records::ScopedLock>> {
    if (range.offset >= content.size()) co_return records::ScopedLock();
    range.length = std::min(range.length, content.size() - range.offset);
    content.replace(range.offset, range.length, range.length, '\0');
    co_return co_await locks_.ReserveRange(*handle.stream->claim, {range, RangeMode::kWrite});
  };
  co_return co_await ChangeStream(handle, zero);
}

Task<Status> StreamData::SetStreamSize(Handle& handle, std::uint64_t size, bool can_extend) {
  if (!HasAny(handle.stream->access, AccessMask::kWriteData)) co_return Status::kAccessDenied;
  if (!can_extend) {
    const auto info = co_await QueryStreamInfo(handle);
    if (!info) co_return info.error();
    if (info->size <= size) co_return Status::kSuccess;
  }
  if (size > kMaxStreamSize) co_return Status::kFileSystemLimitation;
  const auto resize = [&](std::string& content) -> Task<Result<records::ScopedLock>> {
    if (can_extend || size < content.size()) content.resize(size);
    co_return co_await locks_.ReserveRange(*handle.stream->claim,
                                           {locking::MakeUnboundedRange(size), RangeMode::kResize});
  };
  co_return co_await ChangeStream(handle, resize);
}

Task<Result<FileInfo>> StreamData::QueryStreamInfo(Handle& handle) {
  const HandleTable::Call call(handles_, handle);
  const std::string key = MakeAnchorKey(handle.stream->name);
  const ExpectedKeys expected_keys{key.c_str(), kDosAttributeKey};
  const auto read_info = [&handle](const ExtendedAttributes& file) {
    return ReadStreamSize(file, handle.stream->name).and_then([&](std::uint64_t size) {
      return ReadFileInfo(file).map([&](const FileInfo& info) { return ToStreamInfo(info, size); });
    });
  };
  co_return co_await attribute_jobs_.RunAttributeJob(handle, read_info, expected_keys);
}

HandleInfo StreamData::AddStreamInfo(const Handle& handle, HandleInfo info) {
  const StreamState& stream = *handle.stream;
  const locking::LinkState* link = locks_.FindLinkState(*stream.claim);
  info.path.append(":").append(stream.name);
  info.access = (info.access & AccessMask::kFileAll) | stream.access;
  info.share = stream.share;
  info.is_directory = false;
  info.is_delete_on_close = stream.is_delete_on_close;
  info.is_delete_pending |= link != nullptr && link->is_delete_pending;
  return info;
}

Task<Result<std::vector<StreamInfo>>> StreamData::ListStreams(Handle& handle) {
  const HandleTable::Call call(handles_, handle);
  co_return co_await attribute_jobs_.RunAttributeJob(handle, [](const ExtendedAttributes& file) {
    return files::ListStreams(file).map([&](std::vector<StreamInfo> streams) {
      for (StreamInfo& stream : streams) stream.allocated_size = stream.size;
      const FileMetadata& metadata = file.GetMetadata();
      if (!IsDirectory(metadata))
        streams.insert(streams.begin(), {"", metadata.size, metadata.allocated_size});
      return streams;
    });
  });
}

// A file's own key has no hash, and the hash of a name lock is odd.
records::RecordKey GetStreamKey(const Handle& handle, std::string_view name) {
  records::RecordKey key = GetFileKey(handle);
  key.name_hash = static_cast<std::uint32_t>(HashName(name)) << 2U | 2U;
  return key;
}

}  // namespace godwit::files
