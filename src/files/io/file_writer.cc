#include "files/io/file_writer.h"

#include "files/descriptors/descriptor_cache.h"
#include "files/directories/change_reporter.h"
#include "files/handles/activity_profiler.h"
#include "files/handles/handle_table.h"
#include "files/io/append_rules.h"
#include "files/io/cache_owners.h"
#include "files/io/data_jobs.h"
#include "files/io/handle_syncer.h"
#include "files/io/replaced_files.h"
#include "files/io/transfer_monitor.h"
#include "files/io/write_order.h"
#include "files/streams/stream_data.h"
#include "records/lock_service.h"
#include "volumes/share_roots.h"

namespace godwit::files {
namespace {

using locking::ByteRange;
using locking::MakeUnboundedRange;
using locking::RangeMode;

constexpr std::uint64_t kMaxFileSize = 0xFFF'FFFF'0000;  // That of NTFS: 16 TiB less 64 KiB.
constexpr std::uint64_t kMaxZeroWriteSize = 1 << 20;

bool CanWrite(const Handle& handle) {
  return HasAny(GetAccessClasses(GetDataAccess(handle)), locking::Access::kWrite);
}

}  // namespace

// One request that changes a file's data. It follows its handle's overlapping requests, reserves
// its range, and only then takes a descriptor, for which the holder of a reservation could wait.
class FileWriter::DataChange {
 public:
  DataChange(FileWriter& owner, Handle& handle) : owner_(owner), handle_(handle) {}

  // Awaits `change`, which stays within `range`: a task of one of the methods below, or a change of
  // a stream. Requires: the request has not suspended since its arrival, which would reorder it.
  Task<Status> Run(ByteRange range, Task<Status> change) {
    if (handle_.sync_status != Status::kSuccess) co_return handle_.sync_status;
    const HandleTable::Call call(owner_.handles_, handle_);
    if (handle_.is_unlocking && !co_await owner_.handles_.WaitForUnlock(handle_))
      co_return Status::kWithdrawn;
    Status status = Status::kWithdrawn;
    {
      // Locks do not restrict the size, but a client that changes it under a lock relies on that.
      const HandleTable::Call io(owner_.handles_, handle_, HandleTable::Call::Kind::kIo);
      // A fixed time means that its changes leave the time as it is (MS-FSA 2.1.4.17).
      const bool refreshes_time = handle_.fixed_modification_time && !handle_.stream &&
                                  HasAny(handle_.share, locking::Access::kWrite);
      WriteOrder::Entry entry(owner_.write_order_, handle_,
                              refreshes_time ? MakeUnboundedRange(0) : range);
      if (!entry.HasPredecessor() || co_await entry.WaitForPredecessors())
        status = co_await owner_.replaced_files_.CheckFileIsNamed(handle_);
      if (status == Status::kSuccess && refreshes_time) status = co_await RefreshFixedTime();
      if (status == Status::kSuccess) status = co_await change;
      transfer_.reset();
      pin_.reset();
      reservation_.Release();
    }
    if (status == Status::kCancelled) co_return status;
    const bool is_applied = has_started_job_ && status == Status::kSuccess;
    if (status != Status::kWithdrawn && owner_.cache_owners_.MustRecordTime(handle_, is_applied))
      co_await owner_.cache_owners_.RecordTime(handle_);
    // A job that has failed may have been applied in part.
    if (!has_started_job_) co_return status;
    co_await owner_.reporter_.ReportModification(handle_, kDataFilter);
    if (status != Status::kSuccess || !handle_.is_write_through) co_return status;
    co_return co_await owner_.syncer_.SyncHandle(handle_);
  }

  Task<Status> Write(std::uint64_t offset, std::string_view data) {
    const Status status = co_await PrepareTransfer({offset, data.size()});
    co_return status != Status::kSuccess ? status : co_await RunWriteJob(offset, data);
  }

  // For a handle with only append access.
  Task<Status> WriteBeyondEnd(std::uint64_t offset, std::string_view data) {
    if (const Status status = co_await PrepareTransfer({offset, data.size()});
        status != Status::kSuccess)
      co_return status;
    const auto size = co_await owner_.data_jobs_.ReadSize(*pin_);
    if (!size) co_return size.error();
    std::string existing_data(ClipRange(ByteRange{offset, data.size()}, *size).length, '\0');
    if (!existing_data.empty()) {
      if (!CanRepeatData(handle_)) co_return Status::kAccessDenied;
      const auto byte_count = co_await owner_.data_jobs_.ReadData(*pin_, offset, existing_data);
      if (!byte_count) co_return byte_count.error();
      if (*byte_count < existing_data.size() || !data.starts_with(existing_data))
        co_return Status::kAccessDenied;
    }
    data.remove_prefix(existing_data.size());
    co_return data.empty() ? Status::kSuccess
                           : co_await RunWriteJob(offset + existing_data.size(), data);
  }

