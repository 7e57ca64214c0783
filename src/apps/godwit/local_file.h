#pragma once

#include <filesystem>
#include <optional>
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

// Returns true for a pipe, a socket or a device, and false if `path` cannot be examined.
bool IsStream(const std::filesystem::path& path);

// Returns the link in a process's /proc/PID/fd to which `path` leads, as /dev/stdout does.
std::optional<std::filesystem::path> FindDescriptorLink(std::filesystem::path path);

// Opens a pipe, a device, or a descriptor link, whose file keeps its content. Sets errno if it
// fails.
platform::UniqueDescriptor OpenOutputStream(const std::filesystem::path& path);

// New contents for a local path. They are written to a temporary file beside it, which Commit syncs
// and renames, and which the destructor otherwise deletes. A symbolic link is followed.
class FileReplacement {
 public:
  static Result<FileReplacement, Error> Create(const std::filesystem::path& path, mode_t mode);
  // The same, but a signal that ends the process deletes the temporary file first. That applies to
  // the latest call's file only.
  static Result<FileReplacement, Error> CreateWithSignalCleanup(const std::filesystem::path& path,
                                                                mode_t mode);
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

// Creates or atomically replaces a file that only its owner can read.
CommandResult WritePrivateFile(const std::filesystem::path& path, std::string_view contents);

}  // namespace godwit::cli
