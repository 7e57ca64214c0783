#pragma once

#include "base/task.h"
#include "effects/storage.h"
#include "files/handles/handle.h"

namespace godwit::files {

class EntryClaims;
struct OpenAttempt;

// Completes a directory whose creator has failed before it stored the permissions.
class DirectoryCompleter {
 public:
  DirectoryCompleter(Storage& storage, records::LockService& locks, EntryClaims& claims)
      : storage_(storage), locks_(locks), claims_(claims) {}

  // Stores the inherited permissions if this user is that creator, and updates the attempt's
  // location. Requires: the directory is incomplete, and the attempt has its entry lock.
  Task<Status> CompleteInterruptedDirectory(OpenAttempt& attempt);

 private:
  Storage& storage_;
  records::LockService& locks_;
  EntryClaims& claims_;
};

}  // namespace godwit::files
