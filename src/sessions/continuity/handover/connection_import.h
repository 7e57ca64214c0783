#pragma once

#include <memory>
#include <string>
#include <vector>

#include "addresses/holder.h"
#include "sessions/continuity/handover/messenger.h"
#include "sessions/continuity/lease_transfer.h"

namespace godwit::handover {

// What the destination adds to a transfer that moves a public address with its connections. The
// methods are in the order of their use.
class ConnectionImport {
 public:
  // Imports the leases. Requires: the sessions of `commit` are imported.
  ConnectionImport(sessions::SessionManager& manager, records::LeaseTable& leases,
                   addresses::Holder& holder, const Message::Commit& commit);

  const std::string& GetAddress() const { return address_; }

  // Returns false if this host could not restore the sockets. The route lasts as long as this
  // object.
  Task<bool> AddRoute();
  // Precedes the adoption of the handles.
  Task<> AdoptLeases();
  void DescribeAdoption(Message::Adopted& adopted) const;
  void AddConnection(std::string state) { states_.push_back(std::move(state)); }
  // From now on, the source can stop answering for the address.
  void RestoreConnections(const proto::handover::Leases& final_leases);
  // Completes when no backup has write caching whose break the clients can now acknowledge.
  Task<> WithdrawBrokenLeases();
  // Replaces the steps from RestoreConnections on if the source has died.
  void CompleteLeases() { lease_transfer_.CompleteImport(leases_); }
  // Starts the sessions once this node serves the address. If another node gets that, it ends them
  // as a forced drain does. A session whose connection is lost ends as it would without a move.
  Task<> StartSessions(SessionList sessions);

 private:
  Task<bool> WaitForAddress();

  sessions::SessionManager& manager_;
  sessions::LeaseTransfer lease_transfer_;
  addresses::Holder& holder_;
  const std::string address_;
  proto::handover::Leases leases_;
  std::vector<std::uint32_t> contended_lease_indexes_;
  std::vector<std::string> states_;
  std::unique_ptr<addresses::Backend::Route> route_;
  std::unique_ptr<sessions::MovableConnections::Arrival> arrival_;
};

}  // namespace godwit::handover
