#pragma once

#include <map>
#include <memory>
#include <string>
#include <vector>

#include "base/check.h"
#include "effects/file_system.h"
#include "simulation/volume.h"

namespace godwit::simulation {

inline bool IsReadable(OpenMode mode) {
  return mode == OpenMode::kRead || mode == OpenMode::kReadWrite;
}
inline bool IsWritable(OpenMode mode) {
  return mode == OpenMode::kWrite || mode == OpenMode::kReadWrite;
}

// The open files of one process. Like the kernel, it reuses the lowest free number.
class DescriptorTable {
 public:
  struct OpenFile {
    std::shared_ptr<Inode> inode;
    std::string path;
    OpenMode mode{};
    IoMode io_mode{};
    NodeId host{};
    int mount_number = 0;
    bool holds_lock = false;
    // While it has unsynced writes: how many of `inode->losses` do not concern it or are reported.
    std::optional<std::size_t> known_loss_count;
  };

  explicit DescriptorTable(Volume& volume) : volume_(volume) {}
  DescriptorTable(const DescriptorTable&) = delete;
  DescriptorTable& operator=(const DescriptorTable&) = delete;
  ~DescriptorTable() { CloseAll(); }

  Descriptor AddFile(OpenFile file);
  // Aborts if `descriptor` is not open, which in a daemon could access another file.
  OpenFile& GetFile(Descriptor descriptor);
  void CloseFile(Descriptor descriptor);
  void CloseAll();
  std::size_t GetOpenCount() const { return files_.size(); }

 private:
  Volume& volume_;
  std::map<Descriptor, OpenFile> files_;
};

// One thread's POSIX calls on a Volume. Without credentials it has the permissions of root.
class SimulatedFileSystem final : public FileSystem {
 public:
  // Runs before each call except CloseFile, and may suspend the thread.
  using CallGate = Function<void(const FileCall&)>;

  SimulatedFileSystem(Volume& volume, DescriptorTable& descriptors, Member caller,
                      CallGate gate = nullptr)
      : volume_(volume), descriptors_(descriptors), caller_(caller), gate_(std::move(gate)) {}

  void SetCredentials(const std::optional<Credentials>& credentials) override;
  std::uint32_t GetUserId() const override { return credentials_.uid; }
  SystemResult<Descriptor> OpenRoot(const std::string& absolute_path) override;
  SystemResult<Descriptor> OpenFile(Descriptor directory, const std::string& path, OpenMode mode,
                                    IoMode io_mode = IoMode::kBuffered) override;
  SystemResult<Descriptor> CreateFile(Descriptor directory, const std::string& name,
                                      std::uint32_t mode,
                                      IoMode io_mode = IoMode::kBuffered) override;
  SystemResult<> CloseFile(Descriptor file) override;
  SystemResult<> ReopenFile(Descriptor file, OpenMode mode, IoMode io_mode) override;
  SystemResult<> ReplaceDescriptor(Descriptor file, Descriptor replacement) override;
  SystemResult<FileMetadata> GetMetadata(Descriptor file, Coherence coherence) override;
  SystemResult<FileMetadata> GetMetadataAt(Descriptor directory, const std::string& name,
                                           Coherence coherence) override;
  SystemResult<std::string> ReadSymbolicLink(Descriptor directory,
                                             const std::string& name) override;
  SystemResult<SpaceUsage> GetSpaceUsage(Descriptor file) override;
  SystemResult<MountInfo> GetMountInfo(Descriptor file) override;
  SystemResult<std::vector<MountEntry>> ListMounts() override {
    return std::vector{MountEntry{.info = GetMountInfo(Descriptor{}).value()}};
  }
  SystemResult<> CheckWriteAccess(Descriptor file) override;
  SystemResult<> SetMode(Descriptor file, std::uint32_t mode) override;
  SystemResult<> SetOwner(Descriptor file, std::optional<std::uint32_t> uid,
                          std::optional<std::uint32_t> gid) override;
  SystemResult<> SetTimes(Descriptor file, std::optional<FileTime> access_time,
                          std::optional<FileTime> modification_time) override;
  SystemResult<std::string> ReadExtendedAttribute(Descriptor directory, const std::string& name,
                                                  const char* key) override;
  SystemResult<std::vector<std::string>> ListExtendedAttributes(Descriptor directory,
                                                                const std::string& name) override;
  SystemResult<> WriteExtendedAttribute(Descriptor directory, const std::string& name,
                                        const char* key, std::string_view value) override;
  SystemResult<> RemoveExtendedAttribute(Descriptor directory, const std::string& name,
                                         const char* key) override;
  SystemResult<std::size_t> ReadFile(Descriptor file, std::uint64_t offset, std::span<char> buffer,
                                     Coherence coherence = Coherence::kEnforced) override;
  SystemResult<> WriteFile(Descriptor file, std::uint64_t offset, std::string_view data,
                           Coherence coherence = Coherence::kEnforced) override;
  SystemResult<> PublishWrites(Descriptor file) override;
  SystemResult<> DiscardCachedData(Descriptor file) override;
  SystemResult<> TruncateFile(Descriptor file, std::uint64_t size) override;
  SystemResult<> PunchHole(Descriptor file, std::uint64_t offset, std::uint64_t length) override;
  SystemResult<std::optional<DataExtent>> FindData(Descriptor file, std::uint64_t offset) override;
  SystemResult<> SyncFile(Descriptor file) override;
  SystemResult<bool> TryLockFile(Descriptor file) override;
  SystemResult<std::vector<DirectoryEntry>> ListDirectory(Descriptor directory) override;
  SystemResult<bool> IsDirectoryEmpty(Descriptor directory) override {
    return ListDirectory(directory).map([](const auto& entries) { return entries.empty(); });
  }
  SystemResult<> CreateDirectory(Descriptor directory, const std::string& name,
                                 std::uint32_t mode) override;
  SystemResult<> CreateSymbolicLink(Descriptor directory, const std::string& name,
                                    const std::string& target) override;
  SystemResult<> RemoveDirectory(Descriptor directory, const std::string& name) override;
  SystemResult<> UnlinkFile(Descriptor directory, const std::string& name) override;
  SystemResult<> LinkFile(Descriptor directory, const std::string& name, Descriptor new_directory,
                          const std::string& new_name) override;
  SystemResult<> RenameFile(Descriptor directory, const std::string& name, Descriptor new_directory,
                            const std::string& new_name,
                            RenameMode mode = RenameMode::kReplace) override;

