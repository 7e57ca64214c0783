#pragma once

#include <string>
#include <type_traits>
#include <utility>

#include "cluster_log/directory.h"
#include "effects/storage.h"

namespace godwit::membership {

// Runs storage jobs on the directory of incarnation files.
class IncarnationStorage {
 public:
  IncarnationStorage(Storage& storage, std::string cluster_directory)
      : storage_(storage), cluster_directory_(std::move(cluster_directory)) {}

  template <typename Job, typename Value = std::invoke_result_t<Job, cluster_log::Directory&>>
  Task<Value> RunJob(Job job) const {
    return storage_.Run([this, job = std::move(job)](FileSystem& file_system) -> Value {
      auto directory = cluster_log::Directory::Open(file_system, cluster_directory_,
                                                    cluster_log::kIncarnationDirectory);
      if (!directory) return Fail(directory.error());
      return job(*directory);
    });
  }

  void CloseFile(Descriptor file) const {
    storage_.Submit([file](FileSystem& file_system) { file_system.CloseFile(file); }, [] {});
  }

 private:
  Storage& storage_;
  const std::string cluster_directory_;
};

}  // namespace godwit::membership
