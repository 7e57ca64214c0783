#pragma once

#include <atomic>
#include <map>
#include <memory>
#include <set>
#include <string>
#include <vector>

#include "file_store/tree.h"
#include "file_store/types.h"
#include "volumes/mount_guard.h"
#include "volumes/protected_paths.h"
#include "volumes/volume_callbacks.h"
#include "volumes/volume_users.h"
#include "volumes/volume_verifier.h"

namespace godwit::files {

// If the volume is mounted again, `descriptor` keeps its number and moves to the new mount. Jobs
// read only `path`, `descriptor` and the atomic members.
struct ShareRoot {
  // Returns false for a directory of another volume that is mounted inside the share.
  bool HasDevice(std::uint64_t other) const { return other == device || other == previous_device; }

  // Returns false if `path` may name another directory by now, so that a tree must connect again.
  // The roots on network storage are checked periodically.
  bool IsCurrent(Time now, Duration max_age) const {
    return check_time && (!mount.info.is_local || now - *check_time < max_age);
  }

  // See ProtectedPaths.
  bool IsShareRoot(std::string_view other) const {
    return protected_paths != nullptr && protected_paths->IsShareRoot(other);
  }
  bool IsInSnapshots(std::string_view other) const {
    return protected_paths != nullptr && protected_paths->IsInSnapshots(other);
  }
  bool CanReceiveSnapshots(std::string_view other) const {
    return protected_paths != nullptr && protected_paths->CanReceiveSnapshots(other);
  }

  const std::string path;  // Absolute and normalized, so "/" is "".
  const OwnedDescriptor descriptor;
  std::atomic<std::uint64_t> device = 0;
  // Differs from `device` shortly after a move, while lookups on the old mount can be in progress.
  std::atomic<std::uint64_t> previous_device = 0;
  std::atomic<IoMode> io_mode{};  // A copy of `mount.io_mode`.
  // Every call by name then costs a lookup, so several calls on one file share an O_PATH
  // descriptor. NFS would rename a file that has one before removing it.
  std::atomic<bool> is_on_fuse = false;
  std::uint64_t inode = 0;
  std::shared_ptr<const void> reservation;  // See VolumeCallbacks::reserve_descriptor.
  Mount mount;
  bool has_moved = false;
  std::optional<Time> check_time;                   // At which `path` last named it.
  const ProtectedPaths* protected_paths = nullptr;  // Null for a snapshot.
  ProjectQuotas* const project_quotas = nullptr;    // Can be null. Jobs use it too.
  // The directories above it that have kDaclLimitsDescendants. PathPinner::PinRoot reads them once:
  // a directory gets that flag only with a new name, which the root's pin prevents.
  mutable std::vector<std::string> limiting_paths;

  struct Snapshot {
    std::string path;  // As in SnapshotAddress.
    std::string suffix;
    std::weak_ptr<const ShareRoot> root;
  };
  mutable std::map<VersionTime, Snapshot> snapshots;  // As FileService::ListVersions last saw them.
};

// The root directories of the connected trees. All trees of one share use one descriptor. The roots
// on network storage are checked periodically, and every node knows the others' problems.
class ShareRoots {
 public:
  ShareRoots(Environment environment, Storage& storage, DescriptorCloser& closer, MemberPoll& poll,
             const HandleTable& handles, const records::OrphanGuards& orphan_guards,
             MountGuard admit_mount, const VolumeCallbacks& callbacks)
      : environment_(environment),
        storage_(storage),
        closer_(closer),
        poll_(poll),
        handles_(handles),
        orphan_guards_(orphan_guards),
        admit_mount_(std::move(admit_mount)),
        callbacks_(callbacks),
        protected_paths_(callbacks),
        verifier_(environment, storage, closer, poll,
                  [this](std::uint32_t id) { return IsServing(id); }) {}

  // Opens the path each time, since an administrator may have replaced the directory. Logs the
  // cause of a failure.
  Task<Result<std::shared_ptr<const ShareRoot>>> OpenRoot(ShareAddress address);

  // Returns the inode number of the share's directory, or why this node should not serve it.
  Task<ShareResult<std::uint64_t>> DiagnoseShare(ShareAddress address, bool should_probe);

  // Makes each tree of that file system check its path before its next use.
  void ExpireRoots(std::uint32_t file_system_id);
  ProtectedPaths& GetProtectedPaths() { return protected_paths_; }
  VolumeUsers& GetUsers() { return users_; }

  // Publishes why the volume at a mount point has no file system ID; "" if it has one.
  void SetRegistrationError(const std::string& path, const std::string& error);

  // Describes a share that `node` has recently been unable to serve, or returns "".
  std::string GetStorageError(NodeId node) const;

  void HandleView();
  void HandleMessage(NodeId sender, const proto::FilesMessage& message);

 private:
  // A root never changes its file system ID, since its handles' keys have it.
  using EntryKey = std::pair<std::string, std::uint32_t>;

  struct Entry {
    ShareAddress address;
    std::weak_ptr<ShareRoot> root;
    std::weak_ptr<const void> reservation;  // Of `root`, and of the attempts to open it.
    std::string error;
    Time request_time;
    Time verification_time;
    Time expiry_time;            // Of the latest ExpireRoots.
    bool was_recorded = false;   // At `request_time`. The error of a removed share is dropped.
    bool is_superseded = false;  // Its path has since been served with another file system ID.
  };

  Task<ShareResult<std::shared_ptr<ShareRoot>>> RefreshRoot(Entry& entry, ShareAddress address);
  Task<ShareResult<Mount>> AdmitMount(const ShareAddress& address, const ShareDirectory& directory,
                                      VolumeVerifier::Purpose purpose);
  Task<SystemResult<>> MoveRoot(ShareRoot& root, const ShareDirectory& directory);
  Task<> MonitorVolume(std::uint32_t file_system_id);
  bool NeedsMonitoring(const Entry& entry) const;
  bool IsRecorded(const std::string& path) const;
  bool IsServing(std::uint32_t file_system_id) const;
  void SetError(Entry& entry, std::string error);
  void PublishError();

  Environment environment_;
  Storage& storage_;
  DescriptorCloser& closer_;
  MemberPoll& poll_;
  const HandleTable& handles_;
  const records::OrphanGuards& orphan_guards_;
  MountGuard admit_mount_;
  const VolumeCallbacks& callbacks_;
  ProtectedPaths protected_paths_;
  VolumeVerifier verifier_;
  VolumeUsers users_{storage_, closer_, poll_, handles_, orphan_guards_};
  std::map<EntryKey, Entry> entries_;  // Never erased: one exists per configured share.
  std::pair<std::string, std::string> registration_error_;  // The latest, with its path.
  Timer registration_error_timer_{environment_.scheduler};
  std::set<std::uint32_t> monitored_ids_;
  std::map<Member, std::string> storage_errors_;
  TaskScope tasks_;
};

}  // namespace godwit::files
