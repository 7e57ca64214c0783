#include "records/directories/peer_monitor.h"

namespace godwit::names {
namespace {

constexpr Duration kProbeInterval = 100ms;
constexpr Duration kEchoTimeout = 250ms;  // Above one retransmission of TCP.

}  // namespace

void PeerMonitor::StartProbes() {
  if (!timer_.IsPending() && buckets_.GetMasters().size() == 2)
    timer_.Start(kProbeInterval, [this] { HandleTick(); });
}

bool PeerMonitor::IsPeerSilent() const {
  return probe_time_ && environment_.scheduler.GetTime() > *probe_time_ + kEchoTimeout;
}

void PeerMonitor::HandleMessage(NodeId sender, const wire::NamesMessage& message) {
  if (message.is_probe()) outbox_.GetMessage(sender).set_is_echo(true);
  if (message.is_echo()) probe_time_.reset();
}

void PeerMonitor::HandleTick() {
  if (!handlers_.has_leases()) return;
  if (IsPeerSilent()) return handlers_.break_leases();
  StartProbes();
  if (probe_time_ || !timer_.IsPending() ||
      buckets_.GetView().cluster_version < cluster_log::kRelease05Version) {
    return;
  }
  probe_time_ = environment_.scheduler.GetTime();
  for (const NodeId node : buckets_.GetMasters()) {
    if (node != environment_.self.id) outbox_.GetMessage(node).set_is_probe(true);
  }
}

}  // namespace godwit::names
