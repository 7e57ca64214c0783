#include "membership/log_follower.h"

#include "membership/timing.h"

namespace godwit::membership {
namespace {

constexpr int kMaxReadCount = 3;  // Each blocked one keeps a thread.

}  // namespace

void LogFollower::Start() {
  cursor_ = {node_.cluster.index, node_.cluster.index};
  tasks_.Spawn(ReadPeriodically());
}

Task<> LogFollower::ReadPeriodically() {
  while (!node_.is_stopped) {
    const std::uint64_t read_id = ++last_read_id_;
    tasks_.Spawn(ReadStates(read_id));
    Timer timeout(environment_.scheduler);
    timeout.Start(kLogCallTimeout, [this] { read_end_.NotifyAll(); });
    while (applied_read_id_ < read_id && (timeout.IsPending() || read_count_ >= kMaxReadCount))
      co_await read_end_.Wait();
    co_await poll_timer_.WaitFor(kRenewalInterval);
  }
}

Task<> LogFollower::ReadStates(std::uint64_t read_id) {
  const cluster_log::Cursor cursor = cursor_;
  ++read_count_;
  const Time start_time = node_.GetTime();
  auto changes = co_await storage_.Run([&](FileSystem& file_system) {
    cluster_log::ClusterLog log(file_system, options_.cluster_directory);
    auto result = log.ReadStateChanges(cursor);
    if (!result || result->states.empty()) return result;
    // An entry is visible before its writer has synced it. If a power loss removed a view that a
    // node has acted on, its generation, and so the fencing tokens, would be issued again.
    return log.SyncEntries().map([&] { return std::move(*result); });
  });
  --read_count_;
  read_end_.NotifyAll();
  if (read_id < applied_read_id_) co_return;
  applied_read_id_ = read_id;
  has_read_failed_ = !changes;
  if (!changes) co_return warning_.Log("cannot read the log: " + changes.error().message);
  cursor_ = changes->cursor;
  for (cluster_log::ClusterState& state : changes->states) handle_state_(std::move(state));
  state_time_ = start_time;
  // Those views may have admitted and evicted this incarnation.
  if (changes->has_gap && !node_.IsMember()) handle_loss_("it has missed compacted views");
}

}  // namespace godwit::membership
