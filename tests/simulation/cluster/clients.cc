#include "simulation/cluster/clients.h"

#include <algorithm>

namespace godwit::simulation {

Clients::Clients(Cluster& cluster)
    : cluster_(cluster),
      event_loop_(cluster.GetSimulation().GetEventQueue(), cluster.GetSimulation().GetRandom(),
                  clock_) {}

ClientSession& Clients::CreateSession(Daemon& daemon) {
  return sessions_.emplace_back(cluster_, daemon, event_loop_, history_,
                                static_cast<int>(sessions_.size()));
}

void Clients::RecordHealthyPeriod(Duration start_time) {
  for (ClientSession& session : sessions_) session.GetConnection().RecordHealthyPeriod(start_time);
}

bool Clients::AreAllReleased() {
  return std::ranges::all_of(sessions_, [](ClientSession& session) {
    return session.GetConnection().GetHistory().release_time != kNever;
  });
}

std::vector<std::string> Clients::CheckHistory(FaultPredicate has_fault) {
  for (ClientSession& session : sessions_) session.GetConnection().RecordNodeFailure();
  return CheckLockHistory(history_, has_fault);
}

}  // namespace godwit::simulation
