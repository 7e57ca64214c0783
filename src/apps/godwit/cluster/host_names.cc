#include "apps/godwit/cluster/host_names.h"

#include <cstring>
#include <map>
#include <memory>
#include <set>

#include <fmt/format.h>
#include <netdb.h>

#include "platform/network/endpoint.h"

namespace godwit::cli {

Result<std::string, Error> ResolveHost(const std::string& host) {
  if (const auto endpoint = platform::Endpoint::Parse(host, 0)) return endpoint->GetAddress();
  const auto fail = [&](std::string_view cause) {
    return FailUsage(
        fmt::format("--host {:?} is invalid ({}); expected an IP address, or a name that has one",
                    host, cause));
  };
  // getaddrinfo would read the mistyped "10.0.1" as 10.0.0.1.
  if (host.find_first_not_of("0123456789.") == std::string::npos) return fail("malformed address");
  addrinfo* first = nullptr;
  if (const int error = getaddrinfo(host.c_str(), nullptr, nullptr, &first); error != 0) {
    return fail(gai_strerror(error));
  }
  const std::unique_ptr<addrinfo, decltype(&freeaddrinfo)> list(first, freeaddrinfo);
  std::map<int, std::set<std::string>> addresses_by_family;
  for (const addrinfo* entry = first; entry != nullptr; entry = entry->ai_next) {
    sockaddr_storage storage{};
    std::memcpy(&storage, entry->ai_addr, entry->ai_addrlen);
    addresses_by_family[entry->ai_family].insert(platform::Endpoint(storage).GetAddress());
  }
  static_assert(AF_INET < AF_INET6);
  const std::set<std::string>& addresses = addresses_by_family.begin()->second;
  if (addresses.size() > 1) return fail(fmt::format("it has {}", fmt::join(addresses, " and ")));
  return *addresses.begin();
}

bool IsLoopbackAddress(const std::string& address) {
  return address.starts_with("127.") || address == "::1";
}

}  // namespace godwit::cli
