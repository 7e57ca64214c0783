#include "namespace/intents/link_name_resolver.h"

#include <deque>
#include <set>

#include "file_store/descriptor_budget.h"
#include "files/handles/handle_closer.h"
#include "files/handles/handle_table.h"
#include "files/handles/link_locator.h"
#include "namespace/resolution/entry_locks.h"
#include "namespace/transactions/link_names.h"

namespace godwit::files {

Task<Result<std::string>> LinkNameResolver::FindStoredPath(const Handle& handle) {
  DescriptorBudget::Permit permit(services_.budget, Location::kDescriptorCount, GetJobKey(handle));
  co_await permit.Acquire();
  const auto location = co_await services_.locator.FindLink(handle, std::nullopt);
  co_return location.map([](const Location& found) { return found.path; });
}

// Requires: the caller holds the locks of `locked_names`, which it updates if they are outdated.
Task<Status> LinkNameResolver::KeepStoredName(Handle& handle,
                                              std::vector<locking::LinkName>& locked_names) {
  const locking::LinkState* link = services_.locks.FindLinkState(*handle.claim);
  if (link == nullptr || link->names.size() <= 1) co_return Status::kSuccess;
  if (std::exchange(locked_names, link->names) != link->names) co_return Status::kRetry;

  const auto path = co_await FindStoredPath(handle);
  if (!path)
    co_return path.error() == Status::kObjectNameNotFound ? Status::kSuccess : path.error();
  const auto name = std::ranges::find(locked_names, *path, &locking::LinkName::path);
  if (name == locked_names.end()) co_return Status::kRetry;
  services_.environment.counters.Increment("files.resolved_links");
  locking::LinkUpdate update{.names = {*name}};
  co_return co_await services_.locks.UpdateLink(*handle.claim, std::move(update));
}

std::vector<AmbiguousLink> LinkNameResolver::ListAmbiguousLinks() const {
  std::set<const locking::LinkState*> states;
  services_.locks.VisitRenamedLinks(
      [](const locking::LinkState& link) { return link.names.size() > 1; },
      [&](records::HandleClaim& /*claim*/, const locking::LinkState& link, bool /*is_open*/) {
        states.insert(&link);
        return true;
      });
  std::vector<AmbiguousLink> links;
  if (states.empty()) return links;
  services_.handles.VisitHandles([&](const Handle& handle) {
    const locking::LinkState* link = services_.locks.FindLinkState(*handle.claim);
    if (states.erase(link) == 0) return;
    links.push_back(
        {handle.tree, handle.opened_path.get(), handle.identity, handle.is_directory, link->names});
  });
  return links;
}

// It opens the link itself, since the clients' handles can close or move meanwhile. Only the open
// of a replacement is granted on a delete-pending link.
Task<Status> LinkNameResolver::ResolveLinkNames(AmbiguousLink& link) {
  std::deque<Location> entries;
  std::vector<EntryRequest> requests;
  for (const locking::LinkName& name : link.names) {
    if (name.IsHidden()) continue;
    entries.push_back(MakeEntryAddress(link.tree->options.file_system_id, name));
    requests.push_back({entries.back().parent, entries.back().GetName(), LockMode::kShared});
  }
  auto locks = co_await services_.entry_locks.LockEntries(*link.tree, std::move(requests));
  if (!locks) co_return locks.error();
  const locking::LinkName name = link.names.front();
  const auto grant = co_await services_.locks.Open(
      records::MakeFileKey(link.tree->options.file_system_id, link.identity.inode),
      {.name = name.hash, .is_replacing = true});
  if (!grant) co_return grant.error();
  Handle& handle = services_.handles.AddHandle(*link.tree, link.opened_path, name.parent_inode,
                                               Ancestors(), *grant->claim);
  handle.identity = link.identity;
  handle.is_directory = link.is_directory;
  handle.is_opening = true;
  const Status status = co_await KeepStoredName(handle, link.names);
  locks->clear();  // The last close of a deleted link needs one.
  std::ignore = co_await services_.handle_closer.Close(handle);
  co_return status;
}

}  // namespace godwit::files
