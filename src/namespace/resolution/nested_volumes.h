#pragma once

#include <string>
#include <string_view>

#include "namespace/resolution/path_resolver.h"
#include "volumes/volume_callbacks.h"

namespace godwit::files {

class ShareRoots;

// A client's path, relative to the root of `tree`.
struct TreePath {
  TreePointer tree;
  std::string path;
};

// Serves a volume that is mounted inside a share as a tree of its own, because its inode numbers
// need another file system ID. An operation whose path gives kNotSameDevice continues in that tree.
class NestedVolumes {
 public:
  using ConnectFunction = Function<Task<Result<TreePointer>>(TreeOptions)>;

  NestedVolumes(PathResolver& resolver, ShareRoots& roots, const VolumeCallbacks& callbacks,
                ConnectFunction connect_tree)
      : resolver_(resolver),
        roots_(roots),
        callbacks_(callbacks),
        connect_tree_(std::move(connect_tree)) {}

  // Returns the tree of the first volume that `path` enters, and the rest of `path`. Fails with
  // kNotSameDevice if it enters none, and with kAccessDenied if this node cannot serve the volume.
  Task<Result<TreePath>> EnterVolume(const Tree& tree, std::string_view path);

 private:
  PathResolver& resolver_;
  ShareRoots& roots_;
  const VolumeCallbacks& callbacks_;
  ConnectFunction connect_tree_;
};

}  // namespace godwit::files
