#include "platform/host/open_files.h"

#include <atomic>
#include <filesystem>
#include <map>
#include <thread>
#include <vector>

#include <fcntl.h>
#include <sys/stat.h>
#include <sys/sysmacros.h>
#include <unistd.h>

#include "platform/storage/linux_file_system.h"
#include "platform/storage/unsynced_descriptors.h"

namespace godwit::platform {

namespace {

constexpr std::size_t kMaxThreadCount = 64;

struct OpenFile {
  int descriptor = 0;
  bool is_local = false;
};

SystemResult<> SyncConcurrently(const std::vector<OpenFile>& files) {
  std::atomic<std::size_t> next_index = 0;
  std::atomic<int> error = 0;
  const auto sync_files = [&] {
    for (std::size_t index = next_index++; index < files.size(); index = next_index++) {
      // No write to a local file can land late, so an error is no reason to fence this host.
      if (fsync(files[index].descriptor) != 0 && errno != EBADF && !files[index].is_local)
        error = errno;
    }
  };
  std::vector<std::jthread> threads;
  try {
    while (threads.size() + 1 < std::min(files.size(), kMaxThreadCount))
      threads.emplace_back(sync_files);
  } catch (const std::system_error&) {  // NOLINT(bugprone-empty-catch): fewer threads suffice.
  }
  sync_files();
  threads.clear();
  if (error != 0) return Fail(static_cast<std::errc>(error.load()));
  return {};
}

}  // namespace

SystemResult<> SyncOpenFiles() {
  std::vector<OpenFile> files;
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
    const bool is_local = device->second;
    // SQLite writes its local files without a FileSystem.
    if (is_writable && (is_local || MayHaveUnsyncedChanges(Descriptor{file})))
      files.push_back({file, is_local});
    // syncfs waits for a close that is still in progress, but does not reach a FUSE server.
    if (is_new && !is_local && syncfs(file) != 0 && errno != EBADF)
      return Fail(static_cast<std::errc>(errno));
  }
  if (error) return Fail(static_cast<std::errc>(error.value()));
  return SyncConcurrently(files);
}

}  // namespace godwit::platform
