#pragma once

#include <vector>

#include "records/leases/lease_types.h"
#include "records/origin/claim_table.h"
#include "records/protocol/pending_operation.h"

namespace godwit::records {

class Router;

// This node's caching entry in one file's record. Like every claim, it is stored here before it is
// used, and reduced here before the record is told.
class CachingClaim {
 public:
  // The handles whose lease an adoption adds; see the message Operation.Caching.
  struct AdoptedHandles {
    bool has_data_open = false;
    std::vector<locking::EntryId> live_open_ids;
    std::vector<std::uint64_t> orphan_ids;
  };

  CachingClaim(ClaimTable& claims, Router& router, const RecordKey& key)
      : claims_(claims), router_(router), key_(key) {}
  CachingClaim(const CachingClaim&) = delete;
  CachingClaim& operator=(const CachingClaim&) = delete;

  // Returns what the node may grant now. That is less than the entry has during a break.
  Caching GetAvailable() const { return available_; }
  // Returns null unless read caching is available.
  HandleClaim* FindReadClaim() const {
    return HasAny(available_, Caching::kRead) ? claim_ : nullptr;
  }
  bool IsRequestPending() const { return pending_request_count_ > 0; }
  // Counts how often the last pending request has completed.
  std::uint32_t GetRoundCount() const { return round_count_; }
  // Adoptions share a round trip. One joins those that are pending only if it has waited for a
  // whole round since it read `round_count`, so that they cannot keep Retain from taking effect.
  bool CanRequestAdoption(std::uint32_t round_count) const {
    return !IsRequestPending() || (is_adopting_ && round_count != round_count_);
  }

  // Asks the data master for `caching`. `handler` can run inside this call, and may destroy this
  // object. Requires: no request is pending.
  void Request(Caching caching, std::uint64_t file_size, ResultHandler handler);
  // Does the same for another node's lease, and makes nothing available to others. Requires:
  // CanRequestAdoption.
  void RequestAdoption(Caching caching, const AdoptedHandles& handles, ResultHandler handler);

  // Makes `revoked` unavailable. This includes the result of a pending request, because a break
  // comes from another node than the grant, and so can overtake it.
  void Withhold(Caching revoked);

  // Reduces the entry to `retained`. Must be called with kNone before the destruction, unless the
  // node is stopping.
  void Retain(Caching retained);

 private:
  void SubmitRequest(Caching caching, std::uint64_t file_size, const AdoptedHandles* adopted,
                     ResultHandler handler);
  void RemoveUnusedClaim();

  ClaimTable& claims_;
  Router& router_;
  RecordKey key_;
  HandleClaim* claim_ = nullptr;
  Caching available_ = Caching::kNone;
  Caching acceptable_ = Caching::kNone;  // Of the pending request's result.
  bool is_adopting_ = false;             // The pending requests are adoptions.
  std::uint32_t pending_request_count_ = 0;
  std::uint32_t round_count_ = 0;
};

}  // namespace godwit::records
