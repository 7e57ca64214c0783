#pragma once

#include <map>
#include <string>
#include <string_view>
#include <vector>

#include "files/path_resolver.h"
#include "files/share_directory.h"

namespace godwit::files {

class FileService;

// A client's path, relative to the root of `tree`.
struct TreePath {
  TreePointer tree;
  std::string path;
};

// Serves a volume that is mounted inside a share as a tree of its own, because its inode numbers
// need another file system ID. An operation whose path gives kNotSameDevice continues in that tree.
class NestedVolumes {
 public:
  NestedVolumes(Storage& storage, PathResolver& resolver, ShareLister list_shares)
      : storage_(storage), resolver_(resolver), list_shares_(std::move(list_shares)) {}

  // Returns the tree of the first volume that `path` enters, and the rest of `path`. Fails with
  // kNotSameDevice if it enters none, and with kAccessDenied if this node cannot serve the volume.
  Task<Result<TreePath>> EnterVolume(FileService& service, const Tree& tree, std::string_view path);

 private:
  struct Selection {
    std::uint64_t device = 0;
    std::vector<ShareAddress> shares;
    std::uint32_t file_system_id = 0;
  };

  Task<std::uint32_t> SelectFileSystemId(std::string mount_path, std::uint64_t device);

  Storage& storage_;
  PathResolver& resolver_;
  ShareLister list_shares_;
  std::map<std::string, Selection> selections_;  // By mount point.
};

}  // namespace godwit::files
