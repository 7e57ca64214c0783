#pragma once

#include <cstdint>
#include <map>
#include <optional>

#include <absl/container/btree_map.h>
#include <boost/unordered/unordered_map.hpp>

#include "effects/environment.h"
#include "notification/channel.h"
#include "notification/subscriber_table.h"

namespace godwit::notification {

// A channel whose subscription takes longer to reach the members overflows when it has. Until then
// its client gets no sign that the watch has started.
inline constexpr Duration kMaxActivationDelay = 400ms;

// One node's channels, and the subscriptions that they need.
class ChannelTable {
 public:
  // Numbers the changes of this node's subscriptions.
  enum class Version : std::uint64_t {};

  struct Update {
    PathHash directory{};
    std::optional<Subscription> subscription;  // Absent for a removal.
  };
  // The latest update of each directory.
  using Updates = absl::btree_map<Version, Update>;

  // `on_update` runs after each addition to GetUpdates.
  ChannelTable(Environment environment, Function<void(const Update&)> on_update)
      : environment_(environment),
        on_update_(std::move(on_update)),
        wake_timer_(environment.scheduler) {}

  Channel& AcquireChannel(const WatchKey& key);
  void ReleaseChannel(const WatchKey& key);

  void DeliverChange(const ChangePointer& change);
  void OverflowDirectory(PathHash directory);
  // Overflows the channels that match `change`, instead of delivering it.
  void OverflowMatches(const Change& change);
  void OverflowAll();

  const Updates& GetUpdates() const { return updates_; }
  Version GetLastVersion() const { return last_version_; }
  // States that every member has the updates up to `version`.
  void ConfirmUpdates(Version version);

  std::size_t GetLogByteCount() const { return log_byte_count_; }

 private:
  struct Directory {
    Subscription subscription;  // It only grows while the directory has a channel.
    Version version{};
    std::map<WatchKey, Channel> channels;  // Empty until the removal is confirmed.
  };

  void AddUpdate(PathHash hash, Directory& directory);
  void VisitMatches(const Change& change, absl::FunctionRef<void(Channel&)> visit);
  void OverflowChannel(Channel& channel);
  void ScheduleListeners(Channel& channel);
  void CallListeners();

  Environment environment_;
  Function<void(const Update&)> on_update_;
  std::size_t log_byte_count_ = 0;
  boost::unordered_map<PathHash, Directory> directories_;
  Updates updates_;
  Version last_version_{};
  Version confirmed_version_{};
  Listeners ready_listeners_;
  Timer wake_timer_;
};

}  // namespace godwit::notification
