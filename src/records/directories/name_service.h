#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "records/directories/directory_master.h"
#include "records/directories/directory_registrar.h"
#include "records/directories/lock_client.h"
#include "records/directories/peer_monitor.h"
#include "records/leases/lease_types.h"

namespace godwit::names {

struct Options {
  std::size_t max_cache_byte_count = std::size_t{256} << 20;
};

// A lookup or a listing, which can take several requests. The first has zero stamps.
struct Query {
  DirectoryId directory;
  std::string key;  // The folded name, or the first one of a listing.
  Duration max_age{};
  Stamp first_stamp;               // Answer::first_stamp of the previous request.
  bool needs_permissions = false;  // In a listing's values. Those of a lookup always have them.
};

class NameService;

// The node's SMB leases on directories. See docs/internals/leases.md.
class LeaseListener {
 public:
  virtual ~LeaseListener() = default;

  // An entry of `directory` has changed.
  virtual void BreakLeases(const records::RecordKey& directory, records::LeaseTag spared_lease) = 0;
  // The breaks for all changes up to `version` have preceded this call.
  virtual void AdvanceVersion(const records::RecordKey& directory, LeaseVersion version) = 0;
  // A change of a node's presence has ended every registration.
  virtual void BreakAllLeases() = 0;
  virtual bool HasRegistration() const = 0;
};

// While it exists, its entry is not cached, so this node may change that on the storage. It
// excludes no other change. Destruction starts the release and does not wait for it.
class [[nodiscard]] Claim {
 public:
  Claim() = default;
  Claim(Claim&& other) noexcept { *this = std::move(other); }
  Claim& operator=(Claim&& other) noexcept;
  ~Claim();

  bool IsHeld() const { return service_ != nullptr; }

  // Returns what was cached at the grant. It can have any age.
  const std::optional<Value>& GetPreviousValue() const { return previous_value_; }

  // These state what the change has left on the storage, which saves the next reader its calls.
  // The master ignores that if another claim has overlapped this one.
  void SetValue(Value value);
  void SetAbsent() { SetSpellings({}); }
  // Any other spelling that was claimed, or granted with a lock, is absent. It discards the value.
  void SetSpellings(Spellings spellings);
  void DiscardValue();
  // The value was read under `source`, which must outlast this claim. It counts only if no other
  // claim has overlapped that one either.
  void SetValueSource(const Claim& source);

  // The release breaks all leases on the directory, unless one of these two has been called. Both
  // do nothing for a claim that is not held, and take no message if the directory has no lease.
  // Follows the change, and precedes its answer. This node's clients are notified within the call.
  void ReportChange(records::LeaseTag spared_lease);
  // Returns the directory if it may have leases, for NameService::ReportChange.
  std::optional<records::RecordKey> SuppressReport();

 private:
  friend class NameService;

  NameService* service_ = nullptr;
  std::uint64_t id_ = 0;
  std::optional<Value> previous_value_;
};

struct Grant {
  Lock lock;
  Claim claim;  // Of an exclusive lock. Its release comes first, so the next grant has its value.
  Answer answer;
};

// The cluster's cache of names and attributes, as one node uses it. A directory's record is at the
// master of its bucket. The callers read the storage when that lacks an answer, and claim every
// entry that they change, so each answer is one that the storage would have given during the call.
class NameService final : recovery::TakeoverListener {
 public:
  // The handler gives up what this node has cached under its hold of a name.
  using RecallHandler = Function<void(const records::RecordKey& directory, const std::string& key)>;

  NameService(Environment environment, Storage& storage, records::RecordManager& records,
              recovery::Recovery& recovery, membership::NodeLease& lease, Outbox::Sender sender,
              PatternMatcher match_pattern, const Options& options);

  void HandleMessage(NodeId sender, const wire::NamesMessage& message);

  // A caller that finds none of an answer's spellings asks again, with its stamp as
  // `absence_stamp`. A *hold* lets this node keep a directory's value until a recall, a bucket
  // move (see IsCurrent) or ReleaseHold.
  Task<Answer> LookUpName(const Query& query, std::string_view spelling, Stamp absence_stamp,
                          bool requests_hold);
  Task<Answer> ListNames(const Query& query, std::string_view pattern, std::size_t max_entry_count,
                         bool is_continuation);
  // Returns the scan and the entries that are due; see RefreshState.
  Task<Answer> GetRefreshWork(const Query& query);
  // Returns true if the entry has had no claim since `stamp`.
  Task<bool> VerifyEntry(DirectoryId directory, std::string key, Stamp stamp);

  // `entry` has those spellings of the answer with `stamp` that the caller has found since.
  // Requires: it has a value only with one spelling.
  void StoreEntry(const DirectoryId& directory, std::string_view key, Stamp stamp, Entry entry);
  // Ends the scan that the answer with `stamp` asked for. `names` are sorted; nullopt is a failure.
  Task<> StoreNames(DirectoryId directory, Stamp stamp,
                    std::optional<std::vector<ScannedName>> names);

