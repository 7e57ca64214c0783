// FileService::Read, Write, Flush, SetSize and SetAllocationSize.

#include <limits>

#include "effects/interruption.h"
#include "files/context.h"
#include "files/io/durability.h"
#include "files/io/end_of_file.h"
#include "files/io/replaced_files.h"
#include "files/io/sparse_files.h"
#include "files/streams/streams.h"
#include "volumes/mount_session.h"

namespace godwit::files {
namespace {

using locking::Access;
using locking::RangeMode;
using Change = AbandonedChanges::Change;

constexpr std::uint64_t kMaxOffset = std::numeric_limits<std::int64_t>::max();
constexpr std::uint64_t kMaxFileSize = 0xFFF'FFFF'0000;  // That of NTFS: 16 TiB less 64 KiB.
constexpr std::uint64_t kMaxShortTransferSize = 64 << 10;

// What a job needs in order to access a file's data. It is created on the event loop.
struct DataAccess {
  DataAccess(const CachedDescriptor& entry, bool is_write)
      : file(*entry.descriptor),
        tree(*entry.handle.tree),
        is_local(tree.root->mount.info.is_local),
        needs_user(entry.has_set_id_bit || (is_write && HasRootReserve(tree.root->mount.info))),
        is_cache_valid(is_local || entry.cache_use == CacheUse::kActive) {}

  void SelectCredentials(FileSystem& file_system) const {
    if (needs_user) file_system.SetCredentials(tree.options.credentials);
  }