  // O_APPEND is not atomic between the hosts of an NFS mount.
  Task<Status> Append(std::string_view data) {
    const auto end = co_await ReserveEnd(data.size());
    if (!end) co_return end.error();
    const Status status = co_await BeginTransfer({*end, data.size()});
    co_return status != Status::kSuccess ? status : co_await RunWriteJob(*end, data);
  }

  Task<Status> Zero(ByteRange range) {
    auto size = co_await QuerySize();
    if (size && range.GetEnd() > *size) {
      // An earlier write can still extend the file into `range`. A lock beyond the end does not
      // restrict this request, so it awaits such a write as a change of the size does.
      const Status status =
          co_await Reserve({MakeUnboundedRange(std::max(*size, range.offset)), RangeMode::kResize});
      if (status != Status::kSuccess) co_return status;
      size = co_await QuerySize();
    }
    if (!size) co_return size.error();
    range = ClipRange(range, *size);
    if (range.length == 0) co_return Status::kSuccess;
    Status status = co_await PrepareTransfer(range);
    if (status != Status::kSuccess) co_return status;
    has_started_job_ = true;
    status = co_await owner_.data_jobs_.PunchHole(*pin_, range);
    if (status != Status::kNotSupported) co_return status;

    size = co_await owner_.data_jobs_.ReadSize(
        *pin_);  // A truncation can have preceded the reservation.
    if (!size) co_return size.error();
    range = ClipRange(range, *size);
    static const std::string zeros(kMaxZeroWriteSize, '\0');
    for (std::uint64_t count = 0; count < range.length; count += zeros.size()) {
      if (handle_.is_closing) co_return Status::kFileClosed;
      transfer_.emplace(owner_.transfers_, GetFileKey(handle_), nullptr);
      status = co_await RunWriteJob(range.offset + count,
                                    std::string_view(zeros).substr(0, range.length - count));
      if (status != Status::kSuccess) co_return status;
    }
    co_return Status::kSuccess;
  }

  // Without `can_extend`, a file that is not longer than `size` keeps its data. As in Windows,
  // that ends other clients' caching even so.
  Task<Status> Resize(std::uint64_t size, bool can_extend) {
    Status status = co_await Reserve({MakeUnboundedRange(size), RangeMode::kResize});
    if (status == Status::kSuccess) status = co_await PinDescriptor();
    if (status != Status::kSuccess) co_return status;
    if (!can_extend) {
      const auto current_size = co_await owner_.data_jobs_.ReadSize(*pin_);
      if (!current_size) co_return current_size.error();
      if (*current_size <= size) co_return co_await owner_.data_jobs_.UpdateChangeTime(*pin_);
    }
    has_started_job_ = true;
    status = co_await owner_.data_jobs_.TruncateData(*pin_, size);
    // A CephFS client keeps a new size in its cache, even for a direct descriptor.
    const bool needs_sync = status == Status::kSuccess &&
                            !handle_.tree->root->mount.info.is_local &&
                            HasAny(handle_.share, locking::kDataAccess);
    co_return needs_sync ? co_await owner_.descriptors_.SyncWrites(handle_) : status;
  }

 private:
  Task<Status> Reserve(locking::RangeLock range) {
    if (!owner_.cache_owners_.IsChangePrepared(handle_)) {
      const Status status = co_await owner_.cache_owners_.PrepareChange(handle_);
      if (status != Status::kSuccess) co_return status;
    }
    co_return co_await reservation_.Reserve(owner_.locks_, *handle_.claim, range);
  }

  Task<Status> PinDescriptor() {
    auto pin = co_await owner_.descriptors_.AcquireDescriptor(handle_);
    if (!pin) co_return pin.error();
    pin_ = *std::move(pin);
    co_return Status::kSuccess;
  }

  Task<Status> RefreshFixedTime() {
    const auto pin = co_await owner_.descriptors_.AcquireDescriptor(handle_);
    co_return pin ? co_await owner_.data_jobs_.RefreshFixedTime(**pin) : pin.error();
  }

  Task<Result<std::uint64_t>> QuerySize() {
    const auto pin = co_await owner_.descriptors_.AcquireDescriptor(handle_);
    if (!pin) co_return Fail(pin.error());
    co_return co_await owner_.data_jobs_.ReadSize(**pin);
  }

  Task<Status> PrepareTransfer(ByteRange range) {
    const Status status = co_await Reserve({range, RangeMode::kWrite});
    co_return status != Status::kSuccess ? status : co_await BeginTransfer(range);
  }

  // Requires: `range` is reserved.
  Task<Status> BeginTransfer(ByteRange range) {
    // Checked only now, because locks are enforced beyond this limit too.
    if (range.GetEnd() > kMaxFileSize) co_return Status::kInvalidParameter;
    // It waits here, where it can still be withdrawn, instead of in the storage.
    const records::RecordKey file = GetFileKey(handle_);
    if (owner_.transfers_.HasBlockedTransfer(file) &&
        !co_await AwaitInterruptibly(owner_.transfers_.WaitForBlockedTransfers(file)))
      co_return Status::kWithdrawn;
    const Status status = co_await PinDescriptor();
    if (status == Status::kSuccess) transfer_.emplace(owner_.transfers_, file, nullptr);
    co_return status;
  }

