// FileService::ListAllocatedRanges.

#include <algorithm>

#include "files/context.h"

namespace godwit::files {
namespace {

using locking::ByteRange;
using Ranges = std::vector<ByteRange>;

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

}  // namespace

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
