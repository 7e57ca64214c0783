#include "cluster_log/staged_file.h"

#include <algorithm>
#include <utility>

#include <fmt/format.h>
#include <xxhash.h>

#include "base/parse_integer.h"

namespace godwit::cluster_log {
namespace {

// A state with 300 members and as many addresses fits a file.
constexpr std::size_t kReserveFileSize = std::size_t{16} << 10;
constexpr std::string_view kBaseIndexSeparator = ".after.";

// Exclusive creation makes a temporary name unique; the hash only makes collisions rare.
std::uint64_t HashContent(std::string_view content) {
  return XXH3_64bits(content.data(), content.size());
}

std::optional<LogIndex> ParseBaseIndex(std::string_view name) {
  const std::size_t position = name.find(kBaseIndexSeparator);
  if (position == std::string_view::npos) return std::nullopt;
  return ParseInteger<LogIndex>(name.substr(position + kBaseIndexSeparator.size()));
}

}  // namespace

LogResult<StagedFile> StagedFile::Create(FileSystem& file_system,
                                         std::string_view cluster_directory,
                                         std::string_view content,
                                         std::optional<LogIndex> base_index) {
  auto directory = Directory::Open(file_system, cluster_directory, kTemporaryDirectory);
  if (!directory) return Fail(directory.error());
  const std::uint64_t hash = HashContent(content);
  for (int attempt = 0;; ++attempt) {
    std::string name = fmt::format("{:016x}.{}", hash, attempt);
    if (base_index) name += fmt::format("{}{}", kBaseIndexSeparator, *base_index);
    const auto file = directory->CreateSyncedFile(name, content);
    if (file) return StagedFile(std::move(*directory), std::move(name));
    if (file.error().code != LogErrorCode::kConflict) return Fail(file.error());
  }
}

void StagedFile::DiscardKeptNames(FileSystem& file_system, std::string_view cluster_directory,
                                  LogIndex end_index) {
  const auto directory = Directory::Open(file_system, cluster_directory, kTemporaryDirectory);
  const auto names = directory.and_then(&Directory::ListNames);
  for (const std::string& name : names.value_or(std::vector<std::string>())) {
    if (ParseBaseIndex(name).value_or(end_index) < end_index) directory->DiscardFile(name);
  }
}

LogResult<StagedFile> StagedFile::CreateFromReserve(FileSystem& file_system,
                                                    std::string_view cluster_directory,
                                                    std::string_view reserve_name,
                                                    std::string_view content, NodeId proposer_id) {
  const auto reserve = Directory::Open(file_system, cluster_directory, reserve_name);
  const auto indexes = reserve.and_then(&Directory::ListIndexes).value_or(std::vector<LogIndex>());
  for (std::size_t attempt = 0; attempt < indexes.size(); ++attempt) {
    const LogIndex index = indexes[(ToInteger(proposer_id) + attempt) % indexes.size()];
    auto directory = Directory::Open(file_system, cluster_directory, kTemporaryDirectory);
    if (!directory) return Fail(directory.error());
    const std::string file_name = std::to_string(index);
    std::string name = fmt::format("{:016x}.{}.{}", HashContent(content), reserve_name, index);
    if (!file_system.LinkFile(reserve->GetDescriptor(), file_name, directory->GetDescriptor(),
                              name)) {
      continue;
    }
    StagedFile file(std::move(*directory), std::move(name));
    reserve->DiscardFile(file_name);
    const auto is_written = file.OverwriteIfUnshared(content);
    if (!is_written) return Fail(is_written.error());
    if (*is_written) return file;
  }
  return Fail(LogError{LogErrorCode::kDiskFull,
                       fmt::format("the volume of {} is full, and no file of its reserve is left",
                                   cluster_directory)});
}

LogResult<> StagedFile::ReplenishReserve(FileSystem& file_system,
                                         std::string_view cluster_directory,
                                         std::string_view reserve_name, std::size_t file_count) {
  const auto reserve = Directory::OpenOrCreate(file_system, cluster_directory, reserve_name);
  const auto indexes = reserve.and_then(&Directory::ListIndexes);
  if (!indexes) return Fail(indexes.error());
  const std::string content(kReserveFileSize, '\xff');  // Storage can keep zeros as a hole.
  for (LogIndex index = 0; index < file_count; ++index) {
    if (std::ranges::binary_search(*indexes, index)) continue;
    const auto file = Create(file_system, cluster_directory, content);
    if (!file) return Fail(file.error());
    auto published = file->PublishAs(*reserve, std::to_string(index));
    if (!published && published.error().code != LogErrorCode::kConflict) return published;
  }
  return {};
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

void StagedFile::KeepTemporaryName() {
  if (ParseBaseIndex(name_)) name_.clear();
}

// Two writers can link one file of the reserve before either removes its name there. The first may
// even have published it as an entry. Each then sees the other's link, so at most one proceeds.
LogResult<bool> StagedFile::OverwriteIfUnshared(std::string_view content) const {
  FileSystem& file_system = directory_.GetFileSystem();
  const auto file = directory_.OpenFile(name_, OpenMode::kWrite);
  if (!file) return Fail(file.error());
  const auto metadata = directory_.AddContext(file_system.GetMetadata(**file), "stat", name_);
  if (!metadata) return Fail(metadata.error());
  if (metadata->link_count != 1) return false;
  auto written = file_system.WriteFile(**file, 0, content);
  if (written) written = file_system.TruncateFile(**file, content.size());
  if (written) written = file_system.SyncFile(**file);
  return directory_.AddContext(written, "write", name_).map([] { return true; });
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
