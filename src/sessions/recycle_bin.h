#pragma once

#include <string>
#include <string_view>

#include <absl/functional/function_ref.h>

#include "files/file_service.h"
#include "sessions/session_state.h"

namespace godwit::sessions {

// Keeps the files that one request deletes, at #recycle/USER-UID/DATE/PATH. A file gets a durable
// hard link there *before* its deletion, which is then an ordinary one. So no failure loses it, and
// it keeps its permissions. See journal/recycle-bin.md.
class RecycleBin {
 public:
  // Returns null once the handle is closed.
  using HandleFinder = absl::FunctionRef<files::Handle*()>;

  RecycleBin(const SessionState& session, files::FileService& files, const files::Tree& tree);

  // Precedes the deletion of the handle's file, which must not proceed if this fails. Does nothing
  // for a directory, a stream, a file in a bin, a file that the handle has created, or on a full
  // volume.
  Task<Status> AddFile(HandleFinder find_handle);

  // FileService::DeletePath with AddFile.
  Task<Status> DeletePath(std::string_view path);

 private:
  Task<Status> AddToBin(HandleFinder find_handle, const files::HandleInfo& file,
                        std::size_t prefix_size);
  Task<Result<std::string>> PrepareDateDirectory(const std::string& bin_path);
  Task<Status> CopyDirectories(const std::string& destination, std::string_view path,
                               std::size_t prefix_size);
  Task<Status> LinkFile(HandleFinder find_handle, std::uint64_t file_id, const std::string& path);

  const SessionState& session_;
  files::FileService& files_;
  const files::Tree& tree_;
  files::TreePointer privileged_tree_;
};

// Deletes what was put into the bin of `directory` before `date`, and likewise in the bins below
// that are known from it. `tree` is privileged. Continues after an error, and returns the first.
Task<Status> ExpireDeletedFiles(files::FileService& files, const files::Tree& tree,
                                std::string directory, WallTime date);

// Returns all entries of the directory at `path`.
Task<Result<std::vector<files::ListEntry>>> ListAllEntries(files::FileService& files,
                                                           const files::Tree& tree,
                                                           std::string path);

}  // namespace godwit::sessions
