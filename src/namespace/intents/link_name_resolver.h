#pragma once

#include <vector>

#include "effects/environment.h"
#include "files/handles/handle.h"

namespace godwit::files {

class DescriptorBudget;
class EntryLocks;
class HandleCloser;
class HandleTable;
class LinkLocator;

// A link that has several candidate names. It does not refer to any handle.
struct AmbiguousLink {
  TreePointer tree;
  std::string opened_path;
  FileIdentity identity;
  bool is_directory = false;
  std::vector<locking::LinkName> names;
};

// Reduces the candidate names that an interrupted rename has left in a link's state to one.
class LinkNameResolver {
 public:
  struct Services {
    Environment environment;
    records::LockService& locks;
    EntryLocks& entry_locks;
    DescriptorBudget& budget;
    HandleTable& handles;
    LinkLocator& locator;
    HandleCloser& handle_closer;
  };

  explicit LinkNameResolver(Services services) : services_(services) {}

  // Returns those of this node's handles, each once.
  std::vector<AmbiguousLink> ListAmbiguousLinks() const;

  // Waits for a rename in progress, and keeps only the name that the link has on the storage. After
  // a failure the caller repeats it with the same, possibly updated `link`.
  Task<Status> ResolveLinkNames(AmbiguousLink& link);

 private:
  Task<Result<std::string>> FindStoredPath(const Handle& handle);
  Task<Status> KeepStoredName(Handle& handle, std::vector<locking::LinkName>& locked_names);

  Services services_;
};

}  // namespace godwit::files
