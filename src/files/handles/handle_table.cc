#include "files/handles/handle_table.h"

#include <algorithm>

#include "effects/interruption.h"
#include "records/leases/lease_breaker.h"
#include "volumes/share_roots.h"

namespace godwit::files {
namespace {

// Returns false if the parent of `path` was below an earlier directory at the path `directory`.
bool HasAncestor(std::string_view path, const Ancestors& ancestors, std::string_view directory,
                 std::uint64_t inode) {
  const auto depth = std::ranges::count(path.substr(directory.size()), '/');
  return depth > std::ssize(ancestors) || *(ancestors.end() - depth) == inode;
}

}  // namespace

HandleTable::Call::Call(HandleTable& table, Handle& handle, Kind kind)
    : table_(table), handle_(handle), kind_(kind) {
  ++handle_.call_count;
  if (kind_ == Kind::kIo) ++handle_.io_count;
  if (kind_ == Kind::kNaming) table_.naming_handles_.insert(&handle_);
}

HandleTable::Call::~Call() {
  if (kind_ == Kind::kNaming) table_.naming_handles_.extract(&handle_);
  const bool is_last_call = --handle_.call_count == 0;
  const bool is_last_io = kind_ == Kind::kIo && --handle_.io_count == 0;
  if ((is_last_call && handle_.is_closing) || (is_last_io && handle_.is_unlocking)) {
    table_.NotifyProgress();
  }
}

HandleTable::~HandleTable() {
  for (auto& [key, group] : groups_)
    group->handles.clear_and_dispose(std::default_delete<Handle>());
}

Handle& HandleTable::AddHandle(const Tree& tree, const Location& location,
                               records::HandleClaim& claim) {
  const std::string_view path = std::string_view(location.path).substr(tree.root->path.size());
  Handle& handle =
      AddHandle(tree, path, location.parent.metadata.inode, location.parent.ancestors, claim);
  handle.identity = GetIdentity(*location.metadata);
  handle.is_directory = IsDirectory(*location.metadata);
  handle.is_special_file = !handle.is_directory && location.metadata->type != FileType::kRegular;
  return handle;
}

Handle& HandleTable::AddHandle(const Tree& tree, std::string_view path, std::uint64_t parent_inode,
                               const Ancestors& ancestors, records::HandleClaim& claim) {
  // The handle of a share's root joins the group of its entries, since a rename of that directory
  // is refused anyway.
  std::string group_path = tree.root->path;
  group_path.append(GetParentPath(path)).push_back('/');
  const HandleGroup::Key key{group_path, parent_inode};
  auto entry = groups_.lower_bound(key);
  if (entry == groups_.end() || entry->first != key) {
    auto group = std::make_unique<HandleGroup>(std::move(group_path), parent_inode);
    entry = groups_.emplace_hint(entry, group->GetKey(), std::move(group));
  }
  // A share that encloses another has more ancestors.
  Ancestors& known = entry->second->ancestors;
  if (std::mismatch(ancestors.rbegin(), ancestors.rend(), known.rbegin(), known.rend()).first !=
      ancestors.rend()) {
    known = ancestors;
  }

  auto handle = std::make_unique<Handle>();
  handle->tree = &tree;
  handle->claim = &claim;
  handle->opened_path = CopyPath(path);
  handle->group = entry->second.get();
  entry->second->handles.push_back(*handle.release());
  ++handle_count_;
  return entry->second->handles.back();
}

std::unique_ptr<Handle> HandleTable::ExtractHandle(Handle& handle) {
  HandleGroup& group = *std::exchange(handle.group, nullptr);
  group.handles.erase(group.handles.iterator_to(handle));
  if (group.handles.empty()) groups_.erase(groups_.find(group.GetKey()));
  --handle_count_;
  return std::unique_ptr<Handle>(&handle);
}

void HandleTable::VisitHandles(absl::FunctionRef<void(const Handle&)> visitor) const {
  for (const auto& [key, group] : groups_) {
    for (const Handle& handle : group->handles) visitor(handle);
  }
}

std::string HandleTable::GetStoredPath(const Handle& handle) const {
  return std::move(GetCandidatePaths(handle, locks_.FindLinkState(*handle.claim)).front());
}

PathUse HandleTable::FindUseBelow(std::string_view directory, std::uint64_t inode) const {
  PathUse result = PathUse::kNone;
  VisitUsesBelow(directory, inode, [&result](const records::HandleClaim& /*claim*/, PathUse use) {
    result = std::max(result, use);
    return result != PathUse::kOpen;
  });
  return result;
}

Task<> HandleTable::BreakLeasesBelow(std::string_view directory, std::uint64_t inode) {
  std::set<records::RecordKey> files;
  bool are_all_cached = true;
  VisitUsesBelow(directory, inode, [&](const records::HandleClaim& claim, PathUse use) {
    if (use != PathUse::kOpen) return true;
    const std::optional<records::LeaseState> lease = records::LeaseTable::GetState(claim);
    // A client does not cache a handle that has locks.
    are_all_cached &= lease && HasAny(lease->caching, records::Caching::kHandle) &&
                      !(claim.ranges && claim.ranges->HasLocks());
    // The break of a file extends to its streams.
    files.insert(records::MakeFileKey(claim.file->key.file_system_id, claim.file->key.inode));
    return are_all_cached;
  });
  if (are_all_cached) co_await locks_.GetLeaseBreaker().BreakOwnHandleLeases(std::move(files));
}

void HandleTable::VisitUsesBelow(
    std::string_view directory, std::uint64_t inode,
    absl::FunctionRef<bool(const records::HandleClaim&, PathUse)> visitor) const {
  const std::string prefix = JoinPath(directory, "");
  for (auto entry = groups_.lower_bound({prefix, 0});
       entry != groups_.end() && entry->first.first.starts_with(prefix); ++entry) {
    if (!HasAncestor(entry->second->path, entry->second->ancestors, directory, inode)) continue;
    for (const Handle& handle : entry->second->handles) {
      const locking::LinkState* link = locks_.FindLinkState(*handle.claim);
      const bool has_opened_path = !handle.is_opening && (link == nullptr || link->names.empty());
      if (has_opened_path && !visitor(GetDataClaim(handle), PathUse::kOpen)) return;
    }
  }
  const auto is_below = [&](const locking::LinkName& name) {
    return IsBelow(name.path, directory) &&
           HasAncestor(name.path, name.ancestors, directory, inode);
  };
  locks_.VisitRenamedLinks(
      [&](const locking::LinkState& link) { return std::ranges::any_of(link.names, is_below); },
      [&](records::HandleClaim& claim, const locking::LinkState& /*link*/, bool is_open) {
        return visitor(claim, is_open ? PathUse::kOpen : PathUse::kClosing);
      });
}

std::vector<locking::LinkName> GetCandidateNames(const Handle& handle,
                                                 const locking::LinkState* link) {
  if (link != nullptr && !link->names.empty()) return link->names;
  return {{.path = handle.tree->root->path + handle.opened_path.get(),
           .parent_inode = handle.group->inode,
           .ancestors = handle.group->ancestors}};
}

std::vector<std::string> GetCandidatePaths(const Handle& handle, const locking::LinkState* link) {
  if (link == nullptr || link->names.empty()) {
    return {handle.tree->root->path + handle.opened_path.get()};
  }
  std::vector<std::string> paths(link->names.size());
  std::ranges::transform(link->names, paths.begin(), &locking::LinkName::path);
  return paths;
}

Task<bool> HandleTable::WaitForUnlock(const Handle& handle) {
  while (handle.is_unlocking) co_await WaitForProgress();
  co_return !HasWithdrawnPredecessor(co_await GetInterruption());
}

}  // namespace godwit::files
