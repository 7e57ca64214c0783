#include "platform/storage/thread_credentials.h"

#include <utility>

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
      has_supplementary_groups_(getgroups(0, nullptr) != 0) {}

void ThreadCredentials::SetCredentials(std::optional<Credentials> credentials) {
  if (daemon_credentials_.uid != 0) return;
  const Credentials previous =
      std::exchange(credentials_, credentials.value_or(daemon_credentials_));
  // glibc's setgroups would change every thread.
  if (credentials_ != previous && std::exchange(has_supplementary_groups_, false)) {
    GODWIT_CHECK(syscall(SYS_setgroups, 0, nullptr) == 0, "setgroups failed: errno={}", errno);
  }
  if (credentials) ApplyGroupId();
  if (credentials_.uid != previous.uid) SetAndVerifyId(setfsuid, credentials_.uid);
}

void ThreadCredentials::ApplyGroupId() {
  if (std::exchange(thread_gid_, credentials_.gid) != credentials_.gid) {
    SetAndVerifyId(setfsgid, thread_gid_);
  }
}

}  // namespace godwit::platform
