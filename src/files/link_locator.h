#pragma once

#include "effects/environment.h"
#include "files/handle.h"
#include "files/location.h"

namespace godwit::files {

// Finds the directory entry through which a handle is open, and verifies the file's identity. It
// uses the daemon's credentials, because the open has checked the client's. The entry can be
// outside the handle's share after a rename through an enclosing share. The caller holds a permit
// for Location::kDescriptorCount descriptors. Without a `mode`, only the parent is opened.
class LinkLocator {
 public:
  LinkLocator(Environment environment, Storage& storage, DescriptorCloser& closer,
              const records::LockService& locks)
      : environment_(environment), storage_(storage), closer_(closer), locks_(locks) {}

  // Follows concurrent renames. Fails with kUnexpectedIoError if a program that bypasses the
  // cluster has removed, renamed or replaced the file.
  Task<Result<Location>> LocateLink(const Handle& handle, std::optional<OpenMode> mode);

  // The same for a link that may have been deleted, which gives kObjectNameNotFound.
  Task<Result<Location>> FindLink(const Handle& handle, std::optional<OpenMode> mode);

  // Returns the first of `paths` that refers to the handle's file, or fails with
  // kObjectNameNotFound. Does not use the handle's claim.
  Task<Result<Location>> SearchPaths(const Handle& handle, std::vector<std::string> paths,
                                     std::optional<OpenMode> mode);

 private:
  Environment environment_;
  Storage& storage_;
  DescriptorCloser& closer_;
  const records::LockService& locks_;
};

}  // namespace godwit::files
