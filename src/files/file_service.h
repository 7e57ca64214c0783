#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <span>
#include <string_view>
#include <vector>

#include "base/status.h"
#include "base/task.h"
#include "cluster_log/view.h"
#include "effects/environment.h"
#include "effects/storage.h"
#include "effects/transport.h"
#include "file_store/dfs_format.h"
#include "file_store/tree.h"
#include "file_store/types.h"
#include "files/io/data_cache_options.h"
#include "files/open/path_snapshots.h"
#include "godwit/proto/files.pb.h"
#include "records/lock_service.h"
#include "volumes/mount_guard.h"
#include "volumes/share_directory.h"
#include "volumes/volume_callbacks.h"

namespace godwit::names {
class NameService;
}  // namespace godwit::names

namespace godwit::intent_log {
class IntentLog;
}  // namespace godwit::intent_log

namespace godwit::files {

class ActivityProfiler;
class CacheOwners;
class Calendar;
struct Context;
class DelayedDeletions;
class DirectoryLeases;
class DirectoryWatch;
class HandleTransfer;
class RecycleBin;
struct ResolvedPaths;
struct WatchOptions;

struct MoveCounts;

struct FileServiceOptions {
  std::string cluster_directory;  // Exists. It gets the intent log.
  std::size_t max_idle_descriptor_count = 6144;
  // For operations in progress, which also use what idle handles do not. At least 6.
  std::size_t operation_descriptor_count = 1024;
  std::size_t max_directory_descriptor_count = 2048;
  // Returns how many descriptors are reserved for connections and unused; see DescriptorLoan. Can
  // be empty.
  std::function<std::size_t()> get_spare_descriptor_count;
  std::size_t max_cached_directory_count = 65536;  // See PathCache.
  DataCacheOptions data_cache;
  // Below each share's root, except on CephFS, which has its own. Empty if there is none.
  std::string snapshot_directory;
  std::function<bool()> has_lease = [] { return true; };  // See RemovedEntries::kWindow.
  MountGuard admit_mount;
  VolumeCallbacks volumes;
};

// Files with Windows semantics, consistent across the cluster; see docs/file-semantics.md.
//
// A path is UTF-8, case-insensitive, relative to its tree's root and separated by '/' or '\'; ""
// is the root. The caller keeps the tree, paths and buffers alive until a call completes, and
// checks the lease before it answers a client. Calls may overlap, also on one handle.
class FileService {
 public:
  FileService(Environment environment, Storage& storage, records::LockService& locks,
              names::NameService& names, PeerSender<proto::FilesMessage> send,
              FileServiceOptions options = {});
  ~FileService();

  void HandleView(const cluster_log::View& view);
  void HandleMessage(NodeId sender, const proto::FilesMessage& message);

  // Fails with kBadNetworkName if the root cannot be opened, is on another volume, or is not
  // coherent with the other nodes. Costs one storage job while another tree of the share exists.
  Task<Result<TreePointer>> ConnectTree(TreeOptions options);
  // Repeats those checks, the last only with `should_probe`. Returns the root's inode number, or
  // the cause of a failure.
  Task<Result<std::uint64_t, std::string>> DiagnoseShare(TreeOptions options, bool should_probe);
  Task<Result<VolumeUse, std::string>> FindVolumeUse(VolumeUseQuery query);  // See VolumeUsers.
  bool IsVolumeGuardIntact(std::uint64_t guard_id);                          // Likewise.
  // Forgets this node's cached names and attributes of a volume. Until every node has done so, this
  // one can cache an outdated path again, so a refresh takes two rounds.
  void DiscardCachedEntries(std::uint32_t file_system_id);
  // Gives the open handles of the shares at these paths at most that `max_cache_age`, and shared
  // storage access.
  void LimitCacheAges(const std::map<std::string, Duration, std::less<>>& limits);
  // Describes a share that `node` has recently been unable to serve, or returns "".
  std::string GetStorageError(NodeId node) const;

  // Returns the times of the share's snapshots, the newest first.
  Task<Result<std::vector<VersionTime>>> ListVersions(const Tree& tree);
  // Returns a read-only tree of one of them, or fails with kObjectNameNotFound.
  Task<Result<TreePointer>> ConnectVersion(const Tree& tree, VersionTime time);

  Task<Result<OpenResult>> Open(const Tree& tree, std::string_view path, OpenOptions options);

  // Waits for the handle's other calls, except pending locks, which fail with kRangeNotLocked.
  // Syncs a written or created file. The handle is closed even if the status is an error.
  // Requires: no call on the handle starts after this one.
  // An urgent `interruption` leaves the removal of a deleted file's name to the background.
  // With `is_withdrawable`, which requires that the handle has no stream, `interruption` can also
  // make it fail with kWithdrawn. The handle then remains open.
  Task<Status> Close(Handle& handle, Interruption* interruption = nullptr,
                     bool is_withdrawable = false);

