#pragma once

#include <cstddef>
#include <deque>
#include <optional>
#include <set>
#include <span>
#include <vector>

#include "godwit/proto/notification.pb.h"
#include "notification/channel_table.h"

namespace godwit::notification {

// What this node has yet to send to one peer. The transport would queue without limit for a silent
// peer, so only a few messages are unacknowledged, and the changes beyond a limit become overflows.
class Outbox {
 public:
  using Version = ChannelTable::Version;

  static constexpr std::size_t kMaxQueuedBytes = std::size_t{1} << 20;

  // `directories` are the peer's subscriptions that match `change`. Empty means that they are
  // unknown. Returns false if the change has become an overflow.
  bool AddChange(ChangePointer change, std::span<const PathHash> directories);
  void AddOverflow(PathHash directory) { overflowed_directories_.insert(directory); }
  // The same, but the overflow follows all queued changes.
  void AppendOverflow(PathHash directory);
  void AddTotalOverflow() { overflows_all_ = true; }

  // Returns the changes that the peer may not have received yet.
  std::vector<ChangePointer> ListUnacknowledgedChanges() const;

  // Counts the acknowledgements in a message of the peer, and the one that it needs.
  void HandleMessage(const proto::NotificationMessage& message);
  // The peer has this node's subscriptions up to this one.
  Version GetAcknowledgedVersion() const { return acknowledged_version_; }

  // Returns nullopt if there is nothing to send, or nothing that may be sent now.
  std::optional<proto::NotificationMessage> TakeMessage(const ChannelTable& channels);

 private:
  struct SentMessage {
    Version version{};  // `sent_version_` after it.
    std::vector<ChangePointer> changes;
  };

  void MoveUpdates(const ChannelTable& channels, proto::NotificationMessage& message);
  // Also adds the changes to the last of `unacknowledged_messages_`.
  void MoveChanges(proto::NotificationMessage& message);

  std::deque<ChangePointer> changes_;
  std::size_t queued_byte_count_ = 0;
  bool is_draining_ = false;  // `changes_` has been full, and not empty since.
  std::set<PathHash> overflowed_directories_;
  bool overflows_all_ = false;
  bool has_completed_subscriptions_ = false;
  Version sent_version_{};
  Version acknowledged_version_{};
  std::deque<SentMessage> unacknowledged_messages_;
  std::uint32_t owed_acknowledgement_count_ = 0;
};

}  // namespace godwit::notification
