#pragma once

#include <array>
#include <cstdint>
#include <mutex>
#include <string>

#include <absl/container/flat_hash_map.h>
#include <fcntl.h>
#include <linux/fuse.h>
#include <tl/expected.hpp>

#include "platform/runtime/unique_descriptor.h"

namespace godwit::slow_storage {

// Maps the node IDs that the kernel knows to files of the backing file system. It stores file
// handles, not descriptors, so that a million cached inodes and every open file cost no descriptor.
// A node ID is derived from the inode number, and so is the same on every mount. Thread-safe.
class InodeTable {
 public:
  // Aborts unless `root` is on a file system that supports name_to_handle_at.
  explicit InodeTable(platform::UniqueDescriptor root);

  // Sets errno and returns no descriptor on failure.
  platform::UniqueDescriptor OpenInode(std::uint64_t id, int flags);

  // Looks up `name` in `directory`, whose node ID is `directory_id`, and counts one reference of
  // the kernel. Returns an entry that the kernel must not cache, or errno.
  tl::expected<fuse_entry_out, int> AddReference(std::uint64_t directory_id, int directory,
                                                 const char* name);
  void RemoveReferences(std::uint64_t id, std::uint64_t count);

  // Call before `name` is removed: keeps its inode accessible until the kernel forgets it.
  void RetainInode(int directory, const char* name);
  // Call after a rename to `name`, so that GetPath() follows it.
  void UpdateName(std::uint64_t directory_id, int directory, const char* name);

  // Returns the path from the root by the most recently used names, without a leading slash.
  std::string GetPath(std::uint64_t id);
  // Returns true for `name` in the directory `id`, or for `id` itself if `name` is null, if that is
  // the root's entry `cluster` or below it.
  bool IsInClusterDirectory(std::uint64_t id, const char* name);

 private:
  struct FileHandle {
    file_handle* GetHeader() { return reinterpret_cast<file_handle*>(bytes.data()); }

    alignas(file_handle) std::array<char, 56> bytes{};
  };
  struct Inode {
    FileHandle handle;
    std::uint64_t reference_count = 0;
    std::uint64_t directory_id = 0;
    std::string name;
    bool is_in_cluster_directory = false;
    platform::UniqueDescriptor retained_descriptor;
  };

  static bool ReadFileHandle(int directory, const char* name, FileHandle& handle);
  // Returns 0 if `name` does not exist.
  static std::uint64_t FindNodeId(int directory, const char* name);
  // Both require mutex_.
  void SetName(Inode& inode, std::uint64_t directory_id, const char* name);
  bool IsInClusterDirectoryLocked(std::uint64_t id, const char* name) const;

  const platform::UniqueDescriptor root_;
  std::mutex mutex_;
  absl::flat_hash_map<std::uint64_t, Inode> inodes_;
};

fuse_attr ConvertAttributes(const struct stat& status);

}  // namespace godwit::slow_storage