  Descriptor file;
  const Tree& tree;
  bool is_local;
  bool needs_user;
  bool is_cache_valid;
};

JobLength GetJobLength(std::size_t size) {
  return size <= kMaxShortTransferSize ? JobLength::kShort : JobLength::kLong;
}

Task<SystemResult<std::size_t>> ReadData(Context& context, CachedDescriptor& entry,
                                         std::uint64_t offset, std::span<char> buffer) {
  const DataAccess access(entry, false);
  const Coherence coherence = access.is_cache_valid ? Coherence::kSkipped : Coherence::kEnforced;
  return context.storage.Run(GetJobKey(entry.handle), GetJobLength(buffer.size()),
                             [=](FileSystem& file_system) {
                               access.SelectCredentials(file_system);
                               return file_system.ReadFile(access.file, offset, buffer, coherence);
                             });
}

bool NeedsTimeCleared(const Handle& handle) {
  return IsCephfs(handle.tree->root->mount.info) && !handle.fixed_modification_time;
}

// Precedes a write or a change of size.
Task<SystemResult<>> ClearModificationTime(Context& context, CachedDescriptor& entry) {
  const MountInfo& mount = entry.handle.tree->root->mount.info;
  const SystemResult<bool> is_cleared = co_await context.storage.Run(
      GetJobKey(entry.handle), JobLength::kShort, [&](FileSystem& file_system) {
        return ClearExplicitTime(file_system, mount, *entry.descriptor);
      });
  if (is_cleared != false) context.modifications.RecordAttributeChange(entry.handle);
  co_return is_cleared.map([](bool) {});
}

// Follows a write or a change of size. A job that finds another time afterwards has raced with
// SetAttributes, whose time it may have overwritten.
Task<SystemResult<>> RestoreModificationTime(Context& context, CachedDescriptor& entry) {
  std::optional<FileTime> restored_time;
  const auto& fixed_time = entry.handle.fixed_modification_time;
  const MountInfo& mount = entry.handle.tree->root->mount.info;
  while (fixed_time && restored_time != *fixed_time) {
    restored_time = *fixed_time;
    bool has_written_attribute = false;
    const auto result = co_await context.storage.Run(
        GetJobKey(entry.handle), JobLength::kShort, [&](FileSystem& file_system) {
          return SetTrackedArchiveAttribute(file_system, *entry.descriptor)
              .and_then([&](bool has_written) {
                has_written_attribute = has_written;
                return SetExplicitTimes(file_system, mount, *entry.descriptor, std::nullopt,
                                        restored_time);
              })
              .map([&](bool has_written) { has_written_attribute |= has_written; });
        });
    if (has_written_attribute) context.modifications.RecordAttributeChange(entry.handle);
    if (!result) co_return result;
  }
  co_return {};
}

// If the volume was full or read-only when it was probed, a transfer's `error` is the first sign
// that it rejects unaligned direct transfers. Returns true if the descriptor is now buffered.
Task<bool> TryDisableDirectIo(Context& context, CachedDescriptor& entry, std::errc error) {
  Handle& handle = entry.handle;
  const ShareRoot& root = *handle.tree->root;
  if (error != std::errc::invalid_argument || root.mount.info.is_local ||
      (root.mount.is_probed && root.io_mode == IoMode::kDirect) ||
      co_await context.descriptors.SyncWrites(handle) != Status::kSuccess) {
    co_return false;
  }
  const DataAccess access(entry, false);
  const OpenMode mode = GetOpenMode(GetAccessClasses(handle.access));
  co_return co_await context.storage.Run(GetJobKey(handle), [&](FileSystem& file_system) {
    access.SelectCredentials(file_system);
    return file_system.ReopenFile(access.file, mode, IoMode::kBuffered).has_value();
  });
}

// A write has failed with `error`. Returns that error if it was the report of earlier writes' loss.
Task<SystemResult<>> VerifyUnsyncedWrites(Context& context, CachedDescriptor& entry,
                                          std::errc error) {
  const std::unique_ptr<WriteChecksums> writes = std::move(entry.unsynced_writes);
  if (!writes || writes->IsEmpty()) co_return {};
  const Descriptor file = *entry.descriptor;
  const IoMode io_mode = entry.handle.tree->root->io_mode;
  const SystemResult<bool> is_intact =
      co_await context.storage.Run(GetJobKey(entry.handle), [&](FileSystem& file_system) {
        return file_system.SyncFile(file)
            .and_then([&] { return file_system.DiscardCachedData(file); })
            .and_then([&] { return file_system.OpenFile(file, "", OpenMode::kRead, io_mode); })
            .and_then([&](Descriptor reader) {
              return writes->CompareData(file_system, *ScopedDescriptor(file_system, reader));
            });
      });
  if (is_intact != true) co_return Fail(error);
  co_return {};
}

// On network storage, publishes the write. The client can repeat a write that fails, but not the
// earlier ones that its error may concern, so their loss fails the handle.
template <typename Write>
Task<SystemResult<>> WriteAndPublish(Context& context, CachedDescriptor& entry,
                                     locking::ByteRange range, std::string_view data, Write write) {
  co_await context.descriptors.BeginWrite(entry);
  const records::ScopedLock call = context.lost_writes.TrackCall(entry.file);
  const DataAccess access(entry, true);
  const bool needs_checksum = !data.empty() && !HasAny(entry.handle.share, Access::kWrite);
  if (entry.unsynced_writes)
    entry.unsynced_writes->RemoveWrites(range.offset, range.offset + range.length);
  const std::uint64_t earlier_write_count = entry.write_count;
  std::size_t checksum = 0;
  SystemResult<> published;
  SystemResult<> result = co_await context.storage.Run(
      GetJobKey(entry.handle), GetJobLength(range.length), [&](FileSystem& file_system) {
        if (needs_checksum) checksum = WriteChecksums::ComputeChecksum(data);
        access.SelectCredentials(file_system);
        const SystemResult<> written = write(file_system, access.file);
        published = file_system.PublishWrites(access.file);
        return written;
      });

  // Publishing reports any unsynced write. NFS also fails a buffered write for one that it overlaps
  // in time.
  const bool is_buffered = access.tree.root->io_mode == IoMode::kBuffered;
  if (!published || (!result && is_buffered))
    entry.concurrent_write_error = published ? result.error() : published.error();
  SystemResult<> earlier_writes;
  if (!published && entry.IsDirty()) {
    earlier_writes = published;
  } else if (!result && is_buffered && entry.write_count != earlier_write_count) {
    earlier_writes = result;
  } else if (!result && result.error() != std::errc::invalid_argument) {
    earlier_writes = co_await VerifyUnsyncedWrites(context, entry, result.error());
  }
  if (!earlier_writes) {
    co_await context.lost_writes.ReportLoss(entry.handle, earlier_writes.error());
  } else if (!published) {
    co_await context.lost_writes.ReportLoss(entry.file, published.error());
  }

  if (result && entry.concurrent_write_error) result = Fail(*entry.concurrent_write_error);
  if (result) context.descriptors.MarkWritten(entry);
  if (result && needs_checksum) {
    if (!entry.unsynced_writes) entry.unsynced_writes = std::make_unique<WriteChecksums>();
    entry.unsynced_writes->AddWrite(range.offset, range.length, checksum);
  }
  context.descriptors.EndWrite(entry);
  co_return result;
}

// Runs `write(file_system, descriptor)`, which changes `range`, in a job. `data` is what it writes,
// or empty. Returns the range's length.
template <typename Write>
Task<SystemResult<std::size_t>> WriteClaimedData(Context& context, CachedDescriptor& entry,
                                                 locking::ByteRange range, std::string_view data,
                                                 Write write) {
  if (NeedsTimeCleared(entry.handle)) {
    if (const auto cleared = co_await ClearModificationTime(context, entry); !cleared)
      co_return Fail(cleared.error());
  }
  if (context.abandoned_changes.HasTimedOut(entry.handle))
    co_return Fail(std::errc::operation_canceled);
  const Change job(context.abandoned_changes, entry.handle, Change::Phase::kStorageJob);
  const DataAccess access(entry, true);
  SystemResult<> written;
  if (access.is_local) {
    written = co_await context.storage.Run(GetJobKey(entry.handle), GetJobLength(range.length),
                                           [&](FileSystem& file_system) {
                                             access.SelectCredentials(file_system);
                                             return write(file_system, access.file);
                                           });
    if (written) context.descriptors.MarkWritten(entry);
  } else {
    written = co_await WriteAndPublish(context, entry, range, data, write);
  }
  entry.handle.is_modified = true;  // A write that has failed may have been applied in part.
  SystemResult<> restored;
  if (entry.handle.fixed_modification_time)
    restored = co_await RestoreModificationTime(context, entry);
  co_return written.and_then([&] { return restored; }).map([&] {
    return std::size_t{range.length};
  });
}

Task<SystemResult<std::size_t>> WriteData(Context& context, CachedDescriptor& entry,
                                          std::uint64_t offset, std::string_view data) {
  const auto write = [offset, data](FileSystem& file_system, Descriptor file) {
    return file_system.WriteFile(file, offset, data, Coherence::kSkipped);
  };
  return context.modifications.RunModification(
      entry.handle, Modification::kData,
      WriteClaimedData(context, entry, {offset, data.size()}, data, write));
}

Task<SystemResult<>> TruncateData(Context& context, CachedDescriptor& entry, std::uint64_t size) {
  if (NeedsTimeCleared(entry.handle)) {
    if (const auto cleared = co_await ClearModificationTime(context, entry); !cleared)
      co_return cleared;
  }
  if (context.abandoned_changes.HasTimedOut(entry.handle))
    co_return Fail(std::errc::operation_canceled);
  const Change job(context.abandoned_changes, entry.handle, Change::Phase::kStorageJob);
  const DataAccess access(entry, true);
  bool is_applied = false;  // A truncation can fail after its effect.
  const SystemResult<> truncated =
      co_await context.storage.Run(GetJobKey(entry.handle), [&](FileSystem& file_system) {
        access.SelectCredentials(file_system);
        const SystemResult<> result = file_system.TruncateFile(access.file, size);
        is_applied =
            result || file_system.GetMetadata(access.file).map(&FileMetadata::size) == size;
        return result;
      });
  entry.handle.is_modified = true;
  if (entry.unsynced_writes) entry.unsynced_writes->RemoveWrites(size, kMaxOffset);
  if (is_applied) context.descriptors.MarkWritten(entry);
  if (!truncated) co_return truncated;
  co_return co_await RestoreModificationTime(context, entry);
}

// Awaits `transfer(entry)`, which returns a byte count, while no conflicting lock can be granted on
// the range of `reservation`.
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
  if (handle.is_unlocking && !co_await context.handles.WaitForUnlock(handle))
    co_return Fail(Status::kWithdrawn);
  const HandleTable::Call io(context.handles, handle, HandleTable::Call::Kind::kIo);
  std::optional<Change> change;
  if (is_write) {
    const Status status = co_await context.abandoned_changes.BeginRequest(handle, change);
    if (status != Status::kSuccess) co_return Fail(status);
  }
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
    const TransferMonitor::Transfer monitored(context.transfers, file,
                                              is_first_attempt && !is_write ? &*reserved : nullptr);
    if ((*pin)->cache_use != CacheUse::kForbidden)
      co_await context.descriptors.PrepareTransfer(**pin, range.length);
    SystemResult<std::size_t> byte_count = co_await transfer(**pin);
    if (!byte_count && co_await TryDisableDirectIo(context, **pin, byte_count.error()))
      byte_count = co_await transfer(**pin);
    if (monitored.IsReservationRevoked()) continue;
    if (!byte_count) co_return Fail(ToStatus(byte_count));
    if (*byte_count == 0) co_return Fail(Status::kEndOfFile);
    co_return *byte_count;
  }
}

