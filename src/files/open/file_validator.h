#pragma once

#include <map>
#include <tuple>

#include "effects/call_groups.h"
#include "file_store/validation_jobs.h"

namespace godwit::files {

class EntryReader;
class PathResolver;
class SharedDescriptors;

// Gives an open its descriptor and the file's current state, whatever its lookup has found in a
// cache. The readers of a file that the node has open share their calls.
class FileValidator {
 public:
  FileValidator(Environment environment, Storage& storage, DescriptorCloser& closer,
                const EntryReader& reader, SharedDescriptors& shared_descriptors)
      : environment_(environment),
        storage_(storage),
        closer_(closer),
        reader_(reader),
        shared_descriptors_(shared_descriptors),
        shared_checks_(environment.scheduler) {}

  // Opens the entry as the tree's user, unless `location` has a descriptor, and updates its
  // metadata. Returns true if it has also replaced the permissions, which the caller must then
  // check again. Fails with kRetry if the name has another file. Without `checks.name`, it can
  // accept a descriptor that was opened before a rename that has left the change time as it was.
  // Requires: the parent is open, and the caller has a permit for the file's descriptor.
  Task<Result<bool>> ValidateFile(const Tree& tree, OpenMode mode, Checks checks,
                                  Location& location);

  // Gives a reader the file's shared descriptor without a call, if no client has claimed the entry
  // since that was validated. Requires: the share's storage access is exclusive.
  Task<bool> TryReuseDescriptor(const Tree& tree, PathResolver& resolver, Location& location);

 private:
  // The descriptor, the name and the permissions that are compared, and Checks::posix_acl.
  using CheckKey =
      std::tuple<Descriptor, locking::NameHash, const access::SecurityDescriptor*, bool>;

  Task<Result<bool>> OpenForReaders(const Tree& tree, Checks checks, Location& location);
  Task<Result<bool>> OpenAndValidate(const Tree& tree, OpenMode mode, Checks checks,
                                     Location& location);
  Task<bool> TryShareDescriptor(const Tree& tree, Checks checks, Location& location);

  Environment environment_;
  Storage& storage_;
  DescriptorCloser& closer_;
  const EntryReader& reader_;
  SharedDescriptors& shared_descriptors_;
  CallGroups<CheckKey, Result<CheckResult>> shared_checks_;
  // The files whose shared descriptor is being opened, and the readers that wait for it.
  std::map<records::RecordKey, WaitQueue> pending_opens_;
};

}  // namespace godwit::files
