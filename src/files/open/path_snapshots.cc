#include "files/open/path_snapshots.h"

#include "file_store/access_rules.h"
#include "file_store/client_paths.h"
#include "file_store/entry_jobs.h"
#include "file_store/validation_jobs.h"
#include "files/handles/activity_profiler.h"
#include "files/open/open_rules.h"
#include "namespace/intents/recovery_gate.h"
#include "namespace/resolution/path_resolver.h"
#include "records/lock_service.h"
#include "volumes/mount_session.h"
#include "volumes/share_roots.h"

namespace godwit::files {
namespace {

bool IsWithoutEffect(const Tree& tree, const OpenOptions& options) {
  return options.disposition == Disposition::kOpen && options.stream_name.empty() &&
         GetInitialAccess(options) == locking::Access::kNone &&
         !HasAny(options.access, AccessMask::kMaximumAllowed) &&
         CheckOptions(tree, options) == Status::kSuccess;
}

}  // namespace

// Returns true if an open would have succeeded at some moment of this call. The file can have been
// delete-pending during ResolvePath and removed before ProbeOpen, which then succeeds too, so the
// name is verified afterwards.
Task<bool> PathSnapshots::IsUndeleted(const Tree& tree, Location& location) {
  const records::OpenRequest request{.name = location.GetLinkHash(*location.metadata)};
  if (co_await locks_.ProbeOpen(location.GetFileKey(), request) != Status::kSuccess ||
      gate_.IsBlocked(location.GetNameKey()) || gate_.IsBlocked(location.GetFileKey())) {
    co_return false;
  }
  if (co_await resolver_.IsUnchanged(location)) co_return true;
  if (co_await resolver_.OpenDirectory(tree, location.parent) != Status::kSuccess) co_return false;
  // CephFS reuses no inode number, so the answer to the lookup identifies the file.
  const Coherence coherence = IsCephfs(tree.root->mount.info)
                                  ? GetIdentityCoherence(GetIdentity(*location.metadata))
                                  : Coherence::kEnforced;
  co_return co_await storage_.Run(
      MakeFileJobKey(tree.options.file_system_id, location.metadata->inode), JobLength::kShort,
      [&](FileSystem& file_system) {
        return VerifyName(file_system, location, coherence) == Status::kSuccess;
      });
}

Task<Result<PathSnapshot>> PathSnapshots::TakeSnapshot(const Tree& tree, std::string_view path,
                                                       const OpenOptions& options) {
  if (const Tree& selected = SelectTree(tree, options.access); &selected != &tree)
    co_return co_await TakeSnapshot(selected, path, options);
  const auto normalized_path = NormalizeClientPath(tree, path);
  if (!normalized_path || !IsWithoutEffect(tree, options)) co_return Fail(Status::kRetry);
  auto resolved = co_await resolver_.ResolvePath(tree, *normalized_path, {.can_lock_names = true});
  if (!resolved)
    co_return Fail(resolved.error() == Status::kNotSameDevice ? Status::kRetry : resolved.error());
  Location& location = *resolved;
  if (!location.metadata) co_return Fail(Status::kObjectNameNotFound);
  const FileMetadata& file = *location.metadata;
  if (IsIncomplete(file) || (!IsDirectory(file) && file.type != FileType::kRegular)) {
    co_return Fail(Status::kRetry);
  }
  const auto access = CheckExistingFile(tree, location, options);
  if (!access) co_return Fail(access.error());

  profiler_.CountRequest(&FileActivity::open_count, location.GetFileKey(), location.path);
  if (!location.is_undeleted && !co_await IsUndeleted(tree, location)) {
    co_return Fail(Status::kRetry);
  }
  environment_.counters.Increment("files.snapshots");
  co_return PathSnapshot{
      .info = ToFileInfo(file, location.attributes.value()),
      .handle = {.path = ToClientPath(tree, location.path.substr(tree.root->path.size())),
                 .key = location.GetFileKey(),
                 .file_id = GetFileId(GetIdentity(file)),
                 .access = *access,
                 .share = options.share,
                 .is_directory = IsDirectory(file),
                 .is_write_through = options.is_write_through},
      .maximal_access =
          options.needs_maximal_access ? GetMaximalAccess(tree, location) : AccessMask::kNone};
}

}  // namespace godwit::files
