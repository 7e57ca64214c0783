#include "platform/host/exit_marker.h"

#include <cstdint>

#include <fcntl.h>

namespace godwit::platform {
namespace {

enum class LockOwner : std::uint8_t { kProcess, kOpenFile };

struct flock DescribeLock(Incarnation incarnation, LockOwner owner, short type) {
  const std::uint64_t offset = (ToInteger(incarnation) >> 3) * 2 + ToInteger(owner);
  return {.l_type = type, .l_whence = SEEK_SET, .l_start = static_cast<off_t>(offset), .l_len = 1};
}

}  // namespace

ExitMarker::ExitMarker() : file_(open("/proc/self/ns/mnt", O_RDONLY | O_CLOEXEC)) {}

void ExitMarker::Register(Incarnation self, UnpublishedWrites& writes) {
  struct flock lock = DescribeLock(self, LockOwner::kProcess, F_RDLCK);
  if (fcntl(*file_, F_SETLK, &lock) != 0) return;
  writes.SetObserver([file = *file_, self](bool has_writes) {
    struct flock marker = DescribeLock(self, LockOwner::kOpenFile, has_writes ? F_UNLCK : F_RDLCK);
    fcntl(file, F_OFD_SETLK, &marker);
  });
}

bool ExitMarker::IsExiting(Incarnation incarnation) const {
  const auto has_lock_type = [&](LockOwner owner, short type) {
    struct flock lock = DescribeLock(incarnation, owner, F_WRLCK);
    return fcntl(*file_, F_OFD_GETLK, &lock) == 0 && lock.l_type == type;
  };
  return has_lock_type(LockOwner::kOpenFile, F_RDLCK) &&
         has_lock_type(LockOwner::kProcess, F_UNLCK);
}

}  // namespace godwit::platform
