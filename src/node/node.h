#pragma once

#include <optional>
#include <string>

#include "addresses/address_service.h"
#include "effects/serving_clock.h"
#include "files/file_service.h"
#include "inspection/inspector.h"
#include "membership/degradation_detector.h"
#include "membership/membership.h"
#include "membership/node_lease.h"
#include "node/access_control.h"
#include "node/monitored_storage.h"
#include "node/peer_dispatcher.h"
#include "node/storage_proxy.h"
#include "records/directories/name_service.h"
#include "records/record_manager.h"
#include "records/recovery/recovery.h"
#include "sessions/continuity/handover/handover_service.h"
#include "sessions/session_manager.h"

namespace godwit::node {

struct Options {
  membership::Options membership;
  records::Options records;
  recovery::Options recovery;
  addresses::Options addresses;
  persistent::Options persistent;
  names::Options names;
  files::FileServiceOptions files;
  audit::Options audit;
  sessions::Limits sessions;
  handover::ClientAddresses client_addresses;
  SmbEndpoints smb;
  std::optional<identity::Bootstrap> bootstrap;
  std::vector<std::string> private_paths;  // See identity::Dependencies.
};

// The effects of the loop that runs membership only, so that no other work delays a heartbeat.
struct ControlLoop {
  Environment environment;
  Storage& storage;
  DatagramTransport& transport;
  membership::Host& host;
  // Receives each new lease expiry, for the lease check of the record loop's FileSystem.
  Function<void(Time expiry)> extend_storage_lease;
};

// The effects of the loop that runs all other state machines.
struct RecordLoop {
  Environment environment;
  Storage& storage;
  ReliableTransport& transport;
  persistent::Replica& replica;
  identity::Cryptography& cryptography;
  addresses::Backend* address_backend = nullptr;  // Required if there are public addresses.
  identity::DomainBackend* domain_backend = nullptr;
  // These can be null.
  ProjectQuotas* project_quotas = nullptr;
  inspection::HostDiagnoser diagnose_host;
  std::function<void()> handle_recovery;
  DaemonControl* daemon = nullptr;  // May still be under construction.
};

struct Statistics {
  std::size_t session_count = 0;
  std::size_t handle_count = 0;
  std::size_t record_count = 0;
  std::size_t address_count = 0;
};

// All state machines of one incarnation, as both the daemon and the simulator run them.
//
// Construct it before either loop runs, and destroy it after both have stopped. It starts to join
// the cluster when the control loop runs. Its methods belong to the record loop.
class Node {
 public:
  Node(ControlLoop control_loop, const RecordLoop& record_loop, const Options& options);

  sessions::SessionManager& GetSessionManager() { return sessions_; }
  records::RecordManager& GetRecordManager() { return records_; }
  audit::AuditLog& GetAuditLog() { return audit_log_; }
  void FlushReplica(Callback completion) { databases_.FlushReplica(std::move(completion)); }
  identity::IdentityService& GetIdentityService() { return identities_; }

  // Makes a new node known, as `options` describes it, so that it can join.
  void AddNode(NodeId id, const Options& options);

  // See HandoverService.
  void SetHealthy(bool is_healthy);
  void PrepareToStop(Callback completion);
  void SetRestart(bool is_restart) { handover_.SetRestart(is_restart); }

  // Membership calls this. It is public so that the simulator can add false suspicions.
  void HandleSuspicion(std::vector<Member> suspects) {
    recovery_.HandleSuspicion(std::move(suspects));
  }

  // DegradationDetector calls this, with an empty cause at the end. It is public likewise.
  void SetDegradation(const std::string& cause);
  const std::string& GetDegradationCause() const { return degradation_cause_; }

  // Returns true if a request would be served without waiting for admission, a recovery or the
  // lease.
  bool IsServing() const { return !records_.IsFrozen() && !lease_.HasExpired(); }

  Statistics GetStatistics();
  const cluster_log::View& GetView() const { return inspector_.GetView(); }

  const cluster_log::AddressAssignment& GetPublicAddresses() {
    return addresses_.GetHolder().GetAssignment();
  }
  const std::map<NodeId, std::string>& GetSmbAddresses() const {
    return administration_.GetSmbAddresses();
  }

  // The generation of the latest completed recovery; zero until the node has joined.
  Generation GetThawedGeneration() const { return thawed_generation_; }

  // Unlike the other methods, these belong to the control loop.
  void HandleConnectionLoss(NodeId peer) { membership_.HandleConnectionLoss(peer); }
  void PublishOwnDeath(Callback completion) { membership_.PublishOwnDeath(std::move(completion)); }

 private:
  void HandleView(const cluster_log::View& view);
  membership::Listener CreateMembershipListener(ReliableTransport& transport);
  recovery::Recovery::Handlers CreateRecoveryHandlers();
  handover::HandoverService::Dependencies CreateHandoverDependencies();
  Task<bool> RenewLease();
  Task<bool> AdvanceGeneration();
  Task<> JoinCluster();
  Task<> ApplyBootstrap(identity::Bootstrap bootstrap);
  void RequestEviction(Generation generation, NodeId member);
  void RefuseToServe(const std::string& reason);

  ControlLoop control_loop_;
  ServingClock serving_clock_;
  Environment environment_;
  std::function<void()> handle_recovery_;
  DaemonControl* daemon_;
  Generation thawed_generation_{};
  bool is_healthy_ = true;
  std::string degradation_cause_;
  membership::Membership membership_;
  membership::NodeLease lease_;
  membership::ClientLeaseMarker client_lease_marker_;
  PeerDispatcher dispatcher_;
  records::RecordManager records_;
  recovery::Recovery recovery_;
  membership::DegradationDetector degradation_;
  MonitoredStorage log_storage_;  // For the recovery master's entries of the cluster log.
  addresses::AddressService addresses_;
  StorageProxy control_storage_{environment_.scheduler, control_loop_.environment.scheduler,
                                control_loop_.storage};
  persistent::DatabaseService databases_;
  persistent::Administration database_administration_;
  identity::IdentityService identities_;
  names::NameService names_;
  files::FileService files_;
  ClusterAdministration administration_;
  ClusterSettings settings_;
  audit::AuditLog audit_log_;
  ShareMaintenance share_maintenance_;
  AccessControl access_control_;
  sessions::SessionManager sessions_;
  inspection::Inspector inspector_;
  handover::HandoverService handover_;
  TaskScope tasks_;
};

}  // namespace godwit::node
