#include "platform/storage/space_usage.h"

#include <algorithm>
#include <array>
#include <charconv>

#include <linux/capability.h>
#include <sys/quota.h>
#include <sys/statvfs.h>
#include <sys/syscall.h>
#include <sys/xattr.h>
#include <unistd.h>

#include "base/ids.h"

namespace godwit::platform {
namespace {

// A `limit` of zero means none.
void ApplyLimit(std::uint64_t limit, std::uint64_t used_bytes, SpaceUsage& usage) {
  if (limit == 0) return;
  usage.total_bytes = std::min(usage.total_bytes, limit);
  usage.available_bytes = std::min(usage.available_bytes, limit - std::min(limit, used_bytes));
}

// The call fails where quotas are off or unsupported, and `usage` then stands.
void ApplyQuota(Descriptor file, int type, std::uint32_t id, SpaceUsage& usage) {
  dqblk quota{};
  if (syscall(SYS_quotactl_fd, file, QCMD(unsigned{Q_GETQUOTA}, type), id, &quota) != 0) return;
  for (const std::uint64_t block_limit : {quota.dqb_bsoftlimit, quota.dqb_bhardlimit}) {
    ApplyLimit(block_limit * QIF_DQBLKSIZE, quota.dqb_curspace, usage);
  }
}

// Returns zero if `file` lacks the attribute.
std::uint64_t ReadDecimalAttribute(Descriptor file, const char* key) {
  std::array<char, 20> digits{};
  const ssize_t size = fgetxattr(ToInteger(file), key, digits.data(), digits.size());
  std::uint64_t value = 0;
  std::from_chars(digits.data(), digits.data() + std::max<ssize_t>(size, 0), value);
  return value;
}

// CephFS's statvfs includes only the quota of the mount's root.
void ApplyCephQuota(Descriptor directory, SpaceUsage& usage) {
  if (const std::uint64_t limit = ReadDecimalAttribute(directory, "ceph.quota.max_bytes")) {
    ApplyLimit(limit, ReadDecimalAttribute(directory, "ceph.dir.rbytes"), usage);
  }
}

}  // namespace

SystemResult<SpaceUsage> ReadSpaceUsage(Descriptor file, std::uint32_t uid, std::uint32_t gid) {
  struct statvfs status{};
  if (fstatvfs(ToInteger(file), &status) != 0) return Fail(static_cast<std::errc>(errno));
  SpaceUsage usage{.total_bytes = status.f_blocks * status.f_frsize,
                   .available_bytes = status.f_bavail * status.f_frsize};
  ApplyQuota(file, USRQUOTA, uid, usage);
  ApplyQuota(file, GRPQUOTA, gid, usage);
  ApplyCephQuota(file, usage);
  return usage;
}

SystemResult<> DropQuotaExemption() {
  __user_cap_header_struct header{.version = _LINUX_CAPABILITY_VERSION_3};
  std::array<__user_cap_data_struct, _LINUX_CAPABILITY_U32S_3> sets{};
  if (syscall(SYS_capget, &header, sets.data()) == 0) {
    sets[CAP_TO_INDEX(CAP_SYS_RESOURCE)].effective &= ~CAP_TO_MASK(CAP_SYS_RESOURCE);
    if (syscall(SYS_capset, &header, sets.data()) == 0) return {};
  }
  return Fail(static_cast<std::errc>(errno));
}

}  // namespace godwit::platform
