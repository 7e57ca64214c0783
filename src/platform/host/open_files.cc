#include "platform/host/open_files.h"

#include <atomic>
#include <filesystem>
#include <future>
#include <map>
#include <set>
#include <thread>
#include <vector>

#include <fcntl.h>
#include <sys/stat.h>
#include <sys/sysmacros.h>
#include <unistd.h>

#include "platform/runtime/helper_threads.h"
#include "platform/runtime/unique_descriptor.h"
#include "platform/storage/linux_file_system.h"
#include "platform/storage/unsynced_descriptors.h"

namespace godwit::platform {
namespace {

constexpr std::size_t kMaxThreadCount = 64;

struct OpenFile {
  int descriptor = 0;
  dev_t device = 0;
  bool is_local = false;
  bool is_writable = false;
};

// Returns the regular files and directories, without O_PATH descriptors.
SystemResult<std::vector<OpenFile>> ListOpenFiles() {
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
    files.push_back({file, device->first, device->second, is_writable});
  }
  if (error) return Fail(static_cast<std::errc>(error.value()));
  return files;
}

void VisitConcurrently(const std::vector<OpenFile>& files, const auto& visit) {
  RunOnHelperThreads(files.size(), kMaxThreadCount,
                     [&](std::size_t index) { visit(files[index]); });
}

}  // namespace

SystemResult<> SyncOpenFiles() {
  auto files = ListOpenFiles();
  if (!files) return Fail(files.error());
  // syncfs waits for a close that is still in progress, but does not reach a FUSE server.
  std::set<dev_t> synced_devices;
  for (const OpenFile& file : *files) {
    if (file.is_local || synced_devices.contains(file.device)) continue;
    if (syncfs(file.descriptor) == 0) {
      synced_devices.insert(file.device);
    } else if (errno != EBADF) {
      return Fail(static_cast<std::errc>(errno));
    }
  }
  // SQLite writes its local files without a FileSystem.
  std::erase_if(*files, [](const OpenFile& file) {
    return !file.is_writable ||
           !(file.is_local || MayHaveUnsyncedChanges(Descriptor{file.descriptor}));
  });
  std::atomic<int> error = 0;
  VisitConcurrently(*files, [&error](const OpenFile& file) {
    // No write to a local file can land late, so an error is no reason to fence this host.
    if (fsync(file.descriptor) != 0 && errno != EBADF && !file.is_local) error = errno;
  });
  if (error != 0) return Fail(static_cast<std::errc>(error.load()));
  return {};
}

void CloseOpenFiles(Duration timeout) {
  auto files = ListOpenFiles().value_or(std::vector<OpenFile>());
  std::erase_if(files, [](const OpenFile& file) {
    return file.is_local || file.descriptor <= STDERR_FILENO;
  });
  if (files.size() <= kMaxThreadCount) return;  // The exit takes little longer for these.
  std::packaged_task<void()> task([files = std::move(files)] {
    // Other threads still use the numbers, which must not be given to another file.
    const UniqueDescriptor replacement(open("/dev/null", O_PATH | O_CLOEXEC));
    VisitConcurrently(
        files, [&](const OpenFile& file) { dup3(*replacement, file.descriptor, O_CLOEXEC); });
  });
  const std::future<void> completion = task.get_future();
  try {
    std::thread(std::move(task)).detach();
    completion.wait_for(timeout);
  } catch (const std::system_error&) {  // NOLINT(bugprone-empty-catch): the exit closes them.
  }
}

}  // namespace godwit::platform
