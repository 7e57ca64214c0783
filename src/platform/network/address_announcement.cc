#include "platform/network/address_announcement.h"

#include <array>
#include <bit>
#include <cstddef>
#include <cstring>
#include <memory>
#include <numeric>

#include <fmt/format.h>
#include <ifaddrs.h>
#include <net/if.h>
#include <netinet/icmp6.h>
#include <netinet/if_ether.h>
#include <netinet/tcp.h>
#include <netpacket/packet.h>
#include <sys/ioctl.h>

#include "platform/network/socket.h"
#include "platform/runtime/system_error.h"
#include "platform/runtime/unique_descriptor.h"

namespace godwit::platform {
namespace {

// Tickle ACKs stay in the send buffer while the kernel resolves their destinations.
constexpr int kTickleBufferSize = 32 << 20;
constexpr int kNeighborDiscoveryHopLimit = 255;

// These two return false and set errno on failure.
bool ReadHardwareAddress(int socket, const std::string& interface_name, std::uint8_t* result) {
  ifreq request{};
  interface_name.copy(request.ifr_name, IFNAMSIZ - 1);
  if (ioctl(socket, SIOCGIFHWADDR, &request) != 0) return false;
  std::memcpy(result, request.ifr_hwaddr.sa_data, ETH_ALEN);
  return true;
}

bool SendPacket(int socket, const auto& packet, const void* destination, socklen_t size) {
  return sendto(socket, &packet, sizeof(packet), MSG_DONTWAIT,
                static_cast<const sockaddr*>(destination), size) >= 0;
}

void CopyAddress(const Endpoint& endpoint, void* field) {
  const auto bytes = endpoint.GetAddressBytes();
  std::memcpy(field, bytes.data(), bytes.size());
}

Result<void, std::string> SendGratuitousArp(const InterfaceAddress& address) {
  ether_arp packet{.ea_hdr = {htons(ARPHRD_ETHER), htons(ETHERTYPE_IP), ETH_ALEN, sizeof(in_addr),
                              htons(ARPOP_REQUEST)}};
  CopyAddress(address.address, packet.arp_spa);
  CopyAddress(address.address, packet.arp_tpa);
  const sockaddr_ll broadcast{
      .sll_family = AF_PACKET,
      .sll_protocol = htons(ETHERTYPE_ARP),
      .sll_ifindex = static_cast<int>(if_nametoindex(address.interface_name.c_str())),
      .sll_halen = ETH_ALEN,
      .sll_addr = {0xff, 0xff, 0xff, 0xff, 0xff, 0xff}};
  const UniqueDescriptor raw(socket(AF_PACKET, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  if (raw.IsOpen() && ReadHardwareAddress(*raw, address.interface_name, packet.arp_sha) &&
      SendPacket(*raw, packet, &broadcast, sizeof(broadcast))) {
    return {};
  }
  return Fail("cannot send a gratuitous ARP request: " + DescribeErrno());
}

Result<void, std::string> SendNeighborAdvertisement(const InterfaceAddress& address) {
  struct {
    nd_neighbor_advert advertisement{};
    nd_opt_hdr option{.nd_opt_type = ND_OPT_TARGET_LINKADDR, .nd_opt_len = 1};  // 8-byte units.
    std::uint8_t hardware_address[ETH_ALEN]{};
  } packet;
  packet.advertisement.nd_na_type = ND_NEIGHBOR_ADVERT;
  packet.advertisement.nd_na_flags_reserved = ND_NA_FLAG_OVERRIDE;
  CopyAddress(address.address, &packet.advertisement.nd_na_target);
  sockaddr_in6 all_nodes{.sin6_family = AF_INET6,
                         .sin6_scope_id = if_nametoindex(address.interface_name.c_str())};
  CopyAddress(*Endpoint::Parse("ff02::1", 0), &all_nodes.sin6_addr);
  const UniqueDescriptor raw(socket(AF_INET6, SOCK_RAW | SOCK_CLOEXEC, IPPROTO_ICMPV6));
  if (raw.IsOpen() && ReadHardwareAddress(*raw, address.interface_name, packet.hardware_address)) {
    SetSocketOption(*raw, IPPROTO_IPV6, IPV6_MULTICAST_HOPS, kNeighborDiscoveryHopLimit);
    if (SendPacket(*raw, packet, &all_nodes, sizeof(all_nodes))) return {};
  }
  return Fail("cannot send a neighbor advertisement: " + DescribeErrno());
}

// The kernel computes a raw socket's checksum for IPv6 only.
std::uint16_t ComputeIpv4Checksum(const Endpoint& source, const Endpoint& destination,
                                  const tcphdr& segment) {
  struct {
    in_addr source, destination;
    std::uint16_t protocol, length;
    tcphdr segment;
  } input{{}, {}, htons(IPPROTO_TCP), htons(sizeof(segment)), segment};
  CopyAddress(source, &input.source);
  CopyAddress(destination, &input.destination);
  const auto words = std::bit_cast<std::array<std::uint16_t, sizeof(input) / 2>>(input);
  std::uint32_t sum = std::accumulate(words.begin(), words.end(), 0U);
  while (sum > 0xffff) sum = (sum & 0xffff) + (sum >> 16);
  return static_cast<std::uint16_t>(~sum);
}

}  // namespace

Result<void, std::string> AnnounceToNeighbors(const InterfaceAddress& address) {
  return address.address.IsIpv6() ? SendNeighborAdvertisement(address) : SendGratuitousArp(address);
}

Result<void, std::string> AnnounceAllIpv4Addresses() {
  ifaddrs* first = nullptr;
  if (getifaddrs(&first) != 0) return Fail("cannot list the host's addresses: " + DescribeErrno());
  const std::unique_ptr<ifaddrs, decltype(&freeifaddrs)> list(first, freeifaddrs);
  Result<void, std::string> result;
  for (const ifaddrs* entry = first; entry != nullptr; entry = entry->ifa_next) {
    if ((entry->ifa_flags & (IFF_RUNNING | IFF_LOOPBACK | IFF_NOARP)) != IFF_RUNNING ||
        entry->ifa_addr == nullptr || entry->ifa_addr->sa_family != AF_INET) {
      continue;
    }
    sockaddr_storage storage{};
    std::memcpy(&storage, entry->ifa_addr, sizeof(sockaddr_in));
    if (auto sent = SendGratuitousArp({entry->ifa_name, Endpoint(storage)}); !sent) {
      result = std::move(sent);
    }
  }
  return result;
}

Result<void, std::string> SendTickleAcks(const Endpoint& address,
                                         const addresses::TcpConnections& connections) {
  if (connections.empty()) return {};
  const UniqueDescriptor raw(
      socket(address.GetSocketAddress()->sa_family, SOCK_RAW | SOCK_CLOEXEC, IPPROTO_TCP));
  if (!raw.IsOpen() ||
      bind(*raw, address.GetSocketAddress(), address.GetSocketAddressSize()) != 0) {
    return Fail("cannot send tickle ACKs: " + DescribeErrno());
  }
  SetSocketOption(*raw, SOL_SOCKET, SO_SNDBUFFORCE, kTickleBufferSize);
  if (address.IsIpv6()) {
    SetSocketOption(*raw, IPPROTO_IPV6, IPV6_CHECKSUM, int{offsetof(tcphdr, th_sum)});
  }
  for (const addresses::TcpConnection& connection : connections) {
    const auto client = Endpoint::Parse(connection.remote_endpoint);
    if (!client || client->IsIpv6() != address.IsIpv6()) continue;
    tcphdr segment{};
    segment.th_sport = htons(connection.local_port);
    segment.th_dport = htons(client->GetPort());
    segment.th_off = sizeof(segment) / 4;
    segment.th_flags = TH_ACK;
    segment.th_win = htons(TCP_MAXWIN);
    if (!address.IsIpv6()) segment.th_sum = ComputeIpv4Checksum(address, *client, segment);
    // A raw socket's destination has no port. An unreachable client is not an error.
    const Endpoint host = *Endpoint::Parse(client->GetAddress(), 0);
    SendPacket(*raw, segment, host.GetSocketAddress(), host.GetSocketAddressSize());
  }
  return {};
}

}  // namespace godwit::platform
