#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>

#include "addresses/backend.h"
#include "addresses/clients.h"
#include "addresses/connection_lists.h"
#include "addresses/options.h"
#include "cluster_log/entry.h"
#include "effects/environment.h"
#include "effects/poll_timer.h"
#include "effects/transport.h"
#include "membership/node_lease.h"

namespace godwit::addresses {

// Every member's part: holds the addresses that are assigned to it, and releases them on request.
//
// A release refers to one state of the log, and the master can append the move only directly after
// that state. A later assignment therefore settles it: the address moved, or is held again. But an
// address whose connections have moved stays released while their new node is a member.
class Holder {
 public:
  Holder(Environment environment, const Options& options, const membership::NodeLease& lease,
         Backend* backend, Clients& clients, PeerSender<proto::AddressesMessage>& send);

  void HandleView(const cluster_log::View& view);
  void RequestPoll() { poll_timer_.Expire(); }
  // Keeps the held addresses on the host without a lease.
  void RetainAddressesUntil(Time deadline) { retention_deadline_ = deadline; }
  void HandleAssignment(const proto::AddressAssignment& message);
  void HandleReleaseRequest(const proto::AddressReleaseRequest& request);
  void HandleConnections(const proto::AddressConnections& update) { lists_.ApplyUpdate(update); }
  // Tells the peers of a connection before the next periodic list does.
  void PublishConnection(const std::string& address, const TcpConnection& connection);

  // At the source of a move with connections. The second releases the address for `successor`.
  void SetAdmission(const std::string& address, Admission admission);
  void HandOverAddress(const std::string& address, Member successor);
  auto AddRoute(const std::string& address) { return backend_->AddRoute(address); }
  // At its destination, from the arrival of the connections until IsServed or their end.
  void ExpectAddress(const std::string& address);
  void StopExpectingAddress(const std::string& address);
  // Returns true if this node holds `address`, and has announced it.
  bool IsServed(const std::string& address) const;

  const cluster_log::AddressAssignment& GetAssignment() const { return assignment_; }
  // Returns true once this node holds what an assignment of the current view gives it.
  bool IsIdle() const;
  // Returns false once `public_interface` has had no carrier for 2 s.
  bool HasLink() const;
  // Returns true if this node has released `address`, or another node holds it.
  bool IsElsewhere(const std::string& address) const {
    return assignment_.contains(address) && !ShouldHold(address);
  }

 private:
  struct HeldAddress {
    TcpConnections old_connections;
    int announcement_count = 0;
    Time next_announcement_time;
    int consecutive_failure_count = 0;
    Admission admission = Admission::kAll;
  };

  Task<> MaintainAddresses();
  Task<> ReleaseRequestedAddresses();
  Task<> HoldAddress(const std::string& address);
  bool IsAssignedHere(const std::string& address) const;
  bool ShouldHold(const std::string& address) const;
  void UpdateLinkState();
  bool HasLinkBeenDownFor(Duration duration) const;
  bool IsReleaseForced() const;
  void RecordFailure(std::string_view message);
  void SendReportIfChanged();
  void SendConnectionLists();
  void SendConnectionList(const std::string& address);
  void SendConnections(proto::AddressConnections update);

  Environment environment_;
  const Options& options_;
  const membership::NodeLease& lease_;
  Backend* backend_;
  Clients& clients_;
  PeerSender<proto::AddressesMessage>& send_;
  cluster_log::View view_;

  // These are replaced with each assignment.
  cluster_log::LogIndex state_index_ = 0;
  cluster_log::AddressAssignment assignment_;
  bool has_release_request_ = false;
  // Not yet released or refused, each with the master's destination.
  std::map<std::string, NodeId> requested_addresses_;
  std::set<std::string> released_addresses_;

  std::map<std::string, Member> successors_;
  // The addresses that the backend has prepared. Each is true while it is expected.
  std::map<std::string, bool> prepared_addresses_;
  std::map<std::string, HeldAddress> held_addresses_;
  ConnectionLists lists_;
  std::string sent_report_;
  Time eligibility_time_ = Time::min();
  Time retention_deadline_ = Time::min();
  std::optional<Time> link_loss_time_;
  std::optional<Time> destination_time_;  // Since when another member has had a link.
  Time next_list_time_ = Time::min();
  PollTimer poll_timer_;
  TaskScope tasks_;
};

}  // namespace godwit::addresses
