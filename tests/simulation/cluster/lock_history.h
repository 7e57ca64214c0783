#pragma once

#include <cstdint>
#include <deque>
#include <optional>
#include <string>
#include <vector>

#include <absl/functional/function_ref.h>

#include "base/ids.h"
#include "base/status.h"
#include "base/time.h"

namespace godwit::simulation {

// All times here are virtual times at which a request entered, or an answer left, a node.
inline constexpr Duration kNever = Duration::max();

// The bits of Acquisition::access and Acquisition::share.
inline constexpr std::uint32_t kReadAccess = 1;
inline constexpr std::uint32_t kWriteAccess = 2;
inline constexpr std::uint32_t kDeleteAccess = 4;
inline constexpr std::uint32_t kAllAccess = 7;

struct SessionHistory {
  Member member;
  // Until this time the session holds its grants: the client ends or abandons it, its process
  // stops, or its node is declared dead.
  Duration end_time = kNever;
  // From this time its node can answer no request, so its waiters need not keep their positions.
  Duration lease_end_time = kNever;
  // The grants that it held at `end_time` must not affect a request that arrives after
  // `release_time`, or at a node that has thawed in `death_generation`.
  Duration release_time = kNever;
  std::optional<Generation> death_generation;
};

// One request that the lock table decides, and the release of its grant.
struct Acquisition {
  enum class Type : std::uint8_t { kOpen, kSharedLock, kExclusiveLock, kRead, kWrite };

  Type type{};
  const SessionHistory* session = nullptr;
  std::uint64_t file_id = 0;  // Zero if unknown: the acquisition is then not checked.
  std::uint64_t handle_id = 0;
  std::uint32_t access = 0;
  std::uint32_t share = 0;
  std::uint64_t offset = 0;
  std::uint64_t length = 0;
  Duration timeout{};  // Zero if the lock request does not wait; may be kNever.

  Duration request_time = kNever;
  Duration queued_time = kNever;  // The interim answer.
  Duration cancel_time = kNever;
  Duration answer_time = kNever;
  Duration release_request_time = kNever;
  Duration release_answer_time = kNever;
  // The generations in which the node had last thawed at the request, and at its first answer.
  Generation request_generation{};
  Generation answer_generation{};
  // The last time before its first answer at which the node learned that it had been absent.
  Duration node_return_time = Duration::min();
  // The end of the lease of the node that had it, if that preceded the adoption of its session.
  Duration source_lease_end_time = kNever;
  bool had_blocked_link = false;  // Its node had one between the request and its first answer.
  // A view after `request_generation`, up to `answer_generation`, changed the participants or
  // rebuilt.
  bool has_awaited_takeover = true;
  Status status = Status::kPending;
  std::optional<Version> fencing_token;  // Of a grant that reached the client.
};

// Returns true if a fault can have delayed a message between the two times.
using FaultPredicate = absl::FunctionRef<bool(Duration start_time, Duration end_time)>;

// Checks a history against the Windows rules, with no code in common with src/locking:
//  - conflicting grants never coexist, and their fencing tokens increase;
//  - no read or write succeeds under a conflicting lock;
//  - a refusal has a conflicting holder or waiter, and a timeout is not early;
//  - no lock request overtakes a conflicting waiter.
// Returns a description of each violation.
std::vector<std::string> CheckLockHistory(const std::deque<Acquisition>& history,
                                          FaultPredicate has_fault);

}  // namespace godwit::simulation
