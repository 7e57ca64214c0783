#include "notification/channel_table.h"

namespace godwit::notification {
namespace {

// Each call can lead to a response, so the event loop gets a turn after this many.
constexpr std::size_t kListenerBatchSize = 128;

// Returns true if the change at `path` is `distance` directories below `directory`, which has the
// hash of that ancestor.
bool IsAncestor(std::string_view directory, std::string_view path, std::size_t distance) {
  for (std::size_t count = 0; count <= distance; ++count) path = path.substr(0, path.rfind('/'));
  return path == directory;
}

}  // namespace

Channel& ChannelTable::AcquireChannel(const WatchKey& key) {
  const PathHash hash = HashPath(key.path);
  Directory& directory = directories_[hash];
  const bool is_first = directory.channels.empty();
  const auto [entry, is_new] = directory.channels.try_emplace(key, log_byte_count_);
  Channel& channel = entry->second;
  ++channel.watch_count;
  if (!is_new) return channel;

  Subscription subscription = is_first ? Subscription() : directory.subscription;
  Filter& filter = key.is_recursive ? subscription.recursive_filter : subscription.direct_filter;
  filter = filter | key.filter;
  const bool needs_update = is_first || subscription != directory.subscription;
  if (needs_update || directory.version > confirmed_version_) {
    channel.start_time = environment_.scheduler.GetTime();
  }
  directory.subscription = subscription;
  if (needs_update) AddUpdate(hash, directory);
  return channel;
}

void ChannelTable::ReleaseChannel(const WatchKey& key) {
  const PathHash hash = HashPath(key.path);
  Directory& directory = directories_.at(hash);
  const auto entry = directory.channels.find(key);
  if (--entry->second.watch_count > 0) return;
  directory.channels.erase(entry);
  if (directory.channels.empty()) AddUpdate(hash, directory);
}

void ChannelTable::DeliverChange(const ChangePointer& change) {
  VisitMatches(*change, [&](Channel& channel) {
    channel.AppendChange(change);
    ScheduleListeners(channel);
  });
}

void ChannelTable::OverflowDirectory(PathHash directory) {
  const auto entry = directories_.find(directory);
  if (entry == directories_.end()) return;
  for (auto& [key, channel] : entry->second.channels) OverflowChannel(channel);
}

void ChannelTable::OverflowMatches(const Change& change) {
  VisitMatches(change, [this](Channel& channel) { OverflowChannel(channel); });
}

void ChannelTable::OverflowAll() {
  for (const auto& [version, update] : updates_) OverflowDirectory(update.directory);
}

void ChannelTable::ConfirmUpdates(Version version) {
  const Time now = environment_.scheduler.GetTime();
  auto update = updates_.upper_bound(confirmed_version_);
  while (update != updates_.end() && update->first <= version) {
    if (!update->second.subscription) {
      directories_.erase(update->second.directory);
      update = updates_.erase(update);
      continue;
    }
    for (auto& [key, channel] : directories_.at(update->second.directory).channels) {
      if (!channel.start_time) continue;
      if (now - *channel.start_time > kMaxActivationDelay) OverflowChannel(channel);
      channel.start_time.reset();
      ScheduleListeners(channel);
    }
    ++update;
  }
  confirmed_version_ = std::max(confirmed_version_, version);
}

void ChannelTable::AddUpdate(PathHash hash, Directory& directory) {
  updates_.erase(directory.version);
  directory.version = last_version_ = Version{ToInteger(last_version_) + 1};
  Update update{.directory = hash};
  if (!directory.channels.empty()) update.subscription = directory.subscription;
  updates_.emplace(last_version_, update);
  on_update_(update);
}

void ChannelTable::VisitMatches(const Change& change, absl::FunctionRef<void(Channel&)> visit) {
  const auto hashes = HashAncestors(change.path);
  for (std::size_t distance = 0; distance < hashes.size(); ++distance) {
    const auto entry = directories_.find(hashes[distance]);
    if (entry == directories_.end()) continue;
    for (auto& [key, channel] : entry->second.channels) {
      if (HasAny(key.filter, change.filter) && (key.is_recursive || distance == 0) &&
          IsAncestor(key.path, change.path, distance)) {
        visit(channel);
      }
    }
  }
}

void ChannelTable::OverflowChannel(Channel& channel) {
  channel.OverflowCursors();
  ScheduleListeners(channel);
}

void ChannelTable::ScheduleListeners(Channel& channel) {
  if (channel.listeners.empty()) return;
  ready_listeners_.splice(ready_listeners_.end(), channel.listeners);
  if (!wake_timer_.IsPending()) wake_timer_.Start(0s, [this] { CallListeners(); });
}

void ChannelTable::CallListeners() {
  for (std::size_t count = 0; count < kListenerBatchSize && !ready_listeners_.empty(); ++count) {
    Callback callback = std::exchange(ready_listeners_.front().callback, nullptr);
    ready_listeners_.pop_front();
    callback();
  }
  if (!ready_listeners_.empty()) wake_timer_.Start(1us, [this] { CallListeners(); });
}

}  // namespace godwit::notification
