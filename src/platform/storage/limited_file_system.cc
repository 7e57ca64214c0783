#include "platform/storage/limited_file_system.h"

#include <atomic>
#include <set>

#include <fcntl.h>
#include <sys/stat.h>
#include <sys/sysmacros.h>
#include <unistd.h>

#include "base/ids.h"
#include "platform/runtime/unique_descriptor.h"
#include "platform/storage/linux_file_system.h"
#include "platform/storage/server_threads.h"

namespace godwit::platform {
namespace {

// Sends no request to the storage. After a failure, all fields are zero.
struct statx ReadCachedStatus(Descriptor file) {
  struct statx status{};
  statx(ToInteger(file), "", AT_EMPTY_PATH | AT_STATX_DONT_SYNC, STATX_TYPE | STATX_INO, &status);
  return status;
}

CallLimiter::FileId GetFileId(Descriptor file) {
  const struct statx status = ReadCachedStatus(file);
  return {makedev(status.stx_dev_major, status.stx_dev_minor), status.stx_ino};
}

class LimitedFileSystem final : public FileSystem {
 public:
  LimitedFileSystem(std::unique_ptr<FileSystem> base, CallLimiter& limiter)
      : base_(std::move(base)), limiter_(limiter) {}

  void SetCredentials(const std::optional<Credentials>& credentials) override {
    credentials_ = credentials;
    base_->SetCredentials(credentials);
  }
  std::uint32_t GetUserId() const override { return base_->GetUserId(); }

  SystemResult<Descriptor> OpenFile(Descriptor directory, const std::string& path, OpenMode mode,
                                    IoMode io_mode) override {
    if (!IsLimited(directory)) return base_->OpenFile(directory, path, mode, io_mode);
    const auto found =
        limiter_.RunCall([&] { return base_->OpenFile(directory, path, OpenMode::kPath); });
    if (!found || mode == OpenMode::kPath) return RecordKind(found, GetKind(directory));
    return RecordKind(RunOrDeferOpen(ScopedDescriptor(*base_, *found), mode, io_mode),
                      GetKind(directory));
  }

  SystemResult<> CloseFile(Descriptor file) override {
    const FileKind kind = GetKind(file);
    cluster_descriptors_.erase(file);
    limiter_.RemoveDeferredOpen(file);
    // That close makes no request.
    if ((fcntl(ToInteger(file), F_GETFL) & O_PATH) != 0) return base_->CloseFile(file);
    const bool has_unsynced_writes = limiter_.RemoveUnsyncedDescriptor(file);
    const SystemResult<> earlier_closes = limiter_.ExtractCloseError(file);
    if (!IsLimited(file)) return base_->CloseFile(file);
    const CallLimiter::FileId id = GetFileId(file);
    if (has_unsynced_writes) {
      return limiter_.RunFileCall(
                         id, [&] { return base_->CloseFile(file); }, kind)
          .and_then([&] { return earlier_closes; });
    }
    // Not through `base_`, whose thread can exit before a deferred close.
    const auto error = std::make_shared<std::atomic<std::errc>>();
    limiter_.RunClose(id, [&limiter = limiter_, file, id, error] {
      if (close(ToInteger(file)) == 0) return;
      *error = static_cast<std::errc>(errno);
      limiter.AddCloseError(id, *error);
    });
    if (*error != std::errc()) return Fail(error->load());
    return earlier_closes;
  }

