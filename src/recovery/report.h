#pragma once

#include <map>
#include <optional>

#include "effects/transport.h"
#include "godwit/proto/recovery.pb.h"
#include "records/record_manager.h"

// A *report* is what one node tells the new master of some buckets: its claims and waiters on their
// keys, and the records that it retains. Its last message is the *marker*.
namespace godwit::recovery {

namespace wire = proto::recovery;

// The keys of its own buckets on which an evicted master may have claims.
struct Bounds {
  NodeId node{};
  records::Registrations::KeySet keys;
};

class ReportWriter {
 public:
  // A message is sent once it has `chunk_size` items. The report to `self` takes no message.
  ReportWriter(NodeId self, records::RecordManager& records,
               PeerSender<wire::RecoveryMessage> sender, std::size_t chunk_size)
      : self_(self), records_(records), sender_(std::move(sender)), chunk_size_(chunk_size) {}

  // Reports on the buckets that have moved after `generation`. Requires: the records are frozen.
  void SendClaims(Generation generation);
  // Requires: the latest view has moved the buckets of `bounds.node`, and no others.
  void SendBounds(const Bounds& bounds);
  // Sends the rest of the report with its marker.
  void SendMarker(NodeId recipient);

 private:
  struct Chunk {
    wire::RecoveryMessage message;
    std::size_t item_count = 0;
  };

  // Returns the message to which the caller adds `item_count` items.
  wire::RecoveryMessage& AddItems(NodeId recipient, std::size_t item_count);
  void AddFile(NodeId master, const records::FileClaims& file);
  void AddContents(NodeId master, const records::RecordKey& key,
                   const locking::TableContents& contents);

  NodeId self_;
  records::RecordManager& records_;
  PeerSender<wire::RecoveryMessage> sender_;
  std::size_t chunk_size_;
  std::map<NodeId, Chunk> chunks_;
  std::optional<NodeId> bounded_node_;
  locking::TableContents exported_claims_;  // Reused for every key.
};

// Merges one message of a report. Skips the buckets that have moved again since it was sent.
void MergeReport(NodeId sender, const wire::RecoveryMessage& message,
                 records::RecordManager& records);

}  // namespace godwit::recovery
