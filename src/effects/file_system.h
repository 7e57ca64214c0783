#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <system_error>
#include <tuple>
#include <utility>
#include <vector>

#include <absl/functional/function_ref.h>

#include "base/file_time.h"
#include "base/status.h"
#include "base/time.h"

namespace godwit {

// A value or an errno code.
template <typename Value = void>
using SystemResult = Result<Value, std::errc>;

// An open file or directory, valid in every job of the process until it is closed.
enum class Descriptor : int {};

enum class FileType : std::uint8_t { kRegular, kDirectory, kSymbolicLink, kOther };

struct FileMetadata {
  FileType type = FileType::kRegular;
  bool is_mount_point = false;
  // This host serves the extended attributes from a cache until it has read the metadata again, as
  // on NFS. Only a result of Coherence::kSkipped states that.
  bool has_cached_attributes = false;
  std::uint64_t device = 0;  // Comparable on one host only.
  std::uint64_t inode = 0;
  std::uint64_t size = 0;
  std::uint64_t allocated_size = 0;
  std::uint32_t mode = 0;  // Permission, set-ID and sticky bits.
  std::uint32_t link_count = 0;
  std::uint32_t uid = 0;
  std::uint32_t gid = 0;
  WallTime birth_time;  // The epoch if the storage records none.
  FileTime access_time;
  FileTime modification_time;
  WallTime change_time;
};

struct DirectoryEntry {
  std::string name;
  std::uint64_t inode = 0;
};

struct DataExtent {
  std::uint64_t begin = 0;
  std::uint64_t end = 0;
};

struct SpaceUsage {
  std::uint64_t total_bytes = 0;
  std::uint64_t available_bytes = 0;
};

// The mount through which this host reaches a file, as /proc/self/mountinfo describes it.
struct MountInfo {
  std::string type;     // For example "xfs", "nfs4" or "fuse.ceph-fuse".
  std::string options;  // Those of the file system, separated by commas.
  // Only this kernel accesses the file system, so all nodes that reach it share one cache.
  bool is_local = false;

  friend bool operator==(const MountInfo&, const MountInfo&) = default;
};

// A line of /proc/self/mountinfo.
struct MountEntry {
  std::uint64_t id = 0;
  std::uint64_t parent_id = 0;
  std::uint64_t device = 0;  // The subvolumes of one mount have other device numbers.
  std::string path;          // Absolute and normalized, so "/" is "".
  std::string root;          // Likewise: the directory of the file system that is mounted.
  MountInfo info;
};

// A write by root could fill the blocks that these file systems reserve for it.
inline bool HasRootReserve(const MountInfo& mount) {
  return mount.type.starts_with("ext") || mount.type == "f2fs";
}

struct Credentials {
  std::uint32_t uid = 0;
  std::uint32_t gid = 0;
  std::vector<std::uint32_t> supplementary_gids;

  friend bool operator==(const Credentials&, const Credentials&) = default;
};

enum class OpenMode : std::uint8_t {
  kPath,  // O_PATH: for GetMetadata and as a base directory; needs no permission on the file.
  kRead,
  kWrite,
  kReadWrite,
};

// How a descriptor of a regular file transfers data. Offsets, sizes and buffers reach the storage
// unchanged. Network file systems accept any alignment; a local one may reject a direct open or an
// unaligned direct transfer with invalid_argument, and needs neither.
enum class IoMode : std::uint8_t {
  kBuffered,    // Through this host's cache, which other hosts' writes may not invalidate.
  kDirect,      // O_DIRECT: every read and write reaches the storage before it returns.
  kDirectSync,  // O_DIRECT | O_DSYNC: a write is also durable when it returns.
};

// Whether a call makes the additional request with which it sees, or is seen by, other hosts.
enum class Coherence : std::uint8_t {
  kEnforced,  // A short read revalidates the file's size; a write is followed by PublishWrites.
  kSkipped,
  kInherent,  // Only for a write. As kSkipped, on storage that is known not to buffer it.
};

enum class RenameMode : std::uint8_t {
  kReplace,
  // Fails with file_exists if the new name exists. NFS and ceph-fuse lack this mode and fail with
  // invalid_argument; RenameWithoutReplacing works there too.
  kNoReplace,
};

inline constexpr std::size_t kMaxExtendedAttributeSize = std::size_t{64} << 10;

// Blocking POSIX file calls, available inside a Storage job.
//
// A `path` is relative to `directory`, uses '/', and never resolves outside `directory`: an escape
// through ".." fails with cross_device_link. A `name` is one component. Neither follows symbolic
// links: opening through one fails with too_many_symbolic_link_levels. Only OpenMode::kPath can
// open the link itself.
//
// A call on an open file's data, mode, owner or times never fails with no_such_file_or_directory,
// which would deny that its name exists; it fails with ESTALE instead.
class FileSystem {
 public:
  using IndexedCall = absl::FunctionRef<void(FileSystem&, std::size_t index)>;
  using Dispatcher = std::function<void(std::size_t call_count, IndexedCall call)>;

