#include "bench/driver/host_group.h"

#include <cerrno>
#include <cstring>
#include <thread>

#include <fmt/format.h>
#include <sys/socket.h>
#include <unistd.h>

#include "bench/driver/workers.h"
#include "platform/network/socket.h"

namespace godwit::bench {
namespace {

constexpr std::chrono::seconds kHostTimeout = 120s;
constexpr Duration kJoinRetryDelay = 100ms;
constexpr int kClockSampleCount = 100;

[[noreturn]] void ExitWithSocketError(std::string_view action, const platform::Endpoint& endpoint) {
  ExitWithError(fmt::format("cannot {} {}: {}", action, endpoint.ToString(), std::strerror(errno)));
}

platform::UniqueDescriptor CreateBlockingSocket(const platform::Endpoint& endpoint) {
  return platform::UniqueDescriptor(
      socket(endpoint.GetSocketAddress()->sa_family, SOCK_STREAM | SOCK_CLOEXEC, 0));
}

// `transfer` is a call of send or recv.
template <typename Byte>
void TransferAll(std::span<Byte> bytes, auto transfer) {
  while (!bytes.empty()) {
    const ssize_t count = TEMP_FAILURE_RETRY(transfer(bytes.data(), bytes.size()));
    if (count <= 0) ExitWithError("the connection to another host of this run has ended");
    bytes = bytes.subspan(count);
  }
}

void SendAll(int socket, std::span<const std::byte> bytes) {
  TransferAll(bytes, [&](auto* data, auto size) { return send(socket, data, size, MSG_NOSIGNAL); });
}

void SendNumber(int socket, std::size_t number) {
  SendAll(socket, std::as_bytes(std::span(&number, 1)));
}

}  // namespace

HostGroup HostGroup::Listen(const platform::Endpoint& endpoint, std::size_t host_count) {
  const platform::UniqueDescriptor listener = CreateBlockingSocket(endpoint);
  platform::SetSocketOption(*listener, SOL_SOCKET, SO_REUSEADDR, 1);
  platform::SetSocketOption(*listener, SOL_SOCKET, SO_RCVTIMEO, timeval{kHostTimeout.count()});
  if (bind(*listener, endpoint.GetSocketAddress(), endpoint.GetSocketAddressSize()) != 0 ||
      listen(*listener, SOMAXCONN) != 0) {
    ExitWithSocketError("listen on", endpoint);
  }
  HostGroup group;
  group.count_ = host_count;
  for (std::size_t index = 1; index < host_count; ++index) {
    platform::UniqueDescriptor connection(accept4(*listener, nullptr, nullptr, SOCK_CLOEXEC));
    if (!connection.IsOpen()) {
      ExitWithError(fmt::format("only {} of --hosts={} have started within {} s", index, host_count,
                                kHostTimeout.count()));
    }
    platform::SetSocketOption(*connection, SOL_SOCKET, SO_RCVTIMEO, timeval{});
    platform::ConfigurePausableSocket(*connection, kHostTimeout);
    SendNumber(*connection, index);
    SendNumber(*connection, host_count);
    group.connections_.push_back(std::move(connection));
  }
  return group;
}

HostGroup HostGroup::Join(const platform::Endpoint& endpoint) {
  const Timestamp deadline = Clock::now() + kHostTimeout;
  platform::UniqueDescriptor connection = CreateBlockingSocket(endpoint);
  while (connect(*connection, endpoint.GetSocketAddress(), endpoint.GetSocketAddressSize()) != 0) {
    if (errno != ECONNREFUSED || Clock::now() >= deadline) ExitWithSocketError("join", endpoint);
    std::this_thread::sleep_for(kJoinRetryDelay);
    connection = CreateBlockingSocket(endpoint);
  }
  platform::ConfigurePausableSocket(*connection, kHostTimeout);
  HostGroup group;
  group.index_ = ReceiveNumber(*connection);
  group.count_ = ReceiveNumber(*connection);
  group.connections_.push_back(std::move(connection));
  return group;
}

void HostGroup::Synchronize() const {
  Gather<char>({});
  Broadcast({});
}

std::string HostGroup::Broadcast(std::string message) const {
  for (const platform::UniqueDescriptor& connection : connections_) {
    if (IsCoordinator()) {
      SendMessage(*connection, std::as_bytes(std::span(message)));
    } else {
      message.resize(ReceiveNumber(*connection));
      ReceiveBytes(*connection, std::as_writable_bytes(std::span(message)));
    }
  }
  return message;
}

// Cristian's algorithm: the other host has read its clock during the shortest round trip.
std::vector<ClockOffset> HostGroup::MeasureClockOffsets() const {
  Synchronize();
  std::vector<ClockOffset> offsets;
  for (const platform::UniqueDescriptor& connection : connections_) {
    if (!IsCoordinator()) {
      for (int sample = 0; sample < kClockSampleCount; ++sample) {
        ReceiveNumber(*connection);
        SendNumber(*connection, Clock::now().time_since_epoch().count());
      }
      continue;
    }
    ClockOffset& best = offsets.emplace_back(ClockOffset{.max_error = Duration::max()});
    for (int sample = 0; sample < kClockSampleCount; ++sample) {
      const Timestamp send_time = Clock::now();
      SendNumber(*connection, 0);
      const Timestamp remote_time{Duration(ReceiveNumber(*connection))};
      const Duration max_error = (Clock::now() - send_time) / 2;
      if (max_error < best.max_error) {
        best = {remote_time, send_time + max_error - remote_time, max_error};
      }
    }
  }
  Synchronize();
  return offsets;
}

void HostGroup::SendMessage(int socket, std::span<const std::byte> message) {
  SendNumber(socket, message.size());
  SendAll(socket, message);
}

std::size_t HostGroup::ReceiveNumber(int socket) {
  std::size_t size = 0;
  ReceiveBytes(socket, std::as_writable_bytes(std::span(&size, 1)));
  return size;
}

void HostGroup::ReceiveBytes(int socket, std::span<std::byte> bytes) {
  TransferAll(bytes, [&](auto* data, auto size) { return recv(socket, data, size, 0); });
}

}  // namespace godwit::bench
