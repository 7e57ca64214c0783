// FileService::Read, Write, Flush, SetSize and SetAllocationSize.

#include <limits>

#include "files/context.h"
#include "files/durability.h"

namespace godwit::files {
namespace {

using locking::Access;
using locking::RangeMode;

constexpr std::uint64_t kMaxOffset = std::numeric_limits<std::int64_t>::max();
constexpr std::uint64_t kMaxFileSize = 0xFFF'FFFF'0000;  // That of NTFS: 16 TiB less 64 KiB.
constexpr std::uint64_t kMaxShortTransferSize = 64 << 10;

// Returns the descriptor, after selecting the credentials with which the job accesses its data.
Descriptor PrepareDataAccess(FileSystem& file_system, const CachedDescriptor& entry) {
  if (entry.has_set_id_bit) file_system.SetCredentials(entry.handle.tree->options.credentials);
  return *entry.descriptor;
}

// Runs `transfer(file_system, descriptor)`, which returns a byte count, while no conflicting lock
// can be granted on the range of `reservation`.
template <typename Transfer>
Task<Result<std::size_t>> TransferData(Context& context, Handle& handle,
                                       locking::RangeLock reservation, Transfer transfer) {
  const bool is_write = reservation.mode == RangeMode::kWrite;
  const locking::ByteRange range = reservation.range;
  if (!HasAccess(handle, is_write ? Access::kWrite : Access::kRead)) {
    co_return Fail(Status::kAccessDenied);
  }
  if (handle.is_directory) co_return Fail(Status::kInvalidDeviceRequest);
  if (!range.IsValid()) co_return Fail(Status::kInvalidParameter);
  context.profiler.CountRequest(&FileActivity::io_count, handle);

  const HandleTable::Call call(context.handles, handle);
  while (handle.is_unlocking) co_await context.handles.WaitForProgress();
  const HandleTable::Call io(context.handles, handle, HandleTable::Call::Kind::kIo);
  const records::RecordKey file = GetFileKey(handle);
  // A transfer releases its reservation while the storage blocks the file, so that locks proceed,
  // and is then repeated once. A write that has begun cannot, because the kernel has its data.
  for (bool is_first_attempt = true;; is_first_attempt = false) {
    auto reserved = co_await context.locks.ReserveRange(*handle.claim, reservation);
    if (!reserved) co_return Fail(reserved.error());
    // Checked only now, because locks are enforced beyond these limits too.
    if (range.GetEnd() > (is_write && range.length > 0 ? kMaxFileSize : kMaxOffset)) {
      co_return Fail(Status::kInvalidParameter);
    }
    if (range.length == 0) co_return 0;
    if (is_first_attempt && context.transfers.HasBlockedTransfer(file)) {
      *reserved = {};
      co_await context.transfers.WaitForBlockedTransfers(file);
      continue;
    }

    const auto pin = co_await context.descriptors.AcquireDescriptor(handle);
    if (!pin) co_return Fail(pin.error());
    const JobLength length =
        range.length <= kMaxShortTransferSize ? JobLength::kShort : JobLength::kLong;
    TransferMonitor::Transfer monitored(context.transfers, file,
                                        is_first_attempt && !is_write ? &*reserved : nullptr);
    const SystemResult<std::size_t> byte_count =
        co_await context.storage.Run(length, [&](FileSystem& file_system) {
          return transfer(file_system, PrepareDataAccess(file_system, **pin));
        });
    if (monitored.IsReservationRevoked()) continue;
    if (is_write) MarkWritten(**pin);
    if (!byte_count) co_return Fail(ToStatus(byte_count));
    if (*byte_count == 0) co_return Fail(Status::kEndOfFile);
    co_return *byte_count;
  }
}

}  // namespace

Task<Result<std::size_t>> FileService::Read(Handle& handle, std::uint64_t offset,
                                            std::span<char> buffer) {
  return TransferData(*context_, handle, {{offset, buffer.size()}, RangeMode::kRead},
                      [offset, buffer](FileSystem& file_system, Descriptor file) {
                        return file_system.ReadFile(file, offset, buffer);
                      });
}

Task<Status> FileService::Write(Handle& handle, std::uint64_t offset, std::string_view data) {
  if (handle.sync_status != Status::kSuccess) co_return handle.sync_status;
  const HandleTable::Call call(context_->handles, handle);
  const auto written = co_await TransferData(
      *context_, handle, {{offset, data.size()}, RangeMode::kWrite},
      [offset, data](FileSystem& file_system, Descriptor file) {
        return file_system.WriteFile(file, offset, data).map([data] { return data.size(); });
      });
  if (!written) co_return written.error();
  if (handle.is_write_through) co_return co_await SyncHandle(*context_, handle);
  co_return Status::kSuccess;
}

Task<Status> FileService::Flush(Handle& handle) {
  if (!HasAccess(handle, Access::kWrite)) co_return Status::kAccessDenied;
  const HandleTable::Call call(context_->handles, handle);
  {
    const auto pin = co_await context_->descriptors.AcquireDescriptor(handle);
    if (!pin) co_return pin.error();
    MarkWritten(**pin);  // A flush also covers what other handles wrote.
  }
  co_return co_await SyncHandle(*context_, handle);
}

Task<Status> FileService::SetSize(Handle& handle, std::uint64_t size) {
  if (!HasAny(handle.access, AccessMask::kWriteData)) co_return Status::kAccessDenied;
  if (handle.is_directory || size > kMaxFileSize) co_return Status::kInvalidParameter;
  const HandleTable::Call call(context_->handles, handle);
  while (handle.is_unlocking) co_await context_->handles.WaitForProgress();
  {
    // Locks do not restrict the size, but a client that changes it under a lock relies on that
    // lock.
    const HandleTable::Call io(context_->handles, handle, HandleTable::Call::Kind::kIo);
    const auto pin = co_await context_->descriptors.AcquireDescriptor(handle);
    if (!pin) co_return pin.error();
    const SystemResult<> truncated = co_await context_->storage.Run([&](FileSystem& file_system) {
      return file_system.TruncateFile(PrepareDataAccess(file_system, **pin), size);
    });
    MarkWritten(**pin);
    if (!truncated || !handle.is_write_through) co_return ToStatus(truncated);
  }
  co_return co_await SyncHandle(*context_, handle);
}

Task<Status> FileService::SetAllocationSize(Handle& handle, std::uint64_t size) {
  if (!HasAny(handle.access, AccessMask::kWriteData)) co_return Status::kAccessDenied;
  if (handle.is_directory || size > kMaxFileSize) co_return Status::kInvalidParameter;
  const HandleTable::Call call(context_->handles, handle);
  const auto info = co_await QueryInfo(handle);
  if (!info) co_return info.error();
  if (size >= info->size) co_return Status::kSuccess;
  co_return co_await SetSize(handle, size);
}

}  // namespace godwit::files
