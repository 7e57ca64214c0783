#pragma once

#include "base/task.h"
#include "files/handles/handle.h"

namespace godwit::files {

class DirectoryLister;
class HandleTable;
class NestedVolumes;
class PathResolver;

// Lists a directory through its handle or its path. FileService documents the methods of the same
// names.
class DirectoryListings {
 public:
  DirectoryListings(records::LockService& locks, HandleTable& handles, PathResolver& resolver,
                    NestedVolumes& volumes, DirectoryLister& lister)
      : locks_(locks), handles_(handles), resolver_(resolver), volumes_(volumes), lister_(lister) {}

  Task<Result<ListPage>> List(Handle& handle, ListOptions options);
  Task<Result<ListPage>> ListPath(const Tree& tree, std::string_view path, ListOptions options);

 private:
  records::LockService& locks_;
  HandleTable& handles_;
  PathResolver& resolver_;
  NestedVolumes& volumes_;
  DirectoryLister& lister_;
};

}  // namespace godwit::files
