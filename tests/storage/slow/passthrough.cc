#include "storage/slow/passthrough.h"

#include <algorithm>
#include <cerrno>
#include <climits>
#include <cstdio>
#include <cstring>

#include <dirent.h>
#include <fmt/format.h>
#include <sys/stat.h>
#include <sys/statvfs.h>
#include <sys/xattr.h>

namespace godwit::slow_storage {
namespace {

using platform::UniqueDescriptor;

constexpr std::size_t kPageSize = 4096;
// One reply to READDIR has at most this size, and a short one at least the size of any entry.
constexpr std::size_t kMaxListingSize = 32 << 10;
constexpr std::size_t kShortListingSize = 512;
// Without the second flag the kernel serializes all nodes' writes to a file, which separate mounts
// do not.
constexpr std::uint32_t kFileOpenFlags = FOPEN_DIRECT_IO | FOPEN_PARALLEL_DIRECT_WRITES;

Reply FailWithErrno() { return tl::unexpected(errno); }

// Converts the result of a system call whose reply has no body.
Reply ConvertResult(long result) { return result < 0 ? FailWithErrno() : Reply(); }

Reply TruncateOutput(std::string output, long size) {
  if (size < 0) return FailWithErrno();
  output.resize(size);
  return output;
}

std::string EncodeInitReply() {
  // Without FUSE_PARALLEL_DIROPS the kernel sends one lookup per directory at a time. libfuse 3.14
  // cannot set that flag, which is why this program does not use it (journal/test-storage.md).
  return Encode(fuse_init_out{.major = FUSE_KERNEL_VERSION,
                              .minor = 31,
                              .flags = FUSE_PARALLEL_DIROPS | FUSE_BIG_WRITES | FUSE_MAX_PAGES,
                              .max_background = UINT16_MAX,
                              .congestion_threshold = UINT16_MAX,
                              .max_write = kMaxTransferSize,
                              .time_gran = 1,
                              .max_pages = kMaxTransferSize / kPageSize});
}

int GetOpenFlags(std::uint32_t opcode) {
  if (opcode == FUSE_READ || opcode == FUSE_READDIR) return O_RDONLY;
  return opcode == FUSE_WRITE || opcode == FUSE_FALLOCATE ? O_WRONLY : O_PATH;
}

// A request that needs a descriptor of its node: the file itself, or the directory of its entry.
class Call {
 public:
  Call(InodeTable& inodes, const Request& request, int node, bool is_short)
      : inodes_(inodes),
        request_(request),
        node_(node),
        name_(request.GetEntryName()),
        is_short_(is_short) {}

  Reply Execute() {
    switch (request_.GetHeader().opcode) {
      case FUSE_LOOKUP:
        return LookUpEntry();
      case FUSE_GETATTR:
        return GetAttributes();
      case FUSE_SETATTR:
        return SetAttributes(request_.GetArguments<fuse_setattr_in>());
      case FUSE_CREATE:
        return CreateFile(request_.GetArguments<fuse_create_in>());
      case FUSE_MKDIR:
        return FinishCreation(mkdirat(node_, name_, request_.GetArguments<fuse_mkdir_in>().mode));
      case FUSE_SYMLINK:
        return FinishCreation(symlinkat(name_ + std::strlen(name_) + 1, node_, name_));
      case FUSE_LINK:
        return LinkFile(request_.GetArguments<fuse_link_in>());
      case FUSE_UNLINK:
        return RemoveEntry(0);
      case FUSE_RMDIR:
        return RemoveEntry(AT_REMOVEDIR);
      case FUSE_RENAME:
        return RenameEntry(0);
      case FUSE_RENAME2:
        return RenameEntry(request_.GetArguments<fuse_rename2_in>().flags);
      case FUSE_READLINK:
        return ReadLink();
      case FUSE_READ:
        return ReadData(request_.GetArguments<fuse_read_in>());
      case FUSE_WRITE:
        return WriteData(request_.GetArguments<fuse_write_in>());
      case FUSE_FALLOCATE:
        return AllocateSpace(request_.GetArguments<fuse_fallocate_in>());
      case FUSE_READDIR:
        return ReadDirectory(request_.GetArguments<fuse_read_in>());
      case FUSE_STATFS:
        return GetFileSystemStatus();
      case FUSE_GETXATTR:
      case FUSE_LISTXATTR:
        return ReadExtendedAttributes(request_.GetArguments<fuse_getxattr_in>());
      case FUSE_SETXATTR:
        return SetExtendedAttribute();
      case FUSE_REMOVEXATTR:
        return ConvertResult(removexattr(GetNodePath().c_str(), request_.GetBody()));
      default:
        return tl::unexpected(ENOSYS);
    }
  }

