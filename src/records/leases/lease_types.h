#pragma once

// The parameters and results of file leases. An oplock is a lease of a single handle.

#include <array>
#include <cstdint>
#include <memory>
#include <optional>

#include "base/function.h"
#include "base/ids.h"
#include "base/time.h"
#include "locking/byte_range.h"
#include "locking/caching.h"
#include "locking/entry_id.h"

namespace godwit::records {

using locking::Caching;

// Chosen by a client.
using Guid = std::array<char, 16>;

// The handles that one node has with equal keys share a lease, and do not break it.
struct LeaseKey {
  Guid client{};
  Guid key{};

  friend auto operator<=>(const LeaseKey&, const LeaseKey&) = default;
};

// A hash of a LeaseKey. A handle's changes spare the directory lease whose key its open has
// named as the parent's (MS-FSA 2.1.4.12). Zero is none.
enum class LeaseTag : std::uint64_t {};

LeaseTag MakeLeaseTag(const LeaseKey& key);

// What a client may have cached under an earlier lease, and no write caching protects.
enum class LostCache : std::uint8_t { kNone, kValid, kOutdated };

struct LeaseRequest {
  std::optional<LeaseKey> key;  // Absent for an oplock.
  Caching caching = Caching::kNone;
  std::optional<std::uint16_t> epoch;  // Present if the client counts the lease's changes.
  // The key names one file even after that is replaced, so the open may truncate no other.
  bool is_key_of_inode = false;
  // Beside this handle, the client must not know of write caching; see LeaseState.
  bool hides_write_caching = false;
  // A file that has changed since then gets no new caching other than kRead.
  std::optional<WallTime> max_change_time;
  // The open is durable and can be replayed, so it completes even after its connection is lost.
  bool is_replayable = false;
  // The client may have handles of the file from an earlier connection.
  bool may_have_lost_handles = false;
  // The client can have pages from a lost lease. It gets no caching, except as `lost_cache` allows,
  // and `caching` has kRead for FileLease::WatchChanges.
  bool replaces_lost_lease = false;
  // That of the replaced handle, if it had write access; see files::CacheOwners::PrepareGrant.
  std::optional<std::uint32_t> lost_grant_id;
  LostCache lost_cache = LostCache::kNone;
  // At the open. Locks beyond its last page do not prevent read caching.
  std::uint64_t file_size = UINT64_MAX;
};

// Returns the range that a client with read caching may ask for, since it reads whole pages.
constexpr locking::ByteRange GetCachedRange(std::uint64_t file_size) {
  constexpr std::uint64_t kPageMask = 4095;
  return {0,
          file_size > UINT64_MAX - kPageMask ? UINT64_MAX : (file_size + kPageMask) & ~kPageMask};
}

struct LeaseState {
  std::optional<LeaseKey> key;
  Caching caching = Caching::kNone;
  std::optional<std::uint16_t> epoch;
  bool is_breaking = false;  // An acknowledgement is outstanding.
  // No message to the client has kWrite, but a break collects the writes that it buffers anyway.
  bool hides_write_caching = false;
};

// Tells a client to stop caching.
struct LeaseBreak {
  LeaseState previous;  // With the new epoch. `is_breaking` asks for an acknowledgement.
  Caching retained = Caching::kNone;
};

// How an open affects the leases of others.
enum class OpenIntent : std::uint8_t {
  kAttributes,   // It breaks nothing, and others can cache writes beside it.
  kPermissions,  // It also reads the security descriptor, which breaks only oplocks.
  kData,         // It breaks write caching, or handle caching if the share modes conflict.
  kTruncation,   // As kData, but a break of write caching leaves the holder nothing.
  kReplacement,  // The open of a rename's target. It breaks all handle caching.
};

struct BreakRound;

// Lets one request wait for lease breaks between its attempts, while it holds no claim.
class BreakWait {
 public:
  // The end of `session` cancels it. With `follows_effect`, its request cannot be repeated.
  explicit BreakWait(SessionId session = {}, bool follows_effect = false)
      : session_(session), follows_effect_(follows_effect) {}

  // Returns true if the latest attempt has started a break that the next one must follow.
  bool IsPending() const { return round_ != nullptr; }
  // Ends the current wait, and makes an attempt that would start another fail with kCancelled.
  void Cancel();
  bool IsCancelled() const { return is_cancelled_; }

 private:
  friend class LeaseBreaker;

  SessionId session_;
  bool follows_effect_;
  std::shared_ptr<BreakRound> round_;
  // The latest open whose handle lease was broken. If it refuses the request again, that is final.
  std::optional<locking::EntryId> blocker_;
  bool is_cancelled_ = false;
};

// The part of an open that concerns leases.
struct LeaseOptions {
  OpenIntent intent = OpenIntent::kAttributes;
  // For GrantLease, which follows the open. The caller keeps it alive during the open.
  const LeaseRequest* request = nullptr;
  // An open that starts a break fails with kRetry, and leaves this pending. Without it, the caller
  // polls, and a sharing violation breaks nothing.
  BreakWait* wait = nullptr;
};

}  // namespace godwit::records
