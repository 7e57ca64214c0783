#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <string_view>

#include <netinet/in.h>
#include <sys/socket.h>

namespace godwit::platform {

// An IPv4 or IPv6 address and a port. The default is 0.0.0.0:0.
class Endpoint {
 public:
  Endpoint() = default;
  explicit Endpoint(const sockaddr_storage& address);

  // Accepts "192.0.2.1:4455" and "[2001:db8::1]:4455". Host names are not resolved.
  static std::optional<Endpoint> Parse(std::string_view text);
  // `address` is "192.0.2.1" or "2001:db8::1".
  static std::optional<Endpoint> Parse(std::string_view address, std::uint16_t port);
  // Also accepts "name:4455", for which it blocks on the resolver and takes the first address.
  static std::optional<Endpoint> Resolve(std::string_view text);
  // Both return the default if `socket` has no such endpoint.
  static Endpoint GetLocalEndpoint(int socket);
  static Endpoint GetRemoteEndpoint(int socket);

  bool IsIpv6() const { return address_.generic.sa_family == AF_INET6; }
  std::string GetAddress() const;
  std::span<const std::byte> GetAddressBytes() const;  // In network byte order.
  std::uint16_t GetPort() const;
  std::string ToString() const;

  const sockaddr* GetSocketAddress() const { return &address_.generic; }
  socklen_t GetSocketAddressSize() const;

  friend bool operator==(const Endpoint& left, const Endpoint& right) {
    return left.ToString() == right.ToString();
  }

 private:
  union {
    sockaddr generic;
    sockaddr_in ipv4;
    sockaddr_in6 ipv6;
  } address_{.ipv6 = {.sin6_family = AF_INET}};
};

}  // namespace godwit::platform
