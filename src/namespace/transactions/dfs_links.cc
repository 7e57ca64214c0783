#include "namespace/transactions/dfs_links.h"

#include "file_store/client_paths.h"
#include "file_store/directory_syncer.h"
#include "namespace/resolution/path_pinner.h"
#include "volumes/share_roots.h"

namespace godwit::files {

Task<Status> DfsLinks::CreateDfsLink(const Tree& tree, DfsLink link) {
  auto path = NormalizeClientPath(tree, link.path);
  if (!path) co_return path.error();
  if (path->empty()) co_return Status::kObjectNameInvalid;
  link.path = *std::move(path);
  for (AttemptSequence attempts(services_.retries);;) {
    const Status status = co_await TryCreateLink(tree, link, attempts);
    if (status == Status::kSuccess || !attempts.ShouldRepeat(status)) co_return status;
    if (!co_await attempts.WaitForNextAttempt()) co_return Status::kWithdrawn;
  }
}

Task<Status> DfsLinks::TryCreateLink(const Tree& tree, const DfsLink& link,
                                     AttemptSequence& attempts) {
  const NameTransaction::Services& names = services_.transactions;
  auto location = co_await names.resolver.ResolvePath(
      tree, link.path, {.follows_last_link = false, .skips_last_name = true});
  if (!location) co_return location.error();
  if (tree.options.is_read_only || tree.root->IsInSnapshots(location->path))
    co_return Status::kAccessDenied;
  const auto pin = co_await services_.pinner.PinDirectory(tree, location->parent);
  if (!pin) co_return pin.error();
  NameTransaction transaction(names, tree, {.target = &*location});
  Status status = co_await transaction.Acquire();
  if (status == Status::kSuccess)
    status = co_await transaction.ReadTarget(link.path, {.follows_last_link = false});
  if (status == Status::kSuccess && location->metadata) status = Status::kObjectNameCollision;
  if (status == Status::kSuccess) status = co_await transaction.CheckTargetDirectory(attempts);
  if (status == Status::kSuccess) status = co_await transaction.Prepare();
  if (status != Status::kSuccess) co_return status;

  const auto create_link = [&](FileSystem& file_system) {
    return file_system.CreateSymbolicLink(*location->parent.descriptor, location->GetName(),
                                          EncodeDfsTargets(link.targets));
  };
  const JobKey key =
      MakeDirectoryJobKey(tree.options.file_system_id, location->parent.metadata.inode);
  const NameChange change{.new_path = location->path, .is_directory = true};
  status = co_await transaction.Apply(names.storage.Run(key, create_link), {&change, 1});
  if (status != Status::kSuccess) co_return status;
  const SystemResult<> synced = co_await services_.directory_syncer.SyncNames(location->parent);
  co_return synced ? Status::kSuccess : Status::kUnexpectedIoError;
}

Task<Result<DfsLink>> DfsLinks::FindDfsLink(const Tree& tree, std::string_view path) {
  // The names that follow the link need be valid only on its target.
  std::size_t valid_size = 0;
  while (valid_size < path.size()) {
    const auto name = path.substr(valid_size, path.find_first_of("/\\", valid_size) - valid_size);
    if (!name.empty() && !IsValidName(name)) break;
    valid_size += name.size() + 1;
  }
  auto normalized_path = NormalizeClientPath(tree, path.substr(0, valid_size));
  if (!normalized_path) co_return Fail(normalized_path.error());
  auto link =
      co_await services_.transactions.resolver.FindDfsLink(tree, *std::move(normalized_path));
  if (!link || tree.options.home_path.empty()) co_return link;
  // The path starts with the home directory's name.
  const std::size_t end = link->path.find('/');
  if (end == std::string::npos) co_return Fail(Status::kObjectNameNotFound);
  link->path.erase(0, end + 1);
  co_return link;
}

}  // namespace godwit::files
