#pragma once

#include <optional>
#include <utility>

#include "base/status.h"
#include "records/leases/lease_types.h"

namespace godwit::proto::handover {
class LiveLease;
}  // namespace godwit::proto::handover

namespace godwit::records {

// The state of one client's lease, as the client sees it (MS-SMB2 3.3.1.4, 3.3.4.7).
class FileLease {
 public:
  // A new lease continues the epoch of `request`.
  FileLease(const LeaseRequest& request, Caching allowed);
  explicit FileLease(const LeaseState& state) : state_(state) {}
  // These two are in lease_codec.cc. The message's break time stands for `is_breaking`, and the
  // caller of the second sets it.
  explicit FileLease(const proto::handover::LiveLease& message);
  void ExportState(proto::handover::LiveLease& message) const;

  const LeaseState& GetState() const { return state_; }
  bool IsOplock() const { return !state_.key; }
  // Returns what others must wait for or break. That excludes read caching once its break has
  // been sent, because nobody waits for that, and includes it from Expire, ResumeLostLease or
  // WatchChanges to the next change.
  Caching GetEnforcedCaching() const;

  // Returns true if the lease has a key, and no caching, break or cached writes of any kind.
  bool IsIdle() const {
    return state_.key && GetEnforcedCaching() == Caching::kNone && !state_.is_breaking &&
           !is_superseded_ && !HasExpired() && !MayHaveCachedWrites();
  }

  // Applies to later grants. It has no effect on a lease that has write caching.
  void HideWriteCaching();
  // Changes the lease only if it can have all of `requested`, and loses nothing by that.
  void Upgrade(Caching requested, Caching allowed);

  // Returns the notification to send. During a break there is none: the next one follows the
  // acknowledgement.
  std::optional<LeaseBreak> Revoke(Caching revoked);

  // Returns true during a break that leaves the client read caching, unless it has write caching.
  bool CanSupersedeBreak() const;
  // Returns a second notification, which ends all caching. The client can acknowledge either or
  // both. Requires: CanSupersedeBreak.
  LeaseBreak SupersedeBreak();

  // Fails with kNoBreakInProgress, or with kRequestNotAccepted if `retained` is more than the
  // notification allowed.
  Result<std::optional<LeaseBreak>> Acknowledge(Caching retained);

  // Returns true during a break that has not been superseded, if the lease has an epoch.
  bool CanRepeatBreak() const { return state_.is_breaking && !is_superseded_ && state_.epoch; }
  bool IsAllowedByBreak(Caching retained) const { return HasAll(notified_, retained); }
  // Returns the notification again, in a new epoch. Requires: CanRepeatBreak.
  LeaseBreak RepeatBreak();

  // Restores the state before a break of a lease with write caching, beside which no other client
  // has proceeded. Returns false if there is no such break.
  bool WithdrawBreak();

  // Ends the break, and all caching, without the client's acknowledgement.
  void Expire();
  // For an acknowledgement that follows Expire. Returns the notification to send. The lease stays
  // expired until one gives up write caching, because no other follows the client's cached writes.
  std::optional<LeaseBreak> AcknowledgeExpiry(Caching retained);
  bool HasExpired() const { return expired_ != Caching::kNone; }
  bool MayHaveCachedWrites() const {
    return lost_cache_ != LostCache::kNone || HasAny(state_.caching | expired_, Caching::kWrite);
  }
  // Returns true if the client may still send writes that it cached before another's change.
  bool HasOutdatedWrites() const {
    return lost_cache_ == LostCache::kOutdated ||
           (is_outdated_ && HasAny(expired_, Caching::kWrite));
  }

  // For the open that replaces a handle whose lease was lost with write caching. Its client's
  // cached writes are valid only while no other client changes the file. If the file
  // `is_unchanged`, they get the protection of write caching again, or else are accepted until the
  // next such change or acknowledgement. Refused writes stay refused until ForgetLostCache.
  void ResumeLostLease(Caching requested, Caching allowed, bool is_unchanged);
  // Undoes that when the lease's last writer leaves. Its close has flushed or dropped the writes,
  // or else its replacement is checked again.
  void ForgetLostCache() {
    if (std::exchange(lost_cache_, LostCache::kNone) != LostCache::kNone) is_resumed_ = false;
  }
  // If the lease has no caching and `allowed` has read caching, another client's next change sends
  // a break all the same. Without one, Linux keeps the pages that a program has mapped.
  void WatchChanges(Caching allowed);
  // A reconnection has shown that the lease is not lost, so ResumeLostLease does nothing.
  void MarkResumed() { is_resumed_ = true; }

 private:
  LeaseBreak StartBreak(Caching retained);
  // Takes what the expired break has let the client retain.
  std::optional<LeaseBreak> RevokeExpiredCaching();

  LeaseState state_;
  // These two are valid during a break. `required_` is a subset of `notified_`.
  Caching notified_ = Caching::kNone;
  Caching required_ = Caching::kNone;
  // What the client had when its break expired, until it acknowledges that.
  Caching expired_ = Caching::kNone;
  bool is_outdated_ = false;  // Another client has changed or locked the file since.
  LostCache lost_cache_ = LostCache::kNone;
  bool is_resumed_ = false;
  bool is_watching_ = false;  // Only without caching.
  // From SupersedeBreak to the second acknowledgement. The lease gets no caching meanwhile, because
  // that acknowledgement would end its next break.
  bool is_superseded_ = false;
};

}  // namespace godwit::records
