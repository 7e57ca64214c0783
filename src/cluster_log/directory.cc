#include "cluster_log/directory.h"

#include <algorithm>

#include <fmt/format.h>

#include "base/parse_integer.h"

namespace godwit::cluster_log {
namespace {

// The log contains password verifiers.
constexpr std::uint32_t kFileMode = 0600;
constexpr std::uint32_t kDirectoryMode = 0700;

LogErrorCode ClassifyError(std::errc error) {
  if (error == std::errc::no_such_file_or_directory) return LogErrorCode::kMissing;
  if (error == std::errc::file_exists) return LogErrorCode::kConflict;
  if (error == std::errc::no_space_on_device || error == std::errc{EDQUOT}) {
    return LogErrorCode::kDiskFull;
  }
  return LogErrorCode::kIoError;
}

}  // namespace

LogResult<Directory> Directory::Open(FileSystem& file_system, std::string_view cluster_directory,
                                     std::string_view name) {
  std::string path = fmt::format("{}/{}", cluster_directory, name);
  const auto descriptor = file_system.OpenRoot(path);
  if (descriptor) return Directory(file_system, *descriptor, std::move(path));
  LogError error = DescribeError(descriptor.error(), "open", path);
  if (error.code == LogErrorCode::kMissing) {
    error.message += "; the shared storage is not mounted, or the cluster was not created";
  }
  return Fail(std::move(error));
}

LogResult<Directory> Directory::OpenOrCreate(FileSystem& file_system,
                                             std::string_view cluster_directory,
                                             std::string_view name) {
  const auto created =
      file_system.OpenRoot(std::string(cluster_directory)).and_then([&](Descriptor descriptor) {
        const ScopedDescriptor root(file_system, descriptor);
        const auto result = file_system.CreateDirectory(*root, std::string(name), kDirectoryMode);
        if (!result && result.error() != std::errc::file_exists) return result;
        return file_system.SyncFile(*root);
      });
  if (!created) return Fail(DescribeError(created.error(), "initialize", cluster_directory));
  return Open(file_system, cluster_directory, name);
}

LogError Directory::DescribeError(std::errc error, std::string_view operation,
                                  std::string_view path) {
  return {ClassifyError(error),
          fmt::format("cannot {} {}: {}", operation, path, std::make_error_code(error).message()),
          error};
}

std::string Directory::GetPath(std::string_view name) const {
  return fmt::format("{}/{}", path_, name);
}

LogResult<bool> Directory::HasFile(const std::string& name) const {
  const auto metadata = file_system_->GetMetadataAt(*descriptor_, name);
  if (metadata) return true;
  if (metadata.error() == std::errc::no_such_file_or_directory) return false;
  return Fail(DescribeError(metadata.error(), "look up", GetPath(name)));
}

LogResult<std::vector<std::string>> Directory::ListNames() const {
  auto entries = AddContext(file_system_->ListDirectory(*descriptor_), "list", "");
  if (!entries) return Fail(entries.error());
  std::vector<std::string> names;
  for (DirectoryEntry& entry : *entries) names.push_back(std::move(entry.name));
  std::ranges::sort(names);
  return names;
}

LogResult<std::vector<LogIndex>> Directory::ListIndexes() const {
  const auto entries = AddContext(file_system_->ListDirectory(*descriptor_), "list", "");
  if (!entries) return Fail(entries.error());
  std::vector<LogIndex> indexes;
  for (const DirectoryEntry& entry : *entries) {
    const auto index = ParseInteger<LogIndex>(entry.name);
    if (index && entry.name == std::to_string(*index)) indexes.push_back(*index);
  }
  std::ranges::sort(indexes);
  return indexes;
}

LogResult<> Directory::DeleteIndexes(absl::FunctionRef<bool(LogIndex)> should_delete) const {
  const auto indexes = ListIndexes();
  if (!indexes) return Fail(indexes.error());
  for (const LogIndex index : *indexes) {
    if (!should_delete(index)) continue;
    const std::string name = std::to_string(index);
    auto deleted = AddContext(file_system_->UnlinkFile(*descriptor_, name), "delete", name);
    if (!deleted && deleted.error().code != LogErrorCode::kMissing) return deleted;
  }
  return {};
}

LogResult<> Directory::SyncNames() const {
  return AddContext(file_system_->SyncFile(*descriptor_), "sync", "");
}

LogResult<ScopedDescriptor> Directory::OpenFile(const std::string& name, OpenMode mode) const {
  const auto file = AddContext(file_system_->OpenFile(*descriptor_, name, mode), "open", name);
  if (!file) return Fail(file.error());
  return ScopedDescriptor(*file_system_, *file);
}

LogResult<std::string> Directory::ReadFile(const std::string& name) const {
  const auto file = OpenFile(name, OpenMode::kRead);
  if (!file) return Fail(file.error());
  return ReadOpenFile(**file, name);
}

LogResult<std::string> Directory::ReadFilePrefix(const std::string& name,
                                                 std::size_t max_size) const {
  const auto file = OpenFile(name, OpenMode::kRead);
  if (!file) return Fail(file.error());
  return ReadPrefix(**file, name, max_size);
}

LogResult<std::string> Directory::ReadOpenFile(Descriptor file, const std::string& name) const {
  const auto metadata = AddContext(file_system_->GetMetadata(file), "stat", name);
  if (!metadata) return Fail(metadata.error());
  return ReadPrefix(file, name, metadata->size);
}

LogResult<std::string> Directory::ReadPrefix(Descriptor file, const std::string& name,
                                             std::size_t max_size) const {
  std::string content(max_size, '\0');
  const auto size = AddContext(file_system_->ReadFile(file, 0, content), "read", name);
  if (!size) return Fail(size.error());
  content.resize(*size);
  return content;
}

LogResult<ScopedDescriptor> Directory::CreateEmptyFile(const std::string& name) const {
  const auto file =
      AddContext(file_system_->CreateFile(*descriptor_, name, kFileMode), "create", name);
  if (!file) return Fail(file.error());
  return ScopedDescriptor(*file_system_, *file);
}

LogResult<ScopedDescriptor> Directory::CreateSyncedFile(const std::string& name,
                                                        std::string_view content) const {
  auto file = CreateEmptyFile(name);
  if (!file) return file;
  auto stored = AddContext(file_system_->WriteFile(**file, 0, content), "write", name);
  if (stored) stored = AddContext(file_system_->SyncFile(**file), "sync", name);
  if (stored) return file;
  DiscardFile(name);
  return Fail(stored.error());
}

void Directory::DiscardFile(const std::string& name) const {
  std::ignore = file_system_->UnlinkFile(*descriptor_, name);
}

}  // namespace godwit::cluster_log
