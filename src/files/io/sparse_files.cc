// FileService::ZeroRange and ListAllocatedRanges.

#include "files/io/sparse_files.h"

#include <algorithm>

#include "files/io/durability.h"
#include "files/io/replaced_files.h"
#include "files/streams/streams.h"

namespace godwit::files {
namespace {

using locking::ByteRange;
using Ranges = std::vector<ByteRange>;

constexpr std::uint64_t kMaxZeroWriteSize = 1 << 20;

// Returns the part of `range` that is inside a file of `size` bytes.
ByteRange ClipRange(ByteRange range, std::uint64_t size) {
  return {range.offset, range.offset < size ? std::min(range.length, size - range.offset) : 0};
}

SystemResult<Ranges> FindDataRanges(FileSystem& file_system, Descriptor file, ByteRange range,
                                    std::size_t max_count) {
  Ranges ranges;
  const std::uint64_t end = range.offset + range.length;
  for (std::uint64_t offset = range.offset; offset < end && ranges.size() < max_count;) {
    const auto extent = file_system.FindData(file, offset);
    if (!extent) return Fail(extent.error());
    if (!*extent || (*extent)->begin >= end) break;
    offset = std::min((*extent)->end, end);
    ranges.push_back({(*extent)->begin, offset - (*extent)->begin});
  }
  return ranges;
}

Task<Status> WriteZeros(FileService& service, Handle& handle, ByteRange range) {
  static const std::string zeros(kMaxZeroWriteSize, '\0');
  for (std::uint64_t count = 0; count < range.length; count += zeros.size()) {
    if (handle.is_closing) co_return Status::kFileClosed;
    const Status status = co_await service.Write(
        handle, range.offset + count, std::string_view(zeros).substr(0, range.length - count));
    if (status != Status::kSuccess) co_return status;
  }
  co_return Status::kSuccess;
}

}  // namespace

Task<Status> FileService::ZeroRange(Handle& handle, ByteRange range) {
  if (!HasAny(GetDataAccess(handle), AccessMask::kWriteData)) co_return Status::kAccessDenied;
  if (handle.sync_status != Status::kSuccess) co_return handle.sync_status;
  const HandleTable::Call call(context_->handles, handle);
  if (const Status status = co_await CheckFileIsNamed(*context_, handle);
      status != Status::kSuccess)
    co_return status;
  const auto info = co_await QueryInfo(handle);
  if (!info) co_return info.error();
  if (info->is_directory) co_return Status::kInvalidParameter;
  range = ClipRange(range, info->size);
  if (range.length == 0) co_return Status::kSuccess;
  if (handle.stream) co_return co_await ZeroStreamRange(*context_, handle, range);

  const auto is_punched = co_await PunchRange(*context_, handle, range);
  if (!is_punched) co_return is_punched.error();
  if (!*is_punched) co_return co_await WriteZeros(*this, handle, range);
  co_await ReportModification(*context_, handle, kDataFilter);
  co_return handle.is_write_through ? co_await SyncHandle(*context_, handle) : Status::kSuccess;
}

Task<Result<Ranges>> FileService::ListAllocatedRanges(Handle& handle, ByteRange range,
                                                      std::size_t max_count) {
  if (!HasAny(GetDataAccess(handle), AccessMask::kReadData)) co_return Fail(Status::kAccessDenied);
  const HandleTable::Call call(context_->handles, handle);
  const auto info = co_await QueryInfo(handle);
  if (!info) co_return Fail(info.error());
  if (info->is_directory) co_return Fail(Status::kInvalidParameter);
  range = ClipRange(range, info->size);
  if (range.length == 0) co_return Ranges();
  if (handle.stream || !IsSparse(info->dos_attributes)) co_return Ranges(1, range);

  const auto pin = co_await context_->descriptors.AcquireDescriptor(handle);
  if (!pin) co_return Fail(pin.error());
  auto ranges = co_await context_->storage.Run(GetJobKey(handle), [&](FileSystem& file_system) {
    return FindDataRanges(file_system, *(*pin)->descriptor, range, max_count);
  });
  co_return std::move(ranges).map_error([](std::errc error) { return ToStatus(error); });
}

}  // namespace godwit::files
