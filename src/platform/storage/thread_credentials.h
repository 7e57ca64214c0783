#pragma once

#include <cstdint>
#include <optional>

#include "effects/file_system.h"

namespace godwit::platform {

// The IDs with which the calling thread accesses files. Only a process of root can change them.
//
// Changing an ID takes microseconds, and a share's users have one group. On its return to the
// daemon's credentials, the thread therefore keeps that group, which gives root no access.
class ThreadCredentials {
 public:
  ThreadCredentials();

  // Explicit `credentials` apply at once. nullopt selects the daemon's, and defers their group.
  void SetCredentials(std::optional<Credentials> credentials);
  // Applies a deferred group. Must precede the creation of a file.
  void ApplyGroupId();

  std::uint32_t GetUserId() const { return credentials_.uid; }

 private:
  const Credentials daemon_credentials_;
  Credentials credentials_ = daemon_credentials_;
  std::uint32_t thread_gid_;  // A thread starts with that of its creator.
  bool has_supplementary_groups_;
};

}  // namespace godwit::platform
