#include <fmt/format.h>

#include "bench/workloads/directory_tree.h"
#include "bench/workloads/workloads.h"

namespace godwit::bench {
namespace {

// Each client lists its own directory once. The set-up has just written those, so no node has them
// in its cache.
class FirstListing : public Workload {
 public:
  explicit FirstListing(const WorkloadOptions& options) : options_(options) {}

  PathId GetPathCount() const override { return first_directory_path_ + options_.client_count; }
  std::string GetPath(PathId id) const override {
    if (id >= first_directory_path_) return GetDirectoryPath(id - first_directory_path_);
    return fmt::format("{}/{}{}", GetDirectoryPath(id / options_.file_count), id,
                       DirectoryTree::kFileSuffix);
  }
  PathState GetInitialState(PathId id) const override {
    return {id < first_directory_path_ ? PathType::kFile : PathType::kDirectory};
  }

  std::uint32_t GetClientCount() const override { return options_.client_count; }

  Task<> Run(Client& client, Timestamp /*start_time*/) override {
    return client.List(first_directory_path_ + client.GetIndex(),
                       ExpectedNames{DirectoryTree::kFileSuffix, options_.file_count});
  }

  void AddResults(const Measurement& measurement, boost::json::object& report) const override {
    Duration longest_time{};
    for (const Operation& request : measurement.GetRequests()) {
      longest_time = std::max(longest_time, request.end_time - request.scheduled_time);
    }
    report["entries_per_second"] = first_directory_path_ / (ToMilliseconds(longest_time) / 1000);
  }

 private:
  std::string GetDirectoryPath(std::uint32_t client_index) const {
    return fmt::format("godwit-bench/first-listing-{}/{}", options_.file_count, client_index);
  }

  const WorkloadOptions options_;
  const PathId first_directory_path_ = options_.client_count * options_.file_count;
};

}  // namespace

std::unique_ptr<Workload> MakeFirstListing(const WorkloadOptions& options) {
  return std::make_unique<FirstListing>(options);
}

}  // namespace godwit::bench
