#pragma once

#include <map>
#include <utility>
#include <vector>

#include <google/protobuf/arena.h>

#include "effects/environment.h"
#include "effects/transport.h"
#include "membership/node_lease.h"
#include "records/directories/codec.h"

namespace godwit::names {

// Collects what this node has to tell each node, and sends it as one message once the event loop
// has run the callbacks that are already due.
//
// It sends only under a valid lease. A new master stops waiting for a node whose lease has ended,
// so that node must no longer answer from its records.
class Outbox {
 public:
  // This node's claims and locks in the buckets that have just moved, by their new masters.
  using Report = std::map<NodeId, wire::NamesMessage>;

  // A PeerSender whose parameter is not constructed, which would copy a message from its arena.
  using Sender = Function<void(NodeId recipient, wire::NamesMessage&& message)>;

  Outbox(Environment environment, const records::BucketMap& buckets, membership::NodeLease& lease,
         Sender sender)
      : scheduler_(environment.scheduler),
        self_(environment.self.id),
        buckets_(buckets),
        lease_(lease),
        sender_(std::move(sender)) {}

  // Each reference is valid until the next call.
  wire::NamesMessage& GetMessage(NodeId recipient);
  wire::Request& AddRequest(const DirectoryId& directory, std::string_view key);
  wire::Request& AddRequest(Report& report, const DirectoryId& directory,
                            std::string_view key) const;

  // Sends at once, with or without a lease, because the marker follows.
  void SendReport(NodeId recipient, wire::NamesMessage message) {
    sender_(recipient, std::move(message));
  }

  // Keeps a dead incarnation's message from reaching its successor.
  void DiscardMessage(NodeId recipient);

 private:
  wire::Request& AddRequest(wire::NamesMessage& message, const DirectoryId& directory,
                            std::string_view key) const;
  Task<> Flush();

  static constexpr std::size_t kArenaBlockSize = std::size_t{64} << 10;

  Scheduler& scheduler_;
  const NodeId self_;
  const records::BucketMap& buckets_;
  membership::NodeLease& lease_;
  Sender sender_;
  // The arena saves five allocations per listed entry. It has the messages to other nodes, which
  // are serialized at once.
  std::vector<char> arena_block_ = std::vector<char>(kArenaBlockSize);
  google::protobuf::Arena arena_{arena_block_.data(), arena_block_.size()};
  wire::NamesMessage own_message_;
  std::vector<std::pair<NodeId, wire::NamesMessage*>> messages_;
  bool is_flush_pending_ = false;
  TaskScope tasks_;
};

}  // namespace godwit::names
