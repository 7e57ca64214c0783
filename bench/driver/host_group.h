#pragma once

#include <cstddef>
#include <span>
#include <string>
#include <type_traits>
#include <vector>

#include "bench/history/clock_offset.h"
#include "platform/network/endpoint.h"
#include "platform/runtime/unique_descriptor.h"

namespace godwit::bench {

// The hosts that run one workload together. Each has a TCP connection to the coordinator, whose
// index is 0. Every host must make the same sequence of calls. They block, and exit the program
// if another host has ended.
class HostGroup {
 public:
  // A group of only this host.
  HostGroup() = default;
  // Returns when `host_count - 1` others have joined.
  static HostGroup Listen(const platform::Endpoint& endpoint, std::size_t host_count);
  // Waits for the coordinator to start listening.
  static HostGroup Join(const platform::Endpoint& endpoint);

  std::size_t GetIndex() const { return index_; }
  std::size_t GetCount() const { return count_; }
  bool IsCoordinator() const { return index_ == 0; }

  // Returns when all hosts have called it.
  void Synchronize() const;

  // Returns the coordinator's `message`.
  std::string Broadcast(std::string message) const;
  bool BroadcastFlag(bool flag) const { return !Broadcast(flag ? "1" : "").empty(); }

  // On the coordinator, returns the `elements` of each other host; elsewhere, nothing.
  template <typename Element>
    requires std::is_trivially_copyable_v<Element>
  std::vector<std::vector<Element>> Gather(std::span<const Element> elements) const {
    std::vector<std::vector<Element>> results;
    if (!IsCoordinator()) {
      SendMessage(*connections_.front(), std::as_bytes(elements));
      return results;
    }
    for (const platform::UniqueDescriptor& connection : connections_) {
      auto& result = results.emplace_back(ReceiveNumber(*connection) / sizeof(Element));
      ReceiveBytes(*connection, std::as_writable_bytes(std::span(result)));
    }
    return results;
  }

  // On the coordinator, returns the offset of each other host's clock; elsewhere, nothing.
  std::vector<ClockOffset> MeasureClockOffsets() const;

 private:
  static void SendMessage(int socket, std::span<const std::byte> message);
  static std::size_t ReceiveNumber(int socket);
  static void ReceiveBytes(int socket, std::span<std::byte> bytes);

  std::size_t index_ = 0;
  std::size_t count_ = 1;
  std::vector<platform::UniqueDescriptor> connections_;
};

}  // namespace godwit::bench
