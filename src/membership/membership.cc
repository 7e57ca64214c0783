#include "membership/membership.h"

#include <algorithm>
#include <functional>

#include "cluster_log/cluster_log.h"
#include "cluster_log/encoding.h"
#include "membership/lease_file.h"
#include "membership/message_encoding.h"
#include "membership/status_report.h"
#include "membership/timing.h"

namespace godwit::membership {
namespace {

using cluster_log::ClusterState;
using cluster_log::LogErrorCode;
using cluster_log::View;

constexpr Duration kCleanExitTimeout = 1s;
constexpr Duration kRefusalTimeout = 2s;  // The kill timer would leave the reason unlogged.
constexpr std::size_t kMaxAnnouncementCount = 16;

std::string FormatNodeIds(const std::vector<Member>& members) {
  std::vector<unsigned> ids;
  ids.reserve(members.size());
  for (const Member member : members) ids.push_back(ToInteger(member.id));
  return fmt::format("[{}]", fmt::join(ids, ","));
}

Task<> CompleteWith(Task<Result<void, std::string>> task,
                    Function<void(Result<void, std::string>)> completion) {
  completion(co_await task);
}

}  // namespace

Membership::Membership(Environment environment, Options options, Storage& storage,
                       DatagramTransport& transport, Host& host, Scheduler& record_scheduler,
                       Listener listener)
    : environment_(environment),
      node_{environment.self, host.GetIdentity(), environment.scheduler},
      options_(std::move(options)),
      storage_(storage),
      incarnations_(storage, options_.cluster_directory),
      transport_(transport),
      host_(host),
      record_loop_(environment_, node_, host_, record_scheduler),
      listener_(std::move(listener)),
      detector_(node_, options_),
      silence_monitor_(environment_, node_, transport_, detector_,
                       std::move(listener_.handle_suspicion),
                       std::move(listener_.handle_isolation)),
      leases_(environment_, node_, options_, storage_, incarnations_, detector_),
      deaths_(environment_, node_, incarnations_, host_, detector_, leases_,
              [this] { election_.ProposeIfDue(); }),
      log_follower_(
          environment_, node_, options_, storage_,
          [this](ClusterState state) { HandleState(std::move(state)); },
          [this](std::string_view reason) { RestartProcess(reason); }),
      fencer_(environment_, node_, options_, incarnations_, host_, detector_, deaths_, leases_,
              log_follower_, [this] { election_.ProposeIfDue(); }),
      admission_(environment_, node_, options_, incarnations_, transport_),
      joiner_(environment_, node_, options_, incarnations_, transport_, detector_,
              [this](const std::string& reason) { RefuseToServe(reason); }),
      mounts_(node_, options_, incarnations_),
      lease_renewer_(environment_, node_, storage_, host_, detector_, log_follower_,
                     {.announce_counter = [this] { BroadcastHeartbeat(); },
                      .handle_lease = std::bind_front(&Membership::HandleLease, this),
                      .handle_loss = [this](std::string_view reason) { RestartProcess(reason); }}),
      election_(environment_, node_, options_, storage_, host_, detector_, deaths_, leases_,
                fencer_, admission_, log_follower_),
      tick_timer_(environment.scheduler),
      restart_timer_(environment.scheduler) {
  transport.SetReceiver(
      [this](Member sender, std::string_view payload) { HandleMessage(sender, payload); });
}

void Membership::Start() {
  if (options_.fencing_method != FencingMethod::kCephFs) return HandleMountNames({});
  host_.IdentifyMounts(std::bind_front(&Membership::HandleMountNames, this));
}

void Membership::AddNode(NodeId id) {
  std::vector<NodeId>& ids = options_.node_ids;
  ids.insert(std::ranges::upper_bound(ids, id), id);
}

void Membership::HandleConnectionLoss(NodeId peer) {
  deaths_.ExpectDeath(peer);
  admission_.RemovePendingJoin(peer);
}

void Membership::HandleRecoveryCompletion(Generation generation) {
  if (!IsCurrent(generation)) return;
  admission_.HandleRecoveryCompletion();
  election_.HandleRecoveryCompletion();
  election_.ProposeIfDue();
}

void Membership::RequestEviction(Generation generation, NodeId member) {
  if (!IsCurrent(generation)) return;
  // The leases decide about such a stall, and the caller repeats its request.
  if (detector_.IsViewDelayedByStorage()) return;
  // A healthy member stalls too while it waits for the messages of one that loses packets.
  member = detector_.FindLossyMember().value_or(member);
  if (member == node_.self.id)
    return RestartProcess("it makes no progress in a recovery or a commit");
  election_.RequestEviction(member);
  election_.ProposeIfDue();
}

void Membership::RequestNewView(Generation generation, std::optional<ModeChange> change) {
  if (!IsCurrent(generation)) return;
  if (node_.IsMaster()) {
    election_.RequestNewView(change);
    return election_.ProposeIfDue();
  }
  proto::MembershipMessage message;
  proto::ViewRequest& request = *message.mutable_view_request();
  if (change) {
    request.set_node_id(ToInteger(change->id));
    request.set_mode(ToInteger(change->mode));
    if (change->has_client_link) request.set_has_client_link(*change->has_client_link);
  }
  transport_.Send(node_.GetView().recovery_master, EncodeMessage(node_, std::move(message)));
}

void Membership::RequestVersion(Generation generation, cluster_log::ClusterVersion version) {
  if (!IsCurrent(generation)) return;
  if (node_.IsMaster()) {
    election_.RequestVersion(version);
    return election_.ProposeIfDue();
  }
  proto::MembershipMessage message;
  message.mutable_view_request()->set_cluster_version(ToInteger(version));
  transport_.Send(node_.GetView().recovery_master, EncodeMessage(node_, std::move(message)));
}

void Membership::ConfirmDeath(NodeId id, Function<void(Result<void, std::string>)> completion) {
  tasks_.Spawn(CompleteWith(fencer_.ConfirmDeath(id), std::move(completion)));
}

void Membership::TestFenceAgent(NodeId id, Function<void(Result<void, std::string>)> completion) {
  tasks_.Spawn(CompleteWith(fencer_.TestAgent(id), std::move(completion)));
}

void Membership::PublishOwnDeath(Callback completion) {
  node_.is_stopped = true;
  if (!registration_) return completion();
  tasks_.Spawn([](Membership& membership, Callback complete) -> Task<> {
    co_await membership.StoreOwnDeath();
    complete();
  }(*this, std::move(completion)));
}

// A rollback can be found before the registration has republished the deaths.
void Membership::ExitCleanly(const std::string& reason) {
  if (std::exchange(node_.is_stopped, true)) return host_.ExitProcess(reason);
  restart_timer_.Start(kRefusalTimeout, [this, reason] { host_.ExitProcess(reason); });
  host_.StopServing([this, reason] {
    tasks_.Spawn([](Membership& membership, std::string exit_reason) -> Task<> {
      if (membership.registration_) co_await membership.StoreOwnDeath();
      co_await membership.death_history_.RepublishDeaths();
      membership.host_.ExitProcess(exit_reason);
    }(*this, reason));
  });
}

Task<> Membership::StoreOwnDeath() {
  const auto published = co_await incarnations_.RunJob(
      [this](const Directory& directory) { return PublishDeath(directory, node_.self); });
  if (!published) co_return environment_.logger.warn("{}", published.error().message);
  co_await death_history_.RecordOwnDeath();
}

void Membership::AdmitMount(std::uint64_t device, MountInfo mount,
                            Function<void(Result<void, std::string>)> completion) {
  tasks_.Spawn(CompleteWith(mounts_.AdmitMount(device, std::move(mount)), std::move(completion)));
}

ClusterStatus Membership::GetStatus() const {
  return BuildClusterStatus(node_, options_, detector_, silence_monitor_.GetSuspects(), admission_,
                            BuildHeartbeat().heartbeat());
}

void Membership::HandleMountNames(Result<MountNames, std::string> mounts) {
  if (!mounts) return RefuseToServe("cannot identify this node's mounts: " + mounts.error());
  node_.mounts = std::move(*mounts);
  tasks_.Spawn(RegisterAndJoin());
}

Task<> Membership::RegisterAndJoin() {
  ClusterState state;
  LogResult<std::set<std::uint64_t>> fenced_devices;
  const auto register_incarnation = [&](const Directory& directory) -> LogResult<Registration> {
    auto latest =
        cluster_log::ClusterLog(directory.GetFileSystem(), options_.cluster_directory).ReadState();
    if (!latest) return Fail(latest.error());
    state = std::move(*latest);
    if (!fenced_devices || fenced_devices->empty()) {
      fenced_devices = mounts_.OpenFencedMounts(directory.GetFileSystem());
    }
    if (!fenced_devices) return Fail(fenced_devices.error());
    return RegisterIncarnation(directory, node_.self, node_.identity, options_.fencing_method);
  };
  LogResult<Registration> registration;
  while (!(registration = co_await incarnations_.RunJob(register_incarnation))) {
    const auto& [code, message, system_error] = registration.error();
    if (code == LogErrorCode::kMissing || code == LogErrorCode::kDamaged ||
        IsMountLost(system_error)) {
      co_return RefuseToServe(message);
    }
    warning_.Log(message);
    co_await SleepFor(environment_.scheduler, kRenewalInterval);
  }
  registration_ = std::move(*registration);
  tasks_.Spawn(death_history_.RepublishDeaths());
  mounts_.Start(*registration_, std::move(*fenced_devices));
  HandleState(std::move(state));
  if (node_.is_stopped) co_return;
  leases_.Start();
  deaths_.Start(*registration_);
  log_follower_.Start();
  lease_renewer_.Start(*registration_);
  silence_monitor_.Start();
  HandleTick();
}

Task<> Membership::RemovePredecessorFiles() {
  const auto removed = co_await incarnations_.RunJob(
      [this](const Directory& directory) { return RemovePredecessors(directory, *registration_); });
  if (!removed) warning_.Log(removed.error().message);
}

bool Membership::IsCurrent(Generation generation) const {
  return node_.IsMember() && generation == node_.GetView().generation;
}

void Membership::HandleTick() {
  if (node_.is_stopped) return;
  tick_timer_.Start(kTickInterval, [this] { HandleTick(); });
  node_.running_clock.HandleTick();
  detector_.HandleTick();
  admission_.HandleTick();
  record_loop_.HandleTick();
  UpdateOverload();
  node_.is_record_loop_stuck = record_loop_.IsStuck();
  if (node_.is_record_loop_stuck) {
    return warning_.Log("the record loop is stuck: heartbeats and renewals have stopped");
  }
  if (node_.IsMember()) {
    if (node_.GetTime() >= next_heartbeat_time_) BroadcastHeartbeat();
    const std::optional<Time> deadline = lease_renewer_.PostponeKillTimer();
    if (deadline && !node_.running_clock.HasResumedRecently()) {
      listener_.handle_postponement(*deadline);
    }
  } else {
    lease_renewer_.ArmJoinerKillTimer();
    joiner_.RequestAdmission(node_.is_ready_to_join && !node_.GetView().IsExcluded(node_.self.id));
  }
  fencer_.HandleTick();
  election_.ProposeIfDue();
}

void Membership::UpdateOverload() {
  node_.is_record_loop_overloaded = record_loop_.IsOverloaded();
  const bool is_overloaded = node_.is_record_loop_overloaded || detector_.IsAnyPeerOverloaded();
  if (std::exchange(is_any_member_overloaded_, is_overloaded) == is_overloaded) return;
  if (is_overloaded) environment_.counters.Increment("membership.overload");
  environment_.logger.info("{} member's record loop is overloaded", is_overloaded ? "a" : "no");
  listener_.handle_overload(is_overloaded);
}

void Membership::HandleState(ClusterState state) {
  if (node_.is_stopped || state.index < node_.cluster.index) return;
  if (const auto version = state.view.cluster_version; version > options_.versions.max) {
    return RefuseToServe(
        fmt::format("the cluster has cluster_version={}, but this program implements at most {}; "
                    "expected a later release",
                    ToInteger(version), ToInteger(options_.versions.max)));
  }
  const ClusterState previous_state = std::exchange(node_.cluster, std::move(state));
  const View& previous_view = previous_state.view;
  const View& view = node_.GetView();
  leases_.RestartTakeoverTimeout();
  if (view.generation == previous_view.generation) return;
  detector_.HandleView();
  leases_.HandleView();
  deaths_.HandleView();
  fencer_.HandleView();
  admission_.HandleView(previous_view);
  election_.HandleView();

  const bool was_member = previous_view.HasMember(node_.self);
  if (!node_.IsMember()) {
    if (was_member) RestartProcess(fmt::format("generation {} evicted it", view.generation));
    // Reloads and restarts reach only members, so its certificates and secret can be outdated.
    if (previous_view.IsExcluded(node_.self.id) && !view.IsExcluded(node_.self.id))
      RestartProcess("an administrator has enabled it, so it reads its files again");
    return;
  }
  environment_.logger.info("view: generation={} recovery_master={} members={} evicted={}",
                           view.generation, view.recovery_master, FormatNodeIds(view.members),
                           FormatNodeIds(view.evicted));
  environment_.counters.Increment("membership.view");
  if (node_.IsMaster()) AnnounceView(previous_state);
  listener_.handle_view(view);
  silence_monitor_.HandleView();
  if (!was_member) {
    lease_renewer_.RequestRenewal();
    tasks_.Spawn(RemovePredecessorFiles());
    tasks_.Spawn(death_history_.RecordAdmission(registration_->predecessors));
  }
  if (node_.IsMaster()) {
    // A heartbeat with a new generation makes its recipient read the log.
    BroadcastHeartbeat();
    for (const Member member : view.evicted) SendEvictionNotice(member);
  }
  // A clean exit proves its death, so no fence agent has to run.
  if (view.IsExcluded(node_.self.id)) RestartProcess("an administrator banned or removed it");
}

void Membership::AnnounceView(const ClusterState& previous_state) {
  // Each member must read a planned view, so that no session moves to one that has lost the
  // storage.
  const View& previous_view = previous_state.view;
  if (previous_view.AreEvictedNodesFenced() && previous_view.members == node_.GetView().members)
    return;
  proto::MembershipMessage message;
  message.mutable_view_announcement()->set_entry(cluster_log::EncodeState(
      {previous_state.index, previous_state.view.generation}, node_.cluster));
  announcements_[previous_view.generation] = EncodeMessage(node_, message);
  if (announcements_.size() > kMaxAnnouncementCount) announcements_.erase(announcements_.begin());
  BroadcastMessage(std::move(message));
}

// A node that is joining, or has missed a view, reads the log instead.
void Membership::HandleViewAnnouncement(const proto::MembershipMessage& message) {
  auto linked = cluster_log::DecodeEntry(message.generation(), message.view_announcement().entry());
  if (!linked || !IsCurrent(linked->previous_state.generation)) return;
  environment_.counters.Increment("membership.view_from_announcement");
  HandleState(std::get<ClusterState>(std::move(linked->entry.content)));
}

void Membership::HandleLease(Time expiry, WallTime wall_expiry) {
  const bool had_lease = node_.HasLease();
  if (!had_lease && node_.lease_expiry != Time::min()) election_.HandleSuspensionEnd();
  node_.lease_expiry = expiry;
  listener_.handle_lease(expiry, wall_expiry);
  if (!had_lease) BroadcastHeartbeat();
  election_.ProposeIfDue();
}

void Membership::HandleMessage(Member sender, std::string_view payload) {
  if (!registration_ || node_.is_stopped) return;
  proto::MembershipMessage message;
  if (!message.ParseFromArray(payload.data(), static_cast<int>(payload.size()))) {
    return warning_.Log(fmt::format("node {} sent a malformed message", sender.id));
  }
  if (message.cluster_id() != node_.cluster.cluster_id) {
    return warning_.Log(fmt::format("node {} has cluster_id={:016x}, but {} has cluster_id={:016x}",
                                    sender.id, message.cluster_id(), options_.cluster_directory,
                                    node_.cluster.cluster_id));
  }
  if (message.has_view_announcement()) HandleViewAnnouncement(message);
  if (Generation{message.generation()} > node_.GetView().generation) {
    log_follower_.RequestRead();
  }
  switch (message.content_case()) {
    case proto::MembershipMessage::kHeartbeat:
      return HandleHeartbeat(sender, message);
    case proto::MembershipMessage::kEvictionNotice:
      if (Incarnation{message.eviction_notice().incarnation()} != node_.self.incarnation) return;
      return RestartProcess(fmt::format("node {} reports its eviction", sender.id));
    case proto::MembershipMessage::kJoinRequest:
      if (!node_.IsMember()) return;
      // An agent can end the sender, whose request must then not outlast that agent.
      if (fencer_.GetAgentTargets().contains(sender.id) || detector_.MayPeerRunAgent(sender.id)) {
        admission_.RemovePendingJoin(sender.id);
      } else {
        admission_.HandleRequest(sender, message);
      }
      return SendHeartbeat(sender.id);
    case proto::MembershipMessage::kJoinChallenge:
      return joiner_.HandleChallenge(sender, message.join_challenge());
    case proto::MembershipMessage::kViewRequest:
      return HandleViewRequest(Generation{message.generation()}, message.view_request());
    case proto::MembershipMessage::kProbe:
      return silence_monitor_.HandleProbe(sender, message.probe());
    case proto::MembershipMessage::kEcho:
      return silence_monitor_.HandleEcho(sender, message.echo());
    case proto::MembershipMessage::kViewAnnouncement:
    case proto::MembershipMessage::CONTENT_NOT_SET:
      return;
  }
}

void Membership::HandleHeartbeat(Member sender, const proto::MembershipMessage& message) {
  if (detector_.HandleHeartbeat(sender, message)) {
    // A member whose storage is blocked cannot read a view whose announcement it has missed, and
    // would stall the recovery for as long as an outage postpones its eviction.
    const auto announcement = announcements_.find(Generation{message.generation()});
    if (announcement != announcements_.end()) transport_.Send(sender.id, announcement->second);
    leases_.HandleAnnouncement(sender, message.heartbeat().lease_counter());
    return fencer_.HandleHeartbeat(message.heartbeat());
  }
  if (!node_.IsMember()) return;
  // Only members send heartbeats, so the sender was evicted, or admitted in a view not yet read.
  if (Generation{message.generation()} < node_.GetView().generation) {
    SendEvictionNotice(sender);
  } else {
    SendHeartbeat(sender.id);
  }
}

void Membership::HandleViewRequest(Generation generation, const proto::ViewRequest& request) {
  if (request.cluster_version() != 0)
    return RequestVersion(generation, cluster_log::ClusterVersion{request.cluster_version()});
  if (!request.has_node_id()) return RequestNewView(generation);
  ModeChange change{static_cast<NodeId>(request.node_id()),
                    static_cast<cluster_log::NodeMode>(request.mode())};
  if (request.has_has_client_link()) change.has_client_link = request.has_client_link();
  RequestNewView(generation, change);
}

proto::MembershipMessage Membership::BuildHeartbeat() const {
  proto::MembershipMessage message;
  proto::Heartbeat& heartbeat = *message.mutable_heartbeat();
  heartbeat.set_is_overloaded(record_loop_.IsOverloaded());
  heartbeat.set_max_cluster_version(ToInteger(options_.versions.max));
  heartbeat.set_has_lease(node_.HasLease());
  heartbeat.set_is_log_blocked(election_.IsLogBlocked());
  heartbeat.set_lease_counter(lease_renewer_.GetCounter());
  heartbeat.set_has_pending_moves(move_progress_.idle_generation != node_.GetView().generation);
  heartbeat.set_is_vacant(move_progress_.is_vacant);
  heartbeat.set_disconnection_count(move_progress_.disconnection_count);
  heartbeat.set_degradation_cause(node_.degradation_cause);
  heartbeat.set_sequence_number(heartbeat_sequence_number_);
  heartbeat.set_silence_ms((node_.GetTime() - silence_start_time_) / 1ms);
  detector_.AddReport(heartbeat);
  fencer_.ReportResults(heartbeat);
  return message;
}

void Membership::BroadcastHeartbeat() {
  if (!node_.IsMember()) return;
  // The next renewal sends the next one. A tick does if the storage delays that renewal.
  next_heartbeat_time_ =
      node_.GetTime() + kTickInterval / 2 + GetHeartbeatInterval(node_.GetView().members.size());
  ++heartbeat_sequence_number_;
  // After a pause, a tick and a renewal each send one, and either can arrive first.
  if (node_.GetTime() > broadcast_time_ + kTickInterval) silence_start_time_ = broadcast_time_;
  BroadcastMessage(BuildHeartbeat());
  broadcast_time_ = node_.GetTime();
}

void Membership::BroadcastMessage(proto::MembershipMessage message) {
  const std::string payload = EncodeMessage(node_, std::move(message));
  for (const auto& [member, peer] : detector_.GetPeers()) {
    transport_.Send(member.id, payload);
  }
}

void Membership::SendHeartbeat(NodeId recipient) {
  if (node_.is_record_loop_stuck) return;
  transport_.Send(recipient, EncodeMessage(node_, BuildHeartbeat()));
}

void Membership::SendEvictionNotice(Member recipient) {
  proto::MembershipMessage message;
  message.mutable_eviction_notice()->set_incarnation(ToInteger(recipient.incarnation));
  transport_.Send(recipient.id, EncodeMessage(node_, std::move(message)));
}

void Membership::RestartProcess(std::string_view reason) {
  if (std::exchange(node_.is_stopped, true)) return;
  environment_.logger.warn("this node restarts as a new incarnation: {}", reason);
  environment_.counters.Increment("membership.restart");
  // The peers on this host find its lock free. So does its successor, which tells the others.
  if (mounts_.AreAllWritesCompleteAtExit()) return host_.RestartProcess();
  // After a clean exit, the peers need not fence this node.
  restart_timer_.Start(kCleanExitTimeout, [this] { host_.RestartProcess(); });
  host_.StopServing([this] { PublishOwnDeath([this] { host_.RestartProcess(); }); });
}

void Membership::RefuseToServe(const std::string& reason) {
  if (!std::exchange(node_.is_stopped, true)) host_.ExitProcess(reason);
}

}  // namespace godwit::membership
