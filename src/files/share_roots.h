#pragma once

#include <atomic>
#include <map>
#include <memory>
#include <set>
#include <string>

#include "files/mount_guard.h"
#include "files/tree.h"
#include "files/types.h"
#include "files/volume_verifier.h"

namespace godwit::files {

// If the volume is mounted again, `descriptor` keeps its number and moves to the new mount. Jobs
// read only `path`, `descriptor` and the atomic members.
struct ShareRoot {
  // Returns false for a directory of another volume that is mounted inside the share.
  bool HasDevice(std::uint64_t other) const { return other == device || other == previous_device; }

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
  Mount mount;
  bool has_moved = false;

  struct Snapshot {
    std::string path;  // Relative to this root.
    std::weak_ptr<const ShareRoot> root;
  };
  mutable std::map<VersionTime, Snapshot> snapshots;  // As FileService::ListVersions last saw them.
};

// The root directories of the connected trees. All trees of one share use one descriptor. The roots
// on network storage are checked periodically, and every node knows the others' problems.
class ShareRoots {
 public:
  ShareRoots(Environment environment, Storage& storage, DescriptorCloser& closer, MemberPoll& poll,
             MountGuard admit_mount)
      : environment_(environment),
        storage_(storage),
        closer_(closer),
        poll_(poll),
        admit_mount_(std::move(admit_mount)),
        verifier_(environment, storage, closer, poll,
                  [this](std::uint32_t id) { return IsServing(id); }) {}

  // Opens the path each time, since an administrator may have replaced the directory. Logs the
  // cause of a failure.
  Task<Result<std::shared_ptr<const ShareRoot>>> OpenRoot(ShareAddress address);

  // Returns the inode number of the share's directory, or why this node should not serve it.
  Task<ShareResult<std::uint64_t>> DiagnoseShare(ShareAddress address, bool should_probe);

  bool HasRootAtOrBelow(std::string_view directory) const;

  // Describes a share that `node` has recently been unable to serve, or returns "".
  std::string GetStorageError(NodeId node) const;

  void HandleView();
  void HandleMessage(NodeId sender, const proto::FilesMessage& message);

 private:
  struct Entry {
    ShareAddress address;
    std::weak_ptr<ShareRoot> root;
    std::string error;
    Time request_time;
    Time verification_time;
  };

  Task<ShareResult<std::shared_ptr<ShareRoot>>> RefreshRoot(const ShareAddress& address);
  Task<ShareResult<Mount>> AdmitMount(const ShareAddress& address, const ShareDirectory& directory,
                                      VolumeVerifier::Purpose purpose);
  Task<SystemResult<>> MoveRoot(ShareRoot& root, const ShareDirectory& directory);
  Task<> MonitorVolume(std::uint32_t file_system_id);
  bool NeedsMonitoring(const Entry& entry) const;
  bool IsServing(std::uint32_t file_system_id) const;
  void SetError(const std::string& path, std::string error);
  void PublishError();

  Environment environment_;
  Storage& storage_;
  DescriptorCloser& closer_;
  MemberPoll& poll_;
  MountGuard admit_mount_;
  VolumeVerifier verifier_;
  std::map<std::string, Entry> entries_;  // By path. Never erased: one exists per configured share.
  std::set<std::uint32_t> monitored_ids_;
  std::map<Member, std::string> storage_errors_;
  TaskScope tasks_;
};

}  // namespace godwit::files