  SystemResult<> SetMode(Descriptor file, std::uint32_t mode) override {
    return RunFileCall(file, [&] { return base_->SetMode(file, mode); });
  }
  SystemResult<> SetOwner(Descriptor file, std::optional<std::uint32_t> uid,
                          std::optional<std::uint32_t> gid) override {
    return RunFileCall(file, [&] { return base_->SetOwner(file, uid, gid); });
  }
  SystemResult<> SetTimes(Descriptor file, std::optional<FileTime> access_time,
                          std::optional<FileTime> modification_time) override {
    return RunFileCall(file, [&] { return base_->SetTimes(file, access_time, modification_time); });
  }
  SystemResult<> WriteExtendedAttribute(Descriptor directory, const std::string& name,
                                        const char* key, std::string_view value) override {
    return RunFileCall(directory,
                       [&] { return base_->WriteExtendedAttribute(directory, name, key, value); });
  }
  SystemResult<> RemoveExtendedAttribute(Descriptor directory, const std::string& name,
                                         const char* key) override {
    return RunFileCall(directory,
                       [&] { return base_->RemoveExtendedAttribute(directory, name, key); });
  }
  SystemResult<std::size_t> ReadFile(Descriptor file, std::uint64_t offset, std::span<char> buffer,
                                     Coherence coherence) override {
    return RunFileCall(file, [&] { return base_->ReadFile(file, offset, buffer, coherence); });
  }
  SystemResult<> WriteFile(Descriptor file, std::uint64_t offset, std::string_view data,
                           Coherence coherence) override {
    return RunFileCall(file, [&] {
      if (const auto id = GetFileId(file); id.device == limiter_.GetDevice())
        limiter_.AddUnsyncedDescriptor(file, id);
      return base_->WriteFile(file, offset, data, coherence);
    });
  }
  SystemResult<> PublishWrites(Descriptor file) override {
    return RunFileCall(file, [&] {
      return base_->PublishWrites(file).and_then([&] { return limiter_.ExtractCloseError(file); });
    });
  }
  SystemResult<> SkipPublishing(Descriptor file) override {
    return base_->SkipPublishing(file).and_then([&] { return limiter_.ExtractCloseError(file); });
  }
  SystemResult<> DiscardCachedData(Descriptor file) override {
    return RunFileCall(file, [&] { return base_->DiscardCachedData(file); });
  }
  SystemResult<> ReopenFile(Descriptor file, OpenMode mode, IoMode io_mode) override {
    return RunFileCall(file, [&] { return base_->ReopenFile(file, mode, io_mode); });
  }
  SystemResult<> ReplaceDescriptor(Descriptor file, Descriptor replacement) override {
    return base_->ReplaceDescriptor(file, replacement);
  }
  SystemResult<> TruncateFile(Descriptor file, std::uint64_t size) override {
    return RunFileCall(file, [&] { return base_->TruncateFile(file, size); });
  }
  SystemResult<> PunchHole(Descriptor file, std::uint64_t offset, std::uint64_t length) override {
    return RunFileCall(file, [&] { return base_->PunchHole(file, offset, length); });
  }
  SystemResult<std::optional<DataExtent>> FindData(Descriptor file, std::uint64_t offset) override {
    return RunFileCall(file, [&] { return base_->FindData(file, offset); });
  }
  SystemResult<> SyncFile(Descriptor file) override {
    // The storage withholds only the data of regular files.
    if (S_ISDIR(ReadCachedStatus(file).stx_mode))
      return RunCall(file, [&] { return base_->SyncFile(file); });
    return RunFileCall(file, [&] {
      return base_->SyncFile(file).and_then([&] {
        limiter_.RemoveUnsyncedDescriptor(file);
        return limiter_.ExtractCloseError(file);
      });
    });
  }
  SystemResult<Descriptor> OpenRoot(const std::string& absolute_path) override {
    return RecordKind(base_->OpenRoot(absolute_path), limiter_.GetFileKind(absolute_path));
  }
  SystemResult<Descriptor> CreateFile(Descriptor directory, const std::string& name,
                                      std::uint32_t mode, IoMode io_mode) override {
    return RecordKind(
        RunCall(directory, [&] { return base_->CreateFile(directory, name, mode, io_mode); }),
        GetKind(directory));
  }
  SystemResult<FileMetadata> GetMetadata(Descriptor file, Coherence coherence) override {
    if (coherence == Coherence::kSkipped) return base_->GetMetadata(file, coherence);
    return RunCall(file, [&] { return base_->GetMetadata(file); });
  }
  SystemResult<FileMetadata> GetMetadataAt(Descriptor directory, const std::string& name,
                                           Coherence coherence) override {
    return RunCall(directory, [&] { return base_->GetMetadataAt(directory, name, coherence); });
  }
  SystemResult<std::string> ReadSymbolicLink(Descriptor directory,
                                             const std::string& name) override {
    return RunCall(directory, [&] { return base_->ReadSymbolicLink(directory, name); });
  }
  SystemResult<SpaceUsage> GetSpaceUsage(Descriptor file) override {
    return RunCall(file, [&] { return base_->GetSpaceUsage(file); });
  }
  SystemResult<MountInfo> GetMountInfo(Descriptor file) override {
    return base_->GetMountInfo(file);
  }
  SystemResult<std::vector<MountEntry>> ListMounts() override { return base_->ListMounts(); }
  SystemResult<> CheckWriteAccess(Descriptor file) override {
    return RunCall(file, [&] { return base_->CheckWriteAccess(file); });
  }
  SystemResult<std::string> ReadExtendedAttribute(Descriptor directory, const std::string& name,
                                                  const char* key) override {
    return RunCall(directory, [&] { return base_->ReadExtendedAttribute(directory, name, key); });
  }
  SystemResult<std::vector<std::string>> ListExtendedAttributes(Descriptor directory,
                                                                const std::string& name) override {
    return RunCall(directory, [&] { return base_->ListExtendedAttributes(directory, name); });
  }
  SystemResult<bool> TryLockFile(Descriptor file) override {
    return RunFileCall(file, [&] { return base_->TryLockFile(file); });
  }
  SystemResult<std::vector<DirectoryEntry>> ListDirectory(Descriptor directory) override {
    return RunCall(directory, [&] { return base_->ListDirectory(directory); });
  }
  SystemResult<bool> IsDirectoryEmpty(Descriptor directory) override {
    return RunCall(directory, [&] { return base_->IsDirectoryEmpty(directory); });
  }
  SystemResult<> CreateDirectory(Descriptor directory, const std::string& name,
                                 std::uint32_t mode) override {
    return RunCall(directory, [&] { return base_->CreateDirectory(directory, name, mode); });
  }
  SystemResult<> CreateSymbolicLink(Descriptor directory, const std::string& name,
                                    const std::string& target) override {
    return RunCall(directory, [&] { return base_->CreateSymbolicLink(directory, name, target); });
  }
  SystemResult<> RemoveDirectory(Descriptor directory, const std::string& name) override {
    return RunCall(directory, [&] { return base_->RemoveDirectory(directory, name); });
  }
  SystemResult<> UnlinkFile(Descriptor directory, const std::string& name) override {
    return RunCall(directory, [&] { return base_->UnlinkFile(directory, name); });
  }
  SystemResult<> LinkFile(Descriptor directory, const std::string& name, Descriptor new_directory,
                          const std::string& new_name) override {
    return RunCall(directory,
                   [&] { return base_->LinkFile(directory, name, new_directory, new_name); });
  }
  SystemResult<> RenameFile(Descriptor directory, const std::string& name, Descriptor new_directory,
                            const std::string& new_name, RenameMode mode) override {
    return RunCall(directory, [&] {
      return base_->RenameFile(directory, name, new_directory, new_name, mode);
    });
  }

