#include "platform/storage/linux_project_quotas.h"

#include <linux/dqblk_xfs.h>
#include <linux/fs.h>
#include <sys/ioctl.h>
#include <sys/quota.h>
#include <sys/syscall.h>
#include <unistd.h>

#include "base/ids.h"

namespace godwit::platform {
namespace {

SystemResult<> CheckCall(long result) {
  return result == 0 ? SystemResult<>() : Fail(static_cast<std::errc>(errno));
}

SystemResult<> ControlQuota(Descriptor file, unsigned command, std::uint32_t id, void* value) {
  return CheckCall(syscall(SYS_quotactl_fd, file, QCMD(command, PRJQUOTA), id, value));
}

SystemResult<fsxattr> ReadAttributes(Descriptor file) {
  fsxattr attributes{};
  return CheckCall(ioctl(ToInteger(file), FS_IOC_FSGETXATTR, &attributes)).map([&] {
    return attributes;
  });
}

class LinuxProjectQuotas final : public ProjectQuotas {
 public:
  bool IsEnforced(Descriptor file) override {
    fs_quota_stat state{};
    return ControlQuota(file, Q_XGETQSTAT, 0, &state) && (state.qs_flags & FS_QUOTA_PDQ_ENFD) != 0;
  }

  SystemResult<std::uint32_t> GetProjectId(Descriptor file) override {
    return ReadAttributes(file).map(
        [](const fsxattr& attributes) { return attributes.fsx_projid; });
  }

  SystemResult<> SetProjectId(Descriptor file, std::uint32_t id, bool is_directory) override {
    return ReadAttributes(file).and_then([&](fsxattr attributes) {
      attributes.fsx_projid = id;
      attributes.fsx_xflags &= ~FS_XFLAG_PROJINHERIT;
      if (is_directory && id != 0) attributes.fsx_xflags |= FS_XFLAG_PROJINHERIT;
      return CheckCall(ioctl(ToInteger(file), FS_IOC_FSSETXATTR, &attributes));
    });
  }

  SystemResult<std::optional<Quota>> GetQuota(Descriptor file, std::uint32_t id) override {
    dqblk quota{};
    const SystemResult<> read = ControlQuota(file, Q_GETQUOTA, id, &quota);
    // XFS has no record of an unused project, and ext4 an empty one.
    if (!read && read.error() != std::errc::no_such_file_or_directory) return Fail(read.error());
    if (quota.dqb_curinodes == 0 && quota.dqb_bhardlimit == 0) return std::nullopt;
    return Quota{quota.dqb_bhardlimit * QIF_DQBLKSIZE, quota.dqb_curspace};
  }

  SystemResult<> SetLimit(Descriptor file, std::uint32_t id, std::uint64_t limit_bytes) override {
    dqblk quota{.dqb_bhardlimit = (limit_bytes + QIF_DQBLKSIZE - 1) / QIF_DQBLKSIZE,
                .dqb_valid = QIF_BLIMITS};
    // XFS cannot sync quotas by themselves.
    return ControlQuota(file, Q_SETQUOTA, id, &quota).and_then([&] {
      return CheckCall(syncfs(ToInteger(file)));
    });
  }
};

}  // namespace

ProjectQuotas& GetLinuxProjectQuotas() {
  static LinuxProjectQuotas quotas;
  return quotas;
}

}  // namespace godwit::platform
