#include "addresses/assigner.h"

#include <algorithm>

#include "cluster_log/stop_mode.h"

namespace godwit::addresses {
namespace {

using cluster_log::ClusterLog;

constexpr Duration kPollInterval = 500ms;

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
  poll_timer_.Expire();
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
         std::ranges::all_of(PlanMoves(), is_in_place);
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
    co_await poll_timer_.WaitFor(kPollInterval);
  }
}

// Appends the moves of the addresses that nobody holds. If there are none, asks for the releases
// that the remaining moves need.
Task<> Assigner::AdvanceMoves() {
  if (HasUnansweredRequest()) co_return;
  cluster_log::AddressAssignment assignment;
  std::map<NodeId, proto::AddressesMessage> requests;
  for (const auto& [address, placement] : PlanMoves()) {
    if (const std::optional<Member> holder = FindHolder(address)) {
      assignment[address] = *holder;
      if (placement.holder == holder->id) continue;
      proto::AddressReleaseRequest& request = *requests[holder->id].mutable_release_request();
      request.add_addresses(address);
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
    co_await SleepFor(environment_.scheduler, kPollInterval);
  }
  if (!is_state_current_) co_return;
  if (state->index != state_.index) requested_nodes_.clear();
  state_ = std::move(*state);
  const proto::AddressesMessage message = EncodeAssignment(state_);
  for (const Member member : view_.members) send_(member.id, message);
  poll_timer_.Expire();
}

Placements Assigner::PlanMoves() const {
  std::set<NodeId> eligible_nodes = view_.GetServingNodes();
  for (const auto& [node, report] : reports_) {
    if (!report.is_eligible()) eligible_nodes.erase(node);
  }
  Placements placements;
  for (const auto& [address, home] : options_.home_nodes) {
    if (const std::optional<Member> holder = FindHolder(address)) {
      // An evicted holder has no current report.
      const proto::AddressReport* report = FindCurrentReport(holder->id);
      const bool is_pinned =
          report == nullptr || std::ranges::count(report->used_addresses(), address) > 0;
      placements[address] = {home, holder->id, is_pinned};
    } else if (const std::optional<NodeId> successor = FindSuccessor(address)) {
      placements[address] = {home, successor, /*is_pinned=*/true};
    } else if (!awaited_nodes_.contains(home) && !added_nodes_.contains(home)) {
      placements[address] = {home};
    }
  }
  return PlanPlacements(std::move(placements), eligible_nodes);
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
