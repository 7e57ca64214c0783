#include "namespace/transactions/link_names.h"

#include <set>

#include "files/context.h"

namespace godwit::files {
namespace {

Task<std::vector<records::ScopedLock>> LockNames(Context& context, const AmbiguousLink& link) {
  std::set<records::RecordKey> keys;
  for (const locking::LinkName& name : link.names) {
    if (name.IsHidden()) continue;
    std::ignore = co_await context.gate.WaitForPath(name.path);
    const Directory parent{.file_system_id = link.tree->options.file_system_id,
                           .metadata = {.inode = name.parent_inode}};
    keys.insert(parent.GetNameKey(GetLastName(name.path)));
  }
  std::vector<records::ScopedLock> locks;
  locks.reserve(keys.size());
  for (const records::RecordKey key : keys) locks.push_back(co_await context.locks.LockName(key));
  co_return locks;
}

Task<Result<std::string>> FindStoredPath(Context& context, const Handle& handle) {
  DescriptorBudget::Permit permit(context.budget, Location::kDescriptorCount, GetJobKey(handle));
  co_await permit.Acquire();
  const auto location = co_await context.locator.FindLink(handle, std::nullopt);
  co_return location.map([](const Location& found) { return found.path; });
}

// Requires: the caller holds the locks of `locked_names`, which it updates if they are outdated.
Task<Status> KeepStoredName(Context& context, Handle& handle,
                            std::vector<locking::LinkName>& locked_names) {
  const locking::LinkState* link = context.locks.FindLinkState(*handle.claim);
  if (link == nullptr || link->names.size() <= 1) co_return Status::kSuccess;
  if (std::exchange(locked_names, link->names) != link->names) co_return Status::kRetry;

  const auto path = co_await FindStoredPath(context, handle);
  if (!path)
    co_return path.error() == Status::kObjectNameNotFound ? Status::kSuccess : path.error();
  const auto name = std::ranges::find(locked_names, *path, &locking::LinkName::path);
  if (name == locked_names.end()) co_return Status::kRetry;
  context.environment.counters.Increment("files.resolved_links");
  locking::LinkUpdate update{.names = {*name}};
  co_return co_await context.locks.UpdateLink(*handle.claim, std::move(update));
}

}  // namespace

locking::LinkName GetLinkName(const Location& location) {
  return {location.GetLinkHash(*location.metadata), location.path, location.parent.metadata.inode};
}

std::vector<AmbiguousLink> ListAmbiguousLinks(const Context& context) {
  std::set<const locking::LinkState*> states;
  context.locks.VisitRenamedLinks(
      [](const locking::LinkState& link) { return link.names.size() > 1; },
      [&](records::HandleClaim& /*claim*/, const locking::LinkState& link, bool /*is_open*/) {
        states.insert(&link);
        return true;
      });
  std::vector<AmbiguousLink> links;
  if (states.empty()) return links;
  context.handles.VisitHandles([&](const Handle& handle) {
    const locking::LinkState* link = context.locks.FindLinkState(*handle.claim);
    if (states.erase(link) == 0) return;
    links.push_back(
        {handle.tree, handle.opened_path.get(), handle.identity, handle.is_directory, link->names});
  });
  return links;
}

// It opens the link itself, since the clients' handles can close or move meanwhile. Only the open
// of a replacement is granted on a delete-pending link.
Task<Status> ResolveLinkNames(FileService& service, Context& context, AmbiguousLink& link) {
  std::vector<records::ScopedLock> name_locks = co_await LockNames(context, link);
  // A rename that held these locks can have failed, and its intent can still change the name.
  if (std::ranges::any_of(link.names, [&](const locking::LinkName& candidate) {
        return !candidate.IsHidden() && context.gate.IsBlocked(candidate.path);
      })) {
    co_return Status::kRetry;
  }
  const locking::LinkName name = link.names.front();
  const auto grant = co_await context.locks.Open(
      records::MakeFileKey(link.tree->options.file_system_id, link.identity.inode),
      {.name = name.hash, .is_replacing = true});
  if (!grant) co_return grant.error();
  Handle& handle =
      context.handles.AddHandle(*link.tree, link.opened_path, name.parent_inode, *grant->claim);
  handle.identity = link.identity;
  handle.is_directory = link.is_directory;
  handle.is_opening = true;
  const Status status = co_await KeepStoredName(context, handle, link.names);
  name_locks.clear();  // The last close of a deleted link needs one.
  std::ignore = co_await service.Close(handle);
  co_return status;
}

}  // namespace godwit::files