 private:
  using FileKind = CallLimiter::FileKind;

  FileKind GetKind(Descriptor file) const {
    return cluster_descriptors_.contains(file) ? FileKind::kCluster : FileKind::kShare;
  }

  SystemResult<Descriptor> RecordKind(SystemResult<Descriptor> file, FileKind kind) {
    if (file) cluster_descriptors_.erase(*file);
    if (file && kind == FileKind::kCluster) cluster_descriptors_.insert(*file);
    return file;
  }

  bool IsLimited(Descriptor file) const { return GetFileId(file).device == limiter_.GetDevice(); }

  template <typename Call, typename Value = std::invoke_result_t<Call>>
  Value RunCall(Descriptor file, Call call) {
    return IsLimited(file) ? limiter_.RunCall(call) : call();
  }

  // `path` has OpenMode::kPath. Unlike a duplicate of the result, it closes without a request.
  SystemResult<Descriptor> RunOrDeferOpen(ScopedDescriptor path, OpenMode mode, IoMode io_mode) {
    if (!S_ISREG(ReadCachedStatus(*path).stx_mode)) {
      return limiter_.RunCall([&] { return OpenAgain(*path, mode, IoMode::kBuffered); });
    }
    SystemResult<Descriptor> opened;
    if (limiter_.TryRunOpen(GetFileId(*path), [&] { opened = OpenAgain(*path, mode, io_mode); }))
      return opened;
    return limiter_.RunCall([&] { return CheckAccess(*path, mode); }).map([&] {
      limiter_.DeferOpen(*path, mode, io_mode);
      return path.Release();
    });
  }

