#include "bench/workloads/directory_tree.h"

#include <algorithm>
#include <array>
#include <cmath>

#include <boost/random/discrete_distribution.hpp>
#include <boost/random/lognormal_distribution.hpp>
#include <boost/random/mersenne_twister.hpp>
#include <fmt/format.h>

#include "base/ids.h"

namespace godwit::bench {
namespace {

constexpr std::uint32_t kFlatFileCount = 50;
constexpr std::uint32_t kFlatDirectoriesPerParent = 200;

// Log-normal sizes with a mean of 50 files. One directory in 200 has over 1,000.
constexpr double kMedianFileCount = 12;
constexpr double kFileCountSigma = 1.7;
// By the depth of a directory's parent below the root: the percentage of all directories.
constexpr std::array kDepthWeights = {0.1, 1.0, 8.0, 25.0, 35.0, 20.0, 10.9};

constexpr std::array kDirectoryNames = {"Projects", "CAD Models", "Archive", "Site Surveys",
                                        "RevB",     "Tenders",    "QA"};
constexpr std::array kFileNames = {"Report", "BOM", "Load Calculation", "minutes", "Spec-Draft"};

}  // namespace

DirectoryTree::DirectoryTree(TreeShape shape, const std::string& root_path,
                             std::uint32_t file_count)
    : shape_(shape), file_count_(file_count) {
  switch (shape) {
    case TreeShape::kFlat:
      while (AddDirectory(
          fmt::format("{}/{}/{}", root_path, directories_.size() / kFlatDirectoriesPerParent,
                      directories_.size()),
          kFlatFileCount)) {
      }
      break;
    case TreeShape::kDeep:
      AddDeepDirectories(root_path);
      break;
    case TreeShape::kSingle:
      AddDirectory(root_path, file_count);
      break;
  }
}

std::uint32_t DirectoryTree::FindDirectory(std::uint32_t file) const {
  const auto next = std::ranges::upper_bound(directories_, file, {}, &Directory::first_file);
  return static_cast<std::uint32_t>(next - directories_.begin() - 1);
}

std::string DirectoryTree::GetFilePath(std::uint32_t file) const {
  const std::string& directory = GetDirectoryPath(FindDirectory(file));
  if (shape_ == TreeShape::kFlat) return fmt::format("{}/{}{}", directory, file, kFileSuffix);
  return fmt::format("{}/{} {}{}", directory, kFileNames[file % kFileNames.size()], file,
                     kFileSuffix);
}

bool DirectoryTree::AddDirectory(std::string path, std::uint32_t max_file_count) {
  const std::uint32_t first_file =
      directories_.empty() ? 0 : directories_.back().first_file + directories_.back().file_count;
  const std::uint32_t count = std::min(max_file_count, file_count_ - first_file);
  directories_.push_back({std::move(path), first_file, count});
  return first_file + count < file_count_;
}

// Boost's distributions, unlike the standard library's, give the same values on every platform.
void DirectoryTree::AddDeepDirectories(const std::string& root_path) {
  boost::random::mt19937 random;
  boost::random::lognormal_distribution<> file_counts(std::log(kMedianFileCount), kFileCountSigma);
  const boost::random::discrete_distribution<std::size_t> depths(kDepthWeights);
  const auto choose_file_count = [&] {
    return static_cast<std::uint32_t>(std::clamp<double>(file_counts(random), 1, file_count_));
  };
  std::vector<std::vector<std::uint32_t>> directories_by_depth = {{0}};
  for (bool has_files = AddDirectory(root_path, choose_file_count()); has_files;) {
    const std::size_t depth = std::min(depths(random), directories_by_depth.size() - 1);
    const std::vector<std::uint32_t>& parents = directories_by_depth[depth];
    const std::uint32_t index = GetDirectoryCount();
    std::string path = fmt::format("{}/{} {}", GetDirectoryPath(parents[random() % parents.size()]),
                                   kDirectoryNames[index % kDirectoryNames.size()], index);
    has_files = AddDirectory(std::move(path), choose_file_count());
    directories_by_depth.resize(std::max(directories_by_depth.size(), depth + 2));
    directories_by_depth[depth + 1].push_back(index);
  }
}

std::string_view GetShapeName(TreeShape shape) {
  static constexpr std::array kNames = {"flat", "deep", "single"};
  return kNames[ToInteger(shape)];
}

}  // namespace godwit::bench
