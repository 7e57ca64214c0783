#pragma once

#include <optional>

#include "records/directories/outbox.h"

namespace godwit::names {

// In a cluster of two, no third member can suspect a node or relay a report. So a node with
// directory leases probes the connection by which the reports arrive, and has none while it fails.
class PeerMonitor {
 public:
  struct Handlers {
    Function<bool()> has_leases;
    Callback break_leases;
  };

  PeerMonitor(Environment environment, const records::BucketMap& buckets, Outbox& outbox,
              Handlers handlers)
      : environment_(environment),
        buckets_(buckets),
        outbox_(outbox),
        handlers_(std::move(handlers)) {}

  // For each registration. The probes continue until this node has none.
  void StartProbes();
  bool IsPeerSilent() const;
  void HandleMessage(NodeId sender, const wire::NamesMessage& message);
  void HandlePresenceChange() { probe_time_.reset(); }

 private:
  void HandleTick();

  Environment environment_;
  const records::BucketMap& buckets_;
  Outbox& outbox_;
  Handlers handlers_;
  std::optional<Time> probe_time_;  // Of the unanswered one.
  Timer timer_{environment_.scheduler};
};

}  // namespace godwit::names