Task<Result<std::size_t>> WriteRange(Context& context, Handle& handle, std::uint64_t offset,
                                     std::string_view data) {
  return TransferData(context, handle, {{offset, data.size()}, RangeMode::kWrite},
                      [&context, offset, data](CachedDescriptor& entry) {
                        return WriteData(context, entry, offset, data);
                      });
}

Task<Result<std::uint64_t>> ReadSize(Context& context, const CachedDescriptor& entry) {
  const auto metadata = co_await context.storage.Run(
      GetJobKey(entry.handle), JobLength::kShort,
      [&](FileSystem& file_system) { return file_system.GetMetadata(*entry.descriptor); });
  if (!metadata) co_return Fail(ToStatus(metadata));
  co_return metadata->size;
}

struct ReservedEnd {
  std::uint64_t offset = 0;
  records::ScopedLock reservation;
};

// Returns the file's size, while no other handle can write the `length` bytes that follow it.
// Requires: the caller holds LockEndOfFile, so the size can only grow.
Task<Result<ReservedEnd>> ReserveEnd(Context& context, const CachedDescriptor& entry,
                                     std::uint64_t length) {
  records::HandleClaim& claim = *entry.handle.claim;
  auto size = co_await ReadSize(context, entry);
  for (bool has_raced = false; size; has_raced = true) {
    // A write that completes between the two ReadSize calls makes the append's own range the wrong
    // one. Reserving all that follows stops every extending write, so the second size is final. But
    // that is refused if a lock lies beyond the append, and waits if a silent node may have one.
    Result<records::ScopedLock> reserved = Fail(Status::kFileLockConflict);
    if (has_raced) {
      reserved = co_await context.locks.ReserveRange(
          claim, {{*size, kMaxOffset - *size}, RangeMode::kAppend});
    }
    const bool is_rest_reserved = reserved.has_value();
    if (!is_rest_reserved) {
      reserved = co_await context.locks.ReserveRange(claim, {{*size, length}, RangeMode::kAppend});
    }
    if (!reserved && reserved.error() == Status::kWithdrawn) co_return Fail(reserved.error());
    const auto previous_size = std::exchange(size, co_await ReadSize(context, entry));
    if (!size || (!is_rest_reserved && size != previous_size)) continue;
    if (!reserved) co_return Fail(reserved.error());
    co_return ReservedEnd{*size, *std::move(reserved)};
  }
  co_return Fail(size.error());
}

