#pragma once

#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "cluster_log/entry.h"
#include "cluster_log/view.h"
#include "effects/environment.h"
#include "effects/wait_queue.h"
#include "frontend/rpc/fault.h"

namespace godwit::frontend::witness {

// The witness protocol (MS-SWN). A client registers its SMB address at another node, which tells it
// when that address has lost its node, so that it reconnects without waiting for a timeout.
class WitnessService {
 public:
  // The caller keeps these up to date.
  struct ClusterState {
    const cluster_log::View& view;
    const cluster_log::AddressAssignment& public_addresses;
    const std::map<NodeId, std::string>& fixed_addresses;
  };

  struct Caller {
    std::uint64_t connection_id = 0;
    std::string user_sid;
  };

  WitnessService(Environment environment, ClusterState cluster, bool can_move_connections)
      : environment_(environment), cluster_(cluster), can_move_connections_(can_move_connections) {}

  Task<rpc::CallResult> Call(Caller caller, std::uint16_t operation, std::string arguments);
  // Passes the connection's registrations to another of its association group, or ends them.
  void HandleDisconnection(std::uint64_t connection_id, std::optional<std::uint64_t> successor_id);

 private:
  struct Registration {
    Caller caller;
    std::string address;
    std::optional<Duration> timeout;  // Of each wait.
    std::optional<Member> holder;     // Of `address`, as the client has been told.
    bool is_move_announced = false;
    WaitQueue change;
  };

  // Returns the member that has the address.
  std::optional<Member> FindHolder(const std::string& address) const;
  bool IsKnown(const std::string& address) const;
  // Returns true if its address stays on a node which is drained.
  bool MustMove(const Registration& registration) const;
  std::size_t CountRegistrations(std::uint64_t connection_id) const;
  std::string ListInterfaces() const;
  rpc::CallResult Register(Caller caller, std::string_view arguments, bool is_extended);
  // Returns null for another user's.
  Registration* FindRegistration(const Caller& caller, const std::string& handle);
  Task<std::string> WaitForNotification(Caller caller, std::string handle);
  // Returns the result of a wait, if the client has not been told of a change.
  std::optional<std::string> TakeNotification(Registration& registration) const;
  void CheckCluster();

  Environment environment_;
  ClusterState cluster_;
  bool can_move_connections_;
  std::map<std::string, std::unique_ptr<Registration>> registrations_;  // By context handle.
  cluster_log::View checked_view_;
  cluster_log::AddressAssignment checked_addresses_;
  Timer check_timer_{environment_.scheduler};
};

}  // namespace godwit::frontend::witness
