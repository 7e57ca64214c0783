#include "membership/election.h"

#include <algorithm>
#include <array>

#include "cluster_log/cluster_log.h"
#include "cluster_log/stop_mode.h"
#include "membership/timing.h"

namespace godwit::membership {

using cluster_log::NodeMode;
using cluster_log::View;

namespace {

// A working fence agent has usually succeeded by then, so a join does not overlap the failover.
constexpr Duration kUnfencedAdmissionDelay = 1500ms;

// Staggers the members that replace the master.
constexpr Duration kDeclarationRankDelay = 100ms;
constexpr Duration kMaxDeclarationRankDelay = 1s;

// An append makes a few times as many storage calls as a read of the log.
constexpr int kMaxAppendToReadRatio = 8;

bool IsStop(const std::optional<ModeChange>& change) {
  return change && cluster_log::IsStopMode(change->mode, change->has_client_link == false);
}

}  // namespace

Election::Election(Environment environment, const LocalNode& node, const Options& options,
                   Storage& storage, Host& host, const FailureDetector& detector,
                   const DeathMonitor& deaths, const LeaseMonitor& leases, Fencer& fencer,
                   const Admission& admission, LogFollower& log_follower)
    : environment_(environment),
      node_(node),
      options_(options),
      storage_(storage),
      host_(host),
      detector_(detector),
      deaths_(deaths),
      leases_(leases),
      fencer_(fencer),
      admission_(admission),
      log_follower_(log_follower) {}

void Election::HandleSuspensionEnd() {
  suspension_end_time_ = node_.GetTime();
  log_follower_.RequestRead();
}

void Election::RequestNewView(std::optional<ModeChange> change) {
  round_.is_new_view_requested = true;
  // On a full volume, another change can wait for space, whereas a stop has a reserved file.
  if (!round_.mode_change || (IsStop(change) && !IsStop(round_.mode_change)))
    round_.mode_change = change;
}

void Election::ProposeIfDue() {
  if (node_.is_stopped || node_.is_record_loop_stuck) return;
  std::optional<View> view = node_.IsMember() ? PlanSuccessor() : PlanTakeover();
  if (CanAppend() && (view || MustRepeatState())) tasks_.Spawn(AppendState(std::move(view)));
}

bool Election::IsLogBlocked() const {
  return node_.is_log_blocked ||
         (append_start_time_ && node_.GetTime() >= *append_start_time_ + kLogCallTimeout);
}

bool Election::CanAppend() const {
  return !append_start_time_ && superseded_index_ != node_.cluster.index;
}

// While this node was suspended, another may have begun to evict it, and a pause or a stall can
// delay that append indefinitely. Any later state voids it, and a repeated one causes no recovery.
// The repeated state must have been read after the suspension. An append on an older one could lose
// to the very state on which that eviction is based, and so void nothing.
bool Election::MustRepeatState() const {
  return suspension_end_time_ && log_follower_.GetStateTime() >= *suspension_end_time_ &&
         node_.IsMember() && node_.HasLease();
}

// A non-member judges by the storage, not by the network: otherwise the losers of a partition
// would restart and evict the winners.
std::optional<View> Election::PlanTakeover() {
  if (!CanAppend()) return std::nullopt;
  if (node_.GetView().IsExcluded(node_.self.id)) {
    warning_.Log("cannot join: an administrator has banned or removed this node");
    return std::nullopt;
  }
  // Until it is ready, it could not commit for the nodes that it admits, and its replica can still
  // prove that this view is from before a rollback.
  if (!node_.is_ready_to_join) return std::nullopt;
  std::vector<NodeId> evicted_ids;
  for (const Member member : node_.GetView().members) {
    if (!deaths_.IsProvenDead(member) && !leases_.HasCounterStopped(member)) return std::nullopt;
    evicted_ids.push_back(member.id);
  }
  for (const Member member : node_.GetView().members) {
    LogEviction(member.id, deaths_.IsProvenDead(member)
                               ? "it is proven dead"
                               : "it is silent and has stopped renewing its lease");
  }
  View view = BuildView(evicted_ids, {{node_.self, node_.mounts}});
  const auto predecessor = std::ranges::find(view.evicted, node_.self.id, &Member::id);
  if (predecessor == view.evicted.end()) return view;
  // A view lists an ID only once, and only an eviction ends the predecessor's lease.
  if (view.evicted != node_.GetView().evicted) return BuildView(evicted_ids, {});
  if (node_.running_clock.GetElapsed() < 2 * kTakeoverTimeout) return std::nullopt;
  warning_.Log(
      fmt::format("cannot start: this node's previous process is not proven dead; once "
                  "it cannot write, create the file {}",
                  GetDeathFilePath(options_.cluster_directory, *predecessor)));
  return std::nullopt;
}

std::optional<View> Election::PlanSuccessor() {
  if (!node_.HasLease()) {
    round_.eviction_wait_start.reset();
    round_.replacement_wait_start.reset();
    WithdrawOutdatedEviction({});
    return std::nullopt;
  }
  const auto evicted_ids = SelectEvictions();
  if (!evicted_ids) return std::nullopt;
  if (!evicted_ids->empty()) return BuildView(*evicted_ids, {});
  if (!node_.IsMaster()) return PlanMasterReplacement();

  const View& current_view = node_.GetView();
  // It admits no node, because a joiner has accepted only the current version.
  if (CanRaiseVersion()) {
    View view = BuildView({}, {});
    view.cluster_version = round_.version;
    return view;
  }
  const Joiners joiners = SelectJoiners();
  if (current_view.AreEvictedNodesFenced()) {
    if (joiners.empty() && !round_.is_new_view_requested) return std::nullopt;
    return BuildView({}, joiners);
  }
  View view = BuildView({}, joiners);
  // Persistent commits resume, and public addresses move, in a view that states the end of those
  // leases.
  const bool has_lease_ended = current_view.CanEvictedNodeAnswer() && !view.CanEvictedNodeAnswer();
  if (view.evicted == current_view.evicted && !has_lease_ended && joiners.empty() &&
      !round_.mode_change)
    return std::nullopt;
  return view;
}

std::optional<View> Election::PlanMasterReplacement() {
  const View& view = node_.GetView();
  const Member master = *std::ranges::find(view.members, view.recovery_master, &Member::id);
  const proto::Heartbeat& heartbeat = detector_.GetPeers().at(master).message.heartbeat();
  const bool is_master_blocked =
      heartbeat.is_log_blocked() && heartbeat.has_lease() && !node_.is_log_blocked;
  const bool is_declaration_due = std::ranges::any_of(
      view.evicted, [this](Member member) { return fencer_.CanDeclareDead(member); });
  if (!is_master_blocked && !is_declaration_due) {
    round_.replacement_wait_start.reset();
    return std::nullopt;
  }
  const Duration now = node_.running_clock.GetElapsed();
  if (!round_.replacement_wait_start) round_.replacement_wait_start = now;
  const auto rank = std::ranges::find(view.members, node_.self) - view.members.begin();
  const Duration rank_delay = std::min(rank * kDeclarationRankDelay, kMaxDeclarationRankDelay);
  const Duration overdue_time = now - *round_.replacement_wait_start - kMasterTimeout - rank_delay;
  if (overdue_time < Duration{}) return std::nullopt;
  // If the storage is slow for all nodes, a replacement would void an append that is about to end.
  const Duration max_state_age =
      std::max(overdue_time / kMaxAppendToReadRatio, 2 * kRenewalInterval);
  if (!is_declaration_due && log_follower_.GetStateTime() < node_.GetTime() - max_state_age)
    return std::nullopt;
  return BuildView({}, {});
}

bool Election::CanRaiseVersion() const {
  const View& view = node_.GetView();
  return round_.version > view.cluster_version && round_.version <= options_.versions.max &&
         view.AreEvictedNodesFenced() &&
         std::ranges::all_of(detector_.GetPeers(), [this](const auto& peer) {
           return peer.second.message.heartbeat().max_cluster_version() >=
                  ToInteger(round_.version);
         });
}

Joiners Election::SelectJoiners() const {
  const bool is_due = node_.GetView().AreEvictedNodesFenced()
                          ? round_.is_recovered
                          : node_.GetView().have_evicted_leases_ended &&
                                node_.GetTime() >= round_.start_time + kUnfencedAdmissionDelay;
  // If a stop's view admitted a node, repeated restarts would exhaust the failover reserve.
  if (!is_due || IsStop(round_.mode_change)) return {};
  return admission_.SelectJoiners([this](NodeId id) {
    return std::ranges::count(node_.GetView().evicted, id, &Member::id) > 0 ||
           fencer_.GetAgentTargets().contains(id) || detector_.MayPeerRunAgent(id);
  });
}

std::vector<MemberHealth> Election::ListMemberHealth() const {
  std::vector<MemberHealth> members;
  for (const Member member : node_.GetView().members) {
    MemberHealth& health = members.emplace_back(detector_.GetHealth(member));
    health.is_dead = deaths_.IsProvenDead(member);
    health.has_failed |= round_.failed_ids.contains(member.id) ||
                         node_.GetView().IsExcluded(member.id) || fencer_.IsFenced(member);
    health.is_renewing |= leases_.IsCounterAdvancing(member);
  }
  return members;
}

std::optional<std::vector<NodeId>> Election::SelectEvictions() {
  const std::vector<MemberHealth> members = ListMemberHealth();
  EvictionPlan plan = PlanEvictions(members, node_.self.id, node_.GetView().recovery_master,
                                    [this] { return host_.IsLinkUp(); });
  WithdrawOutdatedEviction(plan.evicted_ids);
  const bool is_confirmed = ConfirmReports(members, plan.evicted_ids);
  if (plan.evicted_ids.empty()) {
    round_.eviction_wait_start.reset();
    return plan.evicted_ids;
  }
  const Duration now = node_.running_clock.GetElapsed();
  if (!round_.eviction_wait_start || round_.is_eviction_master_task != plan.is_master_task) {
    round_.eviction_wait_start = now;
    round_.is_eviction_master_task = plan.is_master_task;
  }
  if (!is_confirmed) return std::nullopt;
  const Duration wait_time = now - *round_.eviction_wait_start;
  if (plan.fence_delay && wait_time >= *plan.fence_delay && IsBlockedByStorage()) {
    for (std::size_t index = 0; index < members.size(); ++index) {
      const MemberHealth& health = members[index];
      if (std::ranges::binary_search(plan.evicted_ids, health.id) && !health.is_renewing &&
          !health.is_dead) {
        fencer_.FenceBeforeEviction(node_.GetView().members[index]);
      }
    }
  }
  if (wait_time < plan.delay || !CanAppend()) return std::nullopt;
  for (const NodeId id : plan.evicted_ids) LogEviction(id, DescribeFailure(members, id));
  proposed_eviction_ids_ = plan.evicted_ids;
  return plan.evicted_ids;
}

// A stall of this node's storage can delay its append until long after the member has recovered.
void Election::WithdrawOutdatedEviction(const std::vector<NodeId>& evicted_ids) {
  if (!std::ranges::includes(evicted_ids, proposed_eviction_ids_)) is_proposal_withdrawn_ = true;
}

// CephFS blocks the files that a silent host has used, the log included, until that host is fenced.
// A renewal since then excludes the other causes: an outage of the storage, or that this node is
// the one that is cut off or fenced.
bool Election::IsBlockedByStorage() const {
  return std::ranges::any_of(
      std::array{append_start_time_, leases_.GetReadStartTime()}, [this](std::optional<Time> time) {
        return time && node_.GetTime() - *time >= kBlockedCallThreshold &&
               node_.HasRenewedSince(std::max(*time, node_.GetTime() - kSilenceTimeout));
      });
}

std::string Election::DescribeFailure(const std::vector<MemberHealth>& members, NodeId id) const {
  const MemberHealth& failed = *std::ranges::find(members, id, &MemberHealth::id);
  if (failed.is_dead) return "it is proven dead";
  if (node_.GetView().IsExcluded(id)) return "an administrator has banned or removed it";
  if (round_.failed_ids.contains(id)) return "it makes no progress in a recovery or a commit";
  if (fencer_.IsFenced(*std::ranges::find(node_.GetView().members, id, &Member::id))) {
    return "it is fenced";
  }
  if (failed.has_failed) return "it cannot renew its lease on the storage";
  std::vector<NodeId> reporter_ids;
  for (const MemberHealth& member : members) {
    if (std::ranges::count(member.silent_ids, id) > 0) reporter_ids.push_back(member.id);
  }
  std::string description = fmt::format("nodes [{}] do not hear it", fmt::join(reporter_ids, ","));
  if (!failed.has_report) return description;
  return fmt::format("{}, and it does not hear nodes [{}]", description,
                     fmt::join(failed.silent_ids, ","));
}

void Election::LogEviction(NodeId id, std::string_view reason) const {
  environment_.logger.warn("proposing to evict node {}: {}", id, reason);
}

// A member that this node hears is evicted only for a link that stays failed through new reports.
// Older ones may be about a node that has resumed since, and would get their sender evicted.
bool Election::ConfirmReports(const std::vector<MemberHealth>& members,
                              const std::vector<NodeId>& evicted_ids) {
  std::set<NodeId> heard_ids;
  for (const MemberHealth& member : members) {
    if (member.has_report && !member.is_dead && !member.has_failed &&
        std::ranges::binary_search(evicted_ids, member.id)) {
      heard_ids.insert(member.id);
    }
  }
  if (heard_ids.empty()) {
    round_.report_wait.reset();
    return true;
  }
  const Duration now = node_.running_clock.GetElapsed();
  if (!round_.report_wait) round_.report_wait.emplace();
  for (const NodeId id : heard_ids) {
    if (round_.report_wait->ids.insert(id).second) round_.report_wait->start = now;
  }
  const Duration interval = GetHeartbeatInterval(members.size());
  if (now - round_.report_wait->start < 2 * interval) return false;
  // Either end counts as heard for kSilenceTimeout, although it may be dead or paused.
  const auto is_link_end = [&](NodeId id) {
    if (std::ranges::binary_search(evicted_ids, id)) return heard_ids.contains(id);
    return std::ranges::any_of(members, [&](const MemberHealth& member) {
      return heard_ids.contains(member.id) && std::ranges::count(member.silent_ids, id) > 0;
    });
  };
  const Duration min_heard_time = round_.report_wait->start + interval + kHeartbeatTolerance;
  return std::ranges::none_of(detector_.GetPeers(), [&](const auto& entry) {
    return entry.second.heard_at < min_heard_time && is_link_end(entry.first.id);
  });
}

View Election::BuildView(const std::vector<NodeId>& evicted_ids, const Joiners& joiners) const {
  View view{.recovery_master = node_.self.id,
            .evicted = node_.GetView().evicted,
            .modes = node_.GetView().modes,
            .unlinked_ids = node_.GetView().unlinked_ids,
            .mounts = node_.GetView().mounts};
  // Only a takeover can find an earlier version than this program implements. That upgrade has no
  // way back, and only the latest version keeps the earlier release from taking the cluster over.
  view.cluster_version = node_.GetView().cluster_version;
  if (view.cluster_version < options_.versions.min) view.cluster_version = options_.versions.max;
  for (const auto& [member, mounts] : joiners) {
    view.members.push_back(member);
    if (!mounts.empty()) view.mounts[member] = mounts;
  }
  for (const Member member : node_.GetView().members) {
    const bool is_evicted = std::ranges::binary_search(evicted_ids, member.id);
    (is_evicted ? view.evicted : view.members).push_back(member);
  }
  std::erase_if(view.evicted, [&](Member member) {
    if (!fencer_.CanDeclareDead(member)) return false;
    view.mounts.erase(member);
    return true;
  });
  view.have_evicted_leases_ended =
      !view.evicted.empty() && std::ranges::all_of(view.evicted, [this](Member member) {
        return leases_.HasLeaseEnded(member);
      });
  std::ranges::sort(view.members);
  std::ranges::sort(view.evicted);
  if (const auto& change = round_.mode_change) {
    view.modes[change->id] = change->mode;
    if (change->has_client_link == true) view.unlinked_ids.erase(change->id);
    if (change->has_client_link == false) view.unlinked_ids.insert(change->id);
  }
  std::erase_if(view.unlinked_ids, [&](NodeId id) { return !view.HasNode(id); });
  for (const Member member : node_.GetView().members) {
    const NodeMode mode = view.GetMode(member.id);
    if (!view.HasMember(member) && (mode == NodeMode::kStopping || mode == NodeMode::kUnhealthy)) {
      view.modes.erase(member.id);
    }
  }
  std::erase_if(view.modes, [](const auto& entry) { return entry.second == NodeMode::kEnabled; });
  return view;
}

Task<> Election::AppendState(std::optional<View> view) {
  append_start_time_ = node_.GetTime();
  is_proposal_withdrawn_ = false;
  const std::optional<Time> suspension_end_time =
      MustRepeatState() ? suspension_end_time_ : std::nullopt;
  environment_.counters.Increment("membership.proposal");
  const cluster_log::ClusterState base = node_.cluster;
  const auto appended = co_await storage_.Run([&](FileSystem& file_system) {
    cluster_log::ClusterLog log(file_system, options_.cluster_directory);
    return view ? log.AppendView(base, std::move(*view), is_proposal_withdrawn_)
                : log.AppendAddresses(base, base.addresses);
  });
  proposed_eviction_ids_.clear();
  log_follower_.RequestRead();
  if (appended || appended.error().code == cluster_log::LogErrorCode::kConflict) {
    environment_.counters.Increment(appended ? "membership.proposal_won"
                                             : "membership.proposal_lost");
    superseded_index_ = base.index;
    if (suspension_end_time_ == suspension_end_time) suspension_end_time_.reset();
  } else if (appended.error().code == cluster_log::LogErrorCode::kWithdrawn) {
    environment_.counters.Increment("membership.proposal_withdrawn");
  } else {
    warning_.Log("cannot append a view: " + appended.error().message);
    co_await SleepFor(environment_.scheduler, kRenewalInterval);
  }
  append_start_time_.reset();
}

}  // namespace godwit::membership
