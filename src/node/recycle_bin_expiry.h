#pragma once

#include <set>
#include <span>
#include <string>
#include <vector>

#include "files/file_service.h"
#include "namespace/recycling/bin_retention.h"

namespace godwit::node {

// One day's expiry of the recycle bins in one share. It also repairs their directories. It deletes
// as a client does, so caches and watches stay right. Paths are absolute.
class RecycleBinExpiry {
 public:
  struct Services {
    Storage& storage;
    files::FileService& files;
    const std::string& cluster_directory;
  };

  // `tree` is a privileged one of `share`, which is among `shares`.
  RecycleBinExpiry(Services services, const files::Tree& tree, const files::ShareRetention& share,
                   std::span<const files::ShareRetention> shares, WallTime now)
      : services_(services), tree_(tree), share_(share), shares_(shares), now_(now) {}

  // Continues after an error, and returns the first.
  Task<Result<void, std::string>> ExpireBins();

 private:
  std::string GetClientPath(std::string_view path) const;
  void RecordStatus(std::string_view path, Status status);
  Task<std::vector<files::ListEntry>> ListEntries(const std::string& path);
  Task<std::vector<std::string>> ListDirectories(const std::string& path);
  Task<std::vector<std::string>> ListDateDirectories(const std::string& user_path);
  Task<Status> ApplyToDirectory(const std::string& path,
                                Function<Task<Status>(const files::Handle&)> apply);
  Task<Status> RepairDirectory(const std::string& bin_path, const std::string& path);
  Task<> UpdateIndex(const std::string& path, bool is_listed);
  Task<Status> DeleteEntry(const std::string& path);
  Task<> DeleteTree(const std::string& path);
  Task<bool> ExpireBin(std::string bin_path, bool is_inner);
  Task<> RemoveEmptyBin(const std::string& bin_path);
  Task<> RepairCopies(const std::string& bin_path, const std::string& path);
  Task<bool> HasDateDirectory(const std::string& bin_path);
  Task<> SearchBins(const std::string& path);

  Services services_;
  const files::Tree& tree_;
  const files::ShareRetention& share_;
  std::span<const files::ShareRetention> shares_;
  const WallTime now_;
  std::set<std::string> indexed_paths_;
  bool is_searching_ = false;
  Result<void, std::string> result_;
};

}  // namespace godwit::node
