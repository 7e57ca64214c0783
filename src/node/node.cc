#include "node/node.h"

#include <charconv>
#include <functional>

#include "file_store/descriptor_signature.h"
#include "file_store/names.h"
#include "files/directories/directory_leases.h"
#include "godwit/proto/membership.pb.h"
#include "membership/timing.h"

namespace godwit::node {

using proto::PeerEnvelope;

namespace {

files::ShareError ToShareError(const persistent::Error& error) {
  const bool is_failure =
      error.status == Status::kUnexpectedIoError || error.status == Status::kRetry;
  return {error.message, is_failure ? Status::kUnexpectedIoError : Status::kBadNetworkName};
}

Task<files::ShareResult<void>> VerifyVolume(identity::IdentityService& identities,
                                            files::ShareAddress address, std::uint64_t device) {
  identity::VolumeRoot root{
      .path = address.path, .file_system_id = address.file_system_id, .volume = address.volume};
  const auto verified = co_await identities.GetVolumes().VerifyRoot(std::move(root), device);
  co_return verified.map_error(ToShareError);
}

Task<files::ShareResult<files::ShareAddress>> ResolveNestedVolume(
    identity::IdentityService& identities, std::string path) {
  const auto root = co_await identities.GetVolumes().ResolveRoot("", std::move(path));
  if (!root) co_return Fail(ToShareError(root.error()));
  co_return files::ShareAddress{root->path, root->file_system_id, root->volume};
}

files::FileServiceOptions MakeFileOptions(const Options& node_options,
                                          ClusterAdministration& administration,
                                          identity::IdentityService& identities,
                                          const membership::NodeLease& lease,
                                          ProjectQuotas* project_quotas) {
  files::FileServiceOptions options = node_options.files;
  options.has_lease = [&lease] { return lease.HasTimeLeft(); };
  options.cluster_directory = node_options.membership.cluster_directory;
  options.volumes = {
      std::bind_front(VerifyVolume, std::ref(identities)),
      std::bind_front(ResolveNestedVolume, std::ref(identities)),
      std::bind_front(&identity::VolumeRegistry::GetRootPaths, &identities.GetVolumes()),
      std::bind_front(&identity::VolumeRegistry::FindRootAliases, &identities.GetVolumes())};
  options.volumes.reserve_descriptor = node_options.files.volumes.reserve_descriptor;
  options.volumes.project_quotas = project_quotas;
  options.admit_mount = std::bind_front(&ClusterAdministration::AdmitMount, &administration);
  return options;
}

}  // namespace

Node::Node(ControlLoop control_loop, const RecordLoop& record_loop, const Options& options)
    : control_loop_(std::move(control_loop)),
      serving_clock_(record_loop.environment.scheduler,
                     [this] {
                       return GetView().HasMember(environment_.self) && lease_.HasTimeLeft() &&
                              !recovery_.IsRecovering();
                     }),
      environment_{record_loop.environment.self, record_loop.environment.scheduler,
                   record_loop.environment.counters, record_loop.environment.logger,
                   serving_clock_},
      handle_recovery_(record_loop.handle_recovery),
      daemon_(record_loop.daemon),
      membership_(control_loop_.environment, options.membership, control_loop_.storage,
                  control_loop_.transport, control_loop_.host, environment_.scheduler,
                  CreateMembershipListener(record_loop.transport)),
      lease_(environment_.scheduler),
      client_lease_marker_(environment_, record_loop.storage, options.membership.cluster_directory),
      dispatcher_(environment_, record_loop.transport),
      records_(
          environment_,
          dispatcher_.ConnectModule<records::wire::RecordMessage>(PeerEnvelope::RECORDS, &records_),
          options.records),
      recovery_(environment_, records_,
                dispatcher_.ConnectModule<recovery::wire::RecoveryMessage>(PeerEnvelope::RECOVERY,
                                                                           &recovery_),
                CreateRecoveryHandlers(), options.recovery),
      degradation_(
          environment_,
          dispatcher_.ConnectModule<proto::LatencyProbe>(PeerEnvelope::LATENCY, &degradation_),
          {.can_degrade = [this] { return records_.GetBuckets().CanDegradeNode(); },
           .handle_change = std::bind_front(&Node::SetDegradation, this)}),
      log_storage_(environment_.scheduler, record_loop.storage, membership::kLogCallTimeout,
                   [this](bool is_blocked) {
                     control_loop_.environment.scheduler.Post(
                         [=, this] { membership_.SetLogBlocked(is_blocked); });
                   }),
      addresses_(
          environment_, options.addresses, log_storage_, lease_, record_loop.address_backend,
          handover_,
          dispatcher_.ConnectModule<proto::AddressesMessage>(PeerEnvelope::ADDRESSES, &addresses_)),
      databases_({.environment = environment_,
                  .storage = record_loop.storage,
                  .unleased_storage = control_storage_,
                  .append_storage = log_storage_,
                  .lease = lease_,
                  .replica = record_loop.replica,
                  .cluster_directory = options.membership.cluster_directory,
                  .send = dispatcher_.ConnectModule<persistent::Message>(PeerEnvelope::PERSISTENT,
                                                                         &databases_),
                  .refuse_to_serve = std::bind_front(&Node::RefuseToServe, this),
                  .evict_member = std::bind_front(&Node::RequestEviction, this)},
                 options.persistent),
      database_administration_(environment_.scheduler, databases_),
      identities_(
          {environment_, record_loop.storage, databases_, record_loop.cryptography,
           options.membership.cluster_directory, options.membership.node_ids.size() == 1,
           record_loop.domain_backend, std::bind_front(&files::FileService::FindVolumeUse, &files_),
           options.files.snapshot_directory, std::bind_front(&Node::AdvanceGeneration, this),
           files::SignEarlierDescriptor, options.private_paths}),
      names_(environment_, record_loop.storage, records_, recovery_, lease_,
             dispatcher_.ConnectModule<names::wire::NamesMessage>(PeerEnvelope::NAMES, &names_),
             files::MatchPattern, options.names),
      files_(environment_, record_loop.storage, records_.GetLockService(), names_,
             dispatcher_.ConnectModule<proto::FilesMessage>(PeerEnvelope::FILES, &files_),
             MakeFileOptions(options, administration_, identities_, lease_,
                             record_loop.project_quotas)),
      administration_(environment_.scheduler, control_loop_.environment.scheduler, membership_,
                      addresses_, files_, options.smb),
      settings_(databases_, record_loop.cryptography, administration_, daemon_),
      audit_log_(environment_, record_loop.storage, options.membership.cluster_directory,
                 options.audit),
      share_maintenance_(environment_, record_loop.storage, identities_, files_,
                         options.membership.cluster_directory,
                         options.membership.node_ids.size() == 1),
      access_control_(identities_, audit_log_, database_administration_, administration_, settings_,
                      files_, share_maintenance_, &inspector_),
      sessions_(
          {environment_, lease_, files_, access_control_, options.sessions, &client_lease_marker_},
          {.generate_random_bytes = std::bind_front(&identity::Cryptography::GenerateRandomBytes,
                                                    &record_loop.cryptography),
           .is_frozen = [this] { return recovery_.IsRecovering(); },
           .redirect_resolver = &handover_,
           .send = dispatcher_.ConnectModule<proto::SessionsMessage>(PeerEnvelope::SESSIONS,
                                                                     &sessions_),
           .publish_connection =
               [this](const sessions::Attachment& attachment) {
                 const std::string& endpoint = attachment.server_address;
                 std::uint16_t port = 0;
                 std::from_chars(endpoint.data() + (endpoint.rfind(':') + 1),
                                 endpoint.data() + endpoint.size(), port);
                 addresses_.PublishConnection(sessions::GetHost(endpoint),
                                              {port, attachment.client_address});
               }}),
      inspector_(
          {environment_, record_loop.storage, records_, recovery_, addresses_, identities_, files_,
           sessions_},
          dispatcher_.ConnectModule<inspection::Message>(PeerEnvelope::INSPECTION, &inspector_),
          options.membership.cluster_directory, record_loop.diagnose_host,
          daemon_ != nullptr ? std::bind_front(&DaemonControl::RunAction, daemon_)
                             : inspection::NodeActionRunner()),
      handover_(CreateHandoverDependencies(), options.client_addresses) {
  databases_.SetReservedChangeHandler([this] {
    settings_.HandleReservedChange();
    sessions_.HandleIdentityChange();
    share_maintenance_.HandleShareChange();
    identities_.GetVolumes().HandleChange();
  });
  databases_.SetGuardCheck(std::bind_front(&files::FileService::IsVolumeGuardIntact, &files_));
  sessions_.GetBudget()->GetScheduler().SetLimitFinder([this](const identity::User& user) {
    const proto::UserLimit limit = identities_.GetUserLimit(user);
    return sessions::UserLimit{limit.bytes_per_second(), limit.requests_per_second(),
                               limit.concurrent_request_count()};
  });
  if (options.membership.needs_lease_confirmations) {
    lease_.RequireConfirmations([this](Callback completion) {
      control_loop_.environment.scheduler.Post([this, done = std::move(completion)]() mutable {
        membership_.ConfirmLease([this, done = std::move(done)]() mutable {
          environment_.scheduler.Post(std::move(done));
        });
      });
    });
  }
  tasks_.Spawn(JoinCluster());
  identities_.GetVolumes().HandleChange();
  if (options.bootstrap) tasks_.Spawn(ApplyBootstrap(*options.bootstrap));
}

Statistics Node::GetStatistics() {
  return {.session_count = sessions_.GetSessionCount(),
          .handle_count = files_.GetHandleCount(),
          .record_count = records_.GetStore().GetSize(),
          .address_count = addresses_.ListAddresses(environment_.self.id).size()};
}

void Node::AddNode(NodeId id, const Options& options) {
  control_loop_.environment.scheduler.Post([this, id] { membership_.AddNode(id); });
  for (const auto& [address, home] : options.addresses.home_nodes) {
    if (home == id) addresses_.AddAddress(address, home);
  }
  identities_.HandleAddedNode();
  handover_.AddNode(id, options.client_addresses.at(id));
  if (options.smb.port) administration_.SetSmbAddress(id, options.smb.fixed_addresses.at(id));
}

void Node::SetHealthy(bool is_healthy) {
  is_healthy_ = is_healthy;
  handover_.SetHealthy(is_healthy_ && degradation_cause_.empty());
}

void Node::SetDegradation(const std::string& cause) {
  degradation_cause_ = cause;
  recovery_.SetDegraded(!cause.empty());
  SetHealthy(is_healthy_);
  control_loop_.environment.scheduler.Post(
      [this, cause] { membership_.SetDegradationCause(cause); });
}

// The destinations of its sessions have taken over what this node has confirmed of its lease.
void Node::PrepareToStop(Callback completion) {
  const auto complete_stop = [](Node& node, Callback callback) -> Task<> {
    if (node.sessions_.GetSessionCount() == 0) co_await node.client_lease_marker_.Withdraw();
    callback();
  };
  handover_.PrepareToStop([this, complete_stop, callback = std::move(completion)]() mutable {
    tasks_.Spawn(complete_stop(*this, std::move(callback)));
  });
}

void Node::HandleView(const cluster_log::View& view) {
  dispatcher_.SetView(view);
  recovery_.HandleView(view);
  degradation_.HandleView(view);
  addresses_.HandleView(view);
  databases_.HandleView(view);
  files_.HandleView(view);
  audit_log_.HandleView(view);
  share_maintenance_.HandleView(view);
  inspector_.HandleView(view);
  sessions_.HandleView(view);
  handover_.HandleView(view);
  recovery_.ReportClaims();
  if (daemon_ != nullptr) daemon_->HandleView(view);
  dispatcher_.DeliverHeldMessages();
}

membership::Listener Node::CreateMembershipListener(ReliableTransport& transport) {
  membership::Listener listener;
  listener.handle_view = [this](const cluster_log::View& view) {
    environment_.scheduler.Post([this, view] { HandleView(view); });
  };
  listener.handle_lease = [this](Time expiry, WallTime wall_expiry) {
    control_loop_.extend_storage_lease(expiry);
    const Duration renewal_time =
        control_loop_.environment.scheduler.GetTime() - (expiry - membership::kLeaseDuration);
    environment_.scheduler.Post([this, expiry, wall_expiry, renewal_time] {
      degradation_.HandleRenewal(renewal_time);
      lease_.ExtendTo(expiry, wall_expiry);
      addresses_.HandleLeaseRenewal();
    });
  };
  listener.handle_postponement = [this](Time deadline) {
    environment_.scheduler.Post([this, deadline] { addresses_.RetainAddressesUntil(deadline); });
  };
  listener.handle_suspicion = [this](std::vector<Member> suspects) {
    environment_.scheduler.Post(
        [this, suspects = std::move(suspects)] { HandleSuspicion(suspects); });
  };
  listener.handle_isolation = [this](bool is_isolated) {
    environment_.scheduler.Post(
        [this, is_isolated] { files_.GetDirectoryLeases().SetIsolated(is_isolated); });
  };
  listener.handle_overload = [this, &transport](bool is_overloaded) {
    environment_.scheduler.Post([this, &transport, is_overloaded] {
      transport.SetOverloaded(is_overloaded);
      recovery_.SetOverloaded(is_overloaded);
    });
  };
  return listener;
}

recovery::Recovery::Handlers Node::CreateRecoveryHandlers() {
  Scheduler& control_scheduler = control_loop_.environment.scheduler;
  recovery::Recovery::Handlers handlers;
  handlers.evict_member = std::bind_front(&Node::RequestEviction, this);
  handlers.on_thawed = [this, &control_scheduler](Generation generation) {
    thawed_generation_ = generation;
    addresses_.HandleThaw();
    handover_.HandleThaw();
    sessions_.HandleThaw();
    control_scheduler.Post([=, this] { membership_.HandleRecoveryCompletion(generation); });
    if (handle_recovery_) environment_.scheduler.Post(handle_recovery_);
  };
  return handlers;
}

handover::HandoverService::Dependencies Node::CreateHandoverDependencies() {
  Scheduler& control_scheduler = control_loop_.environment.scheduler;
  handover::HandoverService::Dependencies dependencies{
      environment_, sessions_, addresses_, records_,
      dispatcher_.ConnectModule<handover::Message>(PeerEnvelope::HANDOVER, &handover_)};
  dependencies.request_new_view = [this, &control_scheduler](Generation generation, auto change) {
    control_scheduler.Post([=, this] { membership_.RequestNewView(generation, change); });
  };
  dependencies.set_move_progress = [this, &control_scheduler](membership::MoveProgress progress) {
    control_scheduler.Post([=, this] { membership_.SetMoveProgress(progress); });
  };
  dependencies.renew_lease = [this] { return RenewLease(); };
  return dependencies;
}

Task<bool> Node::RenewLease() {
  constexpr Duration kPollInterval = 1ms;
  const Time min_expiry = environment_.scheduler.GetTime() + membership::kLeaseDuration;
  control_loop_.environment.scheduler.Post([this] { membership_.RequestRenewal(); });
  while (!lease_.HasExpired() && lease_.GetExpiry() < min_expiry) {
    co_await SleepFor(environment_.scheduler, kPollInterval);
  }
  co_return !lease_.HasExpired();
}

Task<bool> Node::AdvanceGeneration() {
  constexpr Duration kPollInterval = 20ms;
  constexpr Duration kTimeout = 5s;
  const Time deadline = environment_.scheduler.GetTime() + kTimeout;
  const Generation generation = records_.GetBuckets().GetGeneration();
  while (thawed_generation_ <= generation && environment_.scheduler.GetTime() < deadline) {
    control_loop_.environment.scheduler.Post([=, this] { membership_.RequestNewView(generation); });
    co_await SleepFor(environment_.scheduler, kPollInterval);
  }
  co_return thawed_generation_ > generation;
}

// Membership starts at once, because its registration proves the previous incarnation's death.
Task<> Node::JoinCluster() {
  Scheduler& control_scheduler = control_loop_.environment.scheduler;
  control_scheduler.Post([this] {
    membership_.SetReadyToJoin(false);
    membership_.Start();
  });
  co_await databases_.WaitUntilLoaded();
  control_scheduler.Post([this] { membership_.SetReadyToJoin(true); });
}

Task<> Node::ApplyBootstrap(identity::Bootstrap bootstrap) {
  const auto applied = co_await identities_.ApplyBootstrap(std::move(bootstrap));
  if (!applied) RefuseToServe("cannot apply [bootstrap]: " + applied.error().message);
}

void Node::RequestEviction(Generation generation, NodeId member) {
  control_loop_.environment.scheduler.Post(
      [=, this] { membership_.RequestEviction(generation, member); });
}

void Node::RefuseToServe(const std::string& reason) {
  control_loop_.environment.scheduler.Post([this, reason] { membership_.ExitCleanly(reason); });
}

}  // namespace godwit::node
