#include "recovery/exchange.h"

namespace godwit::recovery {

Exchange::Exchange(const cluster_log::View& view, PeerSender<wire::RecoveryMessage>& sender,
                   records::RecordManager& records, const Options& options)
    : generation_(view.generation),
      sender_(sender),
      records_(records),
      options_(options),
      peers_(ToInteger(view.members.back().id) + 1) {}

wire::RecoveryMessage& Exchange::AddItems(NodeId recipient, std::size_t item_count) {
  Peer& peer = peers_[ToInteger(recipient)];
  if (peer.item_count >= options_.chunk_size) SendChunk(recipient);
  peer.item_count += item_count;
  return peer.message;
}

void Exchange::CompleteStep(NodeId recipient) {
  peers_[ToInteger(recipient)].message.set_is_step_complete(true);
  SendChunk(recipient);
}

void Exchange::AnnounceWithheldReport(NodeId recipient) {
  peers_[ToInteger(recipient)].message.set_is_report_withheld(true);
  SendChunk(recipient);
}

void Exchange::SendChunk(NodeId recipient) {
  Peer& peer = peers_[ToInteger(recipient)];
  peer.message.set_generation(ToInteger(generation_));
  peer.message.set_clock(records_.GetClock().GetTime().count());
  peer.message.set_thawed_generation(ToInteger(records_.GetRangeRequests().GetThawedGeneration()));
  peer.message.set_is_centralized(IsCentralized());
  peer.item_count = 0;
  sender_(recipient, std::exchange(peer.message, {}));
}

}  // namespace godwit::recovery