 private:
  // For the system calls that reject an O_PATH descriptor.
  std::string GetNodePath() const { return fmt::format("/proc/self/fd/{}", node_); }

  std::uint32_t GetTransferSize(std::uint32_t size) const {
    return is_short_ ? (size + 1) / 2 : size;
  }

  Reply LookUpEntry() {
    return inodes_.AddReference(request_.GetHeader().nodeid, node_, name_)
        .map(Encode<fuse_entry_out>);
  }

  Reply GetAttributes() const {
    struct stat status;
    if (fstat(node_, &status) != 0) return FailWithErrno();
    return Encode(fuse_attr_out{.attr = ConvertAttributes(status)});
  }

  Reply SetAttributes(const fuse_setattr_in& values) const {
    const std::string path = GetNodePath();
    const auto is_set = [&](std::uint32_t mask) { return (values.valid & mask) != 0; };
    const auto get_time = [&](std::uint32_t mask, std::uint64_t seconds, long nanoseconds) {
      return timespec{static_cast<time_t>(seconds), is_set(mask) ? nanoseconds : UTIME_OMIT};
    };
    const timespec times[] = {get_time(FATTR_ATIME, values.atime, values.atimensec),
                              get_time(FATTR_MTIME, values.mtime, values.mtimensec)};
    const uid_t uid = is_set(FATTR_UID) ? values.uid : -1;
    const gid_t gid = is_set(FATTR_GID) ? values.gid : -1;
    const bool has_failed =
        (is_set(FATTR_UID | FATTR_GID) && fchownat(node_, "", uid, gid, AT_EMPTY_PATH) != 0) ||
        (is_set(FATTR_MODE) && chmod(path.c_str(), values.mode) != 0) ||
        (is_set(FATTR_SIZE) && truncate(path.c_str(), values.size) != 0) ||
        (is_set(FATTR_ATIME | FATTR_MTIME) && utimensat(AT_FDCWD, path.c_str(), times, 0) != 0);
    return has_failed ? FailWithErrno() : GetAttributes();
  }

  // Gives a new entry its owner. `result` is that of the system call that created it.
  Reply FinishCreation(int result) {
    struct stat directory;
    if (result != 0 || fstat(node_, &directory) != 0) return FailWithErrno();
    const fuse_in_header& caller = request_.GetHeader();
    const gid_t gid = (directory.st_mode & S_ISGID) != 0 ? directory.st_gid : caller.gid;
    if (fchownat(node_, name_, caller.uid, gid, AT_SYMLINK_NOFOLLOW) != 0) return FailWithErrno();
    return LookUpEntry();
  }

  Reply CreateFile(const fuse_create_in& arguments) {
    const int result = mknodat(node_, name_, S_IFREG | (arguments.mode & ALLPERMS), 0);
    // Another mount can create the name after the kernel's lookup.
    const bool opens_existing_file =
        result != 0 && errno == EEXIST && (arguments.flags & O_EXCL) == 0;
    if (opens_existing_file) {
      const int flags = static_cast<int>(arguments.flags & O_TRUNC) | O_WRONLY | O_NOFOLLOW;
      if (!UniqueDescriptor(openat(node_, name_, flags)).IsOpen()) return FailWithErrno();
    }
    const Reply entry = opens_existing_file ? LookUpEntry() : FinishCreation(result);
    return entry ? *entry + Encode(fuse_open_out{.open_flags = kFileOpenFlags}) : entry;
  }

  Reply LinkFile(const fuse_link_in& arguments) {
    const UniqueDescriptor source = inodes_.OpenInode(arguments.oldnodeid, O_PATH);
    if (!source.IsOpen() || linkat(*source, "", node_, name_, AT_EMPTY_PATH) != 0) {
      return FailWithErrno();
    }
    return LookUpEntry();
  }

  Reply RemoveEntry(int flags) {
    inodes_.RetainInode(node_, name_);
    return ConvertResult(unlinkat(node_, name_, flags));
  }

  Reply RenameEntry(std::uint32_t flags) {
    const Request::Entry target = *request_.GetRenameTarget();
    const UniqueDescriptor directory = inodes_.OpenInode(target.directory_id, O_PATH);
    if (!directory.IsOpen()) return FailWithErrno();
    if (flags == 0) inodes_.RetainInode(*directory, target.name);
    if (renameat2(node_, name_, *directory, target.name, flags) != 0) return FailWithErrno();
    inodes_.UpdateName(target.directory_id, *directory, target.name);
    return {};
  }

  Reply ReadLink() const {
    std::string target(PATH_MAX, '\0');
    const long size = readlinkat(node_, "", target.data(), target.size());
    return TruncateOutput(std::move(target), size);
  }

