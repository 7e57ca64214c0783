#include "platform/storage/linux_file_system.h"

#include <algorithm>
#include <array>
#include <limits>
#include <utility>

#include <boost/container/flat_map.hpp>
#include <dirent.h>
#include <fcntl.h>
#include <fmt/format.h>
#include <linux/openat2.h>
#include <sys/ioctl.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/sysmacros.h>
#include <sys/xattr.h>
#include <unistd.h>

#include "base/ids.h"
#include "platform/runtime/clock.h"
#include "platform/runtime/unique_descriptor.h"
#include "platform/storage/direct_transfers.h"
#include "platform/storage/gluster_syncs.h"
#include "platform/storage/mount_table.h"
#include "platform/storage/space_usage.h"
#include "platform/storage/thread_credentials.h"
#include "platform/storage/unsynced_descriptors.h"

namespace godwit::platform {
namespace {

auto FailWithErrno() { return Fail(static_cast<std::errc>(errno)); }

SystemResult<> CheckResult(long result) {
  if (result < 0) return FailWithErrno();
  return {};
}

// For a call that looks up no name. A fenced ceph-fuse mount fails those with ENOENT.
std::errc ToDescriptorError(std::errc error) {
  return error == std::errc::no_such_file_or_directory ? std::errc{ESTALE} : error;
}

SystemResult<> CheckDescriptorCall(long result) {
  return CheckResult(result).map_error(ToDescriptorError);
}

// GlusterFS's client answers with ENOTCONN while a server is down, and the kernel does once a FUSE
// server has exited. Only the second is permanent, and also fails a request that no server
// supports.
SystemResult<> CheckTransfer(Descriptor file, long result) {
  const SystemResult<> checked = CheckDescriptorCall(result);
  if (checked != Fail(std::errc::not_connected)) return checked;
  const bool has_server = ioctl(ToInteger(file), _IO('G', 0)) == 0 || errno != ENOTCONN;
  return has_server ? SystemResult<>(Fail(std::errc::connection_aborted)) : checked;
}

SystemResult<Descriptor> CheckDescriptor(long result) {
  if (result < 0) return FailWithErrno();
  return static_cast<Descriptor>(result);
}

int ToOpenFlags(OpenMode mode, IoMode io_mode) {
  const int data_flags = O_CLOEXEC | O_NOCTTY | O_NONBLOCK |
                         (io_mode == IoMode::kBuffered ? 0 : O_DIRECT) |
                         (io_mode == IoMode::kDirectSync ? O_DSYNC : 0);
  switch (mode) {
    case OpenMode::kRead:
      return O_RDONLY | data_flags;
    case OpenMode::kWrite:
      return O_WRONLY | data_flags;
    case OpenMode::kReadWrite:
      return O_RDWR | data_flags;
    case OpenMode::kPath:
      break;
  }
  return O_PATH | O_NOFOLLOW | O_CLOEXEC;
}

FileType ToFileType(mode_t mode) {
  if (S_ISREG(mode)) return FileType::kRegular;
  if (S_ISDIR(mode)) return FileType::kDirectory;
  return S_ISLNK(mode) ? FileType::kSymbolicLink : FileType::kOther;
}

FileTime ToFileTime(statx_timestamp time) { return {time.tv_sec, time.tv_nsec}; }

timespec ToTimeUpdate(std::optional<FileTime> time) {
  if (!time) return {.tv_nsec = UTIME_OMIT};
  return {.tv_sec = time->GetSeconds(), .tv_nsec = time->GetNanoseconds()};
}

// ceph-fuse would keep the low 32 bits of the seconds.
timespec ClampToCephRange(timespec time) {
  constexpr time_t kMaxSeconds = std::numeric_limits<std::uint32_t>::max();
  if (time.tv_sec >= 0 && time.tv_sec <= kMaxSeconds) return time;
  return {.tv_sec = std::clamp<time_t>(time.tv_sec, 0, kMaxSeconds)};
}

FileMetadata ToFileMetadata(const struct statx& status) {
  return FileMetadata{.type = ToFileType(status.stx_mode),
                      .is_mount_point = (status.stx_attributes & STATX_ATTR_MOUNT_ROOT) != 0,
                      .device = makedev(status.stx_dev_major, status.stx_dev_minor),
                      .inode = status.stx_ino,
                      .size = status.stx_size,
                      .allocated_size = status.stx_blocks * S_BLKSIZE,
                      .mode = status.stx_mode & mode_t{ALLPERMS},
                      .link_count = status.stx_nlink,
                      .uid = status.stx_uid,
                      .gid = status.stx_gid,
                      .birth_time = (status.stx_mask & STATX_BTIME) != 0
                                        ? ToFileTime(status.stx_btime).ToWallTime()
                                        : WallTime(),
                      .access_time = ToFileTime(status.stx_atime),
                      .modification_time = ToFileTime(status.stx_mtime),
                      .change_time = ToFileTime(status.stx_ctime).ToWallTime()};
}

// Decodes the result of getdents64, without "." and "..".
void AppendEntries(std::span<const char> records, std::vector<DirectoryEntry>& entries) {
  while (!records.empty()) {
    const auto* entry = reinterpret_cast<const dirent64*>(records.data());
    const std::string_view name = entry->d_name;
    if (name != "." && name != "..") entries.push_back({std::string(name), entry->d_ino});
    records = records.subspan(entry->d_reclen);
  }
}

// The kernel locks the directory for one call only. Between two calls, a rename can move an entry
// into the part already read, so that neither of its names is returned. The listing therefore
// starts again until the buffer has room for all of it.
SystemResult<std::vector<DirectoryEntry>> ReadDirectoryEntries(int directory,
                                                               std::span<char> buffer) {
  constexpr std::size_t kMinEntrySize = 24;
  std::vector<DirectoryEntry> entries;
  while (const ssize_t size = getdents64(directory, buffer.data(), buffer.size())) {
    if (size < 0) return FailWithErrno();
    if (size + sizeof(dirent64) > buffer.size()) {
      if (lseek(directory, 0, SEEK_SET) < 0) return FailWithErrno();
      const auto larger_buffer = std::make_unique_for_overwrite<char[]>(buffer.size() * 8);
      return ReadDirectoryEntries(directory, {larger_buffer.get(), buffer.size() * 8});
    }
    entries.reserve(size / kMinEntrySize);
    AppendEntries(buffer.first(size), entries);
  }
  return entries;
}

// A network file system can end a read at the size that it saw when the file was opened.
// See journal/separate-hosts.md.
SystemResult<std::uint64_t> RevalidateSize(Descriptor file) {
  struct statx status{};
  if (statx(ToInteger(file), "", AT_EMPTY_PATH | AT_STATX_FORCE_SYNC, STATX_SIZE, &status) != 0)
    return Fail(CheckTransfer(file, -1).error());
  return status.stx_size;
}

// As RevalidateSize, but also updates the size at which direct reads end. FUSE discards an answer
// that overlaps a write by this host, and a seek to the end excludes those.
SystemResult<std::uint64_t> ReloadSize(Descriptor file) {
  return CheckTransfer(file, lseek(ToInteger(file), 0, SEEK_END)).and_then([file] {
    return RevalidateSize(file);
  });
}

// fchmod and futimens reject an O_PATH descriptor; its name under /proc works with every kind.
std::string GetProcPath(Descriptor file) {
  return fmt::format("/proc/self/fd/{}", ToInteger(file));
}

// The path of `name` in `directory` for a call that follows no final link, or of `directory`
// itself, for a call that does, if `name` is empty.
std::string GetProcPath(Descriptor directory, const std::string& name) {
  return name.empty() ? GetProcPath(directory) : GetProcPath(directory) + '/' + name;
}

// `read` fills a buffer like getxattr. The kernel allocates and clears as much as it is offered,
// and most values are short.
SystemResult<std::string> ReadAttributeData(auto read) {
  std::array<char, 1024> short_buffer;
  ssize_t size = read(short_buffer);
  if (size >= 0) return std::string(short_buffer.data(), size);
  if (errno != ERANGE) return FailWithErrno();
  std::string buffer(kMaxExtendedAttributeSize, '\0');
  size = read(buffer);
  if (size < 0) return FailWithErrno();
  return buffer.substr(0, size);
}

constexpr std::string_view kCephFuseType = "fuse.ceph-fuse";
// Its client reopens a file after a brick's restart, and reports no loss of unsynced changes. So
// each change of data is synced at once.
constexpr std::string_view kGlusterType = "fuse.glusterfs";

bool IsNfs(std::string_view mount_type) { return mount_type.starts_with("nfs"); }

class LinuxFileSystem final : public FileSystem {
 public:
  explicit LinuxFileSystem(LeaseGuard* lease_guard) : lease_guard_(lease_guard) {}

