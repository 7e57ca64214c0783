#include "platform/host/link_state.h"

#include <cstring>
#include <memory>

#include <ifaddrs.h>
#include <net/if.h>

namespace godwit::platform {

bool HasCarrier(const Endpoint& endpoint) {
  const std::string address = endpoint.GetAddress();
  ifaddrs* first = nullptr;
  // The loopback interface has all of 127.0.0.0/8, but lists one address.
  if (address.starts_with("127.") || getifaddrs(&first) != 0) return true;
  const std::unique_ptr<ifaddrs, decltype(&freeifaddrs)> list(first, freeifaddrs);
  for (const ifaddrs* entry = first; entry != nullptr; entry = entry->ifa_next) {
    if ((entry->ifa_flags & IFF_RUNNING) == 0 || entry->ifa_addr == nullptr ||
        entry->ifa_addr->sa_family != endpoint.GetSocketAddress()->sa_family) {
      continue;
    }
    sockaddr_storage storage{};
    std::memcpy(&storage, entry->ifa_addr, endpoint.GetSocketAddressSize());
    if (Endpoint(storage).GetAddress() == address) return true;
  }
  return false;
}

}  // namespace godwit::platform
