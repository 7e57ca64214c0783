#pragma once

#include <array>
#include <atomic>
#include <chrono>
#include <cstdint>
#include <map>
#include <string_view>

#include "storage/slow/delay_queue.h"
#include "storage/slow/fault_rules.h"
#include "storage/slow/inode_table.h"
#include "storage/slow/request.h"

namespace godwit::slow_storage {

// Serves one FUSE connection. A call takes effect when it arrives, and is answered after the delay.
// Thread-safe.
class Server {
 public:
  // Calls on the root's entry `cluster` and below it are not counted.
  struct Statistics {
    std::map<std::string_view, std::uint64_t> call_counts;  // By operation.
    // The most calls in progress at once, apart from releases, for which no caller waits.
    std::uint64_t peak_concurrency = 0;
  };

  Server(platform::UniqueDescriptor device, platform::UniqueDescriptor backing_directory)
      : device_(std::move(device)), inodes_(std::move(backing_directory)) {}

  // Returns when the file system is unmounted. Several threads can call it, and share `replies`.
  void ServeRequests(DelayQueue& replies);

  void SetDelay(std::chrono::microseconds delay) { delay_ = delay; }
  // Returns the statistics since the previous call.
  Statistics TakeStatistics();
  FaultRules& GetRules() { return rules_; }

 private:
  // What is needed to answer a request once its buffer has been reused.
  struct PendingCall {
    std::uint64_t id;
    DelayQueue* replies;
    DelayQueue::Clock::time_point deadline;
    bool counts_as_concurrent;
  };

  void HandleRequest(const Request& request, DelayQueue& replies);
  void ForgetInodes(const Request& request);
  // Returns true if the call counts toward the concurrency.
  bool CountCall(const Request& request);
  std::optional<FaultRules::Match> MatchRules(const Request& request);
  Reply ExecuteWithFault(const Request& request, const Fault& fault);
  void ScheduleReply(const PendingCall& call, Reply reply);
  void SendReply(const PendingCall& call, const Reply& reply);

  const platform::UniqueDescriptor device_;
  InodeTable inodes_;
  FaultRules rules_;
  std::atomic<std::chrono::microseconds> delay_{};
  std::array<std::atomic<std::uint64_t>, kOpcodeLimit> call_counts_{};
  std::atomic<std::uint64_t> concurrency_ = 0;
  std::atomic<std::uint64_t> peak_concurrency_ = 0;
};

}  // namespace godwit::slow_storage
