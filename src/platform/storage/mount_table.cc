#include "platform/storage/mount_table.h"

#include <algorithm>
#include <fstream>
#include <sstream>

#include <fmt/format.h>

namespace godwit::platform {
namespace {

constexpr std::string_view kLocalTypes[] = {"bcachefs", "btrfs", "ext2",  "ext3", "ext4", "f2fs",
                                            "overlay",  "ramfs", "tmpfs", "xfs",  "zfs"};

}  // namespace

SystemResult<MountInfo> ReadMountInfo(std::uint64_t mount_id) {
  std::ifstream table("/proc/self/mountinfo");
  if (!table) return Fail(static_cast<std::errc>(errno));
  // A line is "ID ... - TYPE SOURCE OPTIONS", with spaces inside a field escaped.
  const std::string prefix = fmt::format("{} ", mount_id);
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
