#include "platform/storage/mount_table.h"

#include <algorithm>
#include <fstream>
#include <sstream>

#include <absl/strings/escaping.h>
#include <sys/sysmacros.h>

namespace godwit::platform {
namespace {

constexpr std::string_view kLocalTypes[] = {"bcachefs", "btrfs", "ext2",  "ext3", "ext4", "f2fs",
                                            "overlay",  "ramfs", "tmpfs", "xfs",  "zfs"};

// The table has a backslash and three octal digits for a backslash or white space.
std::string UnescapePath(const std::string& field) {
  std::string path;
  return absl::CUnescape(field, &path) ? path : field;
}

}  // namespace

SystemResult<std::vector<MountEntry>> ReadMountTable() {
  std::ifstream table("/proc/self/mountinfo");
  if (!table) return Fail(static_cast<std::errc>(errno));
  std::vector<MountEntry> mounts;
  // A line is "ID PARENT_ID MAJOR:MINOR ROOT PATH ... - TYPE SOURCE OPTIONS".
  for (std::string line; std::getline(table, line);) {
    MountEntry& mount = mounts.emplace_back();
    unsigned major_number = 0;
    unsigned minor_number = 0;
    char separator = 0;
    std::string root;
    std::string path;
    std::istringstream(line) >> mount.id >> mount.parent_id >> major_number >> separator >>
        minor_number >> root >> path;
    mount.device = makedev(major_number, minor_number);
    if (root != "/") mount.root = UnescapePath(root);
    if (path != "/") mount.path = UnescapePath(path);
    MountInfo& info = mount.info;
    info.options = line.substr(line.rfind(' ') + 1);
    std::istringstream(line.substr(line.find(" - ") + 3)) >> info.type;
    info.is_local = std::ranges::find(kLocalTypes, info.type) != std::end(kLocalTypes);
  }
  return mounts;
}

SystemResult<MountInfo> ReadMountInfo(std::uint64_t mount_id) {
  const auto mounts = ReadMountTable();
  if (!mounts) return Fail(mounts.error());
  const auto mount = std::ranges::find(*mounts, mount_id, &MountEntry::id);
  if (mount == mounts->end()) return Fail(std::errc::no_such_device);
  return mount->info;
}

}  // namespace godwit::platform
