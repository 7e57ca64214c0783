#pragma once

#include <optional>

#include <boost/intrusive/list.hpp>
#include <boost/unordered/unordered_flat_map.hpp>

#include "effects/interruption.h"
#include "effects/wait_queue.h"
#include "records/lock_service.h"

// A storage call cannot be recalled, so a change of a file's data starts only when every
// overlapping one has completed. WriteOrder ensures that among the requests of one handle, and a
// WriteReservation among all handles of the cluster. See docs/records.md.
namespace godwit::files {

struct Handle;

class WriteOrder {
 public:
  // Exists from the arrival of a change of `range` until its completion.
  class Entry : public boost::intrusive::list_base_hook<> {
   public:
    Entry(WriteOrder& order, const Handle& handle, locking::ByteRange range);
    Entry(const Entry&) = delete;
    Entry& operator=(const Entry&) = delete;
    ~Entry();

    // Returns false if one of them may have been withdrawn, so that the caller must be too.
    // Requires: the caller has no reservation, for which those could wait.
    Task<bool> WaitForPredecessors();
    bool HasPredecessor() { return FindPredecessor() != nullptr; }

   private:
    Entry* FindPredecessor();

    WriteOrder& order_;
    const Handle& handle_;
    const locking::ByteRange range_;
    WaitQueue completion_;
  };

  explicit WriteOrder(Scheduler& scheduler) : scheduler_(scheduler) {}

 private:
  Scheduler& scheduler_;
  boost::unordered_flat_map<const Handle*, boost::intrusive::list<Entry>> entries_;  // By arrival.
};

// A reservation that ends early if its request is abandoned before it commits. That request can
// have no effect any more, so no write needs to wait while the storage blocks its other calls.
class WriteReservation {
 public:
  // Releases the previous range first. See LockService::ReserveRange.
  Task<Status> Reserve(records::LockService& locks, records::HandleClaim& claim,
                       locking::RangeLock range);
  void Release() { reservation_ = {}; }

 private:
  records::ScopedLock reservation_;
  std::optional<InterruptionMonitor> monitor_;
};

}  // namespace godwit::files
