#pragma once

#include <chrono>
#include <cstdint>
#include <string>

#include "base/status.h"
#include "platform/network/endpoint.h"

// Adds and removes addresses and routes through rtnetlink. The calls need CAP_NET_ADMIN, and can
// block on the kernel's routing lock. Errors name the address, the interface and the cause.
namespace godwit::platform {

struct InterfaceAddress {
  std::string interface_name;
  Endpoint address;  // Its port is ignored.
  std::uint8_t prefix_length = 0;
};

// The kernel removes the address after `lifetime`, which a repeated call restarts.
Result<void, std::string> AddInterfaceAddress(const InterfaceAddress& address,
                                              std::chrono::seconds lifetime);

// Succeeds if the address is absent.
Result<void, std::string> RemoveInterfaceAddress(const InterfaceAddress& address);

// A direct route to the subnet of `address`. The removal succeeds if it is absent.
Result<void, std::string> AddSubnetRoute(const InterfaceAddress& address, std::uint32_t metric);
Result<void, std::string> RemoveSubnetRoute(const InterfaceAddress& address, std::uint32_t metric);
// Removes those that any process has added with AddSubnetRoute, and ignores errors.
void RemoveAllSubnetRoutes(const InterfaceAddress& address);

}  // namespace godwit::platform
