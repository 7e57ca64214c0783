#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>
#include <string_view>
#include <vector>

#include "addresses/address_service.h"
#include "sessions/attachment.h"

namespace godwit::handover {

// Decides which sessions leave this node, and for which node.
//
// A session's *home* is the node at whose fixed address it began, or the home of that public
// address. A session leaves a node that does not serve, and a public address that is leaving. One
// that is on no public address also returns to its home as soon as that serves.
class Placement {
 public:
  Placement(Environment environment, const cluster_log::View& view,
            const addresses::AddressService& addresses)
      : environment_(environment), view_(view), addresses_(addresses) {}

  void HandleView();

  bool IsServing() const { return serving_nodes_.contains(environment_.self.id); }

  void MarkLeaving(const std::string& address);
  void ClearLeaving(const std::string& address) { leaving_deadlines_.erase(address); }
  bool IsLeaving(const std::string& address) const;
  bool HasLeavingAddress(const std::set<std::string>& ignored_addresses) const;

  NodeId GetHomeNode(std::string_view server_address) const;

  // Returns nullopt if a session with this home and attachment stays. `hash` spreads sessions.
  std::optional<NodeId> FindDestination(NodeId home, std::string_view server_address,
                                        std::uint64_t hash) const;
  std::optional<NodeId> SelectServingPeer(std::uint64_t hash) const;
  std::vector<NodeId> ListServingPeers() const;

 private:
  Environment environment_;
  const cluster_log::View& view_;
  const addresses::AddressService& addresses_;
  std::set<NodeId> serving_nodes_;
  addresses::Placements planned_addresses_;  // As of the latest view.
  std::map<std::string, Time> leaving_deadlines_;
};

}  // namespace godwit::handover
