#include "notification/outbox.h"

#include <boost/unordered/unordered_flat_map.hpp>

#include "base/check.h"

namespace godwit::notification {
namespace {

// Enough that a change rarely waits for an acknowledgement, during which a later change of the same
// name on another node would overtake it.
constexpr std::size_t kMaxUnacknowledgedCount = 16;
constexpr std::size_t kMaxMessageBytes = std::size_t{64} << 10;
constexpr int kMaxUpdateCount = 4096;  // Of one message.

}  // namespace

bool Outbox::AddChange(ChangePointer change, std::span<const PathHash> directories) {
  // A pending overflow is sent once the queue is empty, so further changes must not prolong that.
  is_draining_ = !changes_.empty() && (is_draining_ || queued_byte_count_ >= kMaxQueuedBytes);
  if (!is_draining_) {
    queued_byte_count_ += change->GetByteCount();
    changes_.push_back(std::move(change));
    return true;
  }
  overflowed_directories_.insert(directories.begin(), directories.end());
  overflows_all_ |= directories.empty();
  return false;
}

void Outbox::AppendOverflow(PathHash directory) {
  is_draining_ = !changes_.empty();
  AddOverflow(directory);
}

std::vector<ChangePointer> Outbox::ListUnacknowledgedChanges() const {
  std::vector<ChangePointer> changes(changes_.begin(), changes_.end());
  for (const SentMessage& message : unacknowledged_messages_) {
    changes.insert(changes.end(), message.changes.begin(), message.changes.end());
  }
  return changes;
}

void Outbox::HandleMessage(const proto::NotificationMessage& message) {
  GODWIT_CHECK(message.acknowledged_count() <= unacknowledged_messages_.size(),
               "acknowledged_count={} exceeds the {} unacknowledged messages",
               message.acknowledged_count(), unacknowledged_messages_.size());
  for (std::uint32_t count = 0; count < message.acknowledged_count(); ++count) {
    acknowledged_version_ = unacknowledged_messages_.front().version;
    unacknowledged_messages_.pop_front();
  }
  if (message.needs_acknowledgement()) ++owed_acknowledgement_count_;
}

std::optional<proto::NotificationMessage> Outbox::TakeMessage(const ChannelTable& channels) {
  const bool has_content = !changes_.empty() || !overflowed_directories_.empty() ||
                           overflows_all_ || !has_completed_subscriptions_ ||
                           sent_version_ < channels.GetLastVersion();
  const bool sends_content =
      has_content && unacknowledged_messages_.size() < kMaxUnacknowledgedCount;
  if (!sends_content && owed_acknowledgement_count_ == 0) return std::nullopt;

  proto::NotificationMessage message;
  message.set_acknowledged_count(std::exchange(owed_acknowledgement_count_, 0));
  if (!sends_content) return message;
  message.set_needs_acknowledgement(true);
  MoveUpdates(channels, message);
  unacknowledged_messages_.push_back({sent_version_});
  MoveChanges(message);
  return message;
}

void Outbox::MoveUpdates(const ChannelTable& channels, proto::NotificationMessage& message) {
  const ChannelTable::Updates& updates = channels.GetUpdates();
  for (auto entry = updates.upper_bound(sent_version_); entry != updates.end(); ++entry) {
    if (message.subscriptions_size() == kMaxUpdateCount) return;
    const auto& [directory, subscription] = entry->second;
    auto& encoded = *message.add_subscriptions();
    encoded.set_path_hash(ToInteger(directory));
    encoded.set_is_removed(!subscription);
    if (subscription) {
      encoded.set_direct_filter(ToInteger(subscription->direct_filter));
      encoded.set_recursive_filter(ToInteger(subscription->recursive_filter));
    }
    sent_version_ = entry->first;
  }
  sent_version_ = channels.GetLastVersion();
  message.set_completes_subscriptions(!std::exchange(has_completed_subscriptions_, true));
}

void Outbox::MoveChanges(proto::NotificationMessage& message) {
  // The keys are owned, because a freed descriptor's address could be reused meanwhile.
  boost::unordered_flat_map<access::DescriptorPointer, std::uint32_t> descriptor_indexes;
  std::size_t byte_count = 0;
  const auto add_descriptor = [&](const access::DescriptorPointer& descriptor) {
    const auto [entry, is_new] =
        descriptor_indexes.try_emplace(descriptor, message.descriptors_size());
    if (is_new) {
      message.add_descriptors(EncodeDescriptor(*descriptor, access::DescriptorParts::kAll));
      byte_count += message.descriptors().rbegin()->size();
    }
    return entry->second;
  };
  for (; !changes_.empty() && byte_count < kMaxMessageBytes; changes_.pop_front()) {
    const Change& change = *changes_.front();
    auto& encoded = *message.add_changes();
    encoded.set_action(ToInteger(change.action));
    encoded.set_filter(ToInteger(change.filter));
    encoded.set_path(change.path);
    encoded.set_new_name(change.new_name);
    encoded.set_time(change.time.time_since_epoch().count());
    for (const access::DescriptorPointer& ancestor : change.ancestors)
      encoded.add_ancestor_indexes(add_descriptor(ancestor));
    if (change.descriptor) encoded.set_descriptor_index(add_descriptor(change.descriptor));
    byte_count += change.GetByteCount();
    queued_byte_count_ -= change.GetByteCount();
    unacknowledged_messages_.back().changes.push_back(changes_.front());
  }
  // An overflow follows the queued changes. Otherwise the client would apply them to its new
  // listing, without the dropped ones that undo them.
  if (is_draining_ && !changes_.empty()) return;
  for (const PathHash directory : std::exchange(overflowed_directories_, {})) {
    message.add_overflowed_hashes(ToInteger(directory));
  }
  message.set_overflows_all(std::exchange(overflows_all_, false));
}

}  // namespace godwit::notification