  // Returns the file's size, while no other handle can change the `length` bytes that follow it.
  Task<Result<std::uint64_t>> ReserveEnd(std::uint64_t length) {
    auto size = co_await QuerySize();
    for (bool has_raced = false; size; has_raced = true) {
      // A write that completes between two queries makes the append's own range the wrong one.
      // Reserving all that follows stops every extending write, so the second size is final. But
      // that is refused if a lock lies beyond the append, and waits if a silent node may have one.
      Status status = Status::kFileLockConflict;
      if (has_raced) status = co_await Reserve({MakeUnboundedRange(*size), RangeMode::kWrite});
      const bool is_rest_reserved = status == Status::kSuccess;
      if (status == Status::kFileLockConflict)
        status = co_await Reserve({{*size, length}, RangeMode::kWrite});
      if (status != Status::kSuccess && status != Status::kFileLockConflict) co_return Fail(status);
      const std::uint64_t start = *std::exchange(size, co_await QuerySize());
      if (!size || (is_rest_reserved ? *size < start : *size != start)) continue;
      if (status != Status::kSuccess) co_return Fail(status);
      break;
    }
    co_return size;
  }

  Task<Status> RunWriteJob(std::uint64_t offset, std::string_view data) {
    has_started_job_ = true;
    return owner_.data_jobs_.WriteData(*pin_, offset, data);
  }

  FileWriter& owner_;
  Handle& handle_;
  WriteReservation reservation_;
  DescriptorCache::Pin pin_;
  std::optional<TransferMonitor::Transfer> transfer_;
  bool has_started_job_ = false;
};

// Each change of a stream replaces all of it.
Task<Status> FileWriter::RunStreamChange(Handle& handle, Task<Status> change) {
  co_return co_await DataChange(*this, handle).Run(MakeUnboundedRange(0), std::move(change));
}

Task<Status> FileWriter::ChangeSize(Handle& handle, std::uint64_t size, bool can_extend) {
  if (!CanWrite(handle)) co_return Status::kAccessDenied;
  if (handle.stream) {
    co_return co_await RunStreamChange(handle, streams_.SetStreamSize(handle, size, can_extend));
  }
  if (IsAppendOnly(handle)) co_return Status::kAccessDenied;
  if (handle.is_directory || size > kMaxFileSize) co_return Status::kInvalidParameter;
  DataChange change(*this, handle);
  co_return co_await change.Run(MakeUnboundedRange(size), change.Resize(size, can_extend));
}

Task<Status> FileWriter::Write(Handle& handle, std::uint64_t offset, std::string_view data) {
  if (!CanWrite(handle)) co_return Status::kAccessDenied;
  if (handle.stream) {
    co_return co_await RunStreamChange(handle, streams_.WriteStreamData(handle, offset, data));
  }
  if (handle.is_directory) co_return Status::kInvalidDeviceRequest;
  const ByteRange range{offset, data.size()};
  const bool is_append = IsAppendOnly(handle) && offset == kEndOfFileOffset;
  if (!is_append && (!range.IsValid() || (data.empty() && offset > kMaxOffset)))
    co_return Status::kInvalidParameter;
  if (data.empty()) co_return handle.sync_status;
  profiler_.CountRequest(&FileActivity::io_count, handle);
  DataChange change(*this, handle);
  if (!IsAppendOnly(handle)) co_return co_await change.Run(range, change.Write(offset, data));
  // These depend on the size, so they run in order of arrival: a client sends a large one in parts.
  co_return co_await change.Run(
      MakeUnboundedRange(0), is_append ? change.Append(data) : change.WriteBeyondEnd(offset, data));
}

Task<Status> FileWriter::ZeroRange(Handle& handle, ByteRange range) {
  if (IsAppendOnly(handle)) co_return Status::kAccessDenied;
  if (!CanWrite(handle)) co_return Status::kAccessDenied;
  if (handle.stream) {
    co_return co_await RunStreamChange(handle, streams_.ZeroStreamRange(handle, range));
  }
  if (handle.is_directory) co_return Status::kInvalidParameter;
  profiler_.CountRequest(&FileActivity::io_count, handle);
  DataChange change(*this, handle);
  co_return co_await change.Run(range, change.Zero(range));
}

Task<Status> FileWriter::SetSize(Handle& handle, std::uint64_t size) {
  return ChangeSize(handle, size, /*can_extend=*/true);
}

Task<Status> FileWriter::SetAllocationSize(Handle& handle, std::uint64_t size) {
  return ChangeSize(handle, size, /*can_extend=*/false);
}

}  // namespace godwit::files
