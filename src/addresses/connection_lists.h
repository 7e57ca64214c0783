#pragma once

#include <map>
#include <optional>
#include <string>

#include "addresses/backend.h"
#include "godwit/proto/addresses.pb.h"

namespace godwit::addresses {

// Replicates each address's connections from its holder to the nodes that could take it over.
class ConnectionLists {
 public:
  // Returns the message that brings the peers to `connections`, unless they have that list.
  std::optional<proto::AddressConnections> BuildUpdate(const std::string& address,
                                                       TcpConnections connections);

  proto::AddressConnections BuildAddition(const std::string& address,
                                          const TcpConnection& connection);

  // Makes the next update of each address a complete list.
  void ForgetSentLists() { sent_lists_.clear(); }

  void ApplyUpdate(const proto::AddressConnections& update);

  // Returns the message that adds what peers have sent for `address`.
  proto::AddressConnections BuildReceivedList(const std::string& address);

  // Adds the sent list of a released `address` to the received one: this node can retake it.
  void RetainSentList(const std::string& address);

  // Returns the list that peers sent for `address`, and forgets it.
  TcpConnections TakeReceivedList(const std::string& address);

 private:
  std::map<std::string, TcpConnections> sent_lists_;
  std::map<std::string, TcpConnections> received_lists_;
};

}  // namespace godwit::addresses
