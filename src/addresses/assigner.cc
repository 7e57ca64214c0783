#include "addresses/assigner.h"

#include <algorithm>

#include "cluster_log/stop_mode.h"

namespace godwit::addresses {
namespace {

using cluster_log::ClusterLog;

constexpr Duration kAssignmentPollInterval = 500ms;
// The nodes report at different times, so while many clients log on, they only seem to differ.
constexpr Duration kStabilizationDelay = 2s;
constexpr std::int64_t kStableFractionDivisor = 10;
constexpr Duration kExactBalancingDuration = 2s;  // The requester repeats its request.

// Without this wait the first node would take every address, and clients would pin them there.
constexpr Duration kColdStartDelay = 3s;

proto::AddressesMessage EncodeAssignment(const cluster_log::ClusterState& state) {
  proto::AddressesMessage message;
  message.mutable_assignment()->set_state_index(state.index);
  for (const auto& [address, holder] : state.addresses) {
    proto::AddressAssignment::Holder& entry = *message.mutable_assignment()->add_holders();
    entry.set_address(address);
    entry.set_node_id(ToInteger(holder.id));
    entry.set_incarnation(ToInteger(holder.incarnation));
  }
  return message;
}

// An append whose sync failed is visible. If a power loss of the storage removed it after holders
// had acted on it, its addresses would be assigned again without a release.
cluster_log::LogResult<cluster_log::ClusterState> ReadDurableState(ClusterLog log) {
  auto state = log.ReadState();
  if (!state) return state;
  // Membership has synced each view that it reports, and a failover should not wait for it again.
  if (state->index == ToInteger(state->view.generation)) return state;
  return log.SyncEntries().map([&] { return std::move(*state); });
}

}  // namespace

Assigner::Assigner(Environment environment, const Options& options, Storage& storage,
                   PeerSender<proto::AddressesMessage>& send)
    : environment_(environment),
      options_(options),
      storage_(storage),
      send_(send),
      poll_timer_(environment.scheduler) {}

void Assigner::HandleView(const cluster_log::View& view) {
  if (view_.members.empty() && view.members.size() == 1) {
    cold_start_deadline_ = environment_.scheduler.GetTime() + kColdStartDelay;
    for (const auto& [address, home] : options_.home_nodes) awaited_nodes_.insert(home);
  }
  for (const Member member : view.members) {
    awaited_nodes_.erase(member.id);
    added_nodes_.erase(member.id);
    if (!view_.HasMember(member)) reports_.erase(member.id);
  }
  view_ = view;
  is_state_current_ = false;
  if (view.recovery_master != environment_.self.id || options_.home_nodes.empty()) return;
  if (tasks_.IsEmpty()) tasks_.Spawn(AssignAddresses());
  poll_timer_.Expire();
}

void Assigner::HandleReport(NodeId sender, const proto::AddressReport& report) {
  reports_[sender] = report;
  for (const auto& load : report.loads()) {
    const std::int64_t previous =
        std::exchange(client_counts_[load.address()], load.client_count());
    if (std::abs(load.client_count() - previous) > 1 + previous / kStableFractionDivisor)
      stable_time_ = environment_.scheduler.GetTime() + kStabilizationDelay;
  }
  poll_timer_.Expire();
}

void Assigner::HandleBalanceRequest(NodeId sender) {
  if (view_.recovery_master != environment_.self.id) return;
  exact_balancing_deadline_ = environment_.scheduler.GetTime() + kExactBalancingDuration;
  poll_timer_.Expire();
  proto::AddressesMessage message;
  proto::BalanceStatus& status = *message.mutable_balance_status();
  status.set_is_complete(options_.home_nodes.empty() || (IsIdle() && !IsMovingClients()));
  for (const NodeId id : GetEligibleNodes()) {
    proto::BalanceStatus::Node& node = *status.add_nodes();
    node.set_id(ToInteger(id));
    for (const auto& [address, holder] : state_.addresses) {
      if (holder.id != id) continue;
      node.set_address_count(node.address_count() + 1);
      node.set_client_count(node.client_count() + client_counts_[address]);
    }
  }
  send_(sender, std::move(message));
}

bool Assigner::IsIdle() const {
  if (view_.recovery_master != environment_.self.id) return true;
  const auto has_reported = [this](Member member) {
    return FindCurrentReport(member.id) != nullptr;
  };
  const auto is_in_place = [this](const auto& entry) {
    const std::optional<Member> holder = FindHolder(entry.first);
    return holder && holder->id == entry.second.holder;
  };
  return is_state_current_ && std::ranges::all_of(view_.members, has_reported) &&
         std::ranges::all_of(PlanMoves(/*is_paused=*/false), is_in_place);
}

Task<> Assigner::AssignAddresses() {
  while (view_.recovery_master == environment_.self.id) {
    if (environment_.scheduler.GetTime() >= cold_start_deadline_) awaited_nodes_.clear();
    if (is_state_current_) {
      co_await AdvanceMoves();
    } else {
      co_await AdoptState(co_await storage_.Run([this](FileSystem& file_system) {
        return ReadDurableState(ClusterLog(file_system, options_.cluster_directory));
      }));
    }
    co_await poll_timer_.WaitFor(kAssignmentPollInterval);
  }
}

// Appends the moves of the addresses that nobody holds. If there are none, asks for the releases
// that the remaining moves need.
Task<> Assigner::AdvanceMoves() {
  if (HasUnansweredRequest()) co_return;
  cluster_log::AddressAssignment assignment;
  std::map<NodeId, proto::AddressesMessage> requests;
  for (const auto& [address, placement] : PlanMoves(IsMovingClients())) {
    if (!placement.may_be_leaving) leaving_holders_.erase(address);
    if (const std::optional<Member> holder = FindHolder(address)) {
      assignment[address] = *holder;
      if (placement.holder == holder->id) continue;
      proto::AddressReleaseRequest& request = *requests[holder->id].mutable_release_request();
      request.add_addresses(address);
      leaving_holders_[address] = *holder;
      request.add_destination_ids(ToInteger(*placement.holder));
    } else if (placement.holder) {
      assignment[address] = *std::ranges::find(view_.members, *placement.holder, &Member::id);
    }
  }
  const auto send_request = [this](NodeId node, proto::AddressesMessage& message) {
    requested_nodes_.insert(node);
    message.mutable_release_request()->set_state_index(state_.index);
    send_(node, std::move(message));
  };
  // An entry ends every round of requests, even if nothing moved.
  if (assignment != state_.addresses || !requested_nodes_.empty()) {
    environment_.counters.Increment("addresses.assignment");
    auto state = co_await storage_.Run([&](FileSystem& file_system) {
      return ClusterLog(file_system, options_.cluster_directory)
          .AppendAddresses(state_, assignment);
    });
    // Only the entry that moves a stopping member's last address has a reserved file, so this round
    // continues until that member has released all.
    if (!state && state.error().code == cluster_log::LogErrorCode::kDiskFull) {
      for (auto& [node, message] : requests) {
        if (cluster_log::HasStopMode(view_, node)) send_request(node, message);
      }
    }
    co_return co_await AdoptState(std::move(state));
  }
  for (auto& [node, message] : requests) send_request(node, message);
}

Task<> Assigner::AdoptState(cluster_log::LogResult<cluster_log::ClusterState> state) {
  // If the log has a later view, HandleView will follow.
  is_state_current_ = state && state->view.generation == view_.generation;
  if (!state && state.error().code != cluster_log::LogErrorCode::kConflict) {
    environment_.logger.warn("cannot assign public addresses: {}", state.error().message);
    co_await SleepFor(environment_.scheduler, kAssignmentPollInterval);
  }
  if (!is_state_current_) co_return;
  if (state->index != state_.index) requested_nodes_.clear();
  state_ = std::move(*state);
  const proto::AddressesMessage message = EncodeAssignment(state_);
  for (const Member member : view_.members) send_(member.id, message);
  poll_timer_.Expire();
}

std::set<NodeId> Assigner::GetEligibleNodes() const {
  std::set<NodeId> eligible_nodes = view_.GetServingNodes();
  for (const auto& [node, report] : reports_) {
    if (!report.is_eligible()) eligible_nodes.erase(node);
  }
  return eligible_nodes;
}

bool Assigner::IsMovingClients() const {
  return std::ranges::any_of(reports_, [this](const auto& entry) {
    return view_.HasNode(entry.first) && entry.second.is_moving_clients();
  });
}

Placements Assigner::PlanMoves(bool is_paused) const {
  Placements placements;
  for (const auto& [address, home] : options_.home_nodes) {
    if (const std::optional<Member> holder = FindHolder(address)) {
      // An evicted holder has no current report.
      const proto::AddressReport* report = FindCurrentReport(holder->id);
      const bool is_pinned =
          report == nullptr || std::ranges::count(report->used_addresses(), address) > 0;
      const auto leaving = leaving_holders_.find(address);
      placements[address] = {home, holder->id, is_pinned};
      placements[address].may_be_leaving =
          is_pinned && leaving != leaving_holders_.end() && leaving->second == *holder;
    } else if (const std::optional<NodeId> successor = FindSuccessor(address)) {
      placements[address] = {home, successor, /*is_pinned=*/true};
    } else if (!awaited_nodes_.contains(home) && !added_nodes_.contains(home)) {
      placements[address] = {home};
    }
  }
  for (const auto& [address, count] : client_counts_) {
    if (placements.contains(address)) placements[address].client_count = count;
  }
  const Time now = environment_.scheduler.GetTime();
  Balancing balancing = now < stable_time_ ? Balancing::kHomeOnly : Balancing::kTolerant;
  if (now < exact_balancing_deadline_) balancing = Balancing::kExact;
  // An address that should go home is pinned until its holder's report, and another would go
  // instead.
  const auto lacks_report = [this](Member member) { return !FindCurrentReport(member.id); };
  if (std::ranges::any_of(view_.members, lacks_report)) balancing = Balancing::kHomeOnly;
  is_paused |= std::ranges::any_of(placements, [&](const auto& entry) {
    const std::optional<Member> holder = FindHolder(entry.first);
    return holder && holder->id != entry.second.home && view_.HasMember(*holder) &&
           lacks_report(*holder);
  });
  return PlanPlacements(std::move(placements), GetEligibleNodes(),
                        is_paused ? Balancing::kPaused : balancing);
}

std::optional<Member> Assigner::FindHolder(const std::string& address) const {
  const auto entry = state_.addresses.find(address);
  if (entry == state_.addresses.end()) return std::nullopt;
  const Member holder = entry->second;
  // Its host drops the address with the lease, so the move does not wait for the fence.
  if (view_.CanEvictedNodeAnswer() && std::ranges::count(view_.evicted, holder) > 0) return holder;
  if (!view_.HasMember(holder)) return std::nullopt;
  const proto::AddressReport* report = FindCurrentReport(holder.id);
  if (report != nullptr && std::ranges::count(report->released_addresses(), address) > 0) {
    return std::nullopt;
  }
  return holder;
}

std::optional<NodeId> Assigner::FindSuccessor(const std::string& address) const {
  const auto entry = state_.addresses.find(address);
  const proto::AddressReport* report =
      entry == state_.addresses.end() ? nullptr : FindCurrentReport(entry->second.id);
  if (report == nullptr) return std::nullopt;
  for (const auto& successor : report->successors()) {
    const Member member{static_cast<NodeId>(successor.node_id()),
                        Incarnation{successor.incarnation()}};
    if (successor.address() == address && view_.HasMember(member)) return member.id;
  }
  return std::nullopt;
}

const proto::AddressReport* Assigner::FindCurrentReport(NodeId node) const {
  const auto entry = reports_.find(node);
  if (entry == reports_.end() || entry->second.state_index() != state_.index) return nullptr;
  return &entry->second;
}

bool Assigner::HasUnansweredRequest() const {
  return std::ranges::any_of(requested_nodes_, [this](NodeId node) {
    const proto::AddressReport* report = FindCurrentReport(node);
    return report == nullptr || !report->has_handled_release_request();
  });
}

}  // namespace godwit::addresses
