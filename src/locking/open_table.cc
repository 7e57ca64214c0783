#include "locking/open_table.h"

#include <algorithm>

#include "base/check.h"

namespace godwit::locking {
namespace {

constexpr std::array kAccessClasses = {Access::kRead, Access::kWrite, Access::kDelete};

constexpr std::size_t kMinIndexedOpenCount = 64;

bool HasName(const LinkState& link, NameHash name) {
  if (link.names.empty()) return link.original_name == name;
  return std::ranges::find(link.names, name, &LinkName::hash) != link.names.end();
}

bool IsActive(const OpenProperties& open) { return open.state != OpenState::kClosing; }

}  // namespace

Status OpenTable::CheckOpen(NameHash name, ShareMode mode, OpenState state) const {
  if (replacing_count_ > 0) return Status::kRetry;
  const LinkId link_id = ResolveLink(name);
  if (const LinkState* link = FindLink(link_id)) {
    // A closed link's active entry is kUnlinking. An open beside it would not be the last to close.
    if (IsClosed(link_id) && (link->NeedsUnlink() || HasActiveOpen(link_id))) return Status::kRetry;
    if (link->is_delete_pending && state == OpenState::kOpen) return Status::kDeletePending;
  }
  if (index_ && !index_->HasLink(link_id) &&
      index_->GetLinkCount() - index_->HasLink(kCachingLink) >= kMaxLinkCount) {
    return Status::kInsufficientResources;
  }
  if (!HasShareConflict(mode)) return Status::kSuccess;
  if (!FindConflictingOpen(name, mode)) return Status::kOtherLinkConflict;
  return state == OpenState::kReplacing ? Status::kAccessDenied : Status::kSharingViolation;
}

Result<LinkId> OpenTable::Open(EntryId id, NameHash name, ShareMode mode, OpenState state,
                               Version version) {
  if (const Status status = CheckOpen(name, mode, state); status != Status::kSuccess) {
    return Fail(status);
  }
  const LinkId link = ResolveLink(name);
  const bool needs_state =
      ToInteger(link) != ToInteger(name) || (state == OpenState::kReplacing && HasActiveOpen(link));
  if (needs_state && FindLink(link) == nullptr) {
    links_.push_front({.id = link, .original_name = name, .version = version});
  }
  Restore(OpenEntry{id, link, mode, state});
  return link;
}

void OpenTable::ReduceAccess(EntryId id, Access access) {
  Handle& handle = GetHandle(id);
  AddToCounts(id, handle, -1);
  handle.mode.access = handle.mode.access & access;
  AddToCounts(id, handle, 1);
}

bool OpenTable::ReassignOpen(EntryId id, EntryId new_id) {
  if (!Contains(id) || !IsActive(GetHandle(id))) return false;
  if (id == new_id) return true;
  Handle& previous = GetHandle(id);
  AddToCounts(id, previous, -1);
  const Handle moved =
      std::exchange(previous, {.link = previous.link, .state = OpenState::kClosing});
  AddToCounts(id, previous, 1);
  opens_.emplace(new_id, moved);
  AddToCounts(new_id, moved, 1);
  return true;
}

std::optional<OpenState> OpenTable::Close(EntryId id) {
  if (!Contains(id)) return std::nullopt;
  Handle& handle = GetHandle(id);
  AddToCounts(id, handle, -1);
  const LinkState* link = FindLink(handle.link);
  if (link == nullptr) {
    opens_.erase(id);
    return std::nullopt;
  }
  handle = {.link = handle.link, .state = OpenState::kClosing};
  if (link->NeedsUnlink() && !HasActiveOpen(handle.link)) handle.state = OpenState::kUnlinking;
  AddToCounts(id, handle, 1);
  return handle.state;
}

void OpenTable::Remove(EntryId id) {
  const auto node = opens_.extract(id);
  if (!node) return;
  AddToCounts(id, node.mapped(), -1);
  const LinkId link = node.mapped().link;
  if (!FindOpen(link, [](const Handle& /*open*/) { return true; })) {
    links_.remove_if([&](const LinkState& state) { return state.id == link; });
  }
}

Status OpenTable::UpdateLink(EntryId id, LinkUpdate update, Version version) {
  const LinkId link = GetHandle(id).link;
  const LinkState* current = FindLink(link);
  LinkState state = current != nullptr
                        ? *current
                        : LinkState{.id = link, .original_name = NameHash{ToInteger(link)}};
  for (const LinkName& name : update.names) {
    if (name.IsHidden() || HasName(state, name.hash)) continue;
    if (state.is_delete_pending) return Status::kDeletePending;
    // The removal of a deleted link, which a failure can repeat, would take this link's new name.
    const LinkId other = ResolveLink(name.hash);
    const LinkState* other_state = FindLink(other);
    if (other_state != nullptr && other_state->is_delete_pending && IsClosed(other))
      return Status::kRetry;
    // Such an open has usually looked the name up before an earlier rename, and will fail its
    // verification unless this rename restores the name. The file would then have two IDs for one
    // link.
    if (HasActiveOpen(other)) return IsClosed(other) ? Status::kRetry : Status::kOtherLinkConflict;
  }
  state.version = version;
  if (update.is_delete_pending && !(update.is_restoration && state.deletion_version != Version())) {
    state.is_delete_pending = *update.is_delete_pending;
    state.removal_target = std::move(update.removal_target);
    if (state.is_delete_pending) state.deletion_version = version;
  }
  for (LinkName& name : update.names) {
    const auto known = std::ranges::find(state.names, name.path, &LinkName::path);
    if (name.ancestors.empty() && known != state.names.end()) name.ancestors = known->ancestors;
  }
  if (!update.names.empty()) {
    const LinkName* hidden_name = state.FindHiddenName();
    if (hidden_name != nullptr && !update.names.back().IsHidden()) {
      update.names.push_back(*hidden_name);
    }
    state.names = std::move(update.names);
  }
  Restore(state);
  return Status::kSuccess;
}

void OpenTable::AddCaching(EntryId id, Caching added) {
  const auto entry = std::ranges::find(caching_entries_, id, &CachingEntry::id);
  if (entry != caching_entries_.end()) {
    entry->caching = entry->caching | added;
  } else if (added != Caching::kNone) {
    Restore(OpenEntry{.id = id, .link = kCachingLink, .caching = added});
  }
}

void OpenTable::ReduceCaching(EntryId id, Caching retained) {
  const auto entry = std::ranges::find(caching_entries_, id, &CachingEntry::id);
  if (entry == caching_entries_.end()) return;
  entry->caching = entry->caching & retained;
  if (entry->caching != Caching::kNone) return;
  caching_entries_.remove_if([id](const CachingEntry& other) { return other.id == id; });
  if (const auto node = opens_.extract(id)) AddToCounts(id, node.mapped(), -1);
}

void OpenTable::Restore(const OpenEntry& entry) {
  GODWIT_CHECK(!HasShareConflict(entry.mode), "the share mode of open id={} conflicts", entry.id);
  const Handle restored{entry.link, entry.mode, entry.state};
  const auto [open, is_new] = opens_.emplace(entry.id, restored);
  if (!is_new) {
    GODWIT_CHECK(!IsActive(open->second) && IsActive(restored), "open id={} exists", entry.id);
    AddToCounts(entry.id, std::exchange(open->second, restored), -1);
  }
  AddToCounts(entry.id, open->second, 1);
  if (!index_ && opens_.size() >= kMinIndexedOpenCount) {
    index_ = std::make_unique<OpenIndex>();
    for (const auto& [id, handle] : opens_) index_->InsertOpen(id, handle);
  }
  if (entry.caching != Caching::kNone) caching_entries_.push_front({entry.id, entry.caching});
}

void OpenTable::Restore(const LinkState& link) {
  const auto current = std::ranges::find(links_, link.id, &LinkState::id);
  if (current == links_.end()) {
    links_.push_front(link);
  } else if (current->version < link.version) {
    *current = link;
  }
}

std::vector<OpenEntry> OpenTable::GetEntries() const {
  std::vector<OpenEntry> entries;
  entries.reserve(opens_.size());
  for (const auto& [id, handle] : opens_) {
    entries.push_back({id, handle.link, handle.mode, handle.state});
  }
  for (const auto& [id, caching] : caching_entries_) {
    std::ranges::lower_bound(entries, id, {}, &OpenEntry::id)->caching = caching;
  }
  return entries;
}

bool OpenTable::HasOtherHandle(EntryId id) const {
  const auto is_handle = [](const Handle& open) {
    return open.state == OpenState::kOpen && open.link != kCachingLink;
  };
  return FindOpen(std::nullopt, is_handle, id).has_value();
}

std::optional<EntryId> OpenTable::FindOtherOpen(EntryId id) const {
  return FindOpen(opens_.at(id).link, IsActive, id);
}

const LinkState* OpenTable::FindLinkState(EntryId id) const {
  if (links_.empty()) return nullptr;
  const auto open = opens_.find(id);
  return open == opens_.end() ? nullptr : FindLink(open->second.link);
}

std::optional<EntryId> OpenTable::FindNextOpen(EntryId id) const {
  const auto open = opens_.lower_bound(id);
  return open == opens_.end() ? std::nullopt : std::optional(open->first);
}

bool OpenTable::HasShareConflict(ShareMode mode) const {
  if (mode.access == Access::kNone) return false;
  for (std::size_t index = 0; index < kAccessClasses.size(); ++index) {
    if (HasAny(mode.access, kAccessClasses[index]) && counts_[index].deny_count > 0) return true;
    if (!HasAny(mode.share, kAccessClasses[index]) && counts_[index].access_count > 0) return true;
  }
  return false;
}

std::optional<EntryId> OpenTable::FindConflictingOpen(std::optional<NameHash> name,
                                                      ShareMode mode) const {
  const auto link = name ? std::optional(ResolveLink(*name)) : std::nullopt;
  return FindOpen(link, [mode](const Handle& held) {
    return IsActive(held) && HasModeConflict(mode, held.mode);
  });
}

std::optional<EntryId> OpenTable::FindOpen(std::optional<LinkId> link,
                                           OpenIndex::Predicate predicate,
                                           std::optional<EntryId> excluded_id) const {
  if (index_) return index_->FindOpen(link, predicate, excluded_id);
  for (const auto& [id, open] : opens_) {
    if (id != excluded_id && (!link || open.link == link) && predicate(open)) return id;
  }
  return std::nullopt;
}

bool OpenTable::HasWriterOutside(EntryId begin, EntryId end) const {
  static_assert(kAccessClasses[1] == Access::kWrite);
  const auto is_writer = [](const auto& entry) {
    return HasAny(entry.second.mode.access, Access::kWrite);
  };
  return counts_[1].access_count >
         std::count_if(opens_.lower_bound(begin), opens_.lower_bound(end), is_writer);
}

void OpenTable::AddToCounts(EntryId id, const Handle& handle, int amount) {
  if (index_) amount > 0 ? index_->InsertOpen(id, handle) : index_->EraseOpen(id, handle);
  if (handle.state == OpenState::kReplacing) replacing_count_ += amount;
  if (handle.mode.access == Access::kNone) return;
  for (std::size_t index = 0; index < kAccessClasses.size(); ++index) {
    if (HasAny(handle.mode.access, kAccessClasses[index])) counts_[index].access_count += amount;
    if (!HasAny(handle.mode.share, kAccessClasses[index])) counts_[index].deny_count += amount;
  }
}

OpenTable::Handle& OpenTable::GetHandle(EntryId id) {
  const auto open = opens_.find(id);
  GODWIT_CHECK(open != opens_.end(), "open id={} is absent", id);
  return open->second;
}

const LinkState* OpenTable::FindLink(LinkId link) const {
  const auto state = std::ranges::find(links_, link, &LinkState::id);
  return state == links_.end() ? nullptr : &*state;
}

// A link's ID is the hash of its first name, unless a link that was renamed still uses that ID.
LinkId OpenTable::ResolveLink(NameHash name) const {
  for (const LinkState& link : links_) {
    if (HasName(link, name)) return link.id;
  }
  auto id = ToInteger(name);
  while (FindLink(LinkId{id}) != nullptr) ++id;
  return LinkId{id};
}

bool OpenTable::HasActiveOpen(LinkId link) const { return FindOpen(link, IsActive).has_value(); }

bool OpenTable::IsClosed(LinkId link) const {
  return !FindOpen(link, [](const Handle& open) { return open.state == OpenState::kOpen; });
}

}  // namespace godwit::locking