// O_APPEND is not atomic between the hosts of an NFS mount.
Task<Result<std::size_t>> AppendData(Context& context, Handle& handle, std::string_view data) {
  if (data.empty()) co_return 0;
  context.profiler.CountRequest(&FileActivity::io_count, handle);
  if (handle.is_unlocking && !co_await context.handles.WaitForUnlock(handle))
    co_return Fail(Status::kWithdrawn);
  const HandleTable::Call io(context.handles, handle, HandleTable::Call::Kind::kIo);
  std::optional<Change> change;
  if (const Status status = co_await context.abandoned_changes.BeginRequest(handle, change);
      status != Status::kSuccess)
    co_return Fail(status);
  // This precedes the lock: an open that waits for the lock may hold the last descriptor permit.
  const auto pin = co_await context.descriptors.AcquireDescriptor(handle);
  if (!pin) co_return Fail(pin.error());
  const records::RecordKey file = GetFileKey(handle);
  if (context.transfers.HasBlockedTransfer(file))
    co_await context.transfers.WaitForBlockedTransfers(file);
  const auto end_lock = co_await AwaitInterruptibly(LockEndOfFile(context.locks, file));
  if (!end_lock) co_return Fail(end_lock.error());
  const auto end = co_await ReserveEnd(context, **pin, data.size());
  if (!end) co_return Fail(end.error());
  if (end->offset + data.size() > kMaxFileSize) co_return Fail(Status::kInvalidParameter);
  const TransferMonitor::Transfer monitored(context.transfers, file, nullptr);
  SystemResult<std::size_t> byte_count = co_await WriteData(context, **pin, end->offset, data);
  if (!byte_count && co_await TryDisableDirectIo(context, **pin, byte_count.error()))
    byte_count = co_await WriteData(context, **pin, end->offset, data);
  if (!byte_count) co_return Fail(ToStatus(byte_count));
  co_return *byte_count;
}