  // Runs as the daemon, because the permissions may have changed since the open checked them.
  SystemResult<> FinishDeferredOpen(Descriptor file) {
    return limiter_.FinishDeferredOpen(file, [&](OpenMode mode, IoMode io_mode) {
      base_->SetCredentials(std::nullopt);
      const SystemResult<> result = base_->ReopenFile(file, mode, io_mode);
      base_->SetCredentials(credentials_);
      return result;
    });
  }

  template <typename Call, typename Value = std::invoke_result_t<Call>>
  Value RunFileCall(Descriptor file, Call call) {
    const CallLimiter::FileId id = GetFileId(file);
    const auto open_and_call = [&] { return FinishDeferredOpen(file).and_then(call); };
    return id.device == limiter_.GetDevice()
               ? limiter_.RunFileCall(id, open_and_call, GetKind(file))
               : open_and_call();
  }

  const std::unique_ptr<FileSystem> base_;
  CallLimiter& limiter_;
  std::optional<Credentials> credentials_;
  std::set<Descriptor> cluster_descriptors_;  // A job closes those that it has opened.
};

}  // namespace

std::unique_ptr<CallLimiter> CreateCallLimiter(const std::string& cluster_directory,
                                               std::size_t max_deferred_close_count) {
  const auto file_system = CreateLinuxFileSystem(nullptr);
  const auto opened = file_system->OpenRoot(cluster_directory);
  if (!opened) return nullptr;
  const ScopedDescriptor directory(*file_system, *opened);
  const std::string type = file_system->GetMountInfo(*directory).value_or(MountInfo()).type;
  // ceph-fuse starts a thread for each request; see docs/internals/storage.md.
  if (!type.starts_with("fuse") || type == "fuse.ceph-fuse") return nullptr;
  auto measure_server =
      [path = UniqueDescriptor(openat(ToInteger(*directory), ".", O_PATH | O_CLOEXEC))] {
        return MeasureMinThreadCount([&path] {
          struct statx status{};
          return statx(*path, "", AT_EMPTY_PATH | AT_STATX_FORCE_SYNC, STATX_SIZE, &status) == 0;
        });
      };
  auto limiter =
      std::make_unique<CallLimiter>(GetFileId(*directory).device, max_deferred_close_count,
                                    cluster_directory, std::move(measure_server));
  limiter->StartMeasurement();
  return limiter;
}

std::unique_ptr<FileSystem> CreateLimitedFileSystem(LeaseGuard* lease_guard, CallLimiter* limiter) {
  auto base = CreateLinuxFileSystem(lease_guard);
  if (limiter == nullptr) return base;
  return std::make_unique<LimitedFileSystem>(std::move(base), *limiter);
}

}  // namespace godwit::platform
