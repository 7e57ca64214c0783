#pragma once

// A directory's *addition lock* orders the requests that add an entry with the changes of the
// directory that they depend on. It follows name locks, and its holder waits for none.

#include "file_store/location.h"
#include "records/lock_service.h"

namespace godwit::files {

// These two are shared, and precede the check that `directory` is not delete-pending. The first is
// for a rename or hard link. The second also precedes the check that it still has its
// `permissions`, which the new file inherits.
Task<records::ScopedLock> LockForNewName(records::LockService& locks, const Directory& directory);
Task<records::ScopedLock> LockForNewFile(records::LockService& locks, const Directory& directory);

Task<records::ScopedLock> ExcludeAdditions(records::LockService& locks,
                                           records::RecordKey directory);

// Waits while a silent node may be creating an entry, and delays no addition. Fails with
// kWithdrawn.
Task<Status> WaitForSilentCreators(records::LockService& locks, records::RecordKey directory);

// Waits for the creations that inherit anything but `permissions`, which can be null. It delays no
// other addition, even while it waits for a silent node.
Task<> WaitForOutdatedCreations(records::LockService& locks, records::RecordKey directory,
                                const FilePermissions* permissions);

}  // namespace godwit::files
