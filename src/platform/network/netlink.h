#pragma once

#include <array>

#include <linux/netlink.h>

#include "platform/network/endpoint.h"

// These functions return an errno code, or zero.
namespace godwit::platform {

struct alignas(nlmsghdr) NetlinkBuffer : std::array<char, 1024> {};

// Awaits one reply, which can be the acknowledgement.
int ExchangeNetlinkMessage(int protocol, const nlmsghdr& request, NetlinkBuffer& reply);

// Ends the kernel's TCP connection with these endpoints, also one that no process has open. Needs
// CAP_NET_ADMIN, and a kernel with CONFIG_INET_DIAG_DESTROY.
int DestroyTcpConnection(const Endpoint& local, const Endpoint& remote);

}  // namespace godwit::platform