  virtual ~FileSystem() = default;

  // Runs `call` once for each index below `call_count`, and returns when all have completed. On
  // slow storage they overlap, and otherwise they can run one after the other in any order. Each
  // may run on another thread, so it uses only the FileSystem that it receives, and returns nothing
  // that refers to that, such as a ScopedDescriptor. Each starts with the daemon's credentials, and
  // so does the rest of the job.
  void RunConcurrently(std::size_t call_count, IndexedCall call);
  // For the Storage that owns this object. Without a dispatcher, the calls do not overlap.
  void SetDispatcher(Dispatcher dispatcher) { dispatcher_ = std::move(dispatcher); }

  // The remaining calls of this job check permissions as `credentials`, and create files that it
  // owns; nullopt selects the daemon's own, with which every job starts. Has no effect in a daemon
  // that does not run as root.
  virtual void SetCredentials(const std::optional<Credentials>& credentials) = 0;
  // Returns the user as whom this job's calls check permissions.
  virtual std::uint32_t GetUserId() const = 0;

  // Opens a configured directory for reading.
  virtual SystemResult<Descriptor> OpenRoot(const std::string& absolute_path) = 0;
  // Never blocks on a FIFO. Waits while the kernel breaks another program's lease on the file
  // (F_SETLEASE, or an NFS server's delegation). A directory can be opened with kPath or kRead.
  // An empty `path` opens the file of `directory` itself, which can have any type.
  virtual SystemResult<Descriptor> OpenFile(Descriptor directory, const std::string& path,
                                            OpenMode mode, IoMode io_mode = IoMode::kBuffered) = 0;
  // Creates a regular file and opens it for reading and writing, or fails with file_exists.
  // No umask applies to `mode`.
  virtual SystemResult<Descriptor> CreateFile(Descriptor directory, const std::string& name,
                                              std::uint32_t mode,
                                              IoMode io_mode = IoMode::kBuffered) = 0;
  // Releases `file` even if it fails. An error means that earlier writes may be lost. The storage
  // reports that loss once, to this call, a write, PublishWrites or SyncFile; a later sync can
  // succeed.
  virtual SystemResult<> CloseFile(Descriptor file) = 0;

  // Replaces `file` by a new open of the same file, under the same number, as the current user.
  // Requires: `file` has no unsynced write, since the result of its close is discarded.
  virtual SystemResult<> ReopenFile(Descriptor file, OpenMode mode, IoMode io_mode) = 0;

  // Makes `file` refer to what `replacement` does, also in other jobs. Both remain open.
  virtual SystemResult<> ReplaceDescriptor(Descriptor file, Descriptor replacement) = 0;

