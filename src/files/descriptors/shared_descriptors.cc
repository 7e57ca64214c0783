#include "files/descriptors/shared_descriptors.h"

#include "volumes/mount_session.h"
#include "volumes/share_roots.h"

namespace godwit::files {
namespace {

// Bounds the number of the timer's runs.
constexpr Duration kMinExpiryInterval = 100ms;

// An open costs little on a local file system. NFS renames a file that is open when its host
// removes it, and CephFS makes a writer wait for each host that has the file open.
bool CanRetainDescriptors(const ShareRoot& root) {
  return root.is_on_fuse && !root.mount.info.is_local && !IsCephfs(root.mount.info);
}

}  // namespace

void SharedDescriptors::AddDescriptor(const Tree& tree, Location& location) {
  const records::RecordKey file = location.GetFileKey();
  const auto entry = used_entries_.insert(
      used_entries_.end(),
      {.content = {file, std::move(location.descriptor), tree.root->mount.info.is_local},
       .identity = GetIdentity(*location.metadata),
       .device = location.metadata->device});
  budget_.AddUsage(1);
  location.descriptor = CreateAlias(entry);
  if (!location.permissions) return;
  if (!location.permissions->is_stored) {
    entry->credentials = tree.options.credentials;
    entry->change_time = location.metadata->change_time;
  }
  entry->is_retained = CanRetainDescriptors(*tree.root);
  DiscardDescriptor(file);
  entries_by_file_.emplace(file, entry);
}

void SharedDescriptors::SetStamp(const Location& location) {
  const auto position = entries_by_file_.find(location.GetFileKey());
  if (position == entries_by_file_.end() ||
      *position->second->content.descriptor != *location.descriptor)
    return;
  position->second->name = location.GetNameHash();
  position->second->stamp = location.stamp;
}

names::Stamp SharedDescriptors::FindStamp(const Location& location) const {
  const auto position = entries_by_file_.find(location.GetFileKey());
  const bool has_stamp =
      position != entries_by_file_.end() && position->second->name == location.GetNameHash();
  return has_stamp ? position->second->stamp : names::Stamp();
}

OwnedDescriptor SharedDescriptors::FindDescriptor(const Tree& tree, const Location& location) {
  const auto position = entries_by_file_.find(location.GetFileKey());
  if (position == entries_by_file_.end()) return {};
  const EntryList::iterator entry = position->second;
  const bool is_admitted = location.permissions.value().is_stored ||
                           (entry->credentials == tree.options.credentials &&
                            entry->change_time == location.metadata->change_time);
  if (!is_admitted || entry->identity != GetIdentity(*location.metadata) ||
      entry->device != tree.root->device) {
    return {};
  }
  if (auto aliases = entry->aliases.lock()) return OwnedDescriptor(std::move(aliases));
  used_entries_.splice(used_entries_.end(), unused_entries_, entry);
  return CreateAlias(entry);
}

void SharedDescriptors::DiscardDescriptor(records::RecordKey file) {
  const auto position = entries_by_file_.find(file);
  if (position == entries_by_file_.end()) return;
  const EntryList::iterator entry = position->second;
  entries_by_file_.erase(position);
  entry->is_retained = false;
  if (!entry->aliases.expired()) return;
  used_entries_.splice(used_entries_.end(), unused_entries_, entry);
  MarkUnused(entry);
}

std::optional<SharedDescriptors::UnusedDescriptor> SharedDescriptors::TakeUnusedDescriptor(
    std::size_t max_count) {
  if (unused_entries_.empty()) return std::nullopt;
  const auto entry = unused_entries_.begin();
  if (entry->expiry_time > scheduler_.GetTime() && unused_entries_.size() <= max_count) {
    if (!timer_.IsPending()) ScheduleExpiry();
    return std::nullopt;
  }
  const auto position = entries_by_file_.find(entry->content.file);
  if (position != entries_by_file_.end() && position->second == entry)
    entries_by_file_.erase(position);
  UnusedDescriptor unused = std::move(entry->content);
  unused_entries_.pop_front();
  budget_.RemoveUsage(1);
  return unused;
}

OwnedDescriptor SharedDescriptors::CreateAlias(EntryList::iterator entry) {
  std::shared_ptr<const OwnedDescriptor> aliases(
      &entry->content.descriptor, [this, entry](const OwnedDescriptor*) { MarkUnused(entry); });
  entry->aliases = aliases;
  return OwnedDescriptor(std::move(aliases));
}

// It can run during the destruction of the DescriptorCache, so it only starts the timer.
void SharedDescriptors::MarkUnused(EntryList::iterator entry) {
  entry->expiry_time = scheduler_.GetTime() + (entry->is_retained ? kRetentionTime : Duration());
  unused_entries_.splice(entry->is_retained ? unused_entries_.end() : unused_entries_.begin(),
                         used_entries_, entry);
  if (!entry->is_retained || !timer_.IsPending()) ScheduleExpiry();
}

void SharedDescriptors::ScheduleExpiry() {
  const Duration delay = unused_entries_.front().expiry_time - scheduler_.GetTime();
  timer_.Start(delay > Duration() ? std::max(delay, kMinExpiryInterval) : Duration(),
               [this] { expiry_handler_(); });
}

}  // namespace godwit::files