  void SetCredentials(const std::optional<Credentials>& credentials) override {
    credentials_.SetCredentials(credentials);
  }

  std::uint32_t GetUserId() const override { return credentials_.GetUserId(); }

  SystemResult<Descriptor> OpenRoot(const std::string& absolute_path) override {
    return CheckDescriptor(open(absolute_path.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  }

  SystemResult<Descriptor> OpenFile(Descriptor directory, const std::string& path, OpenMode mode,
                                    IoMode io_mode) override {
    const std::optional<ScopedDescriptor> reader = PrepareWriter(directory, path, mode, io_mode);
    if (path.empty() && mode != OpenMode::kPath) return OpenAgain(directory, mode, io_mode);
    if (path.empty()) return CheckDescriptor(fcntl(ToInteger(directory), F_DUPFD_CLOEXEC, 0));
    const open_how how{.flags = static_cast<std::uint64_t>(ToOpenFlags(mode, io_mode)),
                       .resolve = RESOLVE_BENEATH | RESOLVE_NO_SYMLINKS};
    // EAGAIN: a rename anywhere on the host raced with the resolution of "..". EXDEV: unless the
    // path has "..", a rename has moved a part of it out of `directory` during the call.
    constexpr int kMaxAttemptCount = 64;
    for (int attempt = 1;; ++attempt) {
      const long result = syscall(SYS_openat2, directory, path.c_str(), &how, sizeof(how));
      if (result < 0 && errno == EINVAL && (how.flags & O_DIRECT) != 0) {
        // A directory rejects O_DIRECT. For any other file the error stands.
        const auto opened = OpenFile(directory, path + "/.", mode, IoMode::kBuffered);
        if (opened || opened.error() != std::errc::not_a_directory) return opened;
        return Fail(std::errc::invalid_argument);
      }
      const bool has_raced = result < 0 && (errno == EAGAIN || errno == EXDEV);
      if (has_raced && attempt < kMaxAttemptCount) continue;
      if (!has_raced || errno != EAGAIN || mode == OpenMode::kPath) return CheckDescriptor(result);
      // With O_NONBLOCK, another program's lease gives EAGAIN too.
      return OpenFile(directory, path, OpenMode::kPath, io_mode).and_then([&](Descriptor opened) {
        return OpenAgain(*ScopedDescriptor(*this, opened), mode, io_mode);
      });
    }
  }

  SystemResult<Descriptor> CreateFile(Descriptor directory, const std::string& name,
                                      std::uint32_t mode, IoMode io_mode) override {
    credentials_.ApplyGroupId();
    const auto created = CheckDescriptor(RunWrite([&] {
      return openat(ToInteger(directory), name.c_str(),
                    ToOpenFlags(OpenMode::kReadWrite, io_mode) | O_CREAT | O_EXCL, mode);
    }));
    if (created) RecordChange(*created);
    if (created && io_mode != IoMode::kBuffered && IsOnNfs(directory))
      SelectDirectNfsMode(*created);
    return created;
  }

  SystemResult<> CloseFile(Descriptor file) override {
    const std::uint32_t change_count = GetChangeCount(file);
    const SystemResult<> closed = CheckResult(close(ToInteger(file)));
    RecordSync(file, change_count);
    return closed;
  }

  SystemResult<> ReopenFile(Descriptor file, OpenMode mode, IoMode io_mode) override {
    return OpenFile(file, "", mode, io_mode).and_then([&](Descriptor opened) {
      return ReplaceDescriptor(file, *ScopedDescriptor(*this, opened));
    });
  }

  SystemResult<> ReplaceDescriptor(Descriptor file, Descriptor replacement) override {
    return CheckResult(dup3(ToInteger(replacement), ToInteger(file), O_CLOEXEC));
  }

  SystemResult<FileMetadata> GetMetadata(Descriptor file, Coherence coherence) override {
    return ReadMetadata(file, "", AT_EMPTY_PATH, coherence).map_error(ToDescriptorError);
  }

  SystemResult<FileMetadata> GetMetadataAt(Descriptor directory, const std::string& name,
                                           Coherence coherence) override {
    return ReadMetadata(directory, name.c_str(), AT_SYMLINK_NOFOLLOW, coherence);
  }

  SystemResult<std::string> ReadSymbolicLink(Descriptor directory,
                                             const std::string& name) override {
    std::array<char, PATH_MAX> target{};
    const ssize_t size =
        readlinkat(ToInteger(directory), name.c_str(), target.data(), target.size());
    if (size < 0) return FailWithErrno();
    return std::string(target.data(), size);
  }

  SystemResult<SpaceUsage> GetSpaceUsage(Descriptor file) override {
    return ReadSpaceUsage(file, credentials_.GetUserId(), credentials_.GetGroupId());
  }

  SystemResult<MountInfo> GetMountInfo(Descriptor file) override {
    struct statx status{};
    if (statx(ToInteger(file), "", AT_EMPTY_PATH | AT_STATX_DONT_SYNC, STATX_MNT_ID, &status) != 0)
      return FailWithErrno();
    return ReadMountInfo(status.stx_mnt_id);
  }

  SystemResult<std::vector<MountEntry>> ListMounts() override { return ReadMountTable(); }

  SystemResult<> CheckWriteAccess(Descriptor file) override {
    return CheckAccess(file, OpenMode::kWrite);
  }

  SystemResult<> SetMode(Descriptor file, std::uint32_t mode) override {
    const auto result =
        CheckDescriptorCall(RunWrite(file, [&] { return fchmod(ToInteger(file), mode); }));
    if (result || result.error() != std::errc::bad_file_descriptor) return result;
    const std::string path = GetProcPath(file);
    return CheckDescriptorCall(RunWrite([&] { return chmod(path.c_str(), mode); }));
  }

  SystemResult<> SetOwner(Descriptor file, std::optional<std::uint32_t> uid,
                          std::optional<std::uint32_t> gid) override {
    return CheckDescriptorCall(RunWrite(file, [&] {
      return fchownat(ToInteger(file), "", uid.value_or(-1), gid.value_or(-1), AT_EMPTY_PATH);
    }));
  }

  SystemResult<> SetTimes(Descriptor file, std::optional<FileTime> access_time,
                          std::optional<FileTime> modification_time) override {
    const std::string path = GetProcPath(file);
    std::array times = {ToTimeUpdate(access_time), ToTimeUpdate(modification_time)};
    if (GetMountType(file) == kCephFuseType)
      std::ranges::transform(times, times.begin(), ClampToCephRange);
    return CheckDescriptorCall(
        RunWrite(file, [&] { return utimensat(AT_FDCWD, path.c_str(), times.data(), 0); }));
  }

  SystemResult<std::string> ReadExtendedAttribute(Descriptor directory, const std::string& name,
                                                  const char* key) override {
    return ReadAttributeData([&](std::span<char> buffer) {
      const ssize_t size =
          name.empty() ? fgetxattr(ToInteger(directory), key, buffer.data(), buffer.size()) : -1;
      if (name.empty() && (size >= 0 || errno != EBADF)) return size;
      return (name.empty() ? getxattr : lgetxattr)(GetProcPath(directory, name).c_str(), key,
                                                   buffer.data(), buffer.size());
    });
  }

  SystemResult<std::vector<std::string>> ListExtendedAttributes(Descriptor directory,
                                                                const std::string& name) override {
    const auto list = ReadAttributeData([&](std::span<char> buffer) {
      const ssize_t size =
          name.empty() ? flistxattr(ToInteger(directory), buffer.data(), buffer.size()) : -1;
      if (name.empty() && (size >= 0 || errno != EBADF)) return size;
      return (name.empty() ? listxattr : llistxattr)(GetProcPath(directory, name).c_str(),
                                                     buffer.data(), buffer.size());
    });
    if (!list) return Fail(list.error());
    std::vector<std::string> keys;
    for (std::size_t offset = 0; offset < list->size(); offset += keys.back().size() + 1) {
      keys.emplace_back(list->c_str() + offset);
    }
    return keys;
  }

  SystemResult<> WriteExtendedAttribute(Descriptor directory, const std::string& name,
                                        const char* key, std::string_view value) override {
    const std::string path = GetProcPath(directory, name);
    const auto write_with_flags = [&](int flags) {
      return RunWrite(directory, [&] {
        return (name.empty() ? setxattr : lsetxattr)(path.c_str(), key, value.data(), value.size(),
                                                     flags);
      });
    };
    // Without XATTR_REPLACE, CephFS counts the old value against its limit too.
    const auto write = [&] {
      const auto result = write_with_flags(0);
      if (result == 0 || errno != ENOSPC) return result;
      const auto replaced = write_with_flags(XATTR_REPLACE);
      if (replaced != 0 && errno == ENODATA) errno = ENOSPC;
      return replaced;
    };
    // The daemon stores streams and permissions for users.
    const bool has_reserve = HasRootReserve({.type = GetMountType(directory)});
    return CheckResult(has_reserve ? credentials_.RunWithoutRootReserve(write) : write());
  }

  SystemResult<> RemoveExtendedAttribute(Descriptor directory, const std::string& name,
                                         const char* key) override {
    const std::string path = GetProcPath(directory, name);
    return CheckResult(RunWrite(
        directory, [&] { return (name.empty() ? removexattr : lremovexattr)(path.c_str(), key); }));
  }

  SystemResult<std::size_t> ReadFile(Descriptor file, std::uint64_t offset, std::span<char> buffer,
                                     Coherence coherence) override {
    const DirectReadLock lock(file);
    const auto read_from = [&](std::size_t position) -> SystemResult<std::size_t> {
      return RunTransfer(file, buffer.size() - position, [&]() -> SystemResult<std::size_t> {
        const ssize_t size = pread(ToInteger(file), buffer.data() + position,
                                   buffer.size() - position, offset + position);
        if (size < 0) return Fail(CheckTransfer(file, size).error());
        return size;
      });
    };
    const SystemResult<std::size_t> first_size = read_from(0);
    const bool is_size_current = coherence == Coherence::kSkipped;
    if (!first_size || *first_size == buffer.size() || (*first_size == 0 && is_size_current))
      return first_size;
    const std::uint64_t first_end = offset + *first_size;
    SystemResult<std::uint64_t> known_end =
        is_size_current
            ? read_from(*first_size).map([&](std::size_t size) { return first_end + size; })
            : RevalidateSize(file);
    if (!known_end) return Fail(known_end.error());
    if (*known_end <= first_end) return first_size;
    // The write that has extended the file can also have changed the bytes that were read.
    constexpr int kMaxReloadCount = 100;
    std::size_t total_size = 0;
    for (int reload_count = 0; total_size < buffer.size() && offset + total_size < *known_end;) {
      const SystemResult<std::size_t> size = read_from(total_size);
      if (!size) return size;
      total_size += *size;
      if (*size > 0) continue;
      if (is_size_current) break;
      // Either the file has been truncated, or this host's cache still has the old size.
      if (++reload_count > kMaxReloadCount) return Fail(std::errc::io_error);
      known_end = ReloadSize(file);
      if (!known_end) return Fail(known_end.error());
    }
    return total_size;
  }

  SystemResult<> WriteFile(Descriptor file, std::uint64_t offset, std::string_view data,
                           Coherence coherence) override {
    const CachedStatus cached = GetCachedStatus(file);
    const bool is_on_fuse = cached.mount_type.starts_with("fuse");
    const bool may_be_buffered = is_on_fuse && coherence != Coherence::kInherent;
    const auto write = [&] {
      return RunTransfer(file, data.size(), [&] {
        if (may_be_buffered && lease_guard_ && !std::exchange(has_unpublished_write_, true))
          lease_guard_->GetUnpublishedWrites().AddThread();
        return WriteAll(file, offset, data);
      });
    };
    const bool can_truncate = is_on_fuse && offset + data.size() > cached.size;
    const SystemResult<> written = can_truncate ? RunWithoutDirectFlag(file, write) : write();
    if (written && cached.mount_type == kGlusterType) return SyncFile(file);
    return written && coherence == Coherence::kEnforced ? PublishWrites(file) : written;
  }

  // The kernel calls a file system's flush operation at the close of every duplicate.
  SystemResult<> PublishWrites(Descriptor file) override {
    const int duplicate = fcntl(ToInteger(file), F_DUPFD_CLOEXEC, 0);
    const auto published = CheckTransfer(file, duplicate < 0 ? duplicate : close(duplicate));
    if (duplicate >= 0) EndUnpublishedWrite();
    return published;
  }

  SystemResult<> SkipPublishing(Descriptor /*file*/) override {
    EndUnpublishedWrite();
    return {};
  }

  SystemResult<> DiscardCachedData(Descriptor file) override {
    const int error = posix_fadvise(ToInteger(file), 0, 0, POSIX_FADV_DONTNEED);
    if (error != 0) return Fail(static_cast<std::errc>(error));
    return RevalidateSize(file).map([](std::uint64_t) {});
  }

  SystemResult<> TruncateFile(Descriptor file, std::uint64_t size) override {
    const std::string type = GetMountType(file);
    // The NFS client does not send a size that equals its cached one.
    if (IsNfs(type)) {
      if (const auto current_size = RevalidateSize(file); !current_size)
        return Fail(current_size.error());
    }
    const auto truncated =
        CheckDescriptorCall(RunWrite(file, [&] { return ftruncate(ToInteger(file), size); }));
    if (truncated && type == kGlusterType) return SyncFile(file);
    if (!truncated || type != kCephFuseType) return truncated;
    // It sets the time of an enlarged file to 1970, and keeps that of one whose size is unchanged.
    return CheckDescriptorCall(RunWrite(file, [&] { return futimens(ToInteger(file), nullptr); }));
  }

  SystemResult<> PunchHole(Descriptor file, std::uint64_t offset, std::uint64_t length) override {
    const auto punched = CheckDescriptorCall(RunWrite(file, [&] {
      return fallocate(ToInteger(file), FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, offset, length);
    }));
    return punched && GetMountType(file) == kGlusterType ? SyncFile(file) : punched;
  }

  SystemResult<std::optional<DataExtent>> FindData(Descriptor file, std::uint64_t offset) override {
    const off_t begin = lseek(ToInteger(file), offset, SEEK_DATA);
    const off_t end = begin < 0 ? begin : lseek(ToInteger(file), begin, SEEK_HOLE);
    if (end < 0 && errno == ENXIO) return std::nullopt;
    return CheckDescriptorCall(end).map([&] {
      return DataExtent{static_cast<std::uint64_t>(begin), static_cast<std::uint64_t>(end)};
    });
  }

  SystemResult<> SyncFile(Descriptor file) override {
    const std::uint32_t change_count = GetChangeCount(file);
    // If its pool is full, ceph-fuse reports the lost writes to a close, and fsync succeeds.
    return CheckTransfer(file, fsync(ToInteger(file)))
        .and_then([&] { return PublishWrites(file); })
        .and_then([&] {
          const CachedStatus cached = GetCachedStatus(file);
          return cached.is_directory && cached.mount_type == kGlusterType
                     ? CommitGlusterJournal(cached.mount_id)
                     : ConfirmCephSession(file, cached.mount_type);
        })
        .map([&] { RecordSync(file, change_count); });
  }

  SystemResult<bool> TryLockFile(Descriptor file) override {
    const struct flock lock{.l_type = F_WRLCK, .l_whence = SEEK_SET};
    if (fcntl(ToInteger(file), F_OFD_SETLK, &lock) == 0) return true;
    if (errno == EAGAIN || errno == EACCES) return false;
    return FailWithErrno();
  }

  SystemResult<std::vector<DirectoryEntry>> ListDirectory(Descriptor directory) override {
    // Concurrent jobs share `directory`, so the listing needs a read position of its own.
    const int listing = openat(ToInteger(directory), ".", O_RDONLY | O_DIRECTORY | O_CLOEXEC);
    if (listing < 0) return FailWithErrno();
    const ScopedDescriptor closer(*this, Descriptor{listing});
    // ceph-fuse asks the metadata server for "." and "..", which have the offsets 0 and 1, even if
    // it has cached the whole directory.
    if (GetMountType(directory) == kCephFuseType && lseek(listing, 2, SEEK_SET) < 0)
      return FailWithErrno();
    alignas(dirent64) std::array<char, std::size_t{96} << 10> buffer;
    return ReadDirectoryEntries(listing, buffer);
  }

  SystemResult<bool> IsDirectoryEmpty(Descriptor directory) override {
    const UniqueDescriptor listing(
        openat(ToInteger(directory), ".", O_RDONLY | O_DIRECTORY | O_CLOEXEC));
    if (!listing.IsOpen()) return FailWithErrno();
    alignas(dirent64) std::array<char, 1024> buffer;
    while (const ssize_t size = getdents64(*listing, buffer.data(), buffer.size())) {
      if (size < 0) return FailWithErrno();
      std::vector<DirectoryEntry> entries;
      AppendEntries(std::span(buffer).first(size), entries);
      if (!entries.empty()) return false;
    }
    return true;
  }

  SystemResult<> CreateDirectory(Descriptor directory, const std::string& name,
                                 std::uint32_t mode) override {
    credentials_.ApplyGroupId();
    return CheckResult(RunWrite([&] { return mkdirat(ToInteger(directory), name.c_str(), mode); }));
  }

  SystemResult<> CreateSymbolicLink(Descriptor directory, const std::string& name,
                                    const std::string& target) override {
    credentials_.ApplyGroupId();
    return CheckResult(
        RunWrite([&] { return symlinkat(target.c_str(), ToInteger(directory), name.c_str()); }));
  }

  SystemResult<> RemoveDirectory(Descriptor directory, const std::string& name) override {
    return CheckResult(
        RunWrite([&] { return unlinkat(ToInteger(directory), name.c_str(), AT_REMOVEDIR); }));
  }

  SystemResult<> UnlinkFile(Descriptor directory, const std::string& name) override {
    return CheckResult(RunWrite([&] { return unlinkat(ToInteger(directory), name.c_str(), 0); }));
  }

  SystemResult<> LinkFile(Descriptor directory, const std::string& name, Descriptor new_directory,
                          const std::string& new_name) override {
    return CheckResult(RunWrite([&] {
      return linkat(ToInteger(directory), name.c_str(), ToInteger(new_directory), new_name.c_str(),
                    0);
    }));
  }

  SystemResult<> RenameFile(Descriptor directory, const std::string& name, Descriptor new_directory,
                            const std::string& new_name, RenameMode mode) override {
    return CheckResult(RunWrite([&] {
      return renameat2(ToInteger(directory), name.c_str(), ToInteger(new_directory),
                       new_name.c_str(), mode == RenameMode::kNoReplace ? RENAME_NOREPLACE : 0);
    }));
  }

 private:
  void EndUnpublishedWrite() {
    if (std::exchange(has_unpublished_write_, false))
      lease_guard_->GetUnpublishedWrites().RemoveThread();
  }

  // `write` makes one modification, and does not block before it.
  long RunWrite(auto write) {
    return lease_guard_ == nullptr ? write() : lease_guard_->RunWrite(write);
  }

  // The same for a modification that a sync of `file` completes.
  long RunWrite(Descriptor file, auto write) {
    return RunWrite([&] {
      const long result = write();
      RecordChange(file);
      return result;
    });
  }

  template <typename Transfer>
  std::invoke_result_t<Transfer> RunTransfer(Descriptor file, std::size_t size, Transfer transfer) {
    if (lease_guard_ == nullptr || size < TransferWindow::kMinTransferSize ||
        GetCachedStatus(file).is_local) {
      return transfer();
    }
    return lease_guard_->GetTransferWindow().RunTransfer(size, transfer);
  }

  SystemResult<> WriteAll(Descriptor file, std::uint64_t offset, std::string_view data) {
    while (!data.empty()) {
      const ssize_t size =
          RunWrite(file, [&] { return pwrite(ToInteger(file), data.data(), data.size(), offset); });
      if (size < 0) return Fail(CheckTransfer(file, size).error());
      data.remove_prefix(size);
      offset += size;
    }
    return {};
  }

  // Precedes an open with these arguments, which the result must outlast. See SelectDirectNfsMode.
  std::optional<ScopedDescriptor> PrepareWriter(Descriptor directory, const std::string& path,
                                                OpenMode mode, IoMode io_mode) {
    const bool is_writer = mode == OpenMode::kWrite || mode == OpenMode::kReadWrite;
    if (!is_writer || io_mode == IoMode::kBuffered || !IsOnNfs(directory)) return std::nullopt;
    // A user who may only write still gets the writer.
    const auto reader = OpenFile(directory, path, OpenMode::kRead, io_mode);
    if (!reader) return std::nullopt;
    SelectDirectNfsMode(*reader);
    return ScopedDescriptor(*this, *reader);
  }

  bool IsOnNfs(Descriptor file) { return IsNfs(GetMountType(file)); }

  struct CachedStatus {
    std::string mount_type;  // Empty if the mount is unknown, as after a lazy unmount.
    std::uint64_t mount_id = 0;
    std::uint64_t size = 0;
    bool is_directory = false;
    bool is_local = false;
  };

  // Sends no request to the storage.
  CachedStatus GetCachedStatus(Descriptor file) {
    struct statx status{};
    if (statx(ToInteger(file), "", AT_EMPTY_PATH | AT_STATX_DONT_SYNC,
              STATX_MNT_ID | STATX_SIZE | STATX_TYPE, &status) != 0)
      return {};
    const MountInfo& mount = GetMount(status);
    return {mount.type, status.stx_mnt_id, status.stx_size, S_ISDIR(status.stx_mode),
            mount.is_local};
  }

  std::string GetMountType(Descriptor file) { return GetCachedStatus(file).mount_type; }

  const MountInfo& GetMount(const struct statx& status) {
    const auto [entry, is_new] = mounts_.try_emplace(
        {status.stx_mnt_id, makedev(status.stx_dev_major, status.stx_dev_minor)});
    if (is_new) entry->second = ReadMountInfo(status.stx_mnt_id).value_or(MountInfo());
    return entry->second;
  }

  // A fenced ceph-fuse discards its cached sizes and times, after which fsync has nothing to do and
  // succeeds. It has then lost its capabilities, so it fails every read of an attribute.
  static SystemResult<> ConfirmCephSession(Descriptor file, const std::string& type) {
    if (!type.empty() && type != kCephFuseType) return {};
    const ssize_t size = fgetxattr(ToInteger(file), "user.godwit.absent", nullptr, 0);
    if (size < 0 && (errno == ENODATA || errno == EOPNOTSUPP || errno == EACCES)) return {};
    return CheckDescriptorCall(size);
  }

  SystemResult<FileMetadata> ReadMetadata(Descriptor directory, const char* name, int flags,
                                          Coherence coherence) {
    constexpr unsigned kMask = STATX_BASIC_STATS | STATX_BTIME | STATX_MNT_ID;
    if (coherence == Coherence::kSkipped) {
      struct statx status{};
      if (statx(ToInteger(directory), name, flags | AT_STATX_DONT_SYNC, kMask, &status) != 0)
        return FailWithErrno();
      FileMetadata metadata = ToFileMetadata(status);
      metadata.has_cached_attributes = IsNfs(GetMount(status).type);
      return metadata;
    }
    // The mount is known only afterwards, so the call assumes that of the previous one.
    while (true) {
      const bool is_forced = needs_forced_sync_;
      struct statx status{};
      if (statx(ToInteger(directory), name, flags | (is_forced ? AT_STATX_FORCE_SYNC : 0), kMask,
                &status) != 0) {
        return FailWithErrno();
      }
      // The kernel's CephFS client keeps attributes coherent, and forcing would ask its server.
      needs_forced_sync_ = GetMount(status).type != "ceph";
      if (is_forced || !needs_forced_sync_) return ToFileMetadata(status);
    }
  }

  LeaseGuard* const lease_guard_;
  boost::container::flat_map<std::pair<std::uint64_t, std::uint64_t>, MountInfo> mounts_;
  bool needs_forced_sync_ = true;
  bool has_unpublished_write_ = false;  // A job publishes each write before it ends.
  ThreadCredentials credentials_;
};

}  // namespace

SystemResult<> CheckAccess(Descriptor file, OpenMode mode) {
  const int permissions =
      (mode == OpenMode::kWrite ? 0 : R_OK) | (mode == OpenMode::kRead ? 0 : W_OK);
  return CheckResult(faccessat(ToInteger(file), "", permissions, AT_EACCESS | AT_EMPTY_PATH));
}

SystemResult<Descriptor> OpenAgain(Descriptor file, OpenMode mode, IoMode io_mode) {
  const std::string path = GetProcPath(file);
  const int flags = ToOpenFlags(mode, io_mode);
  const auto opened = CheckDescriptor(open(path.c_str(), flags));
  struct stat status{};
  if (opened != Fail(std::errc::resource_unavailable_try_again) ||
      fstat(ToInteger(file), &status) != 0 || !S_ISREG(status.st_mode)) {
    return opened;
  }
  // The kernel ends the other program's lease after /proc/sys/fs/lease-break-time at the latest.
  return CheckDescriptor(TEMP_FAILURE_RETRY(open(path.c_str(), flags & ~O_NONBLOCK)));
}

std::unique_ptr<FileSystem> CreateLinuxFileSystem(LeaseGuard* lease_guard) {
  return std::make_unique<LinuxFileSystem>(lease_guard);
}

}  // namespace godwit::platform
