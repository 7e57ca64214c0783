#pragma once

#include <cstdint>
#include <optional>
#include <string>

#include "cluster_log/entry.h"
#include "effects/wait_queue.h"
#include "membership/node_lease.h"
#include "persistent/log_reader.h"
#include "persistent/messenger.h"
#include "persistent/recent_outcomes.h"
#include "persistent/replica_cache.h"
#include "persistent/store.h"

namespace godwit::persistent {

// Every member's role in a commit. One task executes the master's steps, follows the log across
// views, and is the only writer of the node's Store.
class Participant {
 public:
  enum class Match : std::uint8_t { kExact, kPrefix };

  using GuardCheck = Function<bool(std::uint64_t guard_id)>;

  Participant(Environment environment, Storage& storage, membership::NodeLease& lease,
              Messenger& messenger, LogReader& log, ReplicaCache& replica);

  void HandleView();
  // Takes a prepare, apply or abort of the current generation.
  void HandleStep(const Message& step);

  // Returns once the store has the replica's contents, and the batches that the log had then.
  Task<> WaitUntilLoaded();
  // Returns once the store has every change of the matching keys committed before the call.
  Task<> WaitUntilReadable(std::string stored_key, Match match);
  // Returns once the store has every batch that precedes the latest view.
  Task<> WaitUntilViewApplied();
  bool IsViewApplied() const;

  // Runs `serialize` off the event loop. The store does not change meanwhile, so commits wait.
  Task<cluster_log::Snapshot> SerializeStore(std::string (*serialize)(const Store&));

  const Store& GetStore() const { return store_; }
  cluster_log::LogIndex GetAppliedIndex() const { return applied_index_; }
  // Returns at least the number of the store's outcomes that are younger than kOutcomeRetention.
  std::size_t CountRecentOutcomes() {
    return recent_outcomes_.CountOutcomes(environment_.scheduler.GetTime());
  }
  std::uint64_t GetReservedVersion() const { return reserved_version_; }
  void SetReservedChangeHandler(Callback handler) { on_reserved_change_ = std::move(handler); }
  void SetGuardCheck(GuardCheck check) { check_guard_ = std::move(check); }

 private:
  struct PreparedBatch {
    bool Affects(const std::string& stored_key, Match match) const;

    Generation generation{};
    cluster_log::LogIndex index = 0;
    BatchPointer batch;  // That of a restore lacks its mutations.
  };

  Task<> LoadStore();
  Task<> FollowMaster();
  Task<> ExecuteStep(Message step);
  Task<> PrepareBatch(Generation generation, Message::Prepare& prepare);
  Task<> ApplyLogThrough(cluster_log::LogIndex index);
  Task<> ApplyBatch(BatchPointer batch);
  Task<> ApplySnapshot(BatchPointer snapshot);
  Task<> ReplaceStore(Store store);
  void CountAllOutcomesAsRecent();
  void AnnounceReservedChange();
  void SetAppliedIndex(cluster_log::LogIndex index);
  void DiscardPreparedBatch();

  Environment environment_;
  Storage& storage_;
  membership::NodeLease& lease_;
  Messenger& messenger_;
  LogReader& log_;
  ReplicaCache& replica_;
  Store store_;
  RecentOutcomes recent_outcomes_;
  cluster_log::LogIndex applied_index_ = 0;
  bool is_loaded_ = false;
  Generation admitting_generation_{};
  std::optional<Message> next_step_;  // The master sends one step at a time.
  std::optional<PreparedBatch> prepared_;
  std::uint64_t resolved_prepare_count_ = 0;
  std::uint64_t reserved_version_ = 0;
  Callback on_reserved_change_ = [] {};
  GuardCheck check_guard_ = [](std::uint64_t /*guard_id*/) { return false; };
  int serialization_count_ = 0;  // Jobs that are reading `store_`.
  WaitQueue work_;               // For FollowMaster.
  WaitQueue progress_;
  TaskScope tasks_;
};

}  // namespace godwit::persistent
