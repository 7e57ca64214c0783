#pragma once

#include "files/context.h"
#include "namespace/transactions/attempt_sequence.h"

namespace godwit::files {

// What the steps of one attempt of FileService::Open share. An attempt fails with kRetry if it
// loses a race for the name.
struct OpenAttempt {
  OpenAttempt(FileService& file_service, Context& file_context, AttemptSequence& sequence,
              const Tree& caller, const OpenOptions& open_options)
      : service(file_service),
        context(file_context),
        attempts(sequence),
        tree(caller),
        options(open_options),
        start_time(context.environment.scheduler.GetTime()),
        permit(
            context.budget, Location::kDescriptorCount, [this] { return GetJobKey(); },
            [this] { location.CloseDescriptors(); }) {}

  // Returns false if `location` comes from a directory's record, and so can miss a direct change.
  bool HasReadStorage() const { return location.read_time >= start_time; }

  // Returns the key of the file at `location`, or of its directory if it is absent.
  JobKey GetJobKey() const;
  records::OpenRequest MakeRecordRequest(locking::Access access) const;
  // Acquires `permit`, and opens the parent of `location`.
  Task<Status> OpenParent();
  // Returns a handle whose open is in progress. The caller passes it to one of the next two.
  Handle& AddHandle(records::HandleClaim& claim);
  // Gives the handle the descriptor of `location`, if that has one.
  void CompleteHandle(Handle& handle, CreateAction action);
  Task<> CloseHandle(Handle& handle);

  FileService& service;
  Context& context;
  AttemptSequence& attempts;
  const Tree& tree;
  OpenOptions options;  // Its access becomes the granted one.
  Time start_time;
  Location location;
  DescriptorBudget::Permit permit;
  std::optional<records::ScopedLock> name_lock;
};

// The handle gets no right outside `access_limit`. Requires: the entry exists.
Task<Result<OpenResult>> OpenExistingFile(OpenAttempt& attempt, AccessMask access_limit);

// Stores the inherited permissions of a directory whose creator has failed, if this user is that
// creator, and updates the attempt's location. Requires: it is incomplete, and the name lock.
Task<Status> CompleteInterruptedDirectory(OpenAttempt& attempt);

// Requires: the entry is absent. If the disposition can create it, its name is locked exclusively.
Task<Result<OpenResult>> CreateNewFile(OpenAttempt& attempt);

}  // namespace godwit::files
