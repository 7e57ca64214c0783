#pragma once

#include <filesystem>
#include <string>
#include <string_view>

#include <sys/types.h>

#include "apps/godwit/errors.h"
#include "platform/runtime/unique_descriptor.h"

namespace godwit::cli {

inline constexpr std::string_view kStandardStream = "-";

// Reads `size` bytes, or fewer at the end of the input. `name` is for the error message.
CommandResult ReadBytes(int descriptor, std::size_t size, std::string& buffer,
                        const std::string& name);
CommandResult WriteBytes(int descriptor, std::string_view data, const std::string& name);

// New contents for a local path. They are written to a temporary file beside it, which Commit syncs
// and renames, and which the destructor otherwise deletes. A symbolic link is followed.
class FileReplacement {
 public:
  static Result<FileReplacement, Error> Create(const std::filesystem::path& path, mode_t mode);
  FileReplacement(FileReplacement&&) = default;
  ~FileReplacement();

  const std::string& GetTemporaryPath() const { return temporary_path_; }
  CommandResult AppendBytes(std::string_view data) { return WriteBytes(*file_, data, path_); }
  CommandResult Commit();

 private:
  FileReplacement() = default;

  std::string path_;
  std::string temporary_path_;
  platform::UniqueDescriptor file_;  // Open while the temporary file exists.
};

// Makes SIGHUP, SIGINT and SIGTERM delete `path` before they end the process. It replaces the
// previous call's path.
void DeleteOnSignal(const std::string& path);

// Creates or atomically replaces a file that only its owner can read.
CommandResult WritePrivateFile(const std::filesystem::path& path, std::string_view contents);

}  // namespace godwit::cli