// A handle without write access is refused for that cause.
Task<Status> CheckWriterHasName(Context& context, Handle& handle) {
  if (!HasAny(GetAccessClasses(GetDataAccess(handle)), Access::kWrite)) co_return Status::kSuccess;
  co_return co_await CheckFileIsNamed(context, handle);
}

// Without `can_extend`, a file that is not longer than `size` remains as it is.
Task<Status> ChangeSize(Context& context, Handle& handle, std::uint64_t size, bool can_extend) {
  if (const Status status = co_await CheckWriterHasName(context, handle);
      status != Status::kSuccess)
    co_return status;
  if (handle.stream) co_return co_await SetStreamSize(context, handle, size, can_extend);
  if (!HasAny(handle.access, AccessMask::kWriteData)) co_return Status::kAccessDenied;
  if (handle.is_directory || size > kMaxFileSize) co_return Status::kInvalidParameter;
  if (handle.sync_status != Status::kSuccess) co_return handle.sync_status;
  const HandleTable::Call call(context.handles, handle);
  if (handle.is_unlocking && !co_await context.handles.WaitForUnlock(handle))
    co_return Status::kWithdrawn;
  {
    // Locks do not restrict the size, but a client that changes it under a lock relies on that
    // lock.
    const HandleTable::Call io(context.handles, handle, HandleTable::Call::Kind::kIo);
    std::optional<Change> request;
    if (const Status status = co_await context.abandoned_changes.BeginRequest(handle, request);
        status != Status::kSuccess)
      co_return status;
    const auto pin = co_await context.descriptors.AcquireDescriptor(handle);
    if (!pin) co_return pin.error();
    const auto change = co_await context.locks.ReserveSizeChange(*handle.claim);
    if (!change) co_return change.error();
    Result<records::ScopedLock> end_lock;
    if (HasAny(handle.share, Access::kWrite))
      end_lock = co_await AwaitInterruptibly(LockEndOfFile(context.locks, GetFileKey(handle)));
    if (!end_lock) co_return end_lock.error();
    if (!can_extend) {
      const auto current_size = co_await ReadSize(context, **pin);
      if (!current_size) co_return current_size.error();
      if (*current_size <= size) co_return Status::kSuccess;
    }
    // Another client's write can have completed during the waits above.
    if (records::LockService::HasOutdatedWrites(*handle.claim))
      co_return Status::kUnexpectedIoError;
    const SystemResult<> truncated = co_await context.modifications.RunModification(
        handle, Modification::kData, TruncateData(context, **pin, size));
    co_await ReportModification(context, handle, kDataFilter);
    if (!truncated) co_return ToStatus(truncated);
    // A CephFS client keeps a new size in its cache, even for a direct descriptor.
    if (!handle.tree->root->mount.info.is_local && HasAny(handle.share, locking::kDataAccess)) {
      const Status status = co_await context.descriptors.SyncWrites(handle);
      if (status != Status::kSuccess) co_return status;
    }
    if (!handle.is_write_through) co_return Status::kSuccess;
  }
  co_return co_await SyncHandle(context, handle);
}

}  // namespace

Task<Result<bool>> PunchRange(Context& context, Handle& handle, locking::ByteRange range) {
  bool is_supported = true;
  const auto punch = [&](FileSystem& file_system, Descriptor file) {
    const SystemResult<> punched = file_system.PunchHole(file, range.offset, range.length);
    is_supported = punched != Fail(std::errc::operation_not_supported);
    return is_supported ? punched : SystemResult<>();
  };
  const auto byte_count = co_await TransferData(
      context, handle, {range, RangeMode::kWrite}, [&](CachedDescriptor& entry) {
        return context.modifications.RunModification(
            handle, Modification::kData, WriteClaimedData(context, entry, range, {}, punch));
      });
  co_return byte_count.map([&](std::size_t) { return is_supported; });
}

