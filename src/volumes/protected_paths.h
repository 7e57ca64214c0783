#pragma once

#include <set>
#include <string>
#include <string_view>

#include "file_store/names.h"
#include "volumes/volume_callbacks.h"

namespace godwit::files {

// The directories that clients may not change through any share. Paths are absolute.
class ProtectedPaths {
 public:
  explicit ProtectedPaths(const VolumeCallbacks& volumes) : volumes_(volumes) {}

  // See FileServiceOptions::snapshot_directory.
  void SetSnapshotDirectory(const std::string& directory) {
    snapshot_suffix_ = directory.empty() ? "" : "/" + directory;
  }

  bool IsShareRoot(std::string_view path) const {
    return volumes_.get_root_paths().shares.contains(path);
  }

  // Returns `root_path`, and the roots in the outermost share that contains it.
  std::set<std::string> ListOverlappingRoots(std::string_view root_path) const {
    const auto& shares = volumes_.get_root_paths().shares;
    std::string_view outermost_path = root_path;
    for (const std::string& path : shares) {
      if (IsBelow(outermost_path, path)) outermost_path = path;
    }
    std::set<std::string> paths{std::string(root_path)};
    for (const std::string& path : shares) {
      if (IsAtOrBelow(path, outermost_path)) paths.insert(path);
    }
    return paths;
  }

  // Returns true for a share's snapshot directory, and for everything below it.
  bool IsInSnapshots(std::string_view path) const {
    if (snapshot_suffix_.empty()) return false;
    for (std::size_t start = path.find(snapshot_suffix_); start != std::string_view::npos;
         start = path.find(snapshot_suffix_, start + 1)) {
      if (IsAtOrBelow(path.substr(start), snapshot_suffix_) && IsShareRoot(path.substr(0, start)))
        return true;
    }
    return false;
  }

  // Returns true if a directory that is renamed to `path` could bring snapshots with it.
  bool CanReceiveSnapshots(std::string_view path) const {
    for (std::string_view suffix = snapshot_suffix_; !suffix.empty();
         suffix = GetParentPath(suffix)) {
      if (path.ends_with(suffix) && IsShareRoot(path.substr(0, path.size() - suffix.size())))
        return true;
    }
    return false;
  }

 private:
  const VolumeCallbacks& volumes_;
  std::string snapshot_suffix_;
};

}  // namespace godwit::files