  // Announces a Close whose status no client will receive. It confirms no data as saved, so it
  // syncs only writes that this host has cached. Until it completes, this node's opens of the file
  // wait instead of being refused.
  void AbandonHandle(Handle& handle);

  // Returns the byte count, which is below `buffer.size()` only at the end of the file. Fails
  // with kEndOfFile if `buffer` is not empty and there is no byte at `offset`.
  Task<Result<std::size_t>> Read(Handle& handle, std::uint64_t offset, std::span<char> buffer);
  // Returns true if `data` differs from the file only by its zeros. It needs write access only.
  Task<Result<bool>> WouldZeroData(Handle& handle, std::uint64_t offset, std::string_view data);
  // A handle with kAppendData but not kWriteData can pass kEndOfFileOffset. Its write fails with
  // kAccessDenied if it would change an existing byte.
  Task<Status> Write(Handle& handle, std::uint64_t offset, std::string_view data);

  // Makes the file's completed writes durable. Once that has failed, every later write, flush and
  // close of the handle fails too. Needs kWriteData or kAppendData.
  Task<Status> Flush(Handle& handle);

  // If the first element unlocks, releases the ranges in order up to the first failure, after the
  // handle's I/O in progress, and returns a zero version. Otherwise acquires all ranges or none,
  // and returns the fencing token. A single element without kFailImmediately queues if `wait` is
  // not null, as LockService::Lock describes; with several elements, each needs that flag.
  Task<Result<Version>> ChangeLocks(Handle& handle, std::span<const LockElement> elements,
                                    records::LockWait* wait = nullptr);

  HandleInfo GetHandleInfo(const Handle& handle) const;
  Task<Result<FileInfo>> QueryInfo(Handle& handle);
  // For the answer to a close. Like StatPath, it can miss a change that has bypassed the cluster.
  // It makes that close's sync meanwhile.
  Task<Result<FileInfo>> QueryFinalInfo(Handle& handle);
  // Needs kWriteAttributes. For an update of `is_sparse` alone, write or append access suffices.
  Task<Status> SetAttributes(Handle& handle, AttributeUpdate update);
  Task<Status> SetSize(Handle& handle, std::uint64_t size);  // Needs kWriteData.
  // Needs kDelete. `caller` is a newer connection to the handle's share, whose setting of the
  // recycle bin then applies.
  Task<Status> SetDeletePending(Handle& handle, bool is_delete_pending,
                                const Tree* caller = nullptr);
  // Fails if the recycle bin cannot take the file, which many clients ignore at its close.
  Task<Status> PrepareDeleteOnClose(Handle& handle);

  Task<Result<access::DescriptorPointer>> QueryDescriptor(
      Handle& handle);  // Needs kReadPermissions.
  // Fails with kAccessDenied unless the user of `tree` still has the handle's access to its file,
  // which may have lost its name. Only the share can restrict the file's creator. `path_access` is
  // what an open for a restoration has just found, or kNone. Returns the result of QueryInfo if the
  // same storage calls have given it.
  Task<Result<std::optional<FileInfo>>> CheckHandleAccess(Handle& handle, const Tree& tree,
                                                          bool is_creator, AccessMask path_access);
  // Needs kWritePermissions for the DACL, and kWriteOwner for the owner or the group.
  Task<Status> SetDescriptor(Handle& handle, access::DescriptorUpdate update);

  // Truncates a longer file, and reserves no space. Needs kWriteData.
  Task<Status> SetAllocationSize(Handle& handle, std::uint64_t size);

  // Zeros the part of `range` that is inside the file, as a write would. Needs kWriteData.
  Task<Status> ZeroRange(Handle& handle, locking::ByteRange range);
  // Returns the first parts of `range` that are no holes. Only a file with DosAttributes::kSparse
  // shows its holes. Needs kReadData.
  Task<Result<std::vector<locking::ByteRange>>> ListAllocatedRanges(Handle& handle,
                                                                    locking::ByteRange range,
                                                                    std::size_t max_count);

  // The first is the file's own data, unless it is a directory.
  Task<Result<std::vector<StreamInfo>>> ListStreams(Handle& handle);
  // Needs kReadExtendedAttributes.
  Task<Result<std::vector<ClientAttribute>>> QueryClientAttributes(Handle& handle);
  // Sets all or none. Needs kWriteExtendedAttributes.
  Task<Status> SetClientAttributes(Handle& handle, std::span<const ClientAttribute> attributes);
  // Returns true if the tree's storage can keep streams and client attributes.
  Task<Result<bool>> HasExtendedAttributes(const Tree& tree);

