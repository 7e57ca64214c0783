#pragma once

#include <limits>
#include <span>

#include "base/task.h"
#include "effects/interruption.h"
#include "effects/storage.h"
#include "files/handles/handle.h"

namespace godwit::files {

class DescriptorCache;
class LostWrites;
class ModificationClaims;

inline constexpr std::uint64_t kMaxOffset = std::numeric_limits<std::int64_t>::max();

// The storage jobs on a file's data. The caller has pinned `entry` and reserved the range.
class DataJobs {
 public:
  DataJobs(Storage& storage, LostWrites& lost_writes, DescriptorCache& descriptors,
           ModificationClaims& modifications)
      : storage_(storage),
        lost_writes_(lost_writes),
        descriptors_(descriptors),
        modifications_(modifications) {}

  Task<Result<std::uint64_t>> ReadSize(const CachedDescriptor& entry);
  Task<Result<std::size_t>> ReadData(CachedDescriptor& entry, std::uint64_t offset,
                                     std::span<char> buffer);

  // These commit their request, or fail with kCancelled.
  Task<Status> WriteData(CachedDescriptor& entry, std::uint64_t offset, std::string_view data);
  // Fails with kNotSupported, and changes no data, if the storage has no holes.
  Task<Status> PunchHole(CachedDescriptor& entry, locking::ByteRange range);
  Task<Status> TruncateData(CachedDescriptor& entry, std::uint64_t size);
  Task<Status> UpdateChangeTime(CachedDescriptor& entry);

  // Makes the handle's fixed modification time the file's current one, which another handle can
  // have changed. Requires: the handle has no other change in progress.
  Task<Status> RefreshFixedTime(CachedDescriptor& entry);

 private:
  Task<SystemResult<std::size_t>> RunReadJob(CachedDescriptor& entry, std::uint64_t offset,
                                             std::span<char> buffer);
  Task<SystemResult<>> ClearModificationTime(EffectToken token, CachedDescriptor& entry);
  Task<SystemResult<>> RestoreModificationTime(EffectToken token, CachedDescriptor& entry);
  Task<bool> TryDisableDirectIo(CachedDescriptor& entry, std::errc error);
  Task<SystemResult<>> VerifyUnsyncedWrites(CachedDescriptor& entry, std::errc error);
  template <typename Write>
  Task<SystemResult<>> WriteAndPublish(EffectToken token, CachedDescriptor& entry,
                                       locking::ByteRange range, std::string_view data,
                                       Write write);
  template <typename Write>
  Task<SystemResult<>> RunWriteJob(EffectToken token, CachedDescriptor& entry,
                                   locking::ByteRange range, std::string_view data, Write write);
  Task<SystemResult<>> RunTruncationJob(EffectToken token, CachedDescriptor& entry,
                                        std::uint64_t size);
  template <typename Write>
  Task<Status> ChangeRange(CachedDescriptor& entry, locking::ByteRange range, std::string_view data,
                           Write write);

  Storage& storage_;
  LostWrites& lost_writes_;
  DescriptorCache& descriptors_;
  ModificationClaims& modifications_;
};

}  // namespace godwit::files
