#pragma once

#include <string>

#include "addresses/backend.h"
#include "base/status.h"
#include "platform/network/network_interface.h"

// The packets that follow the move of an address to this host. Sending them needs CAP_NET_RAW.
namespace godwit::platform {

// Sends a gratuitous ARP request or an unsolicited neighbor advertisement.
Result<void, std::string> AnnounceToNeighbors(const InterfaceAddress& address);

// Announces each IPv4 address of this host on its own interface, if that has a carrier and uses
// ARP.
Result<void, std::string> AnnounceAllIpv4Addresses();

// Sends each client an ACK outside its window. The client's TCP answers with its real sequence
// numbers, to which this kernel, having no such connection, answers with a reset.
Result<void, std::string> SendTickleAcks(const Endpoint& address,
                                         const addresses::TcpConnections& connections);

}  // namespace godwit::platform
