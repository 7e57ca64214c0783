#include "platform/storage/gluster_syncs.h"

#include <algorithm>

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include "platform/runtime/unique_descriptor.h"
#include "platform/storage/mount_table.h"

namespace godwit::platform {

SystemResult<> CommitGlusterJournal(std::uint64_t mount_id) {
  const auto mounts = ReadMountTable();
  if (!mounts) return Fail(mounts.error());
  const auto mount = std::ranges::find(*mounts, mount_id, &MountEntry::id);
  if (mount == mounts->end()) return Fail(std::errc::no_such_device);
  const std::string path = mount->path + "/.godwit:sync";
  const UniqueDescriptor file(
      open(path.c_str(), O_WRONLY | O_CREAT | O_NOFOLLOW | O_NONBLOCK | O_CLOEXEC, 0600));
  if (!file.IsOpen() || futimens(*file, nullptr) != 0 || fsync(*file) != 0)
    return Fail(static_cast<std::errc>(errno == ENOENT ? ESTALE : errno));
  return {};
}

}  // namespace godwit::platform
