#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "cluster_log/directory.h"

namespace godwit::cluster_log {

// A synced temporary file that can be published under a name that only one writer obtains.
class StagedFile {
 public:
  // `base_index` is that of the state which `content` succeeds; see KeepTemporaryName.
  static LogResult<StagedFile> Create(FileSystem& file_system, std::string_view cluster_directory,
                                      std::string_view content,
                                      std::optional<LogIndex> base_index = std::nullopt);

  // Removes the temporary names that were created with a `base_index` below `end_index`.
  static void DiscardKeptNames(FileSystem& file_system, std::string_view cluster_directory,
                               LogIndex end_index);

  // Like Create, but overwrites a file of the subdirectory `reserve_name`, which needs no free
  // space. Fails with kDiskFull if none is left. A file that two writers choose at once is lost to
  // both, so the choice depends on `proposer_id`.
  static LogResult<StagedFile> CreateFromReserve(FileSystem& file_system,
                                                 std::string_view cluster_directory,
                                                 std::string_view reserve_name,
                                                 std::string_view content, NodeId proposer_id);

  // Creates the missing ones of `file_count` files. Safe on several nodes at once.
  static LogResult<> ReplenishReserve(FileSystem& file_system, std::string_view cluster_directory,
                                      std::string_view reserve_name, std::size_t file_count);

  StagedFile(StagedFile&& other) noexcept;
  ~StagedFile();

  // Links the file as `name` and syncs `directory`. Fails with kConflict if `name` is another
  // file, and otherwise with kOutcomeUnknown.
  LogResult<> PublishAs(const Directory& directory, const std::string& name) const;

  // If the file was created with a `base_index`, leaves its temporary name to DiscardKeptNames.
  // When a file's first name is removed, CephFS moves the inode to the other one. That blocks the
  // other directory, for several seconds if many busy hosts read it.
  void KeepTemporaryName();

 private:
  StagedFile(Directory directory, std::string name)
      : directory_(std::move(directory)), name_(std::move(name)) {}

  // Returns false, and changes nothing, if the file has another name.
  LogResult<bool> OverwriteIfUnshared(std::string_view content) const;
  SystemResult<bool> IsPublishedAs(const Directory& directory, const std::string& name) const;

  Directory directory_;
  std::string name_;  // Empty after a move, or if it is kept.
};

}  // namespace godwit::cluster_log
