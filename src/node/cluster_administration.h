#pragma once

#include "addresses/address_service.h"
#include "files/file_service.h"
#include "membership/membership.h"
#include "sessions/access_policy.h"

namespace godwit::node {

// Each node accepts SMB clients at `port` of its fixed address and of its public addresses.
struct SmbEndpoints {
  std::optional<std::uint16_t> port;  // Absent if SMB is disabled.
  std::map<NodeId, std::string> fixed_addresses;
};

// Answers, on the record loop, the administrative requests that membership decides on the control
// loop. They need no transaction, so they work while fencing is stuck.
class ClusterAdministration {
 public:
  ClusterAdministration(Scheduler& record_scheduler, Scheduler& control_scheduler,
                        membership::Membership& membership, addresses::AddressService& addresses,
                        const files::FileService& files, SmbEndpoints smb)
      : record_scheduler_(record_scheduler),
        control_scheduler_(control_scheduler),
        membership_(membership),
        addresses_(addresses),
        files_(files),
        smb_(std::move(smb)) {}

  void SetSmbAddress(NodeId id, const std::string& address) { smb_.fixed_addresses[id] = address; }

  const std::map<NodeId, std::string>& GetSmbAddresses() const { return smb_.fixed_addresses; }

  Task<sessions::AdminResult> GetClusterStatus();
  Task<sessions::AdminResult> ConfirmDeath(std::uint32_t node_id);
  // Completes when a view has the mode; the moves follow.
  Task<sessions::AdminResult> SetNodeMode(const proto::NodeModeRequest& request);
  // Completes when a view has the new version, and returns the status.
  Task<sessions::AdminResult> FinalizeUpgrade(bool is_forced);
  Task<sessions::AdminResult> RebalanceClients();

  // These call Membership from the record loop.
  Task<persistent::RequestResult<>> TestFenceAgent(NodeId id);
  Task<Result<void, std::string>> AdmitMount(std::uint64_t device, MountInfo mount);

 private:
  // Runs `start` on the control loop, and returns the value that it passes to its argument.
  template <typename Value>
  Task<Value> CallControlLoop(Function<void(Function<void(Value)>)> start);

  Task<membership::ClusterStatus> GetMembershipStatus();

  Scheduler& record_scheduler_;
  Scheduler& control_scheduler_;
  membership::Membership& membership_;
  addresses::AddressService& addresses_;
  const files::FileService& files_;
  SmbEndpoints smb_;
};

}  // namespace godwit::node
