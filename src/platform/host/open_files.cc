#include "platform/host/open_files.h"

#include <filesystem>
#include <map>

#include <fcntl.h>
#include <sys/stat.h>
#include <sys/sysmacros.h>
#include <unistd.h>

#include "platform/storage/linux_file_system.h"

namespace godwit::platform {

SystemResult<> SyncOpenFiles() {
  const auto file_system = CreateLinuxFileSystem(nullptr);
  std::map<dev_t, bool> is_device_local;
  std::error_code error;
  for (const auto& entry : std::filesystem::directory_iterator("/proc/self/fd", error)) {
    const int file = std::stoi(entry.path().filename());
    const int flags = fcntl(file, F_GETFL);
    // A job can have closed it since the listing, and a close sends the file's dirty pages.
    if (flags < 0 || (flags & O_PATH) != 0) continue;
    const bool is_writable = (flags & O_ACCMODE) != O_RDONLY;
    struct statx status{};
    if (statx(file, "", AT_EMPTY_PATH | AT_STATX_DONT_SYNC, STATX_TYPE, &status) != 0) {
      // FUSE refuses each call on a removed file whose inode number another host has reused.
      if (errno == EBADF || !is_writable) continue;
      return Fail(static_cast<std::errc>(errno));
    }
    if (!S_ISREG(status.stx_mode) && !S_ISDIR(status.stx_mode)) continue;
    const auto [device, is_new] =
        is_device_local.try_emplace(makedev(status.stx_dev_major, status.stx_dev_minor));
    if (is_new)
      device->second = file_system->GetMountInfo(Descriptor{file}).value_or(MountInfo{}).is_local;
    if (device->second) {
      // No write to a local file can land late, so an error is no reason to fence this host.
      if (is_writable) fsync(file);
      continue;
    }
    // syncfs waits for a close that is still in progress, but does not reach a FUSE server.
    if ((is_new && syncfs(file) != 0) || (is_writable && fsync(file) != 0)) {
      if (errno != EBADF) return Fail(static_cast<std::errc>(errno));
    }
  }
  if (error) return Fail(static_cast<std::errc>(error.value()));
  return {};
}

}  // namespace godwit::platform
