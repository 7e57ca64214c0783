#pragma once

#include <deque>
#include <string>
#include <vector>

#include "simulation/cluster/client_session.h"

namespace godwit::simulation {

// Every session of a run, and their common history. No fault affects the clients' event loop.
class Clients {
 public:
  explicit Clients(Cluster& cluster);

  Scheduler& GetScheduler() { return event_loop_; }
  ClientSession& CreateSession(Daemon& daemon);

  // Declares that the cluster has been healthy since `start_time`, so that by now it must have
  // released the sessions that clients abandoned long enough ago.
  void RecordHealthyPeriod(Duration start_time);
  bool AreAllReleased();

  std::vector<std::string> CheckHistory(FaultPredicate has_fault);

 private:
  Cluster& cluster_;
  HostClock clock_;
  EventLoop event_loop_;
  std::deque<Acquisition> history_;
  std::deque<ClientSession> sessions_;
};

}  // namespace godwit::simulation
