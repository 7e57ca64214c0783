#pragma once

#include "base/task.h"
#include "effects/storage.h"
#include "file_store/location.h"
#include "files/handles/handle.h"

namespace godwit::files {

class EntryClaims;
class RemovedEntries;
struct OpenAttempt;

// Returns true if the daemon has created this file as root for a user, and has not completed it.
bool IsIncompleteFileOfRoot(const Location& location);

// Completes a directory, or such a file, whose creator has failed before it stored the permissions.
class DirectoryCompleter {
 public:
  DirectoryCompleter(Storage& storage, records::LockService& locks, EntryClaims& claims,
                     RemovedEntries& removed_entries)
      : storage_(storage), locks_(locks), claims_(claims), removed_entries_(removed_entries) {}

  // Stores the permissions of a new entry if this user is that creator, and updates the attempt's
  // location. Requires: the entry is incomplete, and the attempt has its lock.
  Task<Status> CompleteInterruptedEntry(OpenAttempt& attempt);

  // For the replay of an exclusive creation whose entry exists. Returns true if that is its own, or
  // if the user's creation of that file has died before anybody was told of it.
  Task<Result<bool>> ClaimCreation(OpenAttempt& attempt);

 private:
  Storage& storage_;
  records::LockService& locks_;
  EntryClaims& claims_;
  RemovedEntries& removed_entries_;
};

}  // namespace godwit::files
