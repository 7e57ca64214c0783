#pragma once

#include <map>
#include <memory>
#include <string>
#include <vector>

#include "effects/file_system.h"
#include "simulation/volume.h"

namespace godwit::simulation {

// The open files of one process. Like the kernel, it reuses the lowest free number.
class DescriptorTable {
 public:
  struct OpenFile {
    std::shared_ptr<Inode> inode;
    std::string path;
    OpenMode mode{};
    IoMode io_mode{};
    bool holds_lock = false;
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
  SystemResult<FileMetadata> GetMetadata(Descriptor file) override;
  SystemResult<FileMetadata> GetMetadataAt(Descriptor directory, const std::string& name) override;
  SystemResult<std::string> ReadSymbolicLink(Descriptor directory,
                                             const std::string& name) override;
  SystemResult<SpaceUsage> GetSpaceUsage(Descriptor file) override;
  SystemResult<MountInfo> GetMountInfo(Descriptor file) override;
  SystemResult<> CheckWriteAccess(Descriptor file) override;
  SystemResult<> SetMode(Descriptor file, std::uint32_t mode) override;
  SystemResult<> SetOwner(Descriptor file, std::optional<std::uint32_t> uid,
                          std::optional<std::uint32_t> gid) override;
  SystemResult<> SetTimes(Descriptor file, std::optional<WallTime> access_time,
                          std::optional<WallTime> modification_time) override;
  SystemResult<std::string> ReadExtendedAttribute(Descriptor directory, const std::string& name,
                                                  const char* key) override;
  SystemResult<> WriteExtendedAttribute(Descriptor directory, const std::string& name,
                                        const char* key, std::string_view value) override;
  SystemResult<> RemoveExtendedAttribute(Descriptor directory, const std::string& name,
                                         const char* key) override;
  SystemResult<std::size_t> ReadFile(Descriptor file, std::uint64_t offset,
                                     std::span<char> buffer) override;
  SystemResult<> WriteFile(Descriptor file, std::uint64_t offset, std::string_view data) override;
  SystemResult<> TruncateFile(Descriptor file, std::uint64_t size) override;
  SystemResult<> SyncFile(Descriptor file) override;
  SystemResult<bool> TryLockFile(Descriptor file) override;
  SystemResult<std::vector<DirectoryEntry>> ListDirectory(Descriptor directory) override;
  SystemResult<> CreateDirectory(Descriptor directory, const std::string& name,
                                 std::uint32_t mode) override;
  SystemResult<> RemoveDirectory(Descriptor directory, const std::string& name) override;
  SystemResult<> UnlinkFile(Descriptor directory, const std::string& name) override;
  SystemResult<> LinkFile(Descriptor directory, const std::string& name, Descriptor new_directory,
                          const std::string& new_name) override;
  SystemResult<> RenameFile(Descriptor directory, const std::string& name, Descriptor new_directory,
                            const std::string& new_name,
                            RenameMode mode = RenameMode::kReplace) override;

 private:
  using File = DescriptorTable::OpenFile;
  using InodePointer = std::shared_ptr<Inode>;

  // Passes the gate and the fault injector, then runs `apply` atomically.
  template <typename Apply>
  std::invoke_result_t<Apply> RunCall(FileOperation operation, const std::string& path,
                                      Apply apply);
  // The same for a call on `descriptor`, or on `name` below it.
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
  void MarkWritten(Inode& inode);

  Volume& volume_;
  DescriptorTable& descriptors_;
  Member caller_;
  CallGate gate_;
  Credentials credentials_;
};

}  // namespace godwit::simulation