  // These two bypass this host's attribute cache. With Coherence::kSkipped they return what the
  // storage sent with its latest answer about the file, such as that to the lookup of `name`.
  virtual SystemResult<FileMetadata> GetMetadata(Descriptor file,
                                                 Coherence coherence = Coherence::kEnforced) = 0;
  virtual SystemResult<FileMetadata> GetMetadataAt(Descriptor directory, const std::string& name,
                                                   Coherence coherence = Coherence::kEnforced) = 0;
  virtual SystemResult<std::string> ReadSymbolicLink(Descriptor directory,
                                                     const std::string& name) = 0;
  // Limited by the quotas of the current user and group.
  virtual SystemResult<SpaceUsage> GetSpaceUsage(Descriptor file) = 0;
  virtual SystemResult<MountInfo> GetMountInfo(Descriptor file) = 0;
  // Touches none of the mounts.
  virtual SystemResult<std::vector<MountEntry>> ListMounts() = 0;
  // Succeeds if the current credentials may write `file`, or create names in it if it is a
  // directory.
  virtual SystemResult<> CheckWriteAccess(Descriptor file) = 0;
  virtual SystemResult<> SetMode(Descriptor file, std::uint32_t mode) = 0;
  // nullopt keeps that ID.
  virtual SystemResult<> SetOwner(Descriptor file, std::optional<std::uint32_t> uid,
                                  std::optional<std::uint32_t> gid) = 0;
  // The storage keeps the nearest time that it can represent.
  virtual SystemResult<> SetTimes(Descriptor file, std::optional<FileTime> access_time,
                                  std::optional<FileTime> modification_time) = 0;

  // These access an attribute of `name`, or of `directory` itself, which can then be any file, if
  // `name` is empty. An absent attribute gives no_message_available, and storage without such
  // attributes operation_not_supported. A value has at most kMaxExtendedAttributeSize bytes.
  virtual SystemResult<std::string> ReadExtendedAttribute(Descriptor directory,
                                                          const std::string& name,
                                                          const char* key) = 0;
  // Returns the keys. Some storage has attributes, and yet fails with operation_not_supported.
  virtual SystemResult<std::vector<std::string>> ListExtendedAttributes(
      Descriptor directory, const std::string& name) = 0;
  virtual SystemResult<> WriteExtendedAttribute(Descriptor directory, const std::string& name,
                                                const char* key, std::string_view value) = 0;
  virtual SystemResult<> RemoveExtendedAttribute(Descriptor directory, const std::string& name,
                                                 const char* key) = 0;

  // Returns the byte count, which is below `buffer.size()` only at the end of the file. Through a
  // direct descriptor, the read sees every published write and truncation of any host. Through a
  // buffered one, it sees only those that preceded the open, unless the caches are coherent.
  virtual SystemResult<std::size_t> ReadFile(Descriptor file, std::uint64_t offset,
                                             std::span<char> buffer,
                                             Coherence coherence = Coherence::kEnforced) = 0;
  // Writes all of `data`. After an error, any prefix may have been written.
  virtual SystemResult<> WriteFile(Descriptor file, std::uint64_t offset, std::string_view data,
                                   Coherence coherence = Coherence::kEnforced) = 0;
  // Does what a close of `file` would: sends the writes that this host has buffered, without
  // waiting for a disk, and returns the error of any that were lost.
  virtual SystemResult<> PublishWrites(Descriptor file) = 0;
  // Replaces PublishWrites where a write reaches the storage before it returns. It makes no
  // request, so it returns only a loss that the storage has already reported.
  virtual SystemResult<> SkipPublishing(Descriptor /*file*/) { return {}; }
  // Drops the file's unmodified data from this host's cache, and revalidates its size.
  virtual SystemResult<> DiscardCachedData(Descriptor file) = 0;
  virtual SystemResult<> TruncateFile(Descriptor file, std::uint64_t size) = 0;
  // Zeros a range and frees its blocks, without changing the size. Needs PublishWrites like a
  // write. Some storage fails with operation_not_supported.
  virtual SystemResult<> PunchHole(Descriptor file, std::uint64_t offset, std::uint64_t length) = 0;
  // Returns the first data at or after `offset`, or nullopt if only a hole follows. Storage that
  // does not track holes reports the whole file as data.
  virtual SystemResult<std::optional<DataExtent>> FindData(Descriptor file,
                                                           std::uint64_t offset) = 0;
  // Makes a file's data, or a directory's names, durable. Includes PublishWrites.
  virtual SystemResult<> SyncFile(Descriptor file) = 0;

