#include "records/leases/file_lease.h"

#include <utility>

#include "records/leases/lease_codec.h"

namespace godwit::records {
namespace {

using enum Caching;

// Every valid state has read caching, and an oplock caches a handle only together with writes.
Caching ReduceToValidState(Caching caching, bool is_oplock) {
  if (!HasAny(caching, kRead)) return kNone;
  return is_oplock && !HasAny(caching, kWrite) ? kRead : caching;
}

}  // namespace

FileLease::FileLease(const LeaseRequest& request, Caching allowed)
    : state_{request.key, ReduceToValidState(request.caching & allowed, !request.key),
             request.epoch, /*is_breaking=*/false, request.hides_write_caching} {
  if (state_.epoch && state_.caching != kNone) ++*state_.epoch;
}

Caching FileLease::GetEnforcedCaching() const {
  if (lost_cache_ == LostCache::kValid || is_watching_) return state_.caching | kRead;
  if (expired_ != kNone) return is_outdated_ ? kNone : kRead;
  // Write caching keeps it, so that the record still has it if the break expires.
  const bool has_ended =
      state_.is_breaking && !HasAny(notified_, kRead) && !HasAny(state_.caching, kWrite);
  return has_ended ? state_.caching - kRead : state_.caching;
}

void FileLease::HideWriteCaching() {
  if (!HasAny(state_.caching, kWrite)) state_.hides_write_caching = true;
}

void FileLease::Upgrade(Caching requested, Caching allowed) {
  if (expired_ != kNone || is_superseded_ || lost_cache_ != LostCache::kNone) return;
  // A lease without caching gets as much as a new one.
  if (state_.caching == kNone) requested = requested & allowed;
  requested = ReduceToValidState(requested, IsOplock());
  if (state_.is_breaking || requested == state_.caching || !HasAll(requested, state_.caching) ||
      !HasAll(allowed | state_.caching, requested)) {
    return;
  }
  state_.caching = requested;
  is_watching_ = false;
  if (state_.epoch) ++*state_.epoch;
}

void FileLease::ResumeLostLease(Caching requested, Caching allowed, bool is_unchanged) {
  if (std::exchange(is_resumed_, true)) return;
  if (!is_unchanged || !HasAny(allowed | GetEnforcedCaching(), kRead)) {
    lost_cache_ = LostCache::kOutdated;
    return;
  }
  if (HasAny(requested & allowed, kWrite)) Upgrade(requested, allowed);
  if (!HasAny(state_.caching, kWrite)) lost_cache_ = LostCache::kValid;
}

void FileLease::WatchChanges(Caching allowed) {
  is_watching_ =
      state_.caching == kNone && expired_ == kNone && HasAny(allowed | GetEnforcedCaching(), kRead);
}

std::optional<LeaseBreak> FileLease::Revoke(Caching revoked) {
  if (lost_cache_ == LostCache::kValid && HasAny(revoked, kRead))
    lost_cache_ = LostCache::kOutdated;
  if (HasAny(revoked, kRead) && std::exchange(is_watching_, false)) {
    if (state_.epoch) ++*state_.epoch;
    return LeaseBreak{{state_.key, kRead, state_.epoch}, kNone};
  }
  if (expired_ != kNone && HasAny(revoked, kRead)) {
    is_outdated_ = true;
    return RevokeExpiredCaching();
  }
  const Caching current = state_.is_breaking ? required_ : state_.caching;
  if (!HasAny(current, revoked)) return std::nullopt;
  required_ = ReduceToValidState(current - revoked, IsOplock());
  if (IsOplock()) required_ = required_ & kRead;
  if (state_.is_breaking) return std::nullopt;
  if (state_.epoch) ++*state_.epoch;
  return StartBreak(required_);
}

bool FileLease::CanSupersedeBreak() const {
  return state_.is_breaking && HasAny(notified_, kRead) && !HasAny(state_.caching, kWrite);
}

// It asks for an acknowledgement, because Linux would otherwise omit that of the first one too.
LeaseBreak FileLease::SupersedeBreak() {
  is_superseded_ = true;
  required_ = kNone;
  if (state_.epoch) ++*state_.epoch;
  return StartBreak(kNone);
}

Result<std::optional<LeaseBreak>> FileLease::Acknowledge(Caching retained) {
  if (!state_.is_breaking) {
    if (lost_cache_ == LostCache::kValid && retained == kNone) {
      lost_cache_ = LostCache::kNone;
      return std::nullopt;
    }
    if (std::exchange(is_superseded_, false)) return std::nullopt;
    return Fail(Status::kNoBreakInProgress);
  }
  if (IsOplock() || is_superseded_) retained = retained & notified_;
  if (!HasAll(notified_, retained)) return Fail(Status::kRequestNotAccepted);
  state_.caching = ReduceToValidState(retained, IsOplock());
  state_.is_breaking = false;
  if (HasAll(required_, state_.caching)) return std::nullopt;
  // As in Windows, the remaining steps share the first one's epoch, and read caching ends last.
  const Caching remaining = required_ & state_.caching;
  return StartBreak(state_.caching == kRead ? remaining : remaining | kRead);
}

LeaseBreak FileLease::RepeatBreak() {
  if (state_.epoch) ++*state_.epoch;
  return StartBreak(notified_);
}

bool FileLease::WithdrawBreak() {
  if (!state_.is_breaking || !HasAny(state_.caching, kWrite)) return false;
  state_.is_breaking = false;
  if (state_.epoch) ++*state_.epoch;
  return true;
}

void FileLease::Expire() {
  if (HasAny(GetEnforcedCaching(), kRead)) expired_ = state_.caching;
  state_.caching = kNone;
  state_.is_breaking = false;
}

std::optional<LeaseBreak> FileLease::AcknowledgeExpiry(Caching retained) {
  if (expired_ == kNone) return std::nullopt;
  if (!HasAny(expired_ & retained, kWrite)) {
    expired_ = kNone;
    is_outdated_ = false;
  } else if (notified_ != kNone) {
    notified_ = notified_ | kWrite;
  }
  return RevokeExpiredCaching();
}

std::optional<LeaseBreak> FileLease::RevokeExpiredCaching() {
  if (notified_ == kNone) return std::nullopt;
  if (state_.epoch) ++*state_.epoch;
  const Caching previous = std::exchange(notified_, kNone);
  return LeaseBreak{{state_.key, previous, state_.epoch, HasAny(previous & expired_, kWrite)},
                    kNone};
}

LeaseBreak FileLease::StartBreak(Caching retained) {
  state_.is_breaking = state_.caching != kRead;
  const LeaseBreak notification{state_, retained};
  notified_ = retained;
  if (!state_.is_breaking) state_.caching = retained;
  return notification;
}

FileLease::FileLease(const proto::handover::LiveLease& message)
    : state_(DecodeLease(message.lease())),
      notified_(static_cast<Caching>(message.notified())),
      required_(static_cast<Caching>(message.required())),
      expired_(static_cast<Caching>(message.expired())),
      is_outdated_(message.is_outdated()),
      lost_cache_(static_cast<LostCache>(message.lost_cache())),
      is_resumed_(message.is_resumed()),
      is_watching_(message.is_watching()),
      is_superseded_(message.is_superseded()) {
  state_.is_breaking = message.has_remaining_break_time();
}

void FileLease::ExportState(proto::handover::LiveLease& message) const {
  EncodeLease(state_, *message.mutable_lease());
  message.set_notified(ToInteger(notified_));
  message.set_required(ToInteger(required_));
  message.set_expired(ToInteger(expired_));
  message.set_is_outdated(is_outdated_);
  message.set_lost_cache(ToInteger(lost_cache_));
  message.set_is_resumed(is_resumed_);
  message.set_is_watching(is_watching_);
  message.set_is_superseded(is_superseded_);
}

}  // namespace godwit::records
