#include "records/leases/caching_claim.h"

#include "records/codec.h"
#include "records/origin/router.h"

namespace godwit::records {

void CachingClaim::Request(Caching caching, std::uint64_t file_size, ResultHandler handler) {
  SubmitRequest(caching, file_size, nullptr, std::move(handler));
}

void CachingClaim::RequestAdoption(Caching caching, const AdoptedHandles& handles,
                                   ResultHandler handler) {
  SubmitRequest(caching, UINT64_MAX, &handles, std::move(handler));
}

void CachingClaim::SubmitRequest(Caching caching, std::uint64_t file_size,
                                 const AdoptedHandles* adopted, ResultHandler handler) {
  if (claim_ == nullptr) {
    claim_ = &claims_.AddHandle(key_);
    claim_->open.link = locking::kCachingLink;
  }
  ++pending_request_count_;
  is_adopting_ = adopted != nullptr;
  acceptable_ = adopted != nullptr ? Caching::kNone : caching;
  wire::Operation operation;
  wire::Operation::Caching& request = *operation.mutable_acquire_caching();
  request.set_id(ToInteger(claim_->open.id));
  request.set_caching(ToInteger(caching));
  if (file_size != UINT64_MAX) request.set_file_size(file_size);
  if (adopted != nullptr) {
    request.set_is_adoption(true);
    request.set_has_data_open(adopted->has_data_open);
    request.mutable_orphan_ids()->Assign(adopted->orphan_ids.begin(), adopted->orphan_ids.end());
    for (const locking::EntryId id : adopted->live_open_ids)
      request.add_live_open_ids(ToInteger(id));
  }
  router_.Submit(key_, std::move(operation),
                 [this, handler = std::move(handler)](const wire::OperationResult& result) mutable {
                   const auto granted = static_cast<Caching>(result.caching());
                   if (--pending_request_count_ == 0) ++round_count_;
                   claim_->open.caching = claim_->open.caching | granted;
                   claim_->SetOpenGranted(claim_->open.caching != Caching::kNone);
                   available_ = available_ | (granted & acceptable_);
                   if (!IsRequestPending()) RemoveUnusedClaim();
                   handler(result);
                 });
}

void CachingClaim::Withhold(Caching revoked) {
  if (HasAny(revoked, Caching::kRead) && claim_ != nullptr) claim_->EndGuard();
  available_ = available_ - revoked;
  acceptable_ = acceptable_ - revoked;
}

void CachingClaim::Retain(Caching retained) {
  if (!HasAny(retained, Caching::kRead) && claim_ != nullptr) claim_->EndGuard();
  available_ = available_ & retained;
  // A reduction that followed the request would also remove what that is about to add.
  if (IsRequestPending() || claim_ == nullptr || HasAll(retained, claim_->open.caching)) return;
  claim_->open.caching = claim_->open.caching & retained;
  wire::Operation operation;
  operation.mutable_reduce_caching()->set_id(ToInteger(claim_->open.id));
  operation.mutable_reduce_caching()->set_caching(ToInteger(claim_->open.caching));
  // The record is built from the claims if it is implied, and then already lacks the entry.
  RemoveUnusedClaim();
  router_.Submit(key_, std::move(operation));
}

void CachingClaim::RemoveUnusedClaim() {
  if (claim_->open.caching == Caching::kNone) claims_.RemoveHandle(*std::exchange(claim_, nullptr));
}

}  // namespace godwit::records
