#pragma once

#include "namespace/recycling/recycle_bin.h"

namespace godwit::files {

// Moves the entries of an inner bin into their users' outer bins, and removes it. Each step is an
// ordinary change of a name, so a failure leaves every file in one of the bins. Paths are absolute.
class InnerBinMover {
 public:
  // `directory` has the bin. `tree` is from MakeRecyclingTree. `target` needs no user.
  InnerBinMover(FileService& files, RecycleBin& bins, BinDirectories& directories, const Tree& tree,
                proto::RecycleTarget target, const Location& directory)
      : files_(files),
        bins_(bins),
        directories_(directories),
        tree_(tree),
        target_(std::move(target)),
        directory_(directory) {}

  // Fails with kDirectoryNotEmpty, and changes nothing, if the directory has any other entry.
  Task<Status> MoveBin();

 private:
  using EntryRemover = Function<Task<Status>(const std::string& path, const ListEntry& entry)>;

  std::string GetClientPath(const std::string& path) const;
  Task<Status> RemoveDirectory(const std::string& path, EntryRemover remove_entry);
  Task<Status> MoveUserDirectory(const std::string& path, const ListEntry& entry);
  Task<Status> MoveDateDirectory(const std::string& path);
  Task<Status> MoveEntries(const std::string& path, const std::string& copy_path);
  Task<Status> MoveSubdirectory(const std::string& path, const std::string& parent_path);
  Task<Status> MoveFile(const std::string& path, const ListEntry& entry,
                        const std::string& parent_path);

  FileService& files_;
  RecycleBin& bins_;
  BinDirectories& directories_;
  const Tree& tree_;
  proto::RecycleTarget target_;  // It names the user whose entries are being moved.
  const Location& directory_;
};

}  // namespace godwit::files
