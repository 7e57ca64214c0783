#pragma once

#include <string>
#include <string_view>

#include "cluster_log/directory.h"

namespace godwit::cluster_log {

// A synced temporary file that can be published under a name that only one writer obtains.
class StagedFile {
 public:
  static LogResult<StagedFile> Create(FileSystem& file_system, std::string_view cluster_directory,
                                      std::string_view content);

  StagedFile(StagedFile&& other) noexcept;
  ~StagedFile();

  // Links the file as `name` and syncs `directory`. Fails with kConflict if `name` is another
  // file, and otherwise with kOutcomeUnknown.
  LogResult<> PublishAs(const Directory& directory, const std::string& name) const;

 private:
  StagedFile(Directory directory, std::string name)
      : directory_(std::move(directory)), name_(std::move(name)) {}

  SystemResult<bool> IsPublishedAs(const Directory& directory, const std::string& name) const;

  Directory directory_;
  std::string name_;  // Empty after a move.
};

}  // namespace godwit::cluster_log
