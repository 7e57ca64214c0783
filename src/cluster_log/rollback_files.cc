#include "cluster_log/rollback_files.h"

#include "cluster_log/staged_file.h"

namespace godwit::cluster_log {
namespace {

constexpr std::string_view kRollbackDirectory = "rollbacks";
constexpr std::string_view kDiscardedDirectory = "discarded";

LogResult<std::string> PublishOnce(FileSystem& file_system, std::string_view cluster_directory,
                                   std::string_view directory_name, const std::string& name,
                                   std::string_view content) {
  const auto directory = Directory::OpenOrCreate(file_system, cluster_directory, directory_name);
  if (!directory) return Fail(directory.error());
  const auto file = StagedFile::Create(file_system, cluster_directory, content);
  if (!file) return Fail(file.error());
  auto published = file->PublishAs(*directory, name);
  if (!published && published.error().code == LogErrorCode::kConflict) {
    published = directory->SyncNames();
  }
  return published.map([&] { return directory->GetPath(name); });
}

}  // namespace

LogResult<> ReportRollback(FileSystem& file_system, std::string_view cluster_directory,
                           LogIndex replica_index) {
  return PublishOnce(file_system, cluster_directory, kRollbackDirectory,
                     std::to_string(replica_index), "")
      .map([](const std::string& /*path*/) {});
}

LogResult<std::optional<RollbackReport>> FindRollbackReport(FileSystem& file_system,
                                                            std::string_view cluster_directory,
                                                            LogIndex log_index) {
  const auto directory = Directory::Open(file_system, cluster_directory, kRollbackDirectory);
  if (!directory && directory.error().code == LogErrorCode::kMissing) return std::nullopt;
  const auto indexes = directory.and_then(&Directory::ListIndexes);
  if (!indexes) return Fail(indexes.error());
  if (indexes->empty() || HasRecoveryBetween(indexes->back(), log_index)) return std::nullopt;
  return RollbackReport{indexes->back(), directory->GetPath(std::to_string(indexes->back()))};
}

LogResult<std::string> StoreDiscardedData(FileSystem& file_system,
                                          std::string_view cluster_directory,
                                          const std::string& name, std::string_view content) {
  return PublishOnce(file_system, cluster_directory, kDiscardedDirectory, name, content);
}

}  // namespace godwit::cluster_log
