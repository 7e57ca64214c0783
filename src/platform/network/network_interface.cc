#include "platform/network/network_interface.h"

#include <optional>
#include <vector>

#include <fmt/format.h>
#include <libmnl/libmnl.h>
#include <linux/rtnetlink.h>
#include <net/if.h>

#include "platform/network/netlink.h"
#include "platform/runtime/system_error.h"

namespace godwit::platform {
namespace {

// It identifies the routes of AddSubnetRoute. No routing daemon has registered this number.
constexpr std::uint8_t kSubnetRouteProtocol = 71;

// These functions return an errno code, or zero. This one removes the address without a `lifetime`.
int ChangeAddress(const InterfaceAddress& address, std::optional<std::chrono::seconds> lifetime) {
  const unsigned interface_index = if_nametoindex(address.interface_name.c_str());
  if (interface_index == 0) return errno;
  NetlinkBuffer buffer{};
  nlmsghdr* request = mnl_nlmsg_put_header(buffer.data());
  request->nlmsg_type = lifetime ? RTM_NEWADDR : RTM_DELADDR;
  request->nlmsg_flags = NLM_F_REQUEST | NLM_F_ACK;
  const bool is_ipv6 = address.address.IsIpv6();
  auto* header = static_cast<ifaddrmsg*>(mnl_nlmsg_put_extra_header(request, sizeof(ifaddrmsg)));
  header->ifa_family = is_ipv6 ? AF_INET6 : AF_INET;
  header->ifa_prefixlen = address.prefix_length;
  header->ifa_index = interface_index;
  // Duplicate address detection takes a second, and fails while a crashed holder's host answers.
  // The kernel would give the address's lifetime to the host's own route to that prefix.
  if (is_ipv6) mnl_attr_put_u32(request, IFA_FLAGS, IFA_F_NODAD | IFA_F_NOPREFIXROUTE);
  const auto bytes = address.address.GetAddressBytes();
  mnl_attr_put(request, IFA_LOCAL, bytes.size(), bytes.data());
  if (lifetime) {
    request->nlmsg_flags |= NLM_F_CREATE | NLM_F_REPLACE;
    // Without a preferred lifetime, IPv6 does not choose it as the source of a new connection.
    const ifa_cacheinfo lifetimes{.ifa_prefered = 0,
                                  .ifa_valid = static_cast<std::uint32_t>(lifetime->count())};
    mnl_attr_put(request, IFA_CACHEINFO, sizeof(lifetimes), &lifetimes);
  }
  NetlinkBuffer reply{};
  return ExchangeNetlinkMessage(NETLINK_ROUTE, *request, reply);
}

// A route with a `lifetime`, which only IPv6 has, replaces the one with the same metric.
int ChangeRoute(std::uint16_t type, const InterfaceAddress& address, std::uint32_t metric,
                std::optional<std::chrono::seconds> lifetime = std::nullopt) {
  const unsigned interface_index = if_nametoindex(address.interface_name.c_str());
  if (interface_index == 0) return errno;
  NetlinkBuffer buffer{};
  nlmsghdr* request = mnl_nlmsg_put_header(buffer.data());
  request->nlmsg_type = type;
  request->nlmsg_flags = NLM_F_REQUEST | NLM_F_ACK | (type == RTM_NEWROUTE ? NLM_F_CREATE : 0);
  auto* header = static_cast<rtmsg*>(mnl_nlmsg_put_extra_header(request, sizeof(rtmsg)));
  header->rtm_family = address.address.IsIpv6() ? AF_INET6 : AF_INET;
  header->rtm_dst_len = address.prefix_length;
  header->rtm_table = RT_TABLE_MAIN;
  header->rtm_protocol = lifetime ? RTPROT_STATIC : kSubnetRouteProtocol;
  header->rtm_scope = RT_SCOPE_LINK;
  header->rtm_type = RTN_UNICAST;
  const auto bytes = address.address.GetAddressBytes();
  std::vector<std::byte> subnet(bytes.size());
  for (std::size_t bit = 0; bit < address.prefix_length; ++bit)
    subnet[bit / 8] |= bytes[bit / 8] & (std::byte{0x80} >> (bit % 8));
  mnl_attr_put(request, RTA_DST, subnet.size(), subnet.data());
  mnl_attr_put_u32(request, RTA_OIF, interface_index);
  mnl_attr_put_u32(request, RTA_PRIORITY, metric);
  if (lifetime) {
    request->nlmsg_flags |= NLM_F_REPLACE;
    mnl_attr_put_u32(request, RTA_EXPIRES, static_cast<std::uint32_t>(lifetime->count()));
  }
  NetlinkBuffer reply{};
  return ExchangeNetlinkMessage(NETLINK_ROUTE, *request, reply);
}

std::string DescribeError(std::string_view operation, const InterfaceAddress& address, int error) {
  return fmt::format("cannot {} {}/{} on interface {:?}: {}", operation,
                     address.address.GetAddress(), address.prefix_length, address.interface_name,
                     DescribeErrno(error));
}

}  // namespace

Result<void, std::string> AddInterfaceAddress(const InterfaceAddress& address,
                                              std::chrono::seconds lifetime) {
  int error = ChangeAddress(address, lifetime);
  if (error == 0 && address.address.IsIpv6()) {
    // For a host without another address in that prefix. Its own routes have lower metrics.
    constexpr std::uint32_t kFirstMetric = 0x7000'0000;
    error = ChangeRoute(RTM_NEWROUTE, address,
                        kFirstMetric + if_nametoindex(address.interface_name.c_str()), lifetime);
    if (error == ENETDOWN) error = 0;  // The next renewal adds it.
  }
  if (error != 0) return Fail(DescribeError("add", address, error));
  return {};
}

Result<void, std::string> RemoveInterfaceAddress(const InterfaceAddress& address) {
  const int error = ChangeAddress(address, std::nullopt);
  if (error != 0 && error != EADDRNOTAVAIL) return Fail(DescribeError("remove", address, error));
  return {};
}

Result<void, std::string> AddSubnetRoute(const InterfaceAddress& address, std::uint32_t metric) {
  const int error = ChangeRoute(RTM_NEWROUTE, address, metric);
  if (error != 0) return Fail(DescribeError("add a route to", address, error));
  return {};
}

Result<void, std::string> RemoveSubnetRoute(const InterfaceAddress& address, std::uint32_t metric) {
  const int error = ChangeRoute(RTM_DELROUTE, address, metric);
  if (error != 0 && error != ESRCH)
    return Fail(DescribeError("remove the route to", address, error));
  return {};
}

void RemoveAllSubnetRoutes(const InterfaceAddress& address) {
  constexpr std::uint32_t kAnyMetric = 0;
  while (ChangeRoute(RTM_DELROUTE, address, kAnyMetric) == 0) {
  }
}

}  // namespace godwit::platform
