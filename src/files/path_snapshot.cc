// FileService::TakeSnapshot.

#include "files/access_rules.h"
#include "files/context.h"
#include "files/open_jobs.h"
#include "files/open_rules.h"

namespace godwit::files {
namespace {

bool IsWithoutEffect(const Tree& tree, const OpenOptions& options) {
  return options.disposition == Disposition::kOpen && options.stream_name.empty() &&
         GetInitialAccess(options) == locking::Access::kNone &&
         !HasAny(options.access, AccessMask::kMaximumAllowed) &&
         CheckOptions(tree, options) == Status::kSuccess;
}

// Returns true if `path` still names the file of `location`.
Task<bool> IsNameUnchanged(Context& context, const Tree& tree, const std::string& path,
                           const Location& location) {
  if (location.parent.descriptor.IsOpen()) {
    co_return co_await context.storage.Run(JobLength::kShort, [&](FileSystem& file_system) {
      return VerifyName(file_system, location).has_value();
    });
  }
  const auto current =
      co_await context.resolver.ResolvePath(tree, path, {.needs_proof_of_absence = false});
  co_return current &&
      current->metadata&& GetIdentity(*current->metadata) == GetIdentity(*location.metadata);
}

}  // namespace

Task<Result<PathSnapshot>> FileService::TakeSnapshot(const Tree& tree, std::string_view path,
                                                     const OpenOptions& options) {
  const auto normalized_path = NormalizePath(path);
  if (!normalized_path || !IsWithoutEffect(tree, options)) co_return Fail(Status::kRetry);
  Context& context = *context_;
  const RenameBarriers::Operation operation(context.barriers);
  Location location;
  DescriptorBudget::Permit permit(context.budget, Location::kDescriptorCount,
                                  [&location] { location.CloseDescriptors(); });
  co_await permit.Acquire();
  auto resolved = co_await context.resolver.ResolvePath(
      tree, *normalized_path,
      {.needs_permissions = true,
       .needs_parent_permissions = NeedsParentPermissions(options),
       .revocable_permit = &permit});
  if (!resolved) co_return Fail(resolved.error());
  location = std::move(*resolved);
  if (operation.IsBlocked(location.path)) co_return Fail(Status::kRetry);
  if (!location.metadata) co_return Fail(Status::kObjectNameNotFound);
  const FileMetadata& file = *location.metadata;
  if (IsIncomplete(file) || (!IsDirectory(file) && file.type != FileType::kRegular)) {
    co_return Fail(Status::kRetry);
  }
  const auto access = CheckExistingFile(tree, location, options);
  if (!access) co_return Fail(access.error());

  permit.AllowRevocation();
  context.profiler.CountRequest(&FileActivity::open_count, location.GetFileKey(), location.path);
  const Status status =
      co_await context.locks.ProbeOpen(location.GetFileKey(), {.name = location.GetLinkHash(file)});
  co_await permit.Acquire();
  // The file can have been delete-pending during ResolvePath, and removed before ProbeOpen. The
  // probe then succeeds, although no open could have at any time during this call.
  if (status != Status::kSuccess ||
      !co_await IsNameUnchanged(context, tree, *normalized_path, location)) {
    co_return Fail(Status::kRetry);
  }
  context.environment.counters.Increment("files.snapshots");
  co_return PathSnapshot{
      .info = ToFileInfo(file, location.attributes.value()),
      .handle = {.path = EscapeName(location.path.substr(tree.root->path.size()).erase(0, 1)),
                 .key = location.GetFileKey(),
                 .access = *access,
                 .share = options.share,
                 .is_directory = IsDirectory(file),
                 .is_write_through = options.is_write_through},
      .maximal_access =
          options.needs_maximal_access ? GetMaximalAccess(tree, location) : AccessMask::kNone};
}

}  // namespace godwit::files
