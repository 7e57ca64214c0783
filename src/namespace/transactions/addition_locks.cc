#include "namespace/transactions/addition_locks.h"

#include <fmt/format.h>
#include <xxhash.h>

namespace godwit::files {
namespace {

using locking::RangeMode;

// Each addition locks one byte of the record. A creation's depends on the permissions.
constexpr std::uint64_t kNewNameOffset = 0;
constexpr std::uint64_t kUnhashedOffset = 1;  // For a descriptor that has no encoding.
constexpr std::uint64_t kEndOffset = std::uint64_t{1} << 62;

records::RecordKey GetAdditionLockKey(records::RecordKey directory) {
  const locking::NameHash hash{HashName("/additions")};  // No entry has this name.
  return records::MakeNameKey(directory.file_system_id, directory.inode, hash);
}

// The result is above kUnhashedOffset, and below kEndOffset - 1.
std::optional<std::uint64_t> HashPermissions(const FilePermissions& permissions) {
  if (!CanEncode(*permissions.descriptor)) return std::nullopt;
  const access::PosixPermissions& posix = permissions.posix;
  const std::string bytes =
      EncodeDescriptor(*permissions.descriptor, access::DescriptorParts::kAll,
                       fmt::format("{} {} {} {} {}", posix.uid, posix.gid, posix.special_bits,
                                   EncodePosixAcl(posix.acl),
                                   posix.default_acl ? EncodePosixAcl(*posix.default_acl) : ""));
  return kUnhashedOffset + 1 + XXH3_64bits(bytes.data(), bytes.size()) % (kEndOffset / 2);
}

}  // namespace

Task<records::ScopedLock> LockForNewName(records::LockService& locks, const Directory& directory) {
  return locks.LockName(GetAdditionLockKey(directory.GetKey()), RangeMode::kShared,
                        {kNewNameOffset, 1});
}

Task<records::ScopedLock> LockForNewFile(records::LockService& locks, const Directory& directory) {
  const auto offset = HashPermissions(directory.permissions.value());
  return locks.LockName(GetAdditionLockKey(directory.GetKey()), RangeMode::kShared,
                        {offset.value_or(kUnhashedOffset), 1});
}

Task<records::ScopedLock> ExcludeAdditions(records::LockService& locks,
                                           records::RecordKey directory) {
  return locks.LockName(GetAdditionLockKey(directory), RangeMode::kExclusive, {0, kEndOffset});
}

Task<Status> WaitForSilentCreators(records::LockService& locks, records::RecordKey directory) {
  if (!locks.HasAbsentNode()) co_return Status::kSuccess;
  const auto lock = co_await locks.TryLockName(GetAdditionLockKey(directory),
                                               {kUnhashedOffset, kEndOffset - kUnhashedOffset});
  co_return !lock && lock.error() == Status::kWithdrawn ? Status::kWithdrawn : Status::kSuccess;
}

Task<> WaitForOutdatedCreations(records::LockService& locks, records::RecordKey directory,
                                const FilePermissions* permissions) {
  const auto lock_offsets = [&](std::uint64_t begin, std::uint64_t end) {
    return locks.LockName(GetAdditionLockKey(directory), RangeMode::kExclusive,
                          {begin, end - begin});
  };
  const auto offset = permissions ? HashPermissions(*permissions) : std::nullopt;
  std::ignore = co_await lock_offsets(kUnhashedOffset, offset.value_or(kEndOffset));
  if (offset) std::ignore = co_await lock_offsets(*offset + 1, kEndOffset);
}

}  // namespace godwit::files
