#include <list>

#include "unit/records/recovery/record_cluster.h"

namespace godwit::recovery {
namespace {

using locking::Access;
using locking::RangeLock;
using locking::RangeMode;

// Random pipelined requests on one file. Held links, crashes, evictions and suspicions, true or
// false, begin between any two events, which godwit-sim seldom achieves. The claims must never
// conflict, every request must end, and no entry may remain.
class RandomRun : public RecordCluster {
 public:
  explicit RandomRun(std::uint64_t seed, bool has_degradations = false)
      : random_(seed), has_degradations_(has_degradations) {
    for (auto& clients : clients_) clients = std::vector<Client>(kClientCount);
  }

  void TestBody() override {
    StartCluster({.min_consecutive_batch_count = random_.DrawOneOf({1U, 8U}),
                  .max_migration_size = random_.DrawOneOf({1U, 1024U}),
                  .delegation_threshold = 1,
                  .recall_penalty = random_.DrawOneOf({0, 8}),
                  .min_consecutive_release_count = 1,
                  .delegation_idle_time = random_.DrawOneOf<Duration>({1ms, 5s}),
                  .recent_record_capacity = random_.DrawBelow(2)});
    SelectKeyOf(DrawNode());
    for (int step = 0; step < 3000; ++step) {
      const int node = DrawNode();
      if (random_.DrawBool(fault_probability_)) {
        InjectFault(node);
      } else if (IsRunning(node) && node < user_count_) {
        AdvanceClient(GetRecords(node).GetLockService(), random_.DrawElement(clients_[node]));
      }
      std::uint64_t event_count = random_.DrawBelow(max_event_count_);
      std::ignore = simulation.RunUntil([&] { return event_count-- == 0; }, 1ms);
      MergeClaims();
    }
    CloseAllHandles();
    const RangeLock all{{0, 100}, RangeMode::kExclusive};
    const Handle handle = Open(0, kDenyAll);
    EXPECT_TRUE(simulation.RunTask(handle.service.Lock(handle.claim, {&all, 1})));
  }

 private:
  struct Client {
    records::HandleClaim* claim = nullptr;
    int call_count = 0;  // Except for lock requests, which a close ends.
    std::list<records::LockWait> waits;
    TaskScope tasks;
  };

  int DrawNode() { return static_cast<int>(random_.DrawBelow(kNodeCount)); }

  locking::ByteRange DrawRange() {
    if (random_.DrawBool(same_lock_probability_)) return kLock.range;
    return {5 * random_.DrawBelow(16), random_.DrawOneOf({0U, 5U, 10U})};
  }

  void InjectFault(int node) {
    if (random_.DrawBool(0.4)) {
      held_links_.emplace_back(node, DrawNode());
      return HoldLink(node, held_links_.back().second);
    }
    if (has_degradations_ && IsRunning(node) && random_.DrawBool(0.3))
      return GetRecovery(node).SetDegraded(random_.DrawBool(0.6));
    if (random_.DrawBool(0.1)) return IsolateNode(node);
    if (random_.DrawBool(suspicion_probability_)) {
      if (IsRunning(node)) SuspectNode(node, DrawNode());
      return;
    }
    if (random_.DrawBool(0.8)) return ReleaseLinks();
    if (!IsRunning(node)) {
      StartNode(node);
    } else if (node != 0 && (IsEvicted(node) || random_.DrawBool(0.2))) {
      KillNode(node);
    } else if (node != 0 && random_.DrawBool(0.2)) {
      // It keeps running in its view. The test's bus does not hold later views' messages for it.
      for (int peer = 0; peer < kNodeCount; ++peer) HoldLink(peer, node);
      EvictNode(node);
      ResumeNode(node);
    }
    StartRecovery();
  }

  void KillNode(int node) {
    const bool is_evicted = IsEvicted(node);
    CrashNode(node);
    clients_[node] = std::vector<Client>(kClientCount);
    for (int peer = 0; is_evicted && peer < kNodeCount; ++peer) ReleaseLink(peer, node);
  }

  void IsolateNode(int node) {
    for (int peer = 0; peer < kNodeCount; ++peer) {
      for (const auto& [sender, recipient] : {std::pair(peer, node), std::pair(node, peer)}) {
        HoldLink(sender, recipient);
        held_links_.emplace_back(sender, recipient);
      }
      if (IsRunning(peer)) SuspectNode(peer, node);
    }
  }

  void ReleaseLinks() {
    for (const auto& [sender, recipient] : std::exchange(held_links_, {})) {
      ReleaseLink(sender, recipient);
    }
  }

