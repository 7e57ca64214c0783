#include "platform/network/endpoint.h"

#include <array>
#include <cstring>

#include <arpa/inet.h>
#include <fmt/format.h>
#include <netdb.h>

#include "base/parse_integer.h"

namespace godwit::platform {
namespace {

Endpoint QueryEndpoint(int (*query)(int, sockaddr*, socklen_t*), int socket) {
  sockaddr_storage address{};
  socklen_t size = sizeof(address);
  return query(socket, reinterpret_cast<sockaddr*>(&address), &size) == 0 ? Endpoint(address)
                                                                          : Endpoint();
}

}  // namespace

Endpoint::Endpoint(const sockaddr_storage& address) {
  std::memcpy(&address_, &address, sizeof(address_));
}

std::optional<Endpoint> Endpoint::Parse(std::string_view text) {
  const std::size_t colon_index = text.rfind(':');
  if (colon_index == std::string_view::npos) return std::nullopt;
  const auto port = ParseInteger<std::uint16_t>(text.substr(colon_index + 1));
  if (!port) return std::nullopt;

  const std::string_view address = text.substr(0, colon_index);
  if (address.find(':') == std::string_view::npos) return Parse(address, *port);
  if (!address.starts_with('[') || !address.ends_with(']')) return std::nullopt;
  return Parse(address.substr(1, address.size() - 2), *port);
}

std::optional<Endpoint> Endpoint::Parse(std::string_view address, std::uint16_t port) {
  const std::string terminated(address);
  Endpoint endpoint;
  if (in_addr ipv4{}; inet_pton(AF_INET, terminated.c_str(), &ipv4) == 1) {
    endpoint.address_.ipv4 = {.sin_family = AF_INET, .sin_port = htons(port), .sin_addr = ipv4};
  } else if (in6_addr ipv6{}; inet_pton(AF_INET6, terminated.c_str(), &ipv6) == 1) {
    endpoint.address_.ipv6 = {.sin6_family = AF_INET6, .sin6_port = htons(port), .sin6_addr = ipv6};
  } else {
    return std::nullopt;
  }
  return endpoint;
}

std::optional<Endpoint> Endpoint::Resolve(std::string_view text) {
  const std::size_t colon_index = text.rfind(':');
  if (const auto endpoint = Parse(text); endpoint || colon_index == std::string_view::npos) {
    return endpoint;
  }
  addrinfo* result = nullptr;
  const std::string name(text.substr(0, colon_index));
  if (getaddrinfo(name.c_str(), nullptr, nullptr, &result) != 0) return std::nullopt;
  Endpoint host;
  std::memcpy(&host.address_, result->ai_addr, result->ai_addrlen);
  freeaddrinfo(result);
  const std::string address = host.IsIpv6() ? "[" + host.GetAddress() + "]" : host.GetAddress();
  return Parse(address + std::string(text.substr(colon_index)));
}

Endpoint Endpoint::GetLocalEndpoint(int socket) { return QueryEndpoint(getsockname, socket); }

Endpoint Endpoint::GetRemoteEndpoint(int socket) { return QueryEndpoint(getpeername, socket); }

std::string Endpoint::GetAddress() const {
  std::array<char, INET6_ADDRSTRLEN> text{};
  return IsIpv6() ? inet_ntop(AF_INET6, &address_.ipv6.sin6_addr, text.data(), text.size())
                  : inet_ntop(AF_INET, &address_.ipv4.sin_addr, text.data(), text.size());
}

std::span<const std::byte> Endpoint::GetAddressBytes() const {
  return IsIpv6() ? std::as_bytes(std::span(&address_.ipv6.sin6_addr, 1))
                  : std::as_bytes(std::span(&address_.ipv4.sin_addr, 1));
}

std::uint16_t Endpoint::GetPort() const {
  return ntohs(IsIpv6() ? address_.ipv6.sin6_port : address_.ipv4.sin_port);
}

std::string Endpoint::ToString() const {
  return IsIpv6() ? fmt::format("[{}]:{}", GetAddress(), GetPort())
                  : fmt::format("{}:{}", GetAddress(), GetPort());
}

socklen_t Endpoint::GetSocketAddressSize() const {
  return IsIpv6() ? sizeof(sockaddr_in6) : sizeof(sockaddr_in);
}

}  // namespace godwit::platform