  // With `recalls_holds`, it waits until no node has the entry in its cached paths.
  Task<Claim> ClaimEntry(DirectoryId directory, std::string key, std::string spelling,
                         bool recalls_holds);

  // Locks entries of one directory, all at once. Each answer is that of a lookup at the grant, but
  // asks for no scan. Fails with kWithdrawn at an interruption. Requires: the keys are distinct.
  Task<Result<std::vector<Grant>>> LockEntries(DirectoryId directory,
                                               std::vector<LockRequest> requests, Duration max_age);

  // The same for one lock without an entry, but the result has none if it would have to wait. The
  // answer then names the holders, unless it would wait for an absent node or a takeover.
  Task<Result<Grant>> TryLock(DirectoryId directory, LockRequest request);
  Task<> AnnounceLock(const Lock& lock) { return locks_.AnnounceLock(lock); }

  void SetRecallHandler(RecallHandler handler) { handle_recall_ = std::move(handler); }
  void ReleaseHold(const DirectoryId& directory, std::string_view key);
  // Returns false if the directory's bucket has moved since `stamp`.
  bool IsCurrent(const records::RecordKey& directory, Stamp stamp) const {
    return stamp.time != 0 && buckets_.IsCurrent(directory, stamp.epoch);
  }

  // Makes the master send this node a break for each later change in the directory, until
  // UnregisterLeases or a change of any node's presence. Returns zero if it refuses.
  Task<LeaseVersion> RegisterLeases(records::RecordKey directory);
  void UnregisterLeases(const records::RecordKey& directory);
  void ReportChange(const records::RecordKey& directory, records::LeaseTag spared_lease);
  // `listener` can be null.
  void SetLeaseListener(LeaseListener* listener) { lease_listener_ = listener; }

  // Discards the entries of the volume that this node has as a master.
  void DiscardVolume(std::uint32_t file_system_id) { master_.DiscardVolume(file_system_id); }
  std::size_t GetCachedByteCount() const { return master_.GetByteCount(); }

 private:
  friend class Claim;

  struct PendingRequest {
    explicit PendingRequest(Scheduler& scheduler) : completion(scheduler) {}

    std::optional<Answer> answer;
    std::optional<bool> confirmation;  // By the witness, if this node is the master.
    WaitQueue completion;
  };

  struct GrantedClaim {
    DirectoryId directory;
    std::string key;
    wire::Request::Claim request;
    records::Epoch epoch{};   // In which its master was told of it.
    bool has_leases = false;  // Of the directory, at the grant.
    bool is_reported = false;
    std::optional<Entry> outcome;
    std::uint64_t source_claim_id = 0;  // See Claim::SetValueSource.
  };

  void HandleBucketChange(std::span<const NodeId> dead_nodes) override;
  void HandleTakeoverProgress() override {
    master_.ResumeRequests();
    locks_.HandleTakeoverProgress();
  }

  // `set_body` completes the request. It is called again after each move of the bucket.
  Task<Answer> SendRequest(const DirectoryId& directory, std::string_view key,
                           absl::FunctionRef<void(wire::Request&)> set_body);
  Task<std::optional<Answer>> AwaitAnswer(const records::RecordKey& directory, std::uint64_t id,
                                          bool is_claim = false);
  void StartConfirmation(const records::RecordKey& directory, std::uint64_t id);
  std::uint64_t GetCurrentTime(const DirectoryId& directory, Stamp stamp) const {
    return IsCurrent(directory.key, stamp) ? stamp.time : 0;
  }
  void HandleReply(const wire::Reply& reply);
  void ReleaseClaim(std::uint64_t id);

  Environment environment_;
  const records::BucketMap& buckets_;
  records::Registrations& registrations_;
  Outbox outbox_;
  ReportRelay relay_{environment_, buckets_, outbox_};
  PeerMonitor peer_monitor_;
  DirectoryMaster master_;
  std::uint64_t last_request_id_ = 0;
  LockClient locks_;
  DirectoryRegistrar claim_registrar_{environment_, buckets_, registrations_, DirectoryUse::kClaim};
  DirectoryRegistrar hold_registrar_{environment_, buckets_, registrations_, DirectoryUse::kHold};
  // Those that it has asked itself for, as their master, and has not released.
  std::set<std::pair<records::RecordKey, std::string>> own_holds_;
  RecallHandler handle_recall_;
  LeaseListener* lease_listener_ = nullptr;
  std::map<std::uint64_t, PendingRequest*> pending_requests_;
  std::map<std::uint64_t, GrantedClaim> claims_;
  WaitQueue bucket_change_;
};

}  // namespace godwit::names
