#include "notification/watch.h"

#include <algorithm>
#include <span>

#include <boost/unordered/unordered_flat_map.hpp>

#include "access/access_check.h"

namespace godwit::notification {
namespace {

bool LimitsDescendants(const access::DescriptorPointer& directory) {
  return directory->HasControl(access::SecurityDescriptor::kDaclLimitsDescendants);
}

}  // namespace

Watch::Watch(ChannelTable& channels, WatchKey key) : channels_(channels), key_(std::move(key)) {
  JoinChannel();
}

void Watch::SetPath(std::string path) {
  if (path == key_.path) return;
  LeaveChannel();
  key_.path = std::move(path);
  JoinChannel();
  has_overflowed_ = true;
}

Events Watch::TakeEvents(std::size_t max_count, AccessCheck get_access) {
  Events events;
  if (!has_overflowed_ && !channel_->HasOverflowed(cursor_)) {
    events = ReadEvents(max_count, get_access);
  }
  channel_->RemoveCursor(std::exchange(cursor_, channel_->AddCursor()));
  has_overflowed_ = !events && !IsActive();
  if (has_overflowed_) events.emplace();
  return events;
}

void Watch::SetListener(Callback callback) {
  listener_.callback = std::move(callback);
  if (!listener_.is_linked()) channel_->listeners.push_back(listener_);
}

void Watch::JoinChannel() {
  channel_ = &channels_.AcquireChannel(key_);
  cursor_ = channel_->AddCursor();
}

void Watch::LeaveChannel() {
  listener_.unlink();
  channel_->RemoveCursor(cursor_);
  channels_.ReleaseChannel(key_);
}

Events Watch::ReadEvents(std::size_t max_count, AccessCheck get_access) const {
  using access::AccessMask;
  boost::unordered_flat_map<const access::SecurityDescriptor*, AccessMask> check_results;
  const auto has_rights = [&](const access::DescriptorPointer& descriptor,
                              std::span<const access::DescriptorPointer> ancestors,
                              AccessMask rights) {
    if (std::ranges::any_of(ancestors, LimitsDescendants))
      return HasAll(get_access(descriptor, ancestors), rights);
    const auto [entry, is_new] = check_results.try_emplace(descriptor.get());
    if (is_new) entry->second = get_access(descriptor, {});
    return HasAll(entry->second, rights);
  };
  const bool hides_files = HasAny(key_.filter, Filter::kNeedsDescriptor);
  const AccessMask directory_rights =
      AccessMask::kExecute | (hides_files ? access::kVisibilityRights : AccessMask::kReadData);
  const auto are_listable = [&](std::span<const access::DescriptorPointer> directories) {
    for (; !directories.empty(); directories = directories.subspan(1)) {
      if (!has_rights(directories.front(), directories.subspan(1), directory_rights)) return false;
    }
    return true;
  };

  std::vector<Event> events;
  for (std::size_t index = 0; index < channel_->CountChanges(cursor_); ++index) {
    const Change& change = channel_->GetChange(cursor_, index);
    Event event{change.action, change.path.substr(key_.path.size() + 1)};
    const auto distance = static_cast<std::size_t>(std::ranges::count(event.path, '/'));
    if (distance > change.ancestors.size()) return std::nullopt;
    const auto ancestors = std::span(change.ancestors).first(distance);
    if (!are_listable(ancestors)) continue;
    if (hides_files && !change.descriptor) return std::nullopt;
    if (hides_files && !has_rights(change.descriptor, ancestors, access::kVisibilityRights))
      continue;
    if (change.IsModification() && !events.empty() && events.back() == event) continue;

    events.push_back(std::move(event));
    if (change.action == Action::kRenamedFrom) {
      const std::string& old_path = events.back().path;
      events.push_back(
          {Action::kRenamedTo, old_path.substr(0, old_path.rfind('/') + 1) + change.new_name});
    }
    if (events.size() > max_count) return std::nullopt;
  }
  return events;
}

}  // namespace godwit::notification
