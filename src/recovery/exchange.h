#pragma once

#include <vector>

#include "cluster_log/view.h"
#include "effects/transport.h"
#include "godwit/proto/recovery.pb.h"
#include "records/record_manager.h"
#include "recovery/options.h"

namespace godwit::recovery {

namespace wire = proto::recovery;

// The messages of one recovery attempt. In each step a member sends items to its peers in chunks,
// and then marks the step complete. Delivery is ordered, so the marks of all members are a barrier.
class Exchange {
 public:
  Exchange(const cluster_log::View& view, PeerSender<wire::RecoveryMessage>& sender,
           records::RecordManager& records, const Options& options);

  // Returns the message to which the caller adds `item_count` items.
  wire::RecoveryMessage& AddItems(NodeId recipient, std::size_t item_count = 1);

  // Sends the remaining items for `recipient`, with the mark.
  void CompleteStep(NodeId recipient);

  void AnnounceWithheldReport(NodeId recipient);

  bool IsCentralized() const { return options_.selection_mode == SelectionMode::kCentralized; }

  void CountMark(NodeId sender) { ++peers_[ToInteger(sender)].received_mark_count; }
  int GetMarkCount(NodeId sender) const { return peers_[ToInteger(sender)].received_mark_count; }

 private:
  struct Peer {
    wire::RecoveryMessage message;
    std::size_t item_count = 0;
    int received_mark_count = 0;
  };

  void SendChunk(NodeId recipient);

  Generation generation_;
  PeerSender<wire::RecoveryMessage>& sender_;
  records::RecordManager& records_;
  Options options_;
  std::vector<Peer> peers_;  // By node ID.
};

}  // namespace godwit::recovery
