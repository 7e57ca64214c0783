#include "platform/host/link_state.h"

#include <cstring>
#include <memory>

#include <ifaddrs.h>
#include <net/if.h>
#include <sys/ioctl.h>

#include "platform/runtime/unique_descriptor.h"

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

bool IsInterfaceRunning(const std::string& name) {
  const UniqueDescriptor handle(socket(AF_UNIX, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  ifreq request{};
  name.copy(request.ifr_name, IFNAMSIZ - 1);
  return ioctl(*handle, SIOCGIFFLAGS, &request) == 0 && (request.ifr_flags & IFF_RUNNING) != 0;
}

}  // namespace godwit::platform
