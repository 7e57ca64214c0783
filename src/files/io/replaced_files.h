#pragma once

#include "base/task.h"
#include "effects/storage.h"
#include "files/handles/handle.h"

namespace godwit::files {

class DescriptorBudget;
class HandleTable;
class LinkLocator;
class ShareRoots;

// Detects the handles whose file a rename has replaced.
class ReplacedFiles {
 public:
  ReplacedFiles(Storage& storage, records::LockService& locks, DescriptorBudget& budget,
                ShareRoots& roots, HandleTable& handles, LinkLocator& locator)
      : storage_(storage),
        locks_(locks),
        budget_(budget),
        roots_(roots),
        handles_(handles),
        locator_(locator) {}

  // Fails with kDeletePending if a rename has replaced the handle's file and left it no name, so
  // that its last close discards whatever is written to it.
  Task<Status> CheckFileIsNamed(Handle& handle);

 private:
  Storage& storage_;
  records::LockService& locks_;
  DescriptorBudget& budget_;
  ShareRoots& roots_;
  HandleTable& handles_;
  LinkLocator& locator_;
};

}  // namespace godwit::files
