#pragma once

#include <map>

#include "effects/transport.h"
#include "godwit/proto/recovery.pb.h"
#include "records/record_manager.h"

// A *report* is what one node tells a master after a change of the BucketMap: its claims, waiters
// and retained records in the buckets that have moved there, and what it knows of absent nodes. Its
// last message is the *marker*.
namespace godwit::recovery {

namespace wire = proto::recovery;

class ReportWriter {
 public:
  // A message is sent once it has `chunk_size` items. The claims for `self` take no message.
  ReportWriter(NodeId self, records::RecordManager& records,
               PeerSender<wire::RecoveryMessage> sender, std::size_t chunk_size)
      : self_(self), records_(records), sender_(std::move(sender)), chunk_size_(chunk_size) {}

  // Reports on the buckets that have moved after `epoch`. Requires: the records are frozen.
  void SendClaims(records::Epoch epoch);
  // Sends each master the contributions that it has not been sent yet.
  void SendBounds();
  // Sends the rest of the report with its marker.
  void SendMarker(NodeId recipient);

 private:
  struct Chunk {
    wire::RecoveryMessage message;
    std::size_t item_count = 0;
  };

  // Returns the message to which the caller adds `item_count` items.
  wire::RecoveryMessage& AddItems(NodeId recipient, std::size_t item_count);
  wire::Bounds& AddBoundsItem(NodeId recipient, NodeId absent_node);
  void AddMovingHandles(NodeId master, const records::FileClaims& file);
  void AddFile(NodeId master, const records::FileClaims& file);
  void AddContents(NodeId master, const records::RecordKey& key,
                   const locking::TableContents& contents);

  NodeId self_;
  records::RecordManager& records_;
  PeerSender<wire::RecoveryMessage> sender_;
  std::size_t chunk_size_;
  std::map<NodeId, Chunk> chunks_;
  locking::TableContents exported_claims_;  // Reused for every key.
};

// Merges one message of a report. Skips the buckets that have moved again since it was sent.
void MergeReport(NodeId sender, const wire::RecoveryMessage& message,
                 records::RecordManager& records);

}  // namespace godwit::recovery
