#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "base/function.h"
#include "base/ids.h"
#include "effects/file_system.h"
#include "simulation/event_queue.h"
#include "simulation/write_history.h"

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
  kClose,  // Also PublishWrites. Only of a descriptor with unsynced writes, and never delayed.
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
  // The end of `path` that the call resolves, below its descriptor. Set only for the CallGate.
  std::string_view relative_path;
};

struct FileFault {
  std::errc error = std::errc::io_error;
  // The call takes effect although it fails, like a link() whose reply was lost.
  bool is_applied = false;
  // The call runs twice and returns the second result instead of `error`: file_exists for a name
  // that it has created itself, or no_such_file_or_directory for one that it has removed.
  bool is_retransmitted = false;
  // For a call on a file: all its unsynced data is lost. Each other descriptor with unsynced writes
  // reports `error` once too, to its next sync. After a write, so does this one.
  bool is_data_lost = false;
};

// The calls that report a lost write. Only the first of them does.
enum class LossReport : std::uint8_t {
  kSync,   // As on a local file system. A close before the sync reports nothing.
  kClose,  // As on ceph-fuse: CloseFile and PublishWrites, which SyncFile includes.
};

// A host's copy of a file on close-to-open storage.
struct PageCache {
  std::string data;
  std::set<std::uint64_t> dirty_pages;
};

struct Inode {
  using Entries = std::map<std::string, std::shared_ptr<Inode>, std::less<>>;

  void MarkAccessed(NodeId host) {
    if (caching_host != host) caching_host.reset();
  }

  FileMetadata metadata;
  std::uint64_t generation = 0;  // Orders the files that have had one inode number.
  std::string data;              // A regular file's content, or a symbolic link's target.
  std::string synced_data;
  std::map<std::string, std::string> extended_attributes;
  Entries entries;
  Entries synced_entries;
  bool has_unsynced_data = false;
  // The host whose cache has the only copy of the unsynced data. An access by another host
  // writes it back to the storage.
  std::optional<NodeId> caching_host;
  std::map<NodeId, PageCache> page_caches;
  std::map<NodeId, int> writable_open_counts;
  // Each loss of unsynced data. Descriptors remember how many they have reported.
  std::vector<std::pair<std::errc, LossReport>> losses;
  std::optional<NodeId> unlinking_host;  // Of the latest name.
  WriteHistory write_history;
  int open_count = 0;
  bool is_locked = false;
  // Its times are reported as the epoch. On CephFS, a host whose clock is behind changes a file
  // without advancing its change time.
  bool has_constant_times = false;
};

// The state of the shared storage. Processes reach it through SimulatedFileSystem.
//
// A new file gets the lowest free inode number, so numbers are reused at once. Nothing is durable
// until it is synced. Names and attributes are always coherent, and by default so is data.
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

  // Makes this a network file system on which a buffered descriptor reads its host's copy of a
  // file, and writes back whole pages of that copy. An open discards the copy, unless the host has
  // the file open for writing. Direct descriptors stay coherent.
  void EnableCloseToOpen() {
    is_close_to_open_ = true;
    mount_info_.is_local = false;
  }
  void SetMountInfo(MountInfo info) { mount_info_ = std::move(info); }
  // Makes direct descriptors use that copy too.
  void IgnoreDirectIo() { ignores_direct_io_ = true; }
  // As on NFS, a descriptor fails with ESTALE once another host has removed its file's last name.
  void EnableStaleHandles() { has_stale_handles_ = true; }
  // A write that is in progress when its process ends takes effect up to `max_delay` later, unless
  // DiscardLateWrites or LoseCachedData comes first. Process::Kill then does not wait for it.
  void EnableLateWrites(Duration max_delay) { max_late_write_delay_ = max_delay; }
  // The effect of a fence.
  void DiscardLateWrites(NodeId host);
  // The host's descriptors fail with not_connected from now on, and its device number changes.
  void Remount(NodeId host) { ++mount_numbers_[host]; }
  // A failed writeback: discards the file's unsynced data. Each descriptor that has unsynced writes
  // reports `error` once.
  void LoseUnsyncedWrites(std::string_view path, std::errc error, LossReport report);

  // `injector` runs at the instant at which each call takes effect, so it can observe calls too.
  using FaultInjector = Function<std::optional<FileFault>(const FileCall&)>;
  void SetFaultInjector(FaultInjector injector) { injector_ = std::move(injector); }

  // `handler` gets the host and the path of each late write; see WriteHistory.
  using LateWriteHandler = Function<void(NodeId, std::string_view)>;
  void SetLateWriteHandler(LateWriteHandler handler) { late_write_handler_ = std::move(handler); }

  // A power loss of the storage: discards all unsynced data and names.
  // Requires: every process has exited.
  void LoseUnsyncedState();
  // A power loss of one host: discards the unsynced data that only it has accessed.
  void LoseCachedData(NodeId host);

 private:
  friend class DescriptorTable;
  friend class FiberStorage;
  friend class SimulatedFileSystem;

  struct LateWrite {
    NodeId host{};
    std::shared_ptr<Inode> inode;
    std::string path;
    WriteHistory::Call call;
    std::string data;
  };

  static void LoseUnsyncedWrites(Inode& inode, std::errc error, LossReport report);
  // Stores as much of `data` as fits.
  SystemResult<> StoreData(Inode& inode, NodeId host, std::uint64_t offset, std::string_view data);
  void MarkWritten(Inode& inode, NodeId host) const;
  void ApplyLateWrite(std::uint64_t id);
  void CheckWriteOrder(Inode& inode, NodeId host, std::string_view path, WriteHistory::Call call);

  WallTime GetTimestamp() const;
  std::uint64_t GetAvailableSpace() const;
  std::shared_ptr<Inode> CreateInode(FileType type, std::uint32_t mode, const Credentials& owner);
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
  MountInfo mount_info_{.type = "simulated", .is_local = true};
  bool is_close_to_open_ = false;
  bool ignores_direct_io_ = false;
  bool has_stale_handles_ = false;
  std::optional<Duration> max_late_write_delay_;
  std::map<std::uint64_t, LateWrite> late_writes_;
  std::uint64_t next_late_write_id_ = 0;
  std::map<NodeId, int> mount_numbers_;
  FaultInjector injector_;
  LateWriteHandler late_write_handler_;
  std::map<std::uint64_t, std::shared_ptr<Inode>> inodes_;  // Those with a name or a descriptor.
  std::uint64_t inode_count_ = 0;                           // Including freed ones.
  std::shared_ptr<Inode> root_;
};

}  // namespace godwit::simulation