  // `new_path` is in the handle's tree. Both are durable when they succeed. Rename needs kDelete.
  // `caller` is a newer connection to that tree, whose permissions then apply to the new name. It
  // is required for a handle on a volume that is mounted inside its share.
  Task<Status> Rename(Handle& handle, std::string_view new_path, bool can_replace,
                      const Tree* caller = nullptr, ResolvedPaths* resolved = nullptr);
  Task<Status> CreateHardLink(Handle& handle, std::string_view new_path, bool can_replace,
                              const Tree* caller = nullptr, ResolvedPaths* resolved = nullptr);
  // Clears delete-pending and renames, but fails with kSharingViolation if the target is open.
  // A failure leaves delete-pending as it was, unless the rename may have taken effect.
  Task<Status> PublishFile(Handle& handle, std::string_view new_path, bool can_replace,
                           const Tree* caller, ResolvedPaths* resolved = nullptr);

  Task<Result<ListPage>> List(Handle& handle, ListOptions options);  // Needs kReadData.

  // Needs kReadData. The caller stops the watch before it closes the handle.
  Task<Result<std::shared_ptr<DirectoryWatch>>> WatchDirectory(Handle& directory,
                                                               const WatchOptions& options);

  // Has the result of Open, QueryInfo, GetHandleInfo and Close, but creates no handle. Fails with
  // kRetry if the caller must make those calls instead: for `options` that can change the file or
  // conflict with another open, for a delete-pending or special file, and after a race.
  Task<Result<PathSnapshot>> TakeSnapshot(const Tree& tree, std::string_view path,
                                          const OpenOptions& options);

  // These use no record: share modes do not apply, and a delete-pending name is still visible.
  Task<Result<FileInfo>> StatPath(const Tree& tree, std::string_view path);
  // Returns that of the innermost volume that `path` enters.
  Task<Result<std::uint32_t>> FindFileSystemId(const Tree& tree, std::string_view path);
  // Also fails with kAccessDenied unless a reconnection may have `access`.
  Task<Result<FileInfo>> CheckPathAccess(const Tree& tree, std::string_view path,
                                         AccessMask access);
  Task<Result<ListPage>> ListPath(const Tree& tree, std::string_view path, ListOptions options);
  // Requires the right to list the directory. See MoveCounter.
  Task<Result<MoveCounts>> CountMoves(const Tree& tree, std::string_view path);
  Task<Result<access::DescriptorPointer>> QueryPathDescriptor(const Tree& tree,
                                                              std::string_view path);
  Task<Result<SpaceUsage>> GetSpaceUsage(const Tree& tree);

  // For an administrator: it checks no permission. The targets are from NormalizeDfsTarget.
  Task<Status> CreateDfsLink(const Tree& tree, DfsLink link);
  // Returns the link that `path` enters, or fails with kObjectNameNotFound.
  Task<Result<DfsLink>> FindDfsLink(const Tree& tree, std::string_view path);

  // Each of these opens `path`, sharing everything, applies one operation and closes it. Its waits
  // for lease breaks belong to `session`.
  Task<Status> CreateDirectory(const Tree& tree, std::string_view path,
                               ResolvedPaths* resolved = nullptr);
  Task<Status> DeletePath(const Tree& tree, std::string_view path,
                          std::optional<SessionId> session = std::nullopt,
                          ResolvedPaths* resolved = nullptr);
  Task<Status> RenamePath(const Tree& tree, std::string_view path, std::string_view new_path,
                          bool can_replace, std::optional<SessionId> session = std::nullopt,
                          ResolvedPaths* resolved = nullptr);
  Task<Status> LinkPath(const Tree& tree, std::string_view path, std::string_view new_path,
                        bool can_replace, std::optional<SessionId> session = std::nullopt,
                        ResolvedPaths* resolved = nullptr);
  // If `inherits`, the DACL's inherited entries are replaced with those that the parent passes on.
  // Fails with kInvalidDeviceRequest for a symbolic link or a special file.
  Task<Status> SetPathDescriptor(const Tree& tree, std::string_view path,
                                 access::DescriptorUpdate update, bool inherits,
                                 std::optional<SessionId> session = std::nullopt,
                                 ResolvedPaths* resolved = nullptr);

  std::size_t GetHandleCount() const;
  DelayedDeletions& GetDelayedDeletions();
  CacheOwners& GetCacheOwners();
  Calendar& GetCalendar();
  RecycleBin& GetRecycleBin();
  DirectoryLeases& GetDirectoryLeases();
  const HandleTransfer& GetHandleTransfer() const;
  ActivityProfiler& GetProfiler();
  intent_log::IntentLog& GetIntentLog();
  records::LockService& GetLockService();

 private:
  std::unique_ptr<Context> context_;
};

}  // namespace godwit::files
