#pragma once

#include <map>
#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "access/descriptor_table.h"
#include "cluster_log/view.h"
#include "effects/transport.h"
#include "notification/outbox.h"
#include "notification/watch.h"

namespace godwit::notification {

// Of the equal modifications of one file in this interval, only the first and the last are
// reported.
inline constexpr Duration kModificationInterval = 200ms;

// Delivers the changes that any node makes to the watches on all nodes; see docs/notification.md.
//
// A node tells every member which directories it watches. So a change that nobody watches takes no
// message, and no change waits for another node.
class Notifier {
 public:
  // Returns Change::ancestors for `count` directories. Fewer overflow the watches that need more.
  using AncestorReader = absl::FunctionRef<Task<Descriptors>(std::size_t count)>;

  Notifier(Environment environment, PeerSender<proto::NotificationMessage> send);

  void HandleView(const cluster_log::View& view);
  void HandleMessage(NodeId sender, const proto::NotificationMessage& message);

  // The watch must not outlive this object.
  std::unique_ptr<Watch> StartWatch(WatchKey key) {
    return std::make_unique<Watch>(channels_, std::move(key));
  }

  // Returns false if no report would have an effect.
  bool HasSubscribers() const { return !subscribers_.IsEmpty() || unknown_peer_count_ > 0; }
  // Returns true if a watch of `path` has requested Change::descriptor.
  bool NeedsDescriptor(std::string path) const;
  // Returns true if ReportChange would only repeat an earlier change, after kModificationInterval.
  bool IsDelayed(const Change& change) const;
  // Suspends only in `read_ancestors`, which only a change in a subdirectory of a watch needs.
  Task<> ReportChange(Change change, AncestorReader read_ancestors);
  // Sends the modification of `path` that kModificationInterval has delayed, if there is one.
  void FlushModification(const std::string& path);
  bool HasDelayedModifications() const { return !modifications_.empty(); }
  // For a change that may or may not have happened: overflows the watches that it matches.
  void ReportUncertainChange(const Change& change);
  // Overflows the watches of the directory at `path` itself, on all nodes.
  void OverflowDirectory(std::string_view path);

  void OverflowAllWatches();  // On all nodes.

  // For changes that have bypassed the cluster.
  void OverflowLocalWatches() { channels_.OverflowAll(); }

  std::size_t GetLogByteCount() const { return channels_.GetLogByteCount(); }

 private:
  struct Peer {
    Incarnation incarnation{};
    // False until all its subscriptions have arrived. It gets every change meanwhile.
    bool has_known_subscriptions = false;
    Outbox outbox;
  };

  struct Modification {
    ChangePointer change;
    bool is_repeated = false;  // Since it was last published.
  };

  // The latest change of a name that has reached this node.
  struct NameChange {
    PathHash path{};
    NodeId node{};
    WallTime time;
  };

  void HandleUpdate(const ChannelTable::Update& update);
  void OverflowSubscription(NodeId node, PathHash directory);
  bool IsSubscribed(NodeId node, const Change& change) const;
  void OverflowUnknownPeers();
  void ConfirmUpdates();
  void ReceiveChanges(NodeId sender, const proto::NotificationMessage& message);
  // Returns true if `change` repeats a recent one, which is then published again later.
  access::DescriptorPointer InternDescriptor(const access::SecurityDescriptor& descriptor);
  void PublishDelayedModifications();
  void PublishChange(const ChangePointer& change);
  void DeliverChange(NodeId origin, const ChangePointer& change);
  bool RecordNameChange(NodeId origin, std::string_view path, WallTime time);
  void ScheduleSending();
  void SendMessages();

  Environment environment_;
  PeerSender<proto::NotificationMessage> send_;
  std::map<NodeId, Peer> peers_;  // The other members.
  std::size_t unknown_peer_count_ = 0;
  std::vector<Member> evicted_members_;
  SubscriberTable subscribers_;
  ChannelTable channels_;
  access::DescriptorTable descriptors_;
  std::map<std::string, Modification> modifications_;  // By path.
  std::vector<NameChange> name_changes_;               // Indexed by a path's hash.
  Timer modification_timer_;
  Timer send_timer_;
};

}  // namespace godwit::notification
