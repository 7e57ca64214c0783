#pragma once

#include <string>

#include "frontend/smb/wire/encoding.h"
#include "platform/network/endpoint.h"

namespace godwit::frontend::smb {

// Returns the output of FSCTL_QUERY_NETWORK_INTERFACE_INFO (MS-SMB2 2.2.32.5) for one address.
inline std::string EncodeNetworkInterface(const platform::Endpoint& endpoint) {
  struct InterfaceInformation {
    Le32 next_offset;
    Le32 interface_index = 1;
    Le32 capabilities = 0x1;  // RSS: a client opens several connections to the address.
    Le32 reserved;
    // A client uses it only to choose among interfaces.
    Le64 bits_per_second = 10'000'000'000;
    Le16 family;
    Le16 port;
    std::array<char, 124> address;  // For IPv6, it follows four bytes of flow information.
  };
  constexpr std::uint16_t kIpv4Family = 0x2;
  constexpr std::uint16_t kIpv6Family = 0x17;
  InterfaceInformation information{.family = endpoint.IsIpv6() ? kIpv6Family : kIpv4Family};
  const std::span<const std::byte> address = endpoint.GetAddressBytes();
  std::memcpy(information.address.data() + (endpoint.IsIpv6() ? 4 : 0), address.data(),
              address.size());
  return std::string(GetBytes(information));
}

}  // namespace godwit::frontend::smb