Task<Result<std::size_t>> FileService::Read(Handle& handle, std::uint64_t offset,
                                            std::span<char> buffer) {
  if (handle.stream) return ReadStreamData(*context_, handle, offset, buffer);
  return TransferData(*context_, handle, {{offset, buffer.size()}, RangeMode::kRead},
                      [this, offset, buffer](CachedDescriptor& entry) {
                        return ReadData(*context_, entry, offset, buffer);
                      });
}

Task<Status> FileService::Write(Handle& handle, std::uint64_t offset, std::string_view data) {
  if (const Status status = co_await CheckWriterHasName(*context_, handle);
      status != Status::kSuccess)
    co_return status;
  if (handle.stream) co_return co_await WriteStreamData(*context_, handle, offset, data);
  if (handle.sync_status != Status::kSuccess) co_return handle.sync_status;
  const HandleTable::Call call(context_->handles, handle);
  const bool is_append = HasAny(handle.access, AccessMask::kAppendData) &&
                         !HasAny(handle.access, AccessMask::kWriteData) && !handle.is_directory;
  const auto written = co_await (
      is_append ? context_->appends.RunInOrder(handle, AppendData(*context_, handle, data))
                : WriteRange(*context_, handle, offset, data));
  // A write that has failed in the storage may have been applied in part.
  if (written
          ? *written > 0
          : written.error() == Status::kUnexpectedIoError || written.error() == Status::kDiskFull) {
    co_await ReportModification(*context_, handle, kDataFilter);
  }
  if (!written) co_return written.error();
  if (handle.is_write_through) co_return co_await SyncHandle(*context_, handle);
  co_return Status::kSuccess;
}

Task<Status> FileService::Flush(Handle& handle) {
  if (!HasAny(GetAccessClasses(GetDataAccess(handle)), Access::kWrite))
    co_return Status::kAccessDenied;
  if (const Status status = co_await CheckFileIsNamed(*context_, handle);
      status != Status::kSuccess)
    co_return status;
  if (handle.stream) co_return co_await SyncStream(*context_, handle);
  const HandleTable::Call call(context_->handles, handle);
  // A flush also covers what other handles wrote, and the names in a directory.
  const bool had_changes = handle.has_unflushed_changes;
  handle.has_unflushed_changes = false;
  Status status = Status::kSuccess;
  if (handle.is_directory) status = co_await SyncThroughNewDescriptor(*context_, handle);
  if (status == Status::kSuccess)
    status = co_await SyncHandle(*context_, handle, /*is_forced=*/!handle.is_directory);
  // A replacement can have completed during the sync.
  if (status == Status::kSuccess) status = co_await CheckFileIsNamed(*context_, handle);
  if (status == Status::kSuccess) status = context_->lost_writes.GetStatus(GetFileKey(handle));
  if (status != Status::kSuccess && had_changes) handle.has_unflushed_changes = true;
  co_return status;
}

Task<Status> FileService::SetSize(Handle& handle, std::uint64_t size) {
  return ChangeSize(*context_, handle, size, /*can_extend=*/true);
}

Task<Status> FileService::SetAllocationSize(Handle& handle, std::uint64_t size) {
  if (!HasAny(GetDataAccess(handle), AccessMask::kWriteData)) co_return Status::kAccessDenied;
  if ((handle.is_directory && !handle.stream) || size > kMaxFileSize)
    co_return Status::kInvalidParameter;
  const HandleTable::Call call(context_->handles, handle);
  const auto info = co_await QueryInfo(handle);
  if (!info) co_return info.error();
  if (size < info->size)
    co_return co_await ChangeSize(*context_, handle, size, /*can_extend=*/false);
  // As in Windows, it ends other clients' caching even so.
  if (handle.stream) co_return Status::kSuccess;
  const auto change = co_await context_->locks.ReserveSizeChange(*handle.claim);
  co_return change ? Status::kSuccess : change.error();
}

}  // namespace godwit::files
