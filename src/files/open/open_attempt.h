#pragma once

#include "file_store/descriptor_budget.h"
#include "file_store/location.h"
#include "files/handles/handle.h"
#include "namespace/resolution/path_check.h"
#include "namespace/transactions/attempt_sequence.h"
#include "namespace/transactions/name_transaction.h"

namespace godwit::files {

class DescriptorCache;
class HandleCloser;
class HandleTable;

// What the steps of one attempt of FileOpener::Open share. An attempt fails with kRetry if it
// loses a race for the name.
struct OpenAttempt {
  struct Services {
    Scheduler& scheduler;
    DescriptorBudget& budget;
    PathResolver& resolver;
    HandleTable& handles;
    DescriptorCache& descriptors;
    HandleCloser& closer;
  };

  OpenAttempt(Services node_services, AttemptSequence& sequence, const Tree& caller,
              const OpenOptions& open_options)
      : services(node_services),
        attempts(sequence),
        tree(caller),
        options(open_options),
        start_time(services.scheduler.GetTime()),
        path_check(services.scheduler, services.resolver, tree),
        permit(
            services.budget, Location::kDescriptorCount, [this] { return GetJobKey(); },
            [this] { location.CloseDescriptors(); }) {}

  // Returns false if `location` comes from a directory's record, and so can miss a direct change.
  bool HasReadStorage() const { return location.read_time >= start_time; }

  // Returns the key of the file at `location`, or of its directory if it is absent.
  JobKey GetJobKey() const;
  records::OpenRequest MakeRecordRequest(locking::Access access);
  // Acquires `permit`, and opens the parent of `location`.
  Task<Status> OpenParent();
  // Returns a handle whose open is in progress. The caller passes it to one of the next two.
  Handle& AddHandle(records::HandleClaim& claim);
  // Gives the handle the descriptor of `location`, if that has one.
  void CompleteHandle(Handle& handle, CreateAction action);
  Task<> CloseHandle(Handle& handle);
  void UnlockName();

  Services services;
  AttemptSequence& attempts;
  const Tree& tree;
  OpenOptions options;  // Its access becomes the granted one.
  Time start_time;
  PathCheck path_check;
  Location location;
  records::LeaseRequest lease_request;  // That of `options`, as it applies to the file.
  DescriptorBudget::Permit permit;
  std::optional<NameTransaction> creation;  // If the entry is absent, and this open can create it.
  EntryLock name_lock;                      // That of an existing entry, if it needs one.
};

}  // namespace godwit::files
