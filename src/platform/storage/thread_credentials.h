#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "effects/file_system.h"

namespace godwit::platform {

// The IDs with which the calling thread accesses files. Only a process of root can change them.
//
// Changing an ID takes microseconds, and a share's users have one group. On its return to the
// daemon's credentials, the thread therefore keeps its groups, which give root no access.
class ThreadCredentials {
 public:
  ThreadCredentials();

  // Explicit `credentials` apply at once. nullopt selects the daemon's, and defers their group.
  void SetCredentials(const std::optional<Credentials>& credentials);
  // Applies a deferred group. Must precede the creation of a file.
  void ApplyGroupId();

  // Returns `call()`, which has root's permissions if the thread has, but cannot allocate the
  // blocks that ext4 and F2FS reserve for root. It must create no file, whose owner would be wrong.
  long RunWithoutRootReserve(auto call) {
    if (uid_ != 0) return call();
    LeaveRootUserId();
    const long result = call();
    RestoreUserId();
    return result;
  }

  std::uint32_t GetUserId() const { return uid_; }
  std::uint32_t GetGroupId() const { return gid_; }

 private:
  static void LeaveRootUserId();
  void RestoreUserId() const;  // Keeps errno.

  const Credentials daemon_credentials_;
  std::uint32_t uid_ = daemon_credentials_.uid;
  std::uint32_t gid_ = daemon_credentials_.gid;
  // A thread starts with those of its creator.
  std::uint32_t thread_gid_;
  std::vector<std::uint32_t> thread_supplementary_gids_;
};

}  // namespace godwit::platform
