#pragma once

#include <filesystem>
#include <span>
#include <string>
#include <vector>

#include "bench/driver/connect.h"
#include "bench/driver/host_group.h"
#include "bench/history/data_set.h"

namespace godwit::bench {

// Brings the files of a data set into their initial state. Exits the program on failure.
class DataSetBuilder {
 public:
  // Files are written directly into `share_directory` if it is set and that is safe, and otherwise
  // through the cluster. For SMB clients, root gives those that it writes directly an ACL. A
  // target without a configuration needs `share_directory`. Each of `hosts` creates a part of the
  // files, with up to `max_worker_count` processes.
  DataSetBuilder(const DataSet& data_set, const Target& target,
                 std::filesystem::path share_directory, const HostGroup& hosts,
                 std::size_t max_worker_count);

  // Creates the files unless the data set's marker exists.
  void Build() const;

  // Rewrites the files that this host's `history` wrote to, so that the next run can reuse the data
  // set.
  void Restore(std::span<const Operation> history) const;

 private:
  void CreateFiles(std::span<const PathId> ids, bool is_direct) const;
  bool CanCreateDirectly(std::span<const PathId> ids) const;
  void CreateFilesDirectly(std::span<const PathId> ids) const;
  void CreateFilesThroughCluster(std::span<const PathId> ids) const;
  std::string GetMarkerPath(bool has_acls) const;
  // Returns true if the marker for stores_acls_ existed.
  bool DeleteMarkers() const;
  void CreateMarker() const;

  const DataSet& data_set_;
  const std::optional<client::Configuration>& configuration_;
  std::filesystem::path share_directory_;
  const HostGroup& hosts_;
  std::size_t max_worker_count_;
  bool stores_acls_;
};

}  // namespace godwit::bench
