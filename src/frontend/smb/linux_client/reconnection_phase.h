#pragma once

#include <optional>

#include <absl/container/btree_set.h>

#include "base/time.h"
#include "effects/scheduler.h"
#include "records/leases/lease_types.h"
#include "sessions/ids.h"

namespace godwit::frontend::smb {

// The time in which Linux reconnects its handles, one after another, after a tree connect. It does
// not announce the end of that, so the phase ends after an interval without such a request.
// Each handle extends the phase once, because Linux repeats a failed attempt for every I/O.
class ReconnectionPhase {
 public:
  // Exists during a reconnection, or during the open that replaces its handle.
  class Request {
   public:
    explicit Request(ReconnectionPhase& phase) : phase_(phase) {
      ++phase_.request_count_;
      phase_.Start();
    }
    Request(const Request&) = delete;
    Request& operator=(const Request&) = delete;
    ~Request() {
      --phase_.request_count_;
      phase_.Start();
    }

   private:
    ReconnectionPhase& phase_;
  };

  explicit ReconnectionPhase(Scheduler& scheduler) : scheduler_(scheduler) {}

  void Start() { progress_time_ = scheduler_.GetTime(); }
  bool HasStarted() const { return progress_time_.has_value(); }
  bool IsActive() const {
    const Duration timeout = request_count_ > 0 ? kRequestTimeout : kIdleInterval;
    return progress_time_ && scheduler_.GetTime() < *progress_time_ + timeout;
  }

  // These return nullopt if the request does not extend the phase.
  std::optional<Request> TrackReconnection(sessions::HandleId id,
                                           const std::optional<records::LeaseKey>& key) {
    if (!IsActive() || handle_ids_.size() == kMaxHandleCount || !handle_ids_.insert(id).second)
      return std::nullopt;
    if (key) replaceable_keys_.insert(*key);
    return std::optional<Request>(std::in_place, *this);
  }
  std::optional<Request> TrackReplacement(const records::LeaseKey& key) {
    if (!IsActive() || !replaceable_keys_.extract(key)) return std::nullopt;
    return std::optional<Request>(std::in_place, *this);
  }

 private:
  static constexpr Duration kIdleInterval = 1s;
  static constexpr Duration kRequestTimeout = 40s;  // Exceeds the default timeout of a break.
  static constexpr std::size_t kMaxHandleCount = 1 << 16;

  Scheduler& scheduler_;
  std::optional<Time> progress_time_;
  int request_count_ = 0;
  absl::btree_set<sessions::HandleId> handle_ids_;
  absl::btree_multiset<records::LeaseKey> replaceable_keys_;  // One for each such handle.
};

}  // namespace godwit::frontend::smb
