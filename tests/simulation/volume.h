#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <string>

#include "base/function.h"
#include "base/ids.h"
#include "effects/file_system.h"
#include "simulation/event_queue.h"

namespace godwit::simulation {

// The wall clock at virtual time zero.
inline constexpr Duration kWallClockStart = 1'700'000'000s;

enum class FileOperation : std::uint8_t {
  kOpen,
  kGetMetadata,  // Also GetSpaceUsage and CheckWriteAccess.
  kRead,
  kList,
  kLock,
  kSync,
  // The remaining operations modify the volume.
  kCreate,
  kSetAttributes,
  kWrite,
  kTruncate,
  kCreateDirectory,
  kRemoveDirectory,
  kUnlink,
  kLink,
  kRename,
};

struct FileCall {
  bool IsModifying() const { return operation >= FileOperation::kCreate; }

  Member caller;
  FileOperation operation{};
  // The absolute path by which the caller reached the file; the new name for kLink and kRename.
  std::string_view path;
};

struct FileFault {
  std::errc error = std::errc::io_error;
  // The call takes effect although it fails, like a link() whose reply was lost. Applies to calls
  // that return no value.
  bool is_applied = false;
};

struct Inode {
  using Entries = std::map<std::string, std::shared_ptr<Inode>, std::less<>>;

  FileMetadata metadata;
  std::string data;  // A regular file's content, or a symbolic link's target.
  std::string synced_data;
  std::map<std::string, std::string> extended_attributes;
  Entries entries;
  Entries synced_entries;
  bool has_unsynced_data = false;
  // The host whose cache has the only copy of the unsynced data. An access by another host
  // writes it back to the storage.
  std::optional<NodeId> caching_host;
  int open_count = 0;
  bool is_locked = false;
};

// The state of the coherent shared storage. Processes reach it through SimulatedFileSystem.
//
// A new file gets the lowest free inode number, so numbers are reused at once. Nothing is durable
// until it is synced.
class Volume {
 public:
  explicit Volume(const EventQueue& events);

  // Fixture access by absolute path, without following symbolic links. These calls take no time,
  // create missing parent directories, and are durable at once.
  void CreateDirectories(std::string_view path);
  void WriteFile(std::string_view path, std::string_view content);
  void CreateSymbolicLink(std::string_view path, std::string_view target);
  void CreateHardLink(std::string_view path, std::string_view existing_path);
  // These return null if `path` does not exist.
  std::optional<std::string> ReadFile(std::string_view path) const;
  std::shared_ptr<Inode> FindInode(std::string_view path) const;

  // Limits the total size of all files. A write past it stores a prefix and fails.
  void SetCapacity(std::uint64_t byte_count) { capacity_ = byte_count; }
  void SetTimestampResolution(Duration resolution) { timestamp_resolution_ = resolution; }
  void DisableBirthTimes() { has_birth_times_ = false; }
  void DisableNoReplaceRename() { has_no_replace_rename_ = false; }

  // `injector` runs at the instant at which each call takes effect, so it can observe calls too.
  using FaultInjector = Function<std::optional<FileFault>(const FileCall&)>;
  void SetFaultInjector(FaultInjector injector) { injector_ = std::move(injector); }

  // A power loss of the storage: discards all unsynced data and names.
  // Requires: every process has exited.
  void LoseUnsyncedState();
  // A power loss of one host: discards the unsynced data that only it has accessed.
  void LoseCachedData(NodeId host);

 private:
  friend class DescriptorTable;
  friend class SimulatedFileSystem;

  WallTime GetTimestamp() const;
  std::uint64_t GetAvailableSpace() const;
  std::shared_ptr<Inode> CreateInode(FileType type, std::uint32_t mode, const Credentials& owner);
  void AssignNumber(const std::shared_ptr<Inode>& inode);
  void FreeIfUnreferenced(const Inode& inode);
  void AddEntry(Inode& directory, std::string_view name, const std::shared_ptr<Inode>& inode);
  void RemoveEntry(Inode& directory, std::string_view name);
  void MarkModified(Inode& inode) const;
  void AddDurableEntry(std::string_view path, const std::shared_ptr<Inode>& inode);
  void RestoreSyncedState(const std::shared_ptr<Inode>& inode);

  const EventQueue& events_;
  std::uint64_t capacity_ = std::uint64_t{1} << 30;
  Duration timestamp_resolution_ = 4ms;
  bool has_birth_times_ = true;
  bool has_no_replace_rename_ = true;
  FaultInjector injector_;
  std::map<std::uint64_t, std::shared_ptr<Inode>> inodes_;  // Those with a name or a descriptor.
  std::shared_ptr<Inode> root_;
};

}  // namespace godwit::simulation
