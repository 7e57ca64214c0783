#pragma once

#include <map>
#include <optional>
#include <set>
#include <span>
#include <string>
#include <utility>
#include <vector>

#include <boost/unordered/unordered_flat_map.hpp>

#include "records/directories/outbox.h"
#include "records/master/registrations.h"

namespace godwit::names {

struct LockRequest {
  std::string key;
  Spellings spellings;  // None for a lock that has no entry.
  LockMode mode = LockMode::kExclusive;
  bool is_nonblocking = false;
  bool ignores_unbounded_nodes = false;  // Requires: every conflicting holder calls AnnounceLock.
};

class LockClient;

// The lock of one entry. Destruction starts the release and does not wait for it.
class [[nodiscard]] Lock {
 public:
  Lock() = default;
  Lock(Lock&& other) noexcept { *this = std::move(other); }
  Lock& operator=(Lock&& other) noexcept;
  ~Lock();

  bool IsHeld() const { return client_ != nullptr; }

 private:
  friend class LockClient;

  LockClient* client_ = nullptr;
  std::uint64_t id_ = 0;
};

// This node's entry locks. It is the authority for those that are granted, and reports them to each
// new master. Those in its own buckets are known to no other node, so it registers them with its
// witness for exactly as long as it holds or awaits them.
class LockClient {
 public:
  using GrantedLocks = std::vector<std::pair<Lock, Answer>>;

  LockClient(Environment environment, const records::BucketMap& buckets,
             const records::BoundTable& bounds, records::Registrations& registrations,
             Outbox& outbox)
      : environment_(environment),
        buckets_(buckets),
        bounds_(bounds),
        registrations_(registrations),
        outbox_(outbox),
        acknowledgement_(environment.scheduler) {}

  // The locks get consecutive IDs. Fails with kRetry if the bucket may have moved before the grant,
  // and with kWithdrawn at an interruption.
  Task<Result<GrantedLocks>> AcquireLocks(const DirectoryId& directory, std::uint64_t first_id,
                                          std::span<const LockRequest> requests, Duration max_age);

  // Completes when every member knows the exclusive `lock`, or is absent with complete bounds. It
  // is then in this node's bounds even if its master fails at the same time, and those are
  // incomplete.
  Task<> AnnounceLock(const Lock& lock);
  void HandleAcknowledgement(NodeId sender, std::uint64_t id);

  // Ignores one for a request that has ended.
  void HandleReply(const wire::Reply& reply);
  void HandleBucketChange(Outbox::Report& report);
  void HandleTakeoverProgress() { acknowledgement_.NotifyAll(); }

 private:
  friend class Lock;

  struct PendingRequest {
    explicit PendingRequest(Scheduler& scheduler) : progress(scheduler) {}

    std::vector<Answer> answers;
    std::optional<bool> confirmation = true;  // By the witness, if this node is the master.
    WaitQueue progress;
  };

  struct LockState {
    DirectoryId directory;
    std::string key;
    bool is_exclusive = false;
    records::Epoch epoch{};             // In which its master was told of it.
    PendingRequest* request = nullptr;  // Null once it is granted.
    bool is_registered = false;
    std::optional<std::set<NodeId>> informed_nodes;  // Absent unless it is announced.
  };

  struct RegisteredCounts {
    std::size_t lock_count = 0;
    std::size_t exclusive_count = 0;
  };

  static void AddAnnouncement(std::uint64_t id, const LockState& lock, wire::NamesMessage& message);
  void StartConfirmation(std::uint64_t id);
  void SetRegistered(LockState& lock, bool is_registered);
  void ReleaseLock(std::uint64_t id);

  Environment environment_;
  const records::BucketMap& buckets_;
  const records::BoundTable& bounds_;
  records::Registrations& registrations_;
  Outbox& outbox_;
  std::map<std::uint64_t, LockState> locks_;
  boost::unordered_flat_map<records::RecordKey, RegisteredCounts> registered_counts_;
  WaitQueue acknowledgement_;
};

}  // namespace godwit::names
