#pragma once

#include <map>
#include <optional>
#include <set>

#include <boost/unordered/unordered_flat_map.hpp>

#include "sessions/continuity/handover/destination.h"
#include "sessions/continuity/handover/source.h"

namespace godwit::handover {

// Tells all members where the native sessions are whose clients have not followed them yet.
class SessionLocator {
 public:
  SessionLocator(Messenger& messenger, const records::BucketMap& buckets,
                 const sessions::SessionManager& sessions, const Source& source,
                 const Destination& destination)
      : messenger_(messenger),
        buckets_(buckets),
        sessions_(sessions),
        source_(source),
        destination_(destination) {}

  // Requires: the source and the destination have handled the messenger's view.
  void HandleView(const cluster_log::View& previous_view);
  // For moved_sessions, yielded_sessions and client_address.
  void HandleMessage(NodeId sender, const Message& message);

  // See sessions::RedirectResolver.
  std::optional<NodeId> FindMovedSession(sessions::SessionId id) const;

 private:
  void AnnounceClientAddress(const cluster_log::View& previous_view);
  void AnnounceMovedSessions(bool has_death);
  void RelayAnnouncements();
  void EraseMovedSessions(NodeId host);

  Messenger& messenger_;
  const records::BucketMap& buckets_;
  const sessions::SessionManager& sessions_;
  const Source& source_;
  const Destination& destination_;
  const Environment& environment_ = sessions_.GetEnvironment();
  boost::unordered_flat_map<sessions::SessionId, NodeId> moved_sessions_;  // As announced.
  // As announced by their sources, for a destination that is silent before its own announcement.
  std::map<sessions::SessionId, NodeId> yielded_sessions_;
  std::map<NodeId, Generation> announcement_generations_;
  // Their first announcements, which end with their client address, have arrived or been relayed.
  std::set<NodeId> announced_nodes_;
};

}  // namespace godwit::handover
