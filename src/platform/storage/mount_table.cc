#include "platform/storage/mount_table.h"

#include <algorithm>
#include <fstream>
#include <sstream>

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>

#include "base/ids.h"

namespace godwit::platform {
namespace {

constexpr std::string_view kLocalTypes[] = {"bcachefs", "btrfs", "ext2",  "ext3", "ext4", "f2fs",
                                            "overlay",  "ramfs", "tmpfs", "xfs",  "zfs"};

}  // namespace

SystemResult<MountInfo> ReadMountInfo(Descriptor file) {
  struct statx status{};
  if (statx(ToInteger(file), "", AT_EMPTY_PATH | AT_STATX_DONT_SYNC, STATX_MNT_ID, &status) != 0) {
    return Fail(static_cast<std::errc>(errno));
  }
  std::ifstream table("/proc/self/mountinfo");
  if (!table) return Fail(static_cast<std::errc>(errno));
  // A line is "ID ... - TYPE SOURCE OPTIONS", with spaces inside a field escaped.
  const std::string prefix = fmt::format("{} ", status.stx_mnt_id);
  for (std::string line; std::getline(table, line);) {
    if (!line.starts_with(prefix)) continue;
    MountInfo mount{.options = line.substr(line.rfind(' ') + 1)};
    std::istringstream(line.substr(line.find(" - ") + 3)) >> mount.type;
    mount.is_local = std::ranges::find(kLocalTypes, mount.type) != std::end(kLocalTypes);
    return mount;
  }
  return Fail(std::errc::no_such_device);
}

}  // namespace godwit::platform
