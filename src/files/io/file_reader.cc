#include "files/io/file_reader.h"

#include <algorithm>

#include "files/attributes/file_attributes.h"
#include "files/descriptors/descriptor_cache.h"
#include "files/handles/activity_profiler.h"
#include "files/handles/handle_table.h"
#include "files/io/data_cache.h"
#include "files/io/data_jobs.h"
#include "files/io/transfer_monitor.h"
#include "files/streams/stream_data.h"
#include "records/lock_service.h"
#include "volumes/share_roots.h"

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

Task<Result<bool>> FileReader::WouldZeroData(Handle& handle, std::uint64_t offset,
                                             std::string_view data) {
  if (handle.stream || !HasAny(handle.access, AccessMask::kWriteData))
    co_return Fail(Status::kAccessDenied);
  const HandleTable::Call call(handles_, handle);
  const auto pin = co_await descriptors_.AcquireDescriptor(handle);
  if (!pin) co_return Fail(pin.error());
  const Descriptor file = *(*pin)->descriptor;
  const IoMode io_mode = handle.tree->root->io_mode;
  std::string stored(data.size(), '\0');
  const auto byte_count = co_await storage_.Run(GetJobKey(handle), [&](FileSystem& file_system) {
    return file_system.OpenFile(file, "", OpenMode::kRead, io_mode)
        .and_then([&](Descriptor opened) {
          const ScopedDescriptor reader(file_system, opened);
          return file_system.ReadFile(*reader, offset, stored, Coherence::kEnforced);
        });
  });
  if (!byte_count) co_return Fail(ToStatus(byte_count));
  const auto is_kept_or_zeroed = [](char old_byte, char new_byte) {
    return new_byte == old_byte || new_byte == 0;
  };
  co_return std::ranges::equal(stored, data, is_kept_or_zeroed) && stored != data;
}

Task<Result<std::size_t>> FileReader::ReadRange(Handle& handle, std::uint64_t offset,
                                                std::span<char> buffer) {
  const locking::ByteRange range{offset, buffer.size()};
  if (!HasAccess(handle, locking::Access::kRead)) co_return Fail(Status::kAccessDenied);
  if (handle.is_directory) co_return Fail(Status::kInvalidDeviceRequest);
  if (!range.IsValid()) co_return Fail(Status::kInvalidParameter);
  profiler_.CountRequest(&FileActivity::io_count, handle);

  const HandleTable::Call call(handles_, handle);
  if (handle.is_unlocking && !co_await handles_.WaitForUnlock(handle))
    co_return Fail(Status::kWithdrawn);
  const HandleTable::Call io(handles_, handle, HandleTable::Call::Kind::kIo);
  const records::RecordKey file = GetFileKey(handle);
  // A read releases its reservation while the storage blocks the file, so that locks proceed, and
  // is then repeated once.
  for (bool is_first_attempt = true;; is_first_attempt = false) {
    auto reserved = co_await locks_.ReserveRange(*handle.claim, {range, locking::RangeMode::kRead});
    if (!reserved) co_return Fail(reserved.error());
    // Checked only now, because locks are enforced beyond this limit too.
    if (range.GetEnd() > kMaxOffset) co_return Fail(Status::kInvalidParameter);
    if (range.length == 0) co_return 0;
    if (is_first_attempt && transfers_.HasBlockedTransfer(file)) {
      *reserved = {};
      if (!co_await AwaitInterruptibly(transfers_.WaitForBlockedTransfers(file)))
        co_return Fail(Status::kWithdrawn);
      continue;
    }

    const auto pin = co_await descriptors_.AcquireDescriptor(handle);
    if (!pin) co_return Fail(pin.error());
    const TransferMonitor::Transfer monitored(transfers_, file,
                                              is_first_attempt ? &*reserved : nullptr);
    const std::optional<std::size_t> cached_count =
        co_await data_cache_.Read(**pin, offset, buffer);
    const Result<std::size_t> byte_count =
        cached_count ? *cached_count : co_await data_jobs_.ReadData(**pin, offset, buffer);
    if (monitored.IsReservationRevoked()) continue;
    if (byte_count == std::size_t{0}) co_return Fail(Status::kEndOfFile);
    co_return byte_count;
  }
}

Task<Result<std::size_t>> FileReader::Read(Handle& handle, std::uint64_t offset,
                                           std::span<char> buffer) {
  return handle.stream ? streams_.ReadStreamData(handle, offset, buffer)
                       : ReadRange(handle, offset, buffer);
}

Task<Result<std::vector<ByteRange>>> FileReader::ListAllocatedRanges(Handle& handle,
                                                                     ByteRange range,
                                                                     std::size_t max_count) {
  if (!HasAny(GetDataAccess(handle), AccessMask::kReadData)) co_return Fail(Status::kAccessDenied);
  const HandleTable::Call call(handles_, handle);
  const auto info = co_await attributes_.QueryInfo(handle);
  if (!info) co_return Fail(info.error());
  if (info->is_directory) co_return Fail(Status::kInvalidParameter);
  range = ClipRange(range, info->size);
  if (range.length == 0) co_return Ranges();
  if (handle.stream || !IsSparse(info->dos_attributes)) co_return Ranges(1, range);

  const auto pin = co_await descriptors_.AcquireDescriptor(handle);
  if (!pin) co_return Fail(pin.error());
  auto ranges = co_await storage_.Run(GetJobKey(handle), [&](FileSystem& file_system) {
    return FindDataRanges(file_system, *(*pin)->descriptor, range, max_count);
  });
  co_return std::move(ranges).map_error([](std::errc error) { return ToStatus(error); });
}

}  // namespace godwit::files
