#include "cluster_log/staged_file.h"

#include <utility>

#include <fmt/format.h>
#include <xxhash.h>

namespace godwit::cluster_log {

LogResult<StagedFile> StagedFile::Create(FileSystem& file_system,
                                         std::string_view cluster_directory,
                                         std::string_view content) {
  auto directory = Directory::Open(file_system, cluster_directory, kTemporaryDirectory);
  if (!directory) return Fail(directory.error());
  // Exclusive creation makes the name unique; the hash only makes collisions rare.
  const std::uint64_t hash = XXH3_64bits(content.data(), content.size());
  for (int attempt = 0;; ++attempt) {
    std::string name = fmt::format("{:016x}.{}", hash, attempt);
    const auto file = directory->CreateSyncedFile(name, content);
    if (file) return StagedFile(std::move(*directory), std::move(name));
    if (file.error().code != LogErrorCode::kConflict) return Fail(file.error());
  }
}

StagedFile::StagedFile(StagedFile&& other) noexcept
    : directory_(std::move(other.directory_)), name_(std::exchange(other.name_, {})) {}

StagedFile::~StagedFile() {
  if (!name_.empty()) directory_.DiscardFile(name_);
}

LogResult<> StagedFile::PublishAs(const Directory& directory, const std::string& name) const {
  const auto linked =
      directory.AddContext(directory.GetFileSystem().LinkFile(directory_.GetDescriptor(), name_,
                                                              directory.GetDescriptor(), name),
                           "link", name);
  if (!linked) {
    // A network file system can report an error, even EEXIST, for a link that it made or will make.
    const auto is_published = IsPublishedAs(directory, name);
    if (!is_published) return Fail(LogError{LogErrorCode::kOutcomeUnknown, linked.error().message});
    if (!*is_published) return Fail(LogError{LogErrorCode::kConflict, linked.error().message});
  }
  const auto synced = directory.SyncNames();
  if (!synced) return Fail(LogError{LogErrorCode::kOutcomeUnknown, synced.error().message});
  return {};
}

// Compares inodes, because two writers can offer the same content.
SystemResult<bool> StagedFile::IsPublishedAs(const Directory& directory,
                                             const std::string& name) const {
  FileSystem& file_system = directory.GetFileSystem();
  const auto staged = file_system.GetMetadataAt(directory_.GetDescriptor(), name_);
  if (!staged) return Fail(staged.error());
  const auto published = file_system.GetMetadataAt(directory.GetDescriptor(), name);
  if (!published) return Fail(published.error());
  return staged->inode == published->inode;
}

}  // namespace godwit::cluster_log
