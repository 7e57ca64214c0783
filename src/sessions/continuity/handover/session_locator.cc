#include "sessions/continuity/handover/session_locator.h"

#include <algorithm>

namespace godwit::handover {

using sessions::Session;

void SessionLocator::HandleView(const cluster_log::View& previous_view) {
  const cluster_log::View& view = messenger_.GetView();
  bool has_death = false;
  for (const auto* nodes : {&previous_view.members, &previous_view.evicted}) {
    for (const Member node : *nodes) {
      if (!view.HasMember(node) && std::ranges::count(view.evicted, node) == 0) {
        has_death = true;
        EraseMovedSessions(node.id);
        announced_nodes_.erase(node.id);
        std::erase_if(yielded_sessions_,
                      [&](const auto& entry) { return entry.second == node.id; });
      }
    }
  }
  AnnounceMovedSessions(has_death);
  RelayAnnouncements();
  AnnounceClientAddress(previous_view);
}

void SessionLocator::HandleMessage(NodeId sender, const Message& message) {
  if (message.has_moved_sessions()) {
    // A node repeats its announcements in each view. A resume can precede the repetition, so only
    // that replaces the earlier ones.
    const Generation generation{message.generation()};
    if (std::exchange(announcement_generations_[sender], generation) != generation) {
      EraseMovedSessions(sender);
    }
    for (const std::uint64_t id : message.moved_sessions().ids()) {
      moved_sessions_[sessions::SessionId{id}] = sender;
      yielded_sessions_.erase(sessions::SessionId{id});
    }
  } else if (message.has_yielded_sessions()) {
    const auto destination = static_cast<NodeId>(message.yielded_sessions().destination_id());
    if (!messenger_.IsLive(destination)) return;
    if (message.yielded_sessions().is_complete() &&
        (!buckets_.IsEvicted(destination) || !announced_nodes_.insert(destination).second))
      return;
    for (const std::uint64_t id : message.yielded_sessions().ids()) {
      yielded_sessions_[sessions::SessionId{id}] = destination;
    }
  } else {
    messenger_.SetClientAddress(sender, message.client_address());
    announced_nodes_.insert(sender);
  }
}

// A node that has not restarted since can have an earlier address of this one.
void SessionLocator::AnnounceClientAddress(const cluster_log::View& previous_view) {
  Message message;
  message.set_client_address(messenger_.GetClientAddress(environment_.self.id));
  for (const Member member : messenger_.GetView().members) {
    const bool is_new =
        !previous_view.HasMember(member) || !previous_view.HasMember(environment_.self);
    if (member != environment_.self && is_new) {
      messenger_.SendMessage(member.id, /*transfer_id=*/0, message);
    }
  }
}

// The announcement precedes this node's report, so every member has it before its recovery ends.
void SessionLocator::AnnounceMovedSessions(bool has_death) {
  // A moving session is its source's until the yield, and then its destination's. An announcement
  // by the other node could arrive last, and would send the client to a node without the session.
  std::set<sessions::SessionId> foreign_ids = destination_.ListUnyieldedSessions();
  for (auto& [destination, ids] : source_.ListYieldedSessions()) {
    Message yield;
    yield.mutable_yielded_sessions()->set_destination_id(ToInteger(destination));
    for (const sessions::SessionId id : ids)
      yield.mutable_yielded_sessions()->add_ids(ToInteger(id));
    messenger_.BroadcastMessage(yield);
    foreign_ids.merge(ids);
  }
  Message message;
  sessions_.VisitSessions([&](const Session& session) {
    if (!session.IsMoveUnconfirmed() || foreign_ids.contains(session.GetId())) return;
    message.mutable_moved_sessions()->add_ids(ToInteger(session.GetId()));
  });
  // An empty announcement withdraws the earlier ones. A member that lacks the dead node's would
  // otherwise keep redirecting to this node for a session that has moved on to that one.
  if (has_death) message.mutable_moved_sessions();
  if (message.has_moved_sessions()) messenger_.BroadcastMessage(message);
}

// A member that has joined beside an evicted node cannot get that node's announcement from it.
void SessionLocator::RelayAnnouncements() {
  for (const Member node : messenger_.GetView().evicted) {
    if (!announced_nodes_.contains(node.id)) continue;
    Message message;
    Message::YieldedSessions& relay = *message.mutable_yielded_sessions();
    relay.set_destination_id(ToInteger(node.id));
    relay.set_is_complete(true);
    const auto add_ids = [&](const auto& hosts) {
      for (const auto& [id, host] : hosts) {
        if (host == node.id) relay.add_ids(ToInteger(id));
      }
    };
    add_ids(moved_sessions_);
    add_ids(yielded_sessions_);
    messenger_.BroadcastMessage(message);
  }
}

void SessionLocator::EraseMovedSessions(NodeId host) {
  erase_if(moved_sessions_, [host](const auto& entry) { return entry.second == host; });
}

std::optional<NodeId> SessionLocator::FindMovedSession(sessions::SessionId id) const {
  const auto entry = moved_sessions_.find(id);
  if (entry != moved_sessions_.end()) return entry->second;
  if (yielded_sessions_.contains(id)) return yielded_sessions_.at(id);
  // A node that joined beside a silent one lacks its announcement, so any session may be there.
  for (const auto* nodes : {&messenger_.GetView().members, &messenger_.GetView().evicted}) {
    for (const Member node : *nodes) {
      if (node != environment_.self && !announced_nodes_.contains(node.id)) return node.id;
    }
  }
  return std::nullopt;
}

}  // namespace godwit::handover
