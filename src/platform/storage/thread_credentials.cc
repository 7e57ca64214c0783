#include "platform/storage/thread_credentials.h"

#include <array>
#include <utility>

#include <linux/capability.h>
#include <sys/fsuid.h>
#include <sys/syscall.h>
#include <unistd.h>

#include "base/check.h"

namespace godwit::platform {
namespace {

// `set_id` is setfsuid or setfsgid. They report no error, and a failure must not leave a user with
// root's access. With an invalid ID they only return the current one.
void SetAndVerifyId(int (*set_id)(id_t), id_t id) {
  set_id(id);
  GODWIT_CHECK(static_cast<id_t>(set_id(-1)) == id,
               "cannot access files as id={}; expected CAP_SETUID and CAP_SETGID", id);
}

}  // namespace

ThreadCredentials::ThreadCredentials()
    : daemon_credentials_{geteuid(), getegid()},
      thread_gid_(setfsgid(-1)),
      thread_supplementary_gids_(getgroups(0, nullptr)) {
  getgroups(static_cast<int>(thread_supplementary_gids_.size()), thread_supplementary_gids_.data());
}

void ThreadCredentials::SetCredentials(const std::optional<Credentials>& credentials) {
  if (daemon_credentials_.uid != 0) return;
  const Credentials& selected = credentials ? *credentials : daemon_credentials_;
  gid_ = selected.gid;
  if (selected != daemon_credentials_ &&
      selected.supplementary_gids != thread_supplementary_gids_) {
    thread_supplementary_gids_ = selected.supplementary_gids;
    // glibc's setgroups would change every thread.
    GODWIT_CHECK(syscall(SYS_setgroups, thread_supplementary_gids_.size(),
                         thread_supplementary_gids_.data()) == 0,
                 "setgroups failed: errno={}", errno);
  }
  if (credentials) ApplyGroupId();
  if (std::exchange(uid_, selected.uid) != selected.uid) SetAndVerifyId(setfsuid, uid_);
}

void ThreadCredentials::ApplyGroupId() {
  if (std::exchange(thread_gid_, gid_) != gid_) SetAndVerifyId(setfsgid, gid_);
}

// The change of the ID clears the capabilities that concern files, so they are set again.
void ThreadCredentials::LeaveRootUserId() {
  constexpr id_t kNobodyId = 65534;
  __user_cap_header_struct header{.version = _LINUX_CAPABILITY_VERSION_3};
  std::array<__user_cap_data_struct, _LINUX_CAPABILITY_U32S_3> sets{};
  GODWIT_CHECK(syscall(SYS_capget, &header, sets.data()) == 0, "capget failed: errno={}", errno);
  setfsuid(kNobodyId);
  GODWIT_CHECK(syscall(SYS_capset, &header, sets.data()) == 0, "capset failed: errno={}", errno);
}

void ThreadCredentials::RestoreUserId() const {
  const int error = errno;
  SetAndVerifyId(setfsuid, uid_);
  errno = error;
}

}  // namespace godwit::platform
