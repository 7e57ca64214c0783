#pragma once

#include <optional>
#include <span>
#include <string>

#include "effects/storage.h"
#include "file_store/location.h"
#include "files/directories/change_reporter.h"
#include "namespace/resolution/entry_locks.h"
#include "namespace/resolution/path_resolver.h"

namespace godwit::files {

class AttemptSequence;
class LinkLocator;
class PathCheck;

// Returns the status of the open with which Windows accesses the directory of a rename or hard
// link. With `wait`, a conflict first breaks the handles that a client only caches.
Task<Status> ProbeNewName(records::LockService& locks, const Directory& directory,
                          records::BreakWait* wait);

// One creation, hard link, rename or unlink. Its owner calls the methods in the order of their
// declaration, and checks access and the files' records between the reads and Prepare. A step that
// fails with kRetry has had no effect, and the owner starts a new transaction.
class NameTransaction {
 public:
  struct Services {
    Scheduler& scheduler;
    Storage& storage;
    records::LockService& locks;
    EntryLocks& entry_locks;
    PathResolver& resolver;
    LinkLocator& locator;
    DirectoryDescriptors& directory_descriptors;
    ChangeReporter& reporter;
  };

  // Only the paths of the two locations and the inode numbers of their parents are required. The
  // target has the spelling that it is going to get.
  struct Entries {
    Location* source = nullptr;      // The existing name. Null for a creation.
    Location* target = nullptr;      // The new name. Null for an unlink.
    const Handle* handle = nullptr;  // Of the source.
    bool is_hard_link = false;
    records::LeaseTag spared_lease{};
    PathCheck* path_check = nullptr;  // Of a creation's open, which can have started it.
  };

  NameTransaction(const Services& services, const Tree& tree, Entries entries)
      : services_(services), tree_(tree), entries_(entries) {}
  NameTransaction(const NameTransaction&) = delete;
  NameTransaction& operator=(const NameTransaction&) = delete;
  // Starts the release. If no job has run, that returns the entries' values to their masters.
  ~NameTransaction();

  // Locks the entries, and compares their directory's path on the storage meanwhile. Within one
  // directory, it takes one round trip.
  Task<Status> Acquire();

  // These complete a location from its grant, and access the storage only if that has no value.
  // They fail with kRetry if the file or `path` is no longer at the locked entry.
  Task<Status> ReadSource(const Handle& handle, bool uses_cache);
  Task<Status> ReadTarget(std::string path, ResolveOptions options);

  // Fails if the target's directory is delete-pending, or has an open that excludes a new name.
  Task<Status> CheckTargetDirectory(AttemptSequence& attempts);

  // Opens the directories.
  Task<Status> Prepare();

  // Commits the request, runs `job`, and reports `changes` to the watches. If the outcome is
  // unknown, it reports only the last, as uncertain.
  Task<Status> Apply(Task<SystemResult<>> job, std::span<const NameChange> changes);

  // These follow a successful Apply, and state what it has left. Without them, the next request for
  // an entry reads the storage.
  void SetSourceRemoved();
  void SetTarget(const std::string& stored_name, const std::optional<EntryValue>& value);

  // Returns the value that the source's grant or its read has given.
  std::optional<EntryValue> GetSourceValue() const;
  // For an open, which keeps the lock of its entry until its grant.
  EntryLock TakeTargetLock();

 private:
  enum class State : std::uint8_t { kAcquiring, kPrepared, kApplying, kDone, kInDoubt };

  Task<Status> VerifyDirectory(const Directory& directory);
  Task<Status> LockEntries();
  void BreakDirectoryLeases();
  Task<Status> StoreDirectoryStatus();
  Directory& GetMainDirectory() const;
  // A change of case has one lock for both names.
  EntryLock& GetSourceLock() { return source_lock_.IsHeld() ? source_lock_ : target_lock_; }

  const Services& services_;
  const Tree& tree_;
  const Entries entries_;
  State state_ = State::kAcquiring;
  EntryLock addition_lock_;
  EntryLock source_lock_;
  EntryLock target_lock_;  // It is released first; see EntryLock::SetValueSource.
  Status directory_status_ = Status::kSuccess;  // Of the probe that accompanies the lock request.
};

}  // namespace godwit::files
