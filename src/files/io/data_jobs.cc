#include "files/io/data_jobs.h"

#include "files/descriptors/descriptor_cache.h"
#include "files/io/lost_writes.h"
#include "files/io/modification_claims.h"
#include "volumes/mount_session.h"
#include "volumes/share_roots.h"

namespace godwit::files {
namespace {

using locking::Access;

constexpr std::uint64_t kMaxShortTransferSize = 64 << 10;

// What a job needs in order to access a file's data. It is created on the event loop.
struct DataAccess {
  DataAccess(const CachedDescriptor& entry, bool is_write)
      : file(*entry.descriptor),
        tree(*entry.handle.tree),
        is_local(tree.root->mount.info.is_local),
        needs_user(entry.has_set_id_bit || (is_write && HasRootReserve(tree.root->mount.info))) {}

  void SelectCredentials(FileSystem& file_system) const {
    if (needs_user) file_system.SetCredentials(tree.options.credentials);
  }

  Descriptor file;
  const Tree& tree;
  bool is_local;
  bool needs_user;
};

JobLength GetJobLength(std::size_t size) {
  return size <= kMaxShortTransferSize ? JobLength::kShort : JobLength::kLong;
}

bool NeedsTimeCleared(const Handle& handle) {
  return IsCephfs(handle.tree->root->mount.info) && !handle.fixed_modification_time;
}

}  // namespace

Task<SystemResult<std::size_t>> DataJobs::RunReadJob(CachedDescriptor& entry, std::uint64_t offset,
                                                     std::span<char> buffer) {
  const DataAccess access(entry, false);
  const Coherence coherence = access.is_local ? Coherence::kSkipped : Coherence::kEnforced;
  return storage_.Run(GetJobKey(entry.handle), GetJobLength(buffer.size()),
                      [=](FileSystem& file_system) {
                        access.SelectCredentials(file_system);
                        return file_system.ReadFile(access.file, offset, buffer, coherence);
                      });
}

// Precedes a write or a change of size.
Task<SystemResult<>> DataJobs::ClearModificationTime(EffectToken /*token*/,
                                                     CachedDescriptor& entry) {
  const MountInfo& mount = entry.handle.tree->root->mount.info;
  const SystemResult<bool> is_cleared = co_await storage_.Run(
      GetJobKey(entry.handle), JobLength::kShort, [&](FileSystem& file_system) {
        return ClearExplicitTime(file_system, mount, *entry.descriptor);
      });
  if (is_cleared != false) modifications_.RecordAttributeChange(entry.handle);
  co_return is_cleared.map([](bool) {});
}

// Follows a write or a change of size. A job that finds another time afterwards has raced with
// SetAttributes, whose time it may have overwritten.
Task<SystemResult<>> DataJobs::RestoreModificationTime(EffectToken /*token*/,
                                                       CachedDescriptor& entry) {
  std::optional<FileTime> restored_time;
  const auto& fixed_time = entry.handle.fixed_modification_time;
  const MountInfo& mount = entry.handle.tree->root->mount.info;
  while (fixed_time && restored_time != *fixed_time) {
    restored_time = *fixed_time;
    bool has_written_attribute = false;
    const auto result = co_await storage_.Run(
        GetJobKey(entry.handle), JobLength::kShort, [&](FileSystem& file_system) {
          return SetTrackedArchiveAttribute(file_system, *entry.descriptor)
              .and_then([&](bool has_written) {
                has_written_attribute = has_written;
                return SetExplicitTimes(file_system, mount, *entry.descriptor, std::nullopt,
                                        restored_time);
              })
              .map([&](bool has_written) { has_written_attribute |= has_written; });
        });
    if (has_written_attribute) modifications_.RecordAttributeChange(entry.handle);
    if (!result) co_return result;
  }
  co_return {};
}

// If the volume was full or read-only when it was probed, a transfer's `error` is the first sign
// that it rejects unaligned direct transfers. Returns true if the descriptor is now buffered.
Task<bool> DataJobs::TryDisableDirectIo(CachedDescriptor& entry, std::errc error) {
  Handle& handle = entry.handle;
  const ShareRoot& root = *handle.tree->root;
  if (error != std::errc::invalid_argument || root.mount.info.is_local ||
      (root.mount.is_probed && root.io_mode == IoMode::kDirect) ||
      co_await descriptors_.SyncWrites(handle) != Status::kSuccess) {
    co_return false;
  }
  const DataAccess access(entry, false);
  const OpenMode mode = GetOpenMode(GetAccessClasses(handle.access));
  co_return co_await storage_.Run(GetJobKey(handle), [&](FileSystem& file_system) {
    access.SelectCredentials(file_system);
    return file_system.ReopenFile(access.file, mode, IoMode::kBuffered).has_value();
  });
}

// A write has failed with `error`. Returns that error if it was the report of earlier writes' loss.
Task<SystemResult<>> DataJobs::VerifyUnsyncedWrites(CachedDescriptor& entry, std::errc error) {
  const std::unique_ptr<WriteChecksums> writes = std::move(entry.unsynced_writes);
  if (!writes || writes->IsEmpty()) co_return {};
  const Descriptor file = *entry.descriptor;
  const IoMode io_mode = entry.handle.tree->root->io_mode;
  const SystemResult<bool> is_intact =
      co_await storage_.Run(GetJobKey(entry.handle), [&](FileSystem& file_system) {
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
Task<SystemResult<>> DataJobs::WriteAndPublish(EffectToken /*token*/, CachedDescriptor& entry,
                                               locking::ByteRange range, std::string_view data,
                                               Write write) {
  co_await descriptors_.BeginWrite(entry);
  const records::ScopedLock call = lost_writes_.TrackCall(entry.file);
  const DataAccess access(entry, true);
  const bool is_shared = HasAny(entry.handle.share, Access::kWrite);
  const bool needs_checksum = !data.empty() && !is_shared;
  // A shared file's writer can hold a lock meanwhile. Its next sync still reports a loss.
  const bool omits_flush =
      !data.empty() && is_shared && access.tree.root->mount.HasSynchronousWrites();
  if (entry.unsynced_writes)
    entry.unsynced_writes->RemoveWrites(range.offset, range.offset + range.length);
  const std::uint64_t earlier_write_count = entry.write_count;
  std::size_t checksum = 0;
  SystemResult<> published;
  SystemResult<> result = co_await storage_.Run(
      GetJobKey(entry.handle), GetJobLength(range.length), [&](FileSystem& file_system) {
        if (needs_checksum) checksum = WriteChecksums::ComputeChecksum(data);
        access.SelectCredentials(file_system);
        const SystemResult<> written = write(file_system, access.file);
        published = written && omits_flush ? file_system.SkipPublishing(access.file)
                                           : file_system.PublishWrites(access.file);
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
    earlier_writes = co_await VerifyUnsyncedWrites(entry, result.error());
  }
  if (!earlier_writes) {
    co_await lost_writes_.ReportLoss(entry.handle, earlier_writes.error());
  } else if (!published) {
    co_await lost_writes_.ReportLoss(entry.file, published.error());
  }

  if (result && entry.concurrent_write_error) result = Fail(*entry.concurrent_write_error);
  if (result) descriptors_.MarkWritten(entry);
  if (result && needs_checksum) {
    if (!entry.unsynced_writes) entry.unsynced_writes = std::make_unique<WriteChecksums>();
    entry.unsynced_writes->AddWrite(range.offset, range.length, checksum);
  }
  descriptors_.EndWrite(entry);
  co_return result;
}

// Runs `write(file_system, descriptor)`, which changes `range`, in a job. `data` is what it writes,
// or empty.
template <typename Write>
Task<SystemResult<>> DataJobs::RunWriteJob(EffectToken token, CachedDescriptor& entry,
                                           locking::ByteRange range, std::string_view data,
                                           Write write) {
  if (NeedsTimeCleared(entry.handle)) {
    if (const auto cleared = co_await ClearModificationTime(token, entry); !cleared)
      co_return cleared;
  }
  const DataAccess access(entry, true);
  SystemResult<> written;
  if (access.is_local) {
    written = co_await storage_.Run(GetJobKey(entry.handle), GetJobLength(range.length),
                                    [&](FileSystem& file_system) {
                                      access.SelectCredentials(file_system);
                                      return write(file_system, access.file);
                                    });
    if (written) descriptors_.MarkWritten(entry);
  } else {
    written = co_await WriteAndPublish(token, entry, range, data, write);
  }
  entry.handle.is_modified = true;  // A write that has failed may have been applied in part.
  SystemResult<> restored;
  if (entry.handle.fixed_modification_time)
    restored = co_await RestoreModificationTime(token, entry);
  co_return written ? restored : written;
}

Task<SystemResult<>> DataJobs::RunTruncationJob(EffectToken token, CachedDescriptor& entry,
                                                std::uint64_t size) {
  if (NeedsTimeCleared(entry.handle)) {
    if (const auto cleared = co_await ClearModificationTime(token, entry); !cleared)
      co_return cleared;
  }
  const DataAccess access(entry, true);
  bool is_applied = false;  // A truncation can fail after its effect.
  const SystemResult<> truncated =
      co_await storage_.Run(GetJobKey(entry.handle), [&](FileSystem& file_system) {
        access.SelectCredentials(file_system);
        const SystemResult<> result = file_system.TruncateFile(access.file, size);
        is_applied =
            result || file_system.GetMetadata(access.file).map(&FileMetadata::size) == size;
        return result;
      });
  entry.handle.is_modified = true;
  if (entry.unsynced_writes) entry.unsynced_writes->RemoveWrites(size, kMaxOffset);
  if (is_applied) descriptors_.MarkWritten(entry);
  if (!truncated) co_return truncated;
  co_return co_await RestoreModificationTime(token, entry);
}

// See RunWriteJob.
template <typename Write>
Task<Status> DataJobs::ChangeRange(CachedDescriptor& entry, locking::ByteRange range,
                                   std::string_view data, Write write) {
  const auto change = [&](EffectToken token) -> Task<Status> {
    SystemResult<> result = co_await RunWriteJob(token, entry, range, data, write);
    if (!result && co_await TryDisableDirectIo(entry, result.error()))
      result = co_await RunWriteJob(token, entry, range, data, write);
    co_return ToStatus(result);
  };
  co_return co_await modifications_.RunChange(entry.handle, Modification::kWrite, change);
}

Task<Result<std::uint64_t>> DataJobs::ReadSize(const CachedDescriptor& entry) {
  const auto metadata = co_await storage_.Run(
      GetJobKey(entry.handle), JobLength::kShort,
      [&](FileSystem& file_system) { return file_system.GetMetadata(*entry.descriptor); });
  if (!metadata) co_return Fail(ToStatus(metadata));
  co_return metadata->size;
}

Task<Result<std::size_t>> DataJobs::ReadData(CachedDescriptor& entry, std::uint64_t offset,
                                             std::span<char> buffer) {
  SystemResult<std::size_t> byte_count = co_await RunReadJob(entry, offset, buffer);
  if (!byte_count && co_await TryDisableDirectIo(entry, byte_count.error()))
    byte_count = co_await RunReadJob(entry, offset, buffer);
  if (!byte_count) co_return Fail(ToStatus(byte_count));
  co_return *byte_count;
}

Task<Status> DataJobs::WriteData(CachedDescriptor& entry, std::uint64_t offset,
                                 std::string_view data) {
  const Coherence coherence = entry.handle.tree->root->mount.HasSynchronousWrites()
                                  ? Coherence::kInherent
                                  : Coherence::kSkipped;
  return ChangeRange(entry, {offset, data.size()}, data,
                     [offset, data, coherence](FileSystem& file_system, Descriptor file) {
                       return file_system.WriteFile(file, offset, data, coherence);
                     });
}

Task<Status> DataJobs::PunchHole(CachedDescriptor& entry, locking::ByteRange range) {
  // After a host's failure, CephFS recovers an unsynced size from the objects, which a hole at the
  // end shortens.
  const Handle& handle = entry.handle;
  if (IsCephfs(handle.tree->root->mount.info) && HasAny(handle.share, locking::kDataAccess)) {
    const Status status = co_await descriptors_.SyncWrites(entry.handle, /*is_forced=*/true);
    if (status != Status::kSuccess) co_return status;
  }
  bool is_supported = true;
  const auto punch = [&](FileSystem& file_system, Descriptor file) {
    const SystemResult<> punched = file_system.PunchHole(file, range.offset, range.length);
    is_supported = punched != Fail(std::errc::operation_not_supported);
    return is_supported ? punched : SystemResult<>();
  };
  const Status status = co_await ChangeRange(entry, range, {}, punch);
  co_return status == Status::kSuccess && !is_supported ? Status::kNotSupported : status;
}

Task<Status> DataJobs::UpdateChangeTime(CachedDescriptor& entry) {
  const auto set_same_time = [&entry](FileSystem& file_system) {
    // A daemon without privileges may do that only to its own files.
    std::ignore = file_system.GetMetadata(*entry.descriptor).and_then([&](const auto& metadata) {
      return file_system.SetTimes(*entry.descriptor, metadata.access_time, std::nullopt);
    });
    return Status::kSuccess;
  };
  const auto update = [this, &entry, set_same_time](EffectToken /*token*/) {
    return storage_.Run(GetJobKey(entry.handle), JobLength::kShort, set_same_time);
  };
  return modifications_.RunChange(entry.handle, Modification::kWrite, update);
}

Task<Status> DataJobs::RefreshFixedTime(CachedDescriptor& entry) {
  const auto& fixed_time = entry.handle.fixed_modification_time;
  if (!fixed_time) co_return Status::kSuccess;
  const FileTime previous_time = *fixed_time;
  const auto info = co_await storage_.Run(
      GetJobKey(entry.handle), JobLength::kShort, [&](FileSystem& file_system) {
        return ExtendedAttributes::PrefetchInfo(file_system, *entry.descriptor)
            .and_then(ReadFileInfo);
      });
  // Its client can have set another time meanwhile.
  if (info && fixed_time && *fixed_time == previous_time) *fixed_time = info->modification_time;
  co_return ToStatus(info);
}

Task<Status> DataJobs::TruncateData(CachedDescriptor& entry, std::uint64_t size) {
  const auto truncate = [this, &entry, size](EffectToken token) -> Task<Status> {
    co_return ToStatus(co_await RunTruncationJob(token, entry, size));
  };
  return modifications_.RunChange(entry.handle, Modification::kData, truncate);
}

}  // namespace godwit::files