 private:
  friend class FiberStorage;

  using File = DescriptorTable::OpenFile;
  using InodePointer = std::shared_ptr<Inode>;

  static std::string JoinPath(std::string directory, std::string_view name);

  // Passes the fault injector, then runs `apply` atomically. `file` is the call's target, or null.
  template <typename Apply>
  std::invoke_result_t<Apply> RunCall(FileOperation operation, const std::string& path, Apply apply,
                                      File* file);
  // Passes the gate first. For a call on `descriptor`, or on `name` below it.
  template <typename Apply>
  std::invoke_result_t<Apply, File&> RunCall(FileOperation operation, Descriptor descriptor,
                                             std::string_view name, Apply apply);

  SystemResult<> CheckPermission(const Inode& inode, std::uint32_t permission_bits) const;
  bool IsInGroup(std::uint32_t gid) const;
  SystemResult<> CheckOwner(const Inode& inode) const;
  SystemResult<InodePointer> LookUpName(const InodePointer& directory, std::string_view name) const;
  SystemResult<InodePointer> LookUpRemovableName(const InodePointer& directory,
                                                 std::string_view name) const;
  SystemResult<> CheckNewName(const InodePointer& directory, std::string_view name) const;
  SystemResult<> RemoveName(const InodePointer& directory, std::string_view name,
                            bool expects_directory);
  SystemResult<> ResolvePath(std::vector<InodePointer>& ancestors, std::string_view path) const;
  Descriptor AddFile(const InodePointer& inode, std::string path, OpenMode mode, IoMode io_mode);
  FileMetadata ReadMetadata(Inode& inode) const;
  SystemResult<> CheckUsable(const File& file) const;

  // File data; see simulated_file_data.cc.
  bool UsesPageCache(const File& file) const;
  void RevalidateAtOpen(Inode& inode) const;
  SystemResult<> WriteBack(Inode& inode);
  // Writes back, and reports a loss as a close does.
  SystemResult<> FlushFile(File& file);

  Volume& volume_;
  DescriptorTable& descriptors_;
  Member caller_;
  CallGate gate_;
  Credentials credentials_;
  std::optional<Volume::LateWrite> write_in_progress_;  // Only with Volume::EnableLateWrites.
};

template <typename Apply>
std::invoke_result_t<Apply> SimulatedFileSystem::RunCall(FileOperation operation,
                                                         const std::string& path, Apply apply,
                                                         File* file) {
  const FileCall call{caller_, operation, path};
  const auto fault = volume_.injector_ ? volume_.injector_(call) : std::nullopt;
  if (!fault) return apply();
  if (fault->is_applied || fault->is_retransmitted) {
    const auto result = apply();
    if constexpr (std::is_same_v<std::invoke_result_t<Apply>, SystemResult<Descriptor>>) {
      if (result) descriptors_.CloseFile(*result);
    }
  }
  if (fault->is_retransmitted) return apply();
  if (fault->is_data_lost && file != nullptr) {
    Volume::LoseUnsyncedWrites(*file->inode, fault->error, LossReport::kSync);
    if (file->known_loss_count && operation != FileOperation::kWrite)
      file->known_loss_count = file->inode->losses.size();
  }
  // As FileSystem promises for a call that looks up no name.
  const bool is_stale = file != nullptr && operation == FileOperation::kGetMetadata &&
                        fault->error == std::errc::no_such_file_or_directory;
  return Fail(is_stale ? std::errc{ESTALE} : fault->error);
}

template <typename Apply>
std::invoke_result_t<Apply, SimulatedFileSystem::File&> SimulatedFileSystem::RunCall(
    FileOperation operation, Descriptor descriptor, std::string_view name, Apply apply) {
  const Inode* inode = descriptors_.GetFile(descriptor).inode.get();
  const std::string path = JoinPath(descriptors_.GetFile(descriptor).path, name);
  if (gate_ && operation != FileOperation::kClose) gate_({caller_, operation, path, name});
  File& file = descriptors_.GetFile(descriptor);
  GODWIT_CHECK(file.inode.get() == inode, "descriptor {} was reused during a call",
               ToInteger(descriptor));
  if (const auto usable = CheckUsable(file); !usable) return Fail(usable.error());
  return RunCall(operation, path, [&] { return apply(file); }, name.empty() ? &file : nullptr);
}

}  // namespace godwit::simulation