  // Takes an exclusive OFD lock on the whole file, until `file` is closed or the process exits.
  // Returns false if another descriptor holds it.
  virtual SystemResult<bool> TryLockFile(Descriptor file) = 0;

  // Returns every entry except "." and "..", in any order. `directory` can have any mode.
  virtual SystemResult<std::vector<DirectoryEntry>> ListDirectory(Descriptor directory) = 0;
  // Reads only the first entries.
  virtual SystemResult<bool> IsDirectoryEmpty(Descriptor directory) = 0;
  virtual SystemResult<> CreateDirectory(Descriptor directory, const std::string& name,
                                         std::uint32_t mode) = 0;
  virtual SystemResult<> CreateSymbolicLink(Descriptor directory, const std::string& name,
                                            const std::string& target) = 0;
  virtual SystemResult<> RemoveDirectory(Descriptor directory, const std::string& name) = 0;
  virtual SystemResult<> UnlinkFile(Descriptor directory, const std::string& name) = 0;
  virtual SystemResult<> LinkFile(Descriptor directory, const std::string& name,
                                  Descriptor new_directory, const std::string& new_name) = 0;
  virtual SystemResult<> RenameFile(Descriptor directory, const std::string& name,
                                    Descriptor new_directory, const std::string& new_name,
                                    RenameMode mode = RenameMode::kReplace) = 0;

 private:
  Dispatcher dispatcher_;
};

// Returns `io_mode`, or kBuffered if `directory` is on a local file system or on one that rejects
// an unaligned direct read of `path`. Only a test between hosts shows whether the result is
// coherent. Requires: the file at `path` has at least two bytes.
SystemResult<IoMode> SelectUncachedIoMode(FileSystem& file_system, Descriptor directory,
                                          const std::string& path, IoMode io_mode);

// Opens a file whose reads and writes other hosts must see at once, as SelectUncachedIoMode says.
SystemResult<Descriptor> OpenUncachedFile(FileSystem& file_system, Descriptor directory,
                                          const std::string& path, OpenMode mode, IoMode io_mode);

using SplitRenameHook = std::function<SystemResult<>()>;

inline constexpr std::uint32_t kPlaceholderMode = 0600;

// Renames on any storage, and fails with file_exists if `new_name` exists. Where the storage lacks
// RenameMode::kNoReplace this takes two steps, which follow a successful `before_split`, if any. A
// crash between them leaves the file with both names, or with `name` and an empty file with
// kPlaceholderMode at `new_name`. A directory can replace an empty one that another host creates
// during the call.
SystemResult<> RenameWithoutReplacing(FileSystem& file_system, Descriptor directory,
                                      const std::string& name, Descriptor new_directory,
                                      const std::string& new_name,
                                      const SplitRenameHook& before_split = nullptr);

// Closes a descriptor at the end of a scope inside a Storage job, and ignores the result. After a
// write that no successful sync has followed, call Close.
class ScopedDescriptor {
 public:
  ScopedDescriptor(FileSystem& file_system, Descriptor descriptor)
      : file_system_(&file_system), descriptor_(descriptor) {}
  ScopedDescriptor(ScopedDescriptor&& other) noexcept
      : file_system_(std::exchange(other.file_system_, nullptr)), descriptor_(other.descriptor_) {}
  ScopedDescriptor& operator=(ScopedDescriptor&& other) noexcept {
    std::swap(file_system_, other.file_system_);
    std::swap(descriptor_, other.descriptor_);
    return *this;
  }
  ~ScopedDescriptor() {
    if (file_system_ != nullptr) std::ignore = Close();
  }

  Descriptor operator*() const { return descriptor_; }

  SystemResult<> Close() { return std::exchange(file_system_, nullptr)->CloseFile(descriptor_); }

  // Transfers ownership to the caller.
  [[nodiscard]] Descriptor Release() {
    file_system_ = nullptr;
    return descriptor_;
  }

 private:
  FileSystem* file_system_;
  Descriptor descriptor_;
};

}  // namespace godwit
