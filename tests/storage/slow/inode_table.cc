#include "storage/slow/inode_table.h"

#include <cerrno>
#include <string_view>

#include <sys/stat.h>

#include "base/check.h"
#include "platform/runtime/system_error.h"

namespace godwit::slow_storage {
namespace {

using platform::UniqueDescriptor;

// Names that are out of date can form a cycle.
constexpr int kMaxPathDepth = 4096;

std::uint64_t GetNodeId(const struct stat& status) { return status.st_ino + FUSE_ROOT_ID; }

}  // namespace

InodeTable::InodeTable(UniqueDescriptor root) : root_(std::move(root)) {
  GODWIT_CHECK(ReadFileHandle(*root_, ".", inodes_[FUSE_ROOT_ID].handle),
               "the backing directory has no file handle: {}", platform::DescribeErrno());
}

UniqueDescriptor InodeTable::OpenInode(std::uint64_t id, int flags) {
  FileHandle handle;
  {
    const std::lock_guard lock(mutex_);
    handle = inodes_.at(id).handle;
  }
  return UniqueDescriptor(open_by_handle_at(*root_, handle.GetHeader(), flags));
}

tl::expected<fuse_entry_out, int> InodeTable::AddReference(std::uint64_t directory_id,
                                                           int directory, const char* name) {
  // One descriptor gives the attributes and the handle of the same file, even during a rename.
  const UniqueDescriptor file(openat(directory, name, O_PATH | O_NOFOLLOW));
  struct stat status;
  FileHandle handle;
  if (!file.IsOpen() || fstat(*file, &status) != 0 || !ReadFileHandle(*file, "", handle)) {
    return tl::unexpected(errno);
  }
  // The handle contains the backing inode's generation, which distinguishes a reused inode number.
  const auto generation = static_cast<std::uint32_t>(
      std::hash<std::string_view>()({handle.bytes.data(), handle.bytes.size()}));
  const std::lock_guard lock(mutex_);
  Inode& inode = inodes_[GetNodeId(status)];
  inode.handle = handle;
  ++inode.reference_count;
  SetName(inode, directory_id, name);
  return fuse_entry_out{
      .nodeid = GetNodeId(status), .generation = generation, .attr = ConvertAttributes(status)};
}

void InodeTable::RemoveReferences(std::uint64_t id, std::uint64_t count) {
  if (id == FUSE_ROOT_ID) return;
  const std::lock_guard lock(mutex_);
  Inode& inode = inodes_.at(id);
  inode.reference_count -= count;
  if (inode.reference_count == 0) inodes_.erase(id);
}

void InodeTable::RetainInode(int directory, const char* name) {
  UniqueDescriptor file(openat(directory, name, O_PATH | O_NOFOLLOW));
  struct stat status;
  if (!file.IsOpen() || fstat(*file, &status) != 0) return;
  if (!S_ISDIR(status.st_mode) && status.st_nlink > 1) return;
  const std::lock_guard lock(mutex_);
  if (const auto inode = inodes_.find(GetNodeId(status)); inode != inodes_.end()) {
    inode->second.retained_descriptor = std::move(file);
  }
}

void InodeTable::UpdateName(std::uint64_t directory_id, int directory, const char* name) {
  const std::uint64_t id = FindNodeId(directory, name);
  const std::lock_guard lock(mutex_);
  if (const auto inode = inodes_.find(id); inode != inodes_.end()) {
    SetName(inode->second, directory_id, name);
  }
}

std::string InodeTable::GetPath(std::uint64_t id) {
  const std::lock_guard lock(mutex_);
  std::string path;
  for (int depth = 0; id != FUSE_ROOT_ID && depth < kMaxPathDepth; ++depth) {
    const auto inode = inodes_.find(id);
    if (inode == inodes_.end()) break;
    path.insert(0, path.empty() ? inode->second.name : inode->second.name + '/');
    id = inode->second.directory_id;
  }
  return path;
}

bool InodeTable::IsInClusterDirectory(std::uint64_t id, const char* name) {
  const std::lock_guard lock(mutex_);
  return IsInClusterDirectoryLocked(id, name);
}

bool InodeTable::ReadFileHandle(int directory, const char* name, FileHandle& handle) {
  handle.GetHeader()->handle_bytes = sizeof(handle.bytes) - sizeof(file_handle);
  int mount_id = 0;
  return name_to_handle_at(directory, name, handle.GetHeader(), &mount_id, AT_EMPTY_PATH) == 0;
}

std::uint64_t InodeTable::FindNodeId(int directory, const char* name) {
  struct stat status;
  return fstatat(directory, name, &status, AT_SYMLINK_NOFOLLOW) == 0 ? GetNodeId(status) : 0;
}

void InodeTable::SetName(Inode& inode, std::uint64_t directory_id, const char* name) {
  inode.directory_id = directory_id;
  inode.name = name;
  inode.is_in_cluster_directory = IsInClusterDirectoryLocked(directory_id, name);
}

bool InodeTable::IsInClusterDirectoryLocked(std::uint64_t id, const char* name) const {
  if (id == FUSE_ROOT_ID) return name != nullptr && std::string_view(name) == "cluster";
  return inodes_.at(id).is_in_cluster_directory;
}

fuse_attr ConvertAttributes(const struct stat& status) {
  return {.ino = status.st_ino,
          .size = static_cast<std::uint64_t>(status.st_size),
          .blocks = static_cast<std::uint64_t>(status.st_blocks),
          .atime = static_cast<std::uint64_t>(status.st_atim.tv_sec),
          .mtime = static_cast<std::uint64_t>(status.st_mtim.tv_sec),
          .ctime = static_cast<std::uint64_t>(status.st_ctim.tv_sec),
          .atimensec = static_cast<std::uint32_t>(status.st_atim.tv_nsec),
          .mtimensec = static_cast<std::uint32_t>(status.st_mtim.tv_nsec),
          .ctimensec = static_cast<std::uint32_t>(status.st_ctim.tv_nsec),
          .mode = status.st_mode,
          .nlink = static_cast<std::uint32_t>(status.st_nlink),
          .uid = status.st_uid,
          .gid = status.st_gid,
          .blksize = static_cast<std::uint32_t>(status.st_blksize)};
}

}  // namespace godwit::slow_storage
