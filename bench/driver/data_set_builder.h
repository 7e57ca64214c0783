#pragma once

#include <filesystem>
#include <span>
#include <string>
#include <vector>

#include "bench/driver/connect.h"
#include "bench/history/data_set.h"

namespace godwit::bench {

// Brings the files of a data set into their initial state. Exits the program on failure.
class DataSetBuilder {
 public:
  // Files are written directly into `share_directory` if it is set and that is safe, and otherwise
  // through the cluster.
  DataSetBuilder(const DataSet& data_set, const client::Configuration& configuration,
                 std::filesystem::path share_directory)
      : data_set_(data_set),
        configuration_(configuration),
        share_directory_(std::move(share_directory)) {}

  // Creates the files unless the data set's marker exists.
  void Build() const;

  // Rewrites the files that `history` wrote to, so that the next run can reuse the data set.
  void Restore(std::span<const Operation> history) const;

 private:
  void CreateFiles(std::span<const PathId> ids) const;
  bool CanCreateDirectly(std::span<const PathId> ids) const;
  void CreateFilesDirectly(std::span<const PathId> ids) const;
  void CreateFilesThroughCluster(std::span<const PathId> ids) const;
  bool DeleteMarker() const;
  void CreateMarker() const;

  const DataSet& data_set_;
  const client::Configuration& configuration_;
  std::filesystem::path share_directory_;
};

}  // namespace godwit::bench
