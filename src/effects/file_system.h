#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <system_error>
#include <vector>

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
  std::uint64_t device = 0;  // Comparable on one host only.
  std::uint64_t inode = 0;
  std::uint64_t size = 0;
  std::uint64_t allocated_size = 0;
  std::uint32_t mode = 0;  // Permission, set-ID and sticky bits.
  std::uint32_t link_count = 0;
  std::uint32_t uid = 0;
  std::uint32_t gid = 0;
  WallTime birth_time;  // The epoch if the storage records none.
  WallTime access_time;
  WallTime modification_time;
  WallTime change_time;
};

struct DirectoryEntry {
  std::string name;
  std::uint64_t inode = 0;
};

struct SpaceUsage {
  std::uint64_t total_bytes = 0;
  std::uint64_t available_bytes = 0;
};

struct Credentials {
  std::uint32_t uid = 0;
  std::uint32_t gid = 0;

  friend bool operator==(const Credentials&, const Credentials&) = default;
};

enum class OpenMode : std::uint8_t {
  kPath,  // O_PATH: for GetMetadata and as a base directory; needs no permission on the file.
  kRead,
  kWrite,
  kReadWrite,
};

// Blocking POSIX file calls, available inside a Storage job.
//
// A `path` is relative to `directory`, uses '/', and never resolves outside `directory`: an escape
// through ".." fails with cross_device_link. A `name` is one component. Neither follows symbolic
// links: opening through one fails with too_many_symbolic_link_levels.
class FileSystem {
 public:
  virtual ~FileSystem() = default;

  // The remaining calls of this job check permissions as `credentials`, and create files that it
  // owns; nullopt selects the daemon's own, with which every job starts. Has no effect in a daemon
  // that does not run as root.
  virtual void SetCredentials(std::optional<Credentials> credentials) = 0;
  // Returns the user as whom this job's calls check permissions.
  virtual std::uint32_t GetUserId() const = 0;

  // Opens a configured directory for reading.
  virtual SystemResult<Descriptor> OpenRoot(const std::string& absolute_path) = 0;
  // Never blocks on a FIFO. A directory can be opened with kPath or kRead.
  virtual SystemResult<Descriptor> OpenFile(Descriptor directory, const std::string& path,
                                            OpenMode mode) = 0;
  // Creates a regular file and opens it for reading and writing, or fails with file_exists.
  // No umask applies to `mode`.
  virtual SystemResult<Descriptor> CreateFile(Descriptor directory, const std::string& name,
                                              std::uint32_t mode) = 0;
  virtual void CloseFile(Descriptor file) = 0;

  virtual SystemResult<FileMetadata> GetMetadata(Descriptor file) = 0;
  virtual SystemResult<FileMetadata> GetMetadataAt(Descriptor directory,
                                                   const std::string& name) = 0;
  virtual SystemResult<std::string> ReadSymbolicLink(Descriptor directory,
                                                     const std::string& name) = 0;
  virtual SystemResult<SpaceUsage> GetSpaceUsage(Descriptor file) = 0;
  // Succeeds if the current credentials may write `file`, or create names in it if it is a
  // directory.
  virtual SystemResult<> CheckWriteAccess(Descriptor file) = 0;
  virtual SystemResult<> SetMode(Descriptor file, std::uint32_t mode) = 0;
  virtual SystemResult<> SetTimes(Descriptor file, std::optional<WallTime> access_time,
                                  std::optional<WallTime> modification_time) = 0;
  // Reads a value of at most 256 bytes from `name`, or from `directory` itself if `name` is empty.
  virtual SystemResult<std::string> ReadExtendedAttribute(Descriptor directory,
                                                          const std::string& name,
                                                          const char* key) = 0;
  virtual SystemResult<> WriteExtendedAttribute(Descriptor file, const char* key,
                                                std::string_view value) = 0;

  // Returns the byte count, which is below `buffer.size()` only at the end of the file. The read
  // sees every WriteFile and TruncateFile that has returned on any host.
  virtual SystemResult<std::size_t> ReadFile(Descriptor file, std::uint64_t offset,
                                             std::span<char> buffer) = 0;
  // Writes all of `data`. After an error, any prefix may have been written.
  virtual SystemResult<> WriteFile(Descriptor file, std::uint64_t offset,
                                   std::string_view data) = 0;
  virtual SystemResult<> TruncateFile(Descriptor file, std::uint64_t size) = 0;
  // Makes a file's data, or a directory's names, durable.
  virtual SystemResult<> SyncFile(Descriptor file) = 0;

  // Takes an exclusive OFD lock on the whole file, until `file` is closed or the process exits.
  // Returns false if another descriptor holds it.
  virtual SystemResult<bool> TryLockFile(Descriptor file) = 0;

  // Returns every entry except "." and "..", in any order. `directory` can have any mode.
  virtual SystemResult<std::vector<DirectoryEntry>> ListDirectory(Descriptor directory) = 0;
  virtual SystemResult<> CreateDirectory(Descriptor directory, const std::string& name,
                                         std::uint32_t mode) = 0;
  virtual SystemResult<> RemoveDirectory(Descriptor directory, const std::string& name) = 0;
  virtual SystemResult<> UnlinkFile(Descriptor directory, const std::string& name) = 0;
  virtual SystemResult<> LinkFile(Descriptor directory, const std::string& name,
                                  Descriptor new_directory, const std::string& new_name) = 0;
  // Replaces `new_name` if it exists.
  virtual SystemResult<> RenameFile(Descriptor directory, const std::string& name,
                                    Descriptor new_directory, const std::string& new_name) = 0;
};

// Closes a descriptor at the end of a scope inside a Storage job.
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
    if (file_system_ != nullptr) file_system_->CloseFile(descriptor_);
  }

  Descriptor operator*() const { return descriptor_; }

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
