#pragma once

#include <string>
#include <string_view>
#include <system_error>
#include <vector>

#include <absl/functional/function_ref.h>

#include "cluster_log/entry.h"
#include "cluster_log/log_error.h"
#include "effects/file_system.h"

namespace godwit::cluster_log {

inline constexpr std::string_view kEntryDirectory = "log";
inline constexpr std::string_view kSnapshotDirectory = "snapshots";
inline constexpr std::string_view kTemporaryDirectory = "temporary";
inline constexpr std::string_view kReserveDirectory = "reserve";
inline constexpr std::string_view kIncarnationDirectory = "incarnations";

// A subdirectory of the cluster directory, open during one Storage job. Its errors name the path.
class Directory {
 public:
  // Fails with kMissing if it does not exist.
  static LogResult<Directory> Open(FileSystem& file_system, std::string_view cluster_directory,
                                   std::string_view name);

  // Creates it durably if it does not exist.
  static LogResult<Directory> OpenOrCreate(FileSystem& file_system,
                                           std::string_view cluster_directory,
                                           std::string_view name);

  FileSystem& GetFileSystem() const { return *file_system_; }
  Descriptor GetDescriptor() const { return *descriptor_; }
  std::string GetPath(std::string_view name) const;

  // Returns false only for ENOENT.
  LogResult<bool> HasFile(const std::string& name) const;
  LogResult<std::vector<std::string>> ListNames() const;
  // Returns the names that are decimal numbers, in ascending order.
  LogResult<std::vector<LogIndex>> ListIndexes() const;
  // Deletes the selected ones in that order.
  LogResult<> DeleteIndexes(absl::FunctionRef<bool(LogIndex)> should_delete) const;
  LogResult<> SyncNames() const;

  // Fails with kMissing if the file does not exist.
  LogResult<ScopedDescriptor> OpenFile(const std::string& name, OpenMode mode) const;
  LogResult<std::string> ReadFile(const std::string& name) const;
  LogResult<std::string> ReadFilePrefix(const std::string& name, std::size_t max_size) const;
  LogResult<std::string> ReadOpenFile(Descriptor file, const std::string& name) const;

  // Fails with kConflict if the file exists.
  LogResult<ScopedDescriptor> CreateEmptyFile(const std::string& name) const;
  // Like CreateEmptyFile, then writes and syncs `content`. Leaves no file after a failure.
  LogResult<ScopedDescriptor> CreateSyncedFile(const std::string& name,
                                               std::string_view content) const;

  // Ignores errors: only for files whose existence is harmless.
  void DiscardFile(const std::string& name) const;

  // Describes an error of `result` as "cannot OPERATION PATH: CAUSE".
  template <typename Value>
  LogResult<Value> AddContext(SystemResult<Value> result, std::string_view operation,
                              std::string_view name) const {
    return std::move(result).map_error(
        [&](std::errc error) { return DescribeError(error, operation, GetPath(name)); });
  }

  static LogError DescribeError(std::errc error, std::string_view operation, std::string_view path);

 private:
  LogResult<std::string> ReadPrefix(Descriptor file, const std::string& name,
                                    std::size_t max_size) const;

  Directory(FileSystem& file_system, Descriptor descriptor, std::string path)
      : file_system_(&file_system), descriptor_(file_system, descriptor), path_(std::move(path)) {}

  FileSystem* file_system_;
  ScopedDescriptor descriptor_;
  std::string path_;
};

}  // namespace godwit::cluster_log
