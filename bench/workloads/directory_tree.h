#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "bench/workloads/options.h"

namespace godwit::bench {

// Assigns files, which are numbered from 0, to directories. The result depends only on the
// constructor's arguments. docs/benchmarks.md describes the shapes.
class DirectoryTree {
 public:
  static constexpr std::string_view kFileSuffix = ".doc";

  // `root_path` has two components.
  DirectoryTree(TreeShape shape, const std::string& root_path, std::uint32_t file_count);

  std::uint32_t GetDirectoryCount() const {
    return static_cast<std::uint32_t>(directories_.size());
  }
  const std::string& GetDirectoryPath(std::uint32_t directory) const {
    return directories_[directory].path;
  }
  std::uint32_t GetFileCount(std::uint32_t directory) const {
    return directories_[directory].file_count;
  }

  std::uint32_t FindDirectory(std::uint32_t file) const;
  std::string GetFilePath(std::uint32_t file) const;

 private:
  struct Directory {
    std::string path;
    std::uint32_t first_file = 0;
    std::uint32_t file_count = 0;
  };

  // Returns false when every file has a directory.
  bool AddDirectory(std::string path, std::uint32_t max_file_count);
  void AddDeepDirectories(const std::string& root_path);

  TreeShape shape_;
  std::uint32_t file_count_;
  std::vector<Directory> directories_;  // Without those that have only subdirectories.
};

std::string_view GetShapeName(TreeShape shape);

}  // namespace godwit::bench
