#pragma once

#include "file_store/recycle_bin_format.h"
#include "namespace/transactions/name_transaction.h"

namespace godwit::files {

class PathPinner;

// Returns a tree for BinDirectories: it has the root of `tree`, no recycle bin and no home
// directory, and no permission restricts it.
TreePointer MakeRecyclingTree(const Tree& tree);

// Creates and repairs the directories of recycle bins; recycle_bin_jobs.h defines *copy* and
// *original*. A `tree` is from MakeRecyclingTree, and a `path` is absolute and as stored. The
// methods fail with kRetry if a client has removed or restored a directory meanwhile.
// Requires: the caller holds no entry lock.
class BinDirectories {
 public:
  // What a copy gets.
  enum class CopyState : std::uint8_t {
    kAny,          // An existing one stays as it is, and a new one is kPrivate.
    kPrivate,      // It belongs to the bin's user.
    kPermissions,  // The original's state, if its permissions differ.
    kComplete,     // The original's state.
  };

  BinDirectories(const NameTransaction::Services& services, PathPinner& pinner)
      : services_(services), pinner_(pinner) {}

  // Follows no symbolic link. The result's entry can be absent.
  Task<Result<Location>> LookUpPath(const Tree& tree, const std::string& path);

  // Returns the directory at `location`, which is at `bin_path` in its bin, once it is intact.
  Task<Result<Location>> PrepareDirectory(const Tree& tree, Location location,
                                          RecycleBinPath bin_path);

  // Returns the copy of `original` in the directory at `parent_path`, which belongs to `uid`.
  Task<Result<Location>> PrepareCopy(const Tree& tree, const std::string& parent_path,
                                     const Location& original, std::uint32_t uid, CopyState state);

  // These two return true if PrepareDirectory and PrepareCopy would return the directory at `path`
  // and change nothing. They need no earlier call for the directories above it.
  Task<bool> IsPreparedDirectory(const Tree& tree, std::string path, RecycleBinPath bin_path);
  Task<bool> IsPreparedCopy(const Tree& tree, std::string path, const Location& original,
                            std::uint32_t uid, CopyState state);

 private:
  using Update = Function<SystemResult<>(FileSystem&, Descriptor directory)>;

  Task<Result<bool>> CheckCopy(const Tree& tree, Location& location, FileIdentity original);
  Task<Result<Location>> FindCopy(const Tree& tree, const std::string& parent_path,
                                  const Location& original);
  Task<Status> ApplyUpdate(const Tree& tree, Location& location, Update update);
  Task<Result<Location>> UpdateDirectory(const Tree& tree, Location location, Update update);

  const NameTransaction::Services& services_;
  PathPinner& pinner_;
};

}  // namespace godwit::files