  void AdvanceClient(records::LockService& service, Client& client) {
    if (client.claim == nullptr) {
      if (client.tasks.IsEmpty()) client.tasks.Spawn(OpenHandle(service, client));
    } else if (client.call_count == 0 && random_.DrawBool(0.08)) {
      client.tasks.Spawn(CloseHandle(service, client));
    } else if (client.claim->ranges && random_.DrawBool(0.8)) {
      client.tasks.Spawn(ReleaseLock(service, client));
    } else if (!client.waits.empty() && random_.DrawBool(0.05)) {
      client.waits.back().Cancel();
    } else if (client.tasks.IsEmpty() || random_.DrawBool(0.1)) {
      client.tasks.Spawn(random_.DrawBool(0.7) ? AcquireLock(service, client)
                                               : TransferData(service, client));
    }
  }

  Task<> OpenHandle(records::LockService& service, Client& client) {
    const locking::ShareMode mode{random_.DrawOneOf({Access::kRead, Access::kAll}),
                                  random_.DrawBool(0.9) ? Access::kAll : Access::kRead};
    const auto grant =
        co_await service.Open(key, {.mode = mode, .needs_versions = random_.DrawBool(0.1)});
    if (grant) client.claim = grant->claim;
  }

  Task<> CloseHandle(records::LockService& service, Client& client) {
    std::ignore = co_await StartClose({service, *std::exchange(client.claim, nullptr)});
  }

  Task<> AcquireLock(records::LockService& service, Client& client) {
    const RangeLock lock{DrawRange(),
                         random_.DrawBool(0.85) ? RangeMode::kExclusive : RangeMode::kShared};
    records::LockWait* wait = nullptr;
    if (random_.DrawBool(0.8)) {
      wait = &client.waits.emplace_back(random_.DrawOneOf<Duration>({1ms, 1s, 1s}), nullptr);
    }
    std::ignore = co_await service.Lock(*client.claim, {&lock, 1}, wait);
  }

  Task<> ReleaseLock(records::LockService& service, Client& client) {
    std::vector<locking::RangeEntry> entries;
    client.claim->ranges->AppendEntries(entries);
    ++client.call_count;
    std::ignore = co_await service.Unlock(*client.claim, random_.DrawElement(entries).lock.range);
    --client.call_count;
  }

  Task<> TransferData(records::LockService& service, Client& client) {
    ++client.call_count;
    const auto reservation = co_await service.ReserveRange(
        *client.claim, {DrawRange(), random_.DrawOneOf({RangeMode::kRead, RangeMode::kWrite})});
    std::ignore = co_await service.ProbeOpen(key, {});  // Lasts for one round trip.
    --client.call_count;
  }

  // Aborts on a conflict.
  void MergeClaims() {
    locking::LockTable table;
    locking::TableContents contents;
    for (int node = 0; node < kNodeCount; ++node) {
      const records::FileClaims* file = GetRecords(node).GetClaims().Find(key);
      if (file == nullptr || !IsRunning(node)) continue;
      file->ExportContents(contents);
      table.ImportContents(contents);
    }
  }

  void CloseAllHandles() {
    for (int node = 0; node < kNodeCount; ++node) {
      if (!IsRunning(node) || !IsEvicted(node)) continue;
      KillNode(node);
      StartRecovery();
    }
    ReleaseLinks();
    simulation.RunFor(2s);
    for (int node = 0; node < kNodeCount; ++node) {
      for (Client& client : clients_[node]) {
        ASSERT_TRUE(client.tasks.IsEmpty()) << "node " << node << " has an unanswered request";
        if (client.claim != nullptr) Close({GetRecords(node).GetLockService(), *client.claim});
      }
    }
    RunUntilIdle();
  }

  static constexpr std::size_t kClientCount = 2;

  simulation::Random random_;
  const bool has_degradations_;
  std::vector<std::pair<int, int>> held_links_;
  double same_lock_probability_ = random_.DrawOneOf({0.1, 0.6, 0.95});
  double fault_probability_ = random_.DrawOneOf({0.01, 0.05, 0.2});
  double suspicion_probability_ = random_.DrawOneOf({0.0, 0.1, 0.5});
  int user_count_ = random_.DrawOneOf({2, 3, kNodeCount});  // With few, the record migrates often.
  std::uint64_t max_event_count_ = random_.DrawOneOf({4U, 8U, 24U});  // Between two steps.
  std::array<std::vector<Client>, kNodeCount> clients_;
};

TEST(InterleavingTest, ClaimsNeverConflictAndEveryRequestEnds) {
  for (std::uint64_t seed = 1; seed <= 100 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    RandomRun(seed).TestBody();
  }
}

TEST(InterleavingTest, SameHoldsWhileNodesBecomeDegraded) {
  for (std::uint64_t seed = 1; seed <= 50 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    RandomRun(seed, /*has_degradations=*/true).TestBody();
  }
}

}  // namespace
}  // namespace godwit::recovery
