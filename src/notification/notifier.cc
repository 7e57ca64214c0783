#include "notification/notifier.h"

#include <algorithm>

#include "base/check.h"

namespace godwit::notification {
namespace {

constexpr std::size_t kMaxDescriptorBytes = std::size_t{1} << 20;
constexpr std::size_t kNameChangeCount = 4096;

}  // namespace

Notifier::Notifier(Environment environment, PeerSender<proto::NotificationMessage> send)
    : environment_(environment),
      send_(std::move(send)),
      channels_(environment, std::bind_front(&Notifier::HandleUpdate, this)),
      descriptors_(kMaxDescriptorBytes),
      modification_timer_(environment.scheduler),
      send_timer_(environment.scheduler) {}

// A node that leaves the view may have made changes whose messages never arrive. Its storage calls
// can complete until it is declared dead, so the watches overflow again then.
void Notifier::HandleView(const cluster_log::View& view) {
  if (!view.HasMember(environment_.self)) return;
  const std::size_t removed_count = std::erase_if(peers_, [&](const auto& entry) {
    if (view.HasMember({entry.first, entry.second.incarnation})) return false;
    subscribers_.RemoveNode(entry.first);
    return true;
  });
  const bool has_death = std::ranges::any_of(evicted_members_, [&](Member member) {
    return std::ranges::find(view.evicted, member) == view.evicted.end();
  });
  evicted_members_ = view.evicted;
  if (removed_count > 0 || has_death) channels_.OverflowAll();

  for (const Member member : view.members) {
    if (member.id != environment_.self.id) peers_[member.id].incarnation = member.incarnation;
  }
  unknown_peer_count_ = std::ranges::count_if(
      peers_, [](const auto& entry) { return !entry.second.has_known_subscriptions; });
  ConfirmUpdates();
  ScheduleSending();
}

void Notifier::HandleMessage(NodeId sender, const proto::NotificationMessage& message) {
  const auto entry = peers_.find(sender);
  if (entry == peers_.end()) return;  // It is evicted.
  Peer& peer = entry->second;
  std::vector<ChangePointer> unsubscribed_changes;
  if (peer.has_known_subscriptions && !message.subscriptions().empty()) {
    unsubscribed_changes = peer.outbox.ListUnacknowledgedChanges();
    std::erase_if(unsubscribed_changes,
                  [&](const ChangePointer& change) { return IsSubscribed(sender, *change); });
  }
  for (const auto& update : message.subscriptions()) {
    std::optional<Subscription> subscription;
    if (!update.is_removed()) {
      subscription = {static_cast<Filter>(update.direct_filter()),
                      static_cast<Filter>(update.recursive_filter())};
    }
    subscribers_.SetSubscription(sender, PathHash{update.path_hash()}, subscription);
  }
  // A change for an ended subscription can reach a new watch, which lacks the changes since then.
  for (const ChangePointer& change : unsubscribed_changes) {
    subscribers_.VisitMatches(*change, [&](NodeId node, PathHash directory, std::size_t) {
      if (node == sender) peer.outbox.AppendOverflow(directory);
    });
  }
  if (message.completes_subscriptions() && !std::exchange(peer.has_known_subscriptions, true)) {
    --unknown_peer_count_;
  }

  ReceiveChanges(sender, message);
  for (const std::uint64_t hash : message.overflowed_hashes()) {
    channels_.OverflowDirectory(PathHash{hash});
  }
  if (message.overflows_all()) channels_.OverflowAll();

  peer.outbox.HandleMessage(message);
  if (message.acknowledged_count() > 0) ConfirmUpdates();
  ScheduleSending();
}

bool Notifier::IsSubscribed(NodeId node, const Change& change) const {
  bool is_subscribed = false;
  subscribers_.VisitMatches(change, [&](NodeId subscriber, PathHash, std::size_t) {
    is_subscribed |= subscriber == node;
  });
  return is_subscribed;
}

Task<> Notifier::ReportChange(Change change, AncestorReader read_ancestors) {
  std::optional<std::size_t> max_distance;
  if (unknown_peer_count_ > 0) max_distance = 0;
  subscribers_.VisitMatches(
      change, [&](NodeId, PathHash, std::size_t distance) { max_distance = distance; });
  if (!max_distance) co_return;
  if (IsDelayed(change)) {
    modifications_.at(change.path).is_repeated = true;
    co_return;
  }

  if (change.descriptor) change.descriptor = InternDescriptor(*change.descriptor);
  if (*max_distance > 0) {
    for (const access::DescriptorPointer& ancestor : co_await read_ancestors(*max_distance)) {
      access::DescriptorPointer interned = InternDescriptor(*ancestor);
      if (!interned) break;
      change.ancestors.push_back(std::move(interned));
    }
  }
  change.time = environment_.scheduler.GetWallTime();
  FlushModification(change.path);
  const auto shared_change = std::make_shared<const Change>(std::move(change));
  PublishChange(shared_change);
  if (shared_change->IsModification()) {
    modifications_[shared_change->path] = {shared_change};
    if (!modification_timer_.IsPending()) {
      modification_timer_.Start(kModificationInterval, [this] { PublishDelayedModifications(); });
    }
  }
}

void Notifier::FlushModification(const std::string& path) {
  const auto entry = modifications_.extract(path);
  if (entry && entry.mapped().is_repeated) PublishChange(entry.mapped().change);
}

void Notifier::ReportUncertainChange(const Change& change) {
  OverflowUnknownPeers();
  subscribers_.VisitMatches(change, [this](NodeId node, PathHash directory, std::size_t) {
    OverflowSubscription(node, directory);
  });
}

void Notifier::OverflowDirectory(std::string_view path) {
  OverflowUnknownPeers();
  const PathHash directory = HashPath(path);
  subscribers_.VisitSubscribers(directory,
                                [&](NodeId node) { OverflowSubscription(node, directory); });
}

void Notifier::OverflowAllWatches() {
  channels_.OverflowAll();
  for (auto& [id, peer] : peers_) peer.outbox.AddTotalOverflow();
  ScheduleSending();
}

void Notifier::OverflowSubscription(NodeId node, PathHash directory) {
  if (node == environment_.self.id) return channels_.OverflowDirectory(directory);
  peers_.at(node).outbox.AddOverflow(directory);
  ScheduleSending();
}

void Notifier::OverflowUnknownPeers() {
  if (unknown_peer_count_ == 0) return;
  for (auto& [id, peer] : peers_) {
    if (!peer.has_known_subscriptions) peer.outbox.AddTotalOverflow();
  }
  ScheduleSending();
}

void Notifier::HandleUpdate(const ChannelTable::Update& update) {
  subscribers_.SetSubscription(environment_.self.id, update.directory, update.subscription);
  ScheduleSending();
}

void Notifier::ConfirmUpdates() {
  ChannelTable::Version version = channels_.GetLastVersion();
  for (const auto& [id, peer] : peers_) {
    version = std::min(version, peer.outbox.GetAcknowledgedVersion());
  }
  channels_.ConfirmUpdates(version);
}

void Notifier::ReceiveChanges(NodeId sender, const proto::NotificationMessage& message) {
  Descriptors descriptors;
  for (const std::string& bytes : message.descriptors()) {
    descriptors.push_back(descriptors_.InternDescriptor(bytes, 0));
    GODWIT_CHECK(descriptors.back(), "node {} sent a malformed security descriptor", sender);
  }
  for (const auto& encoded : message.changes()) {
    Change change{.action = static_cast<Action>(encoded.action()),
                  .filter = ToFilter(encoded.filter()),
                  .path = encoded.path(),
                  .new_name = encoded.new_name(),
                  .time = WallTime(Duration(encoded.time()))};
    for (const std::uint32_t index : encoded.ancestor_indexes()) {
      change.ancestors.push_back(descriptors.at(index));
    }
    if (encoded.has_descriptor_index())
      change.descriptor = descriptors.at(encoded.descriptor_index());
    DeliverChange(sender, std::make_shared<const Change>(std::move(change)));
  }
}

bool Notifier::NeedsDescriptor(std::string path) const {
  bool is_needed = false;
  subscribers_.VisitMatches({.filter = Filter::kNeedsDescriptor, .path = std::move(path)},
                            [&](NodeId, PathHash, std::size_t) { is_needed = true; });
  return is_needed;
}

bool Notifier::IsDelayed(const Change& change) const {
  if (!change.IsModification()) return false;
  const auto entry = modifications_.find(change.path);
  if (entry == modifications_.end() || entry->second.change->filter != change.filter) return false;
  // The repetition would have the previous descriptor.
  return !entry->second.change->descriptor || !HasAny(change.filter, Filter::kSecurity);
}

access::DescriptorPointer Notifier::InternDescriptor(const access::SecurityDescriptor& descriptor) {
  if (!CanEncode(descriptor)) return nullptr;
  return descriptors_.InternDescriptor(EncodeDescriptor(descriptor, access::DescriptorParts::kAll),
                                       0);
}

// The entries are not kept, so that a file's next report has the ancestors' current descriptors.
void Notifier::PublishDelayedModifications() {
  for (const auto& [path, modification] : std::exchange(modifications_, {})) {
    if (modification.is_repeated) PublishChange(modification.change);
  }
}

void Notifier::PublishChange(const ChangePointer& change) {
  std::map<NodeId, boost::container::small_vector<PathHash, 2>> recipients;
  subscribers_.VisitMatches(*change, [&](NodeId node, PathHash directory, std::size_t) {
    recipients[node].push_back(directory);
  });
  if (unknown_peer_count_ > 0) {
    for (const auto& [id, peer] : peers_) {
      if (!peer.has_known_subscriptions) recipients[id].clear();
    }
  }
  environment_.counters.Increment("notification.changes");
  for (const auto& [node, directories] : recipients) {
    if (node == environment_.self.id) {
      DeliverChange(node, change);
      continue;
    }
    if (!peers_.at(node).outbox.AddChange(change, {directories.data(), directories.size()})) {
      environment_.counters.Increment("notification.dropped_changes");
    }
    ScheduleSending();
  }
}

// Node A creates a name, and node B then removes it. If B's message overtakes A's, a client that
// applies the events would keep a file that does not exist.
void Notifier::DeliverChange(NodeId origin, const ChangePointer& change) {
  bool is_in_order =
      change->IsModification() || RecordNameChange(origin, change->path, change->time);
  if (change->action == Action::kRenamedFrom) {
    const std::string new_path =
        change->path.substr(0, change->path.rfind('/') + 1) + change->new_name;
    is_in_order &= RecordNameChange(origin, new_path, change->time);
  }
  if (is_in_order) return channels_.DeliverChange(change);
  environment_.counters.Increment("notification.overtaken_changes");
  channels_.OverflowMatches(*change);
}

// Returns false if a later change of `path` by another node has arrived before.
bool Notifier::RecordNameChange(NodeId origin, std::string_view path, WallTime time) {
  name_changes_.resize(kNameChangeCount);
  const PathHash hash = HashPath(path);
  NameChange& latest = name_changes_[(ToInteger(hash) >> 20) % kNameChangeCount];
  if (latest.path == hash && latest.node != origin && latest.time > time) return false;
  latest = {hash, origin, time};
  return true;
}

void Notifier::ScheduleSending() {
  if (!send_timer_.IsPending()) send_timer_.Start(0s, [this] { SendMessages(); });
}

void Notifier::SendMessages() {
  for (auto& [id, peer] : peers_) {
    while (auto message = peer.outbox.TakeMessage(channels_)) {
      environment_.counters.Increment("notification.messages_sent");
      send_(id, *std::move(message));
    }
  }
  if (peers_.empty()) ConfirmUpdates();
}

}  // namespace godwit::notification
