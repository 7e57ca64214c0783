#include "addresses/holder.h"

namespace godwit::addresses {
namespace {

constexpr Duration kPollInterval = 1s;
constexpr Duration kConnectionListInterval = 1s;
constexpr int kToleratedFailureCount = 3;
constexpr Duration kIneligibilityAfterFailure = 10s;
// Without a link, this node first hands over the sessions that can move, and then gives up its
// addresses despite the others.
constexpr Duration kLinkIneligibilityDelay = 2s;
constexpr Duration kForcedReleaseDelay = 4s;

// The interval doubles, so the last one follows the address's expiry on a crashed holder's host.
constexpr int kAnnouncementCount = 5;
constexpr Duration kFirstAnnouncementInterval = 250ms;

}  // namespace

Holder::Holder(Environment environment, const Options& options, const membership::NodeLease& lease,
               Backend* backend, Clients& clients, PeerSender<proto::AddressesMessage>& send)
    : environment_(environment),
      options_(options),
      lease_(lease),
      backend_(backend),
      clients_(clients),
      send_(send),
      poll_timer_(environment.scheduler) {}

void Holder::HandleView(const cluster_log::View& view) {
  if (!std::ranges::includes(view_.members, view.members)) lists_.ForgetSentLists();
  view_ = view;
  const bool has_destination = std::ranges::any_of(view.members, [&](Member member) {
    return member != environment_.self && !view.unlinked_ids.contains(member.id);
  });
  if (!has_destination) destination_time_.reset();
  if (has_destination && !destination_time_) destination_time_ = environment_.scheduler.GetTime();
  std::erase_if(successors_, [&](const auto& entry) { return !view.HasMember(entry.second); });
}

void Holder::HandleAssignment(const proto::AddressAssignment& message) {
  if (message.state_index() <= state_index_) return;
  state_index_ = message.state_index();
  has_release_request_ = false;
  requested_addresses_.clear();
  released_addresses_.clear();
  const cluster_log::AddressAssignment previous_assignment = std::exchange(assignment_, {});
  for (const auto& entry : message.holders()) {
    const Member holder{static_cast<NodeId>(entry.node_id()), Incarnation{entry.incarnation()}};
    assignment_[entry.address()] = holder;
    // A holder that has just joined can lack the list of a failed one.
    if (const auto previous = previous_assignment.find(entry.address());
        previous != previous_assignment.end() && !view_.HasMember(previous->second) &&
        view_.HasMember(holder) && holder != environment_.self) {
      proto::AddressesMessage update;
      *update.mutable_connections() = lists_.BuildReceivedList(entry.address());
      if (!update.connections().added().empty()) send_(holder.id, std::move(update));
    }
    if (holder == environment_.self && !options_.home_nodes.contains(entry.address())) {
      RecordFailure(fmt::format("{} is not in this node's configuration", entry.address()));
    }
  }
  std::erase_if(successors_, [this](const auto& entry) { return !IsAssignedHere(entry.first); });
  for (const auto& [address, successor] : successors_) requested_addresses_[address] = successor.id;
  if (tasks_.IsEmpty()) tasks_.Spawn(MaintainAddresses());
  poll_timer_.Expire();
}

void Holder::HandleReleaseRequest(const proto::AddressReleaseRequest& request) {
  if (request.state_index() != state_index_) return;
  has_release_request_ = true;
  for (int index = 0; index < request.addresses_size(); ++index) {
    requested_addresses_[request.addresses(index)] =
        static_cast<NodeId>(request.destination_ids(index));
  }
  poll_timer_.Expire();
}

void Holder::SetAdmission(const std::string& address, Admission admission) {
  const auto held = held_addresses_.find(address);
  if (held == held_addresses_.end()) return;
  backend_->SetAdmission(address, admission);
  // If the move fails, the next holder must reset the connections that are about to leave.
  if (admission == Admission::kOnlyConnected) SendConnectionList(address);
  held->second.admission = admission;
}

void Holder::HandOverAddress(const std::string& address, Member successor) {
  if (!IsAssignedHere(address)) return;
  successors_[address] = successor;
  requested_addresses_[address] = successor.id;
  poll_timer_.Expire();
}

void Holder::ExpectAddress(const std::string& address) {
  prepared_addresses_[address] = true;
  backend_->PrepareAddress(address);
}

void Holder::StopExpectingAddress(const std::string& address) {
  prepared_addresses_[address] = false;
  poll_timer_.Expire();
}

bool Holder::IsServed(const std::string& address) const {
  const auto held = held_addresses_.find(address);
  return held != held_addresses_.end() && held->second.announcement_count > 0 &&
         ShouldHold(address);
}

bool Holder::IsIdle() const {
  return state_index_ >= ToInteger(view_.generation) && released_addresses_.empty() &&
         std::ranges::all_of(assignment_, [this](const auto& entry) {
           return ShouldHold(entry.first) == held_addresses_.contains(entry.first);
         });
}

bool Holder::HasLink() const { return !HasLinkBeenDownFor(kLinkIneligibilityDelay); }

// The only caller of the backend's tasks and the only sender of reports, so a report never
// describes a release that is still in progress.
Task<> Holder::MaintainAddresses() {
  while (true) {
    UpdateLinkState();
    if (link_loss_time_ && !HasLinkBeenDownFor(kForcedReleaseDelay)) {
      co_await backend_->AnnounceWorkingLinks();
    }
    co_await ReleaseRequestedAddresses();
    for (const auto& [address, home] : options_.home_nodes) {
      const auto prepared = prepared_addresses_.find(address);
      const bool is_abandoned = prepared != prepared_addresses_.end() && !prepared->second;
      if (is_abandoned) prepared_addresses_.erase(prepared);
      if (ShouldHold(address)) {
        if (lease_.HasTimeLeft()) co_await HoldAddress(address);
        if (retention_deadline_ > lease_.GetExpiry() && held_addresses_.contains(address)) {
          co_await backend_->RetainAddress(address, retention_deadline_);
        }
      } else if (successors_.contains(address)) {
        continue;  // ReleaseRequestedAddresses follows.
      } else if (held_addresses_.erase(address) > 0 || is_abandoned) {
        co_await backend_->ReleaseAddress(address);  // The master's configuration can lack it.
      }
    }
    SendReportIfChanged();
    SendConnectionLists();
    co_await poll_timer_.WaitFor(kPollInterval);
  }
}

Task<> Holder::ReleaseRequestedAddresses() {
  while (!requested_addresses_.empty()) {
    const auto [address, destination] = *requested_addresses_.begin();
    requested_addresses_.erase(address);
    if (held_addresses_.contains(address) && !successors_.contains(address) &&
        !clients_.DrainAddress(address, destination) && !IsReleaseForced()) {
      environment_.counters.Increment("addresses.release_refused");
      continue;
    }
    released_addresses_.insert(address);
    if (!held_addresses_.contains(address)) continue;
    environment_.logger.info("releasing public address {}", address);
    environment_.counters.Increment("addresses.release");
    // A client in its logon has no session, so only the next holder's tickle ACK can end its wait.
    SendConnectionList(address);
    lists_.RetainSentList(address);
    held_addresses_.erase(address);
    co_await backend_->ReleaseAddress(address);
  }
}

Task<> Holder::HoldAddress(const std::string& address) {
  const auto result = co_await backend_->HoldAddress(address, lease_.GetExpiry());
  // Even after a failure, part of the address may be set up and must be released.
  HeldAddress& held = held_addresses_[address];
  if (!result) {
    if (++held.consecutive_failure_count > kToleratedFailureCount) RecordFailure(result.error());
    co_return;
  }
  held.consecutive_failure_count = 0;

  const Time now = environment_.scheduler.GetTime();
  if (held.announcement_count == 0) {
    environment_.logger.info("took public address {}", address);
    environment_.counters.Increment("addresses.take");
  } else if (held.announcement_count == kAnnouncementCount || now < held.next_announcement_time) {
    co_return;
  }
  // The previous holder's last update can arrive after the assignment.
  held.old_connections.merge(lists_.TakeReceivedList(address));
  // The connections that have moved here need no reset. They start after the first announcement.
  for (const TcpConnection& connection : backend_->ListConnections(address))
    held.old_connections.erase(connection);
  const TcpConnections no_connections;
  const bool awaits_start = held.announcement_count == 0 && prepared_addresses_.contains(address);
  held.next_announcement_time = now + kFirstAnnouncementInterval * (1 << held.announcement_count);
  co_await backend_->AnnounceAddress(address, awaits_start ? no_connections : held.old_connections);
  if (++held.announcement_count == kAnnouncementCount) held.old_connections.clear();
}

bool Holder::IsAssignedHere(const std::string& address) const {
  const auto entry = assignment_.find(address);
  return entry != assignment_.end() && entry->second == environment_.self;
}

bool Holder::ShouldHold(const std::string& address) const {
  return IsAssignedHere(address) && !released_addresses_.contains(address) &&
         !successors_.contains(address);
}

void Holder::UpdateLinkState() {
  const bool is_link_up = std::ranges::all_of(
      options_.home_nodes, [this](const auto& entry) { return backend_->IsLinkUp(entry.first); });
  if (is_link_up) {
    link_loss_time_.reset();
  } else if (!link_loss_time_) {
    link_loss_time_ = environment_.scheduler.GetTime();
    environment_.logger.warn("the link of public_interface is down");
  }
}

bool Holder::HasLinkBeenDownFor(Duration duration) const {
  return link_loss_time_ && environment_.scheduler.GetTime() >= *link_loss_time_ + duration;
}

// The time for the handover begins when another node can take the clients.
bool Holder::IsReleaseForced() const {
  return HasLinkBeenDownFor(kForcedReleaseDelay) && destination_time_ &&
         environment_.scheduler.GetTime() >= *destination_time_ + kForcedReleaseDelay;
}

void Holder::RecordFailure(std::string_view message) {
  const Time now = environment_.scheduler.GetTime();
  if (now < eligibility_time_) return;
  eligibility_time_ = now + kIneligibilityAfterFailure;
  environment_.logger.error("cannot hold a public address: {}", message);
  environment_.counters.Increment("addresses.failure");
}

void Holder::SendReportIfChanged() {
  proto::AddressesMessage message;
  proto::AddressReport& report = *message.mutable_report();
  report.set_state_index(state_index_);
  report.set_is_eligible(environment_.scheduler.GetTime() >= eligibility_time_ && HasLink());
  report.set_has_handled_release_request(has_release_request_ && requested_addresses_.empty());
  for (const std::string& address : released_addresses_) report.add_released_addresses(address);
  for (const auto& [address, member] : successors_) {
    proto::AddressReport::Successor& successor = *report.add_successors();
    successor.set_address(address);
    successor.set_node_id(ToInteger(member.id));
    successor.set_incarnation(ToInteger(member.incarnation));
  }
  std::map<std::string, std::int64_t> client_counts = clients_.CountClients();
  report.set_is_moving_clients(!successors_.empty() ||
                               std::ranges::any_of(client_counts, [this](const auto& entry) {
                                 return clients_.IsMoving(entry.first);
                               }));
  for (const auto& [address, held] : held_addresses_) {
    proto::AddressReport::Load& load = *report.add_loads();
    load.set_address(address);
    load.set_client_count(client_counts[address]);
    if (clients_.IsPinned(address) && !IsReleaseForced()) {
      report.add_used_addresses(address);
    }
  }
  std::string encoded = report.SerializeAsString();
  if (encoded == sent_report_) return;
  sent_report_ = std::move(encoded);
  send_(view_.recovery_master, std::move(message));
}

void Holder::SendConnectionLists() {
  const Time now = environment_.scheduler.GetTime();
  if (now < next_list_time_) return;
  next_list_time_ = now + kConnectionListInterval;
  for (const auto& [address, held] : held_addresses_) SendConnectionList(address);
}

void Holder::SendConnectionList(const std::string& address) {
  if (held_addresses_.at(address).admission == Admission::kOnlyConnected) return;
  TcpConnections connections = backend_->ListConnections(address);
  // The address can move again before the previous holder's clients have answered a tickle ACK.
  const TcpConnections& old_connections = held_addresses_.at(address).old_connections;
  connections.insert(old_connections.begin(), old_connections.end());
  auto update = lists_.BuildUpdate(address, std::move(connections));
  if (update) SendConnections(*std::move(update));
}

void Holder::PublishConnection(const std::string& address, const TcpConnection& connection) {
  if (held_addresses_.contains(address)) SendConnections(lists_.BuildAddition(address, connection));
}

void Holder::SendConnections(proto::AddressConnections update) {
  proto::AddressesMessage message;
  *message.mutable_connections() = std::move(update);
  for (const Member member : view_.members) {
    if (member != environment_.self) send_(member.id, message);
  }
}

}  // namespace godwit::addresses
