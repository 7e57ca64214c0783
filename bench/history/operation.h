#pragma once

#include <chrono>
#include <cstdint>
#include <limits>
#include <span>
#include <string_view>

#include "base/status.h"
#include "base/time.h"

namespace godwit::bench {

// The readings of one host's workers are comparable. See ConvertTimes for those of another host.
using Clock = std::chrono::steady_clock;
using Timestamp = Clock::time_point;

struct Interval {
  Timestamp start;
  Timestamp end;
};

using PathId = std::uint32_t;

// An operation's position in the history. The index of an open also identifies its handle.
using OperationIndex = std::uint32_t;

enum class OperationKind : std::uint8_t {
  kNone,  // An unused entry of the history.
  kOpen,
  kClose,
  kLock,
  kUnlock,
  kRead,
  kWrite,
  kStat,
  kList,
  kDelete,
  kRename,
  kFlush,
  kCommit,
  kGet,
  kEcho,
  // These are no requests.
  kReadExtent,  // A run of equal bytes that a read with `has_extents` returned.
  kUnsent,      // A request of `unsent_kind` that an overloaded run gave up at its `end_time`.
  kSave,        // All requests of one save, with kCancelled if one of them ended it.
};

enum class Disposition : std::uint8_t { kOpen, kCreate, kOpenIf, kOverwriteIf };

// A set of the following bits.
using AccessMask = std::uint8_t;
inline constexpr AccessMask kReadAccess = 1;
inline constexpr AccessMask kWriteAccess = 2;
inline constexpr AccessMask kDeleteAccess = 4;
inline constexpr AccessMask kReadWriteAccess = kReadAccess | kWriteAccess;
inline constexpr AccessMask kAllAccess = kReadWriteAccess | kDeleteAccess;

struct OpenMode {
  AccessMask access = 0;
  AccessMask share = 0;
  Disposition disposition = Disposition::kOpen;
};

struct Range {
  std::uint64_t offset = 0;
  std::uint64_t length = 0;

  friend bool operator==(const Range&, const Range&) = default;
};

// One request and its outcome, as a client saw them.
struct Operation {
  Timestamp scheduled_time;
  Timestamp send_time;
  Timestamp answer_time;  // Of the first answer, which is the interim one for a queued lock.
  Timestamp end_time;
  Range range;
  std::uint32_t client = 0;
  std::uint32_t session = 0;  // Unique over all clients; equals `client` until a session is lost.
  OperationIndex handle = 0;
  PathId path = 0;
  PathId new_path = 0;
  std::uint32_t timeout_ms = 0;
  std::uint32_t byte_count = 0;  // Transferred.
  Status status = Status::kSuccess;
  OperationKind kind = OperationKind::kNone;
  OperationKind unsent_kind = OperationKind::kNone;
  OpenMode mode;
  std::uint8_t fill_byte = 0;  // The value of every byte transferred, unless `has_extents`.
  bool has_extents : 1 = false;
  bool is_exclusive : 1 = false;
  bool is_replacing : 1 = false;
  bool was_created : 1 = false;
  bool is_durable : 1 = false;
  bool was_queued : 1 = false;
  bool was_cancelled : 1 = false;      // The client ended a wait at its timeout, as over SMB.
  bool has_wrong_content : 1 = false;  // The workload knew the right answer and got another.

  // The request took effect within this interval, provided that it was answered.
  Interval GetInterval() const { return {send_time, end_time}; }

  Duration GetLatency() const { return answer_time - scheduled_time; }

  bool IsRequest() const {
    return kind != OperationKind::kNone && kind < OperationKind::kReadExtent;
  }
  bool IsSuccess() const { return status == Status::kSuccess; }

  // Returns true unless the status is a success or a refusal. After an error, it is unknown
  // whether and when the request takes effect.
  bool IsError() const;

  // Returns true for the retryable status if no node can have been silent at that time.
  bool IsUndecidedWithoutRecovery(std::span<const Timestamp> recovery_times) const;

  bool IsPossiblyApplied() const { return IsSuccess() || IsError(); }
};

std::string_view GetKindName(OperationKind kind);

}  // namespace godwit::bench
