#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <memory>
#include <string>

#include <boost/unordered/unordered_flat_map.hpp>

#include "effects/environment.h"
#include "identity/user.h"
#include "sessions/limits.h"
#include "sessions/requests/frame_queue.h"
#include "sessions/requests/request_scheduler.h"

namespace godwit::sessions {

enum class Resource : std::uint8_t { kSessions, kHandles, kLocks, kMemoryBytes };

// How a user's memory compares with the part of the node's budget that is still free.
enum class MemoryPressure : std::uint8_t {
  kNone,
  kHigh,      // Over half of it. Each connection runs one request at a time.
  kFull,      // Over all of it. Handles, locks, trees and large requests are refused.
  kExceeded,  // Over twice that. Sessions are refused.
};

// What all users of one node hold. A user may hold only a multiple of what remains free, so that
// one user is limited without a fixed quota, and a few cannot exhaust the node together.
// See journal/request-limits.md.
class NodeBudget {
 public:
  NodeBudget(Environment environment, const Limits& limits);

  // It divides the node's time among the same users.
  RequestScheduler& GetScheduler() { return scheduler_; }
  FrameQueue& GetFrameQueue() { return frame_queue_; }
  std::size_t GetCapacity(Resource resource) const { return capacities_[ToInteger(resource)]; }
  std::size_t GetFreeAmount(Resource resource) const;

 private:
  friend class ResourceCharge;

  using Amounts = std::array<std::size_t, 4>;  // Indexed by Resource.
  struct Account;

  Environment environment_;
  RequestScheduler scheduler_{environment_};
  FrameQueue frame_queue_{environment_};
  Amounts capacities_;
  Amounts amounts_{};
  boost::unordered_flat_map<std::string, std::weak_ptr<Account>> accounts_;  // By SID.
};

// The part of a user's resources that one object holds, until its destruction.
class ResourceCharge {
 public:
  static constexpr struct SameUser {
  } kSameUser{};

  ResourceCharge(std::shared_ptr<NodeBudget> budget, const identity::User& user);
  ResourceCharge(SameUser /*tag*/, const ResourceCharge& other) : account_(other.account_) {}
  ResourceCharge(const ResourceCharge&) = delete;
  ResourceCharge& operator=(const ResourceCharge&) = delete;
  ~ResourceCharge();

  // Never fails: the caller decides by the methods below whether to acquire more.
  void Adjust(Resource resource, std::ptrdiff_t difference);
  std::size_t GetAmount(Resource resource) const { return amounts_[ToInteger(resource)]; }

  UserQueuePointer GetUserQueue() const;
  NodeBudget& GetBudget() const;
  bool HasSameUser(const ResourceCharge& other) const { return account_ == other.account_; }
  // Returns the pressure that the user would have with `further_bytes`.
  MemoryPressure GetMemoryPressure(std::size_t further_bytes = 0) const;
  // Returns true if the user alone has over half of the budget, and its pressure is kExceeded.
  bool IsExhaustingMemory() const;
  // Returns false, and reports the refusal, unless the user may acquire `count` more. It also
  // checks the memory, so `count` is zero for kMemoryBytes.
  [[nodiscard]] bool CheckAvailable(Resource resource, std::size_t count) const;
  // Counts a refusal, and logs the user's amounts at most once a minute.
  void ReportRefusal() const;
  // Returns what the user holds and the node's capacities, for a message.
  std::string DescribeAmounts() const;

 private:
  std::shared_ptr<NodeBudget::Account> account_;
  NodeBudget::Amounts amounts_{};
};

}  // namespace godwit::sessions