  Reply ReadData(const fuse_read_in& arguments) const {
    std::string data(GetTransferSize(arguments.size), '\0');
    const long size = pread(node_, data.data(), data.size(), arguments.offset);
    return TruncateOutput(std::move(data), size);
  }

  Reply WriteData(const fuse_write_in& arguments) const {
    const long size = pwrite(node_, request_.GetBody(sizeof(arguments)),
                             GetTransferSize(arguments.size), arguments.offset);
    if (size < 0) return FailWithErrno();
    return Encode(fuse_write_out{.size = static_cast<std::uint32_t>(size)});
  }

  Reply AllocateSpace(const fuse_fallocate_in& arguments) const {
    return ConvertResult(fallocate(node_, arguments.mode, arguments.offset, arguments.length));
  }

  Reply ReadDirectory(const fuse_read_in& arguments) const {
    const std::size_t max_size =
        std::min<std::size_t>(arguments.size, is_short_ ? kShortListingSize : kMaxListingSize);
    alignas(dirent64) char entries[kMaxListingSize];
    if (lseek(node_, arguments.offset, SEEK_SET) < 0) return FailWithErrno();
    const long size = getdents64(node_, entries, max_size);
    if (size < 0) return FailWithErrno();
    std::string output;
    for (long offset = 0; offset < size;) {
      const auto& entry = *reinterpret_cast<const dirent64*>(entries + offset);
      const auto name_size = static_cast<std::uint32_t>(std::strlen(entry.d_name));
      const std::size_t end = output.size() + FUSE_DIRENT_ALIGN(FUSE_NAME_OFFSET + name_size);
      if (end > max_size) break;
      output += Encode(fuse_dirent{.ino = entry.d_ino,
                                   .off = static_cast<std::uint64_t>(entry.d_off),
                                   .namelen = name_size,
                                   .type = entry.d_type});
      output.append(entry.d_name).resize(end);
      offset += entry.d_reclen;
    }
    return output;
  }

  Reply GetFileSystemStatus() const {
    struct statvfs status;
    if (fstatvfs(node_, &status) != 0) return FailWithErrno();
    return Encode(fuse_statfs_out{{.blocks = status.f_blocks,
                                   .bfree = status.f_bfree,
                                   .bavail = status.f_bavail,
                                   .files = status.f_files,
                                   .ffree = status.f_ffree,
                                   .bsize = static_cast<std::uint32_t>(status.f_bsize),
                                   .namelen = static_cast<std::uint32_t>(status.f_namemax),
                                   .frsize = static_cast<std::uint32_t>(status.f_frsize)}});
  }

  // Returns one value, or the list of names. A request of size 0 asks only for the size.
  Reply ReadExtendedAttributes(const fuse_getxattr_in& arguments) const {
    const std::string path = GetNodePath();
    std::string output(arguments.size, '\0');
    const long size = request_.GetHeader().opcode == FUSE_LISTXATTR
                          ? listxattr(path.c_str(), output.data(), output.size())
                          : getxattr(path.c_str(), request_.GetBody(sizeof(arguments)),
                                     output.data(), output.size());
    if (size < 0 || arguments.size > 0) return TruncateOutput(std::move(output), size);
    return Encode(fuse_getxattr_out{.size = static_cast<std::uint32_t>(size)});
  }

  Reply SetExtendedAttribute() const {
    const auto& arguments = request_.GetArguments<fuse_setxattr_in>();
    const char* name = request_.GetBody(FUSE_COMPAT_SETXATTR_IN_SIZE);
    return ConvertResult(setxattr(GetNodePath().c_str(), name, name + std::strlen(name) + 1,
                                  arguments.size, arguments.flags));
  }

  InodeTable& inodes_;
  const Request& request_;
  const int node_;
  const char* const name_;
  const bool is_short_;
};

}  // namespace

Reply ExecuteRequest(InodeTable& inodes, const Request& request, bool is_short) {
  const fuse_in_header& header = request.GetHeader();
  switch (header.opcode) {
    case FUSE_INIT:
      return EncodeInitReply();
    case FUSE_OPEN:
      return Encode(fuse_open_out{.open_flags = kFileOpenFlags});
    case FUSE_OPENDIR:
      return Encode(fuse_open_out{});
    // Open files have no state here, and the backing file system need not survive a crash.
    case FUSE_FLUSH:
    case FUSE_FSYNC:
    case FUSE_FSYNCDIR:
    case FUSE_RELEASE:
    case FUSE_RELEASEDIR:
      return {};
    default:
      if (GetOperationName(header.opcode).empty()) return tl::unexpected(ENOSYS);
      const UniqueDescriptor node = inodes.OpenInode(header.nodeid, GetOpenFlags(header.opcode));
      return node.IsOpen() ? Call(inodes, request, *node, is_short).Execute() : FailWithErrno();
  }
}

}  // namespace godwit::slow_storage
