#include "platform/network/netlink.h"

#include <algorithm>
#include <cerrno>
#include <memory>
#include <span>

#include <libmnl/libmnl.h>
#include <linux/inet_diag.h>
#include <linux/sock_diag.h>
#include <netinet/tcp.h>

namespace godwit::platform {

int ExchangeNetlinkMessage(int protocol, const nlmsghdr& request, NetlinkBuffer& reply) {
  const std::unique_ptr<mnl_socket, decltype(&mnl_socket_close)> socket(
      mnl_socket_open2(protocol, SOCK_CLOEXEC), mnl_socket_close);
  if (!socket || mnl_socket_sendto(socket.get(), &request, request.nlmsg_len) < 0) return errno;
  const ssize_t size = mnl_socket_recvfrom(socket.get(), reply.data(), reply.size());
  return size < 0 || mnl_cb_run(reply.data(), size, 0, 0, nullptr, nullptr) < 0 ? errno : 0;
}

int DestroyTcpConnection(const Endpoint& local, const Endpoint& remote) {
  NetlinkBuffer buffer{};
  nlmsghdr* request = mnl_nlmsg_put_header(buffer.data());
  request->nlmsg_type = SOCK_DIAG_BY_FAMILY;
  request->nlmsg_flags = NLM_F_REQUEST;
  auto* query =
      static_cast<inet_diag_req_v2*>(mnl_nlmsg_put_extra_header(request, sizeof(inet_diag_req_v2)));
  query->sdiag_family = local.IsIpv6() ? AF_INET6 : AF_INET;
  query->sdiag_protocol = IPPROTO_TCP;
  inet_diag_sockid& id = query->id;
  id.idiag_sport = htons(local.GetPort());
  id.idiag_dport = htons(remote.GetPort());
  std::ranges::copy(local.GetAddressBytes(),
                    std::as_writable_bytes(std::span(id.idiag_src)).data());
  std::ranges::copy(remote.GetAddressBytes(),
                    std::as_writable_bytes(std::span(id.idiag_dst)).data());
  std::ranges::fill(id.idiag_cookie, INET_DIAG_NOCOOKIE);
  NetlinkBuffer reply{};
  if (const int error = ExchangeNetlinkMessage(NETLINK_SOCK_DIAG, *request, reply)) return error;

  // Without the connection, the kernel selects the listener. The cookie excludes that from now on.
  const auto* found = static_cast<const inet_diag_msg*>(
      mnl_nlmsg_get_payload(reinterpret_cast<const nlmsghdr*>(reply.data())));
  if (found->idiag_state == TCP_LISTEN) return ENOENT;
  std::ranges::copy(found->id.idiag_cookie, id.idiag_cookie);
  request->nlmsg_type = SOCK_DESTROY;
  request->nlmsg_flags |= NLM_F_ACK;
  return ExchangeNetlinkMessage(NETLINK_SOCK_DIAG, *request, reply);
}

}  // namespace godwit::platform
