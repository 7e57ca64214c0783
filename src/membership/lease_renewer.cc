#include "membership/lease_renewer.h"

#include "membership/incarnation_file.h"
#include "membership/timing.h"

namespace godwit::membership {
namespace {

// Long enough that a 2 s pause during a storage outage is harmless.
constexpr Duration kKillPostponement = 2500ms;

}  // namespace

LeaseRenewer::LeaseRenewer(const Context& context, const FailureDetector& detector,
                           Function<void(cluster_log::ClusterState)> handle_state,
                           Function<void(Time expiry)> handle_lease)
    : context_(context),
      detector_(detector),
      handle_state_(std::move(handle_state)),
      handle_lease_(std::move(handle_lease)),
      poll_timer_(context.scheduler) {}

void LeaseRenewer::Start() {
  cursor_ = {context_.state.index, context_.state.index};
  tasks_.Spawn(RenewPeriodically());
}

void LeaseRenewer::PostponeKillTimer() {
  const Time deadline = context_.GetTime() + kKillPostponement;
  if (deadline <= kill_deadline_ || !detector_.HasMajorityHeartbeats()) return;
  // Under storage fencing only the timer stops a write that passed its lease check. The order of
  // these conditions matters: while the lease is valid, another write can start.
  if (context_.options.fencing_method == FencingMethod::kStorage &&
      (context_.HasLease() || context_.host.HasWriteInFlight())) {
    return;
  }
  context_.counters.Increment("membership.kill_timer_postponement");
  ArmKillTimer(deadline);
}

Task<> LeaseRenewer::RenewPeriodically() {
  while (!context_.is_stopped) {
    const Time next_time = context_.GetTime() + kRenewalInterval;
    if (!context_.is_record_loop_stuck) co_await RenewLease();
    co_await poll_timer_.WaitFor(std::max(next_time - context_.GetTime(), Duration{}));
  }
}

// Peers rely on this order: note the time, advance the counter, read the tail.
Task<> LeaseRenewer::RenewLease() {
  const Time expiry = context_.GetTime() + kLeaseDuration;
  ++counter_;
  LogResult<> written;
  auto changes = co_await context_.RunIncarnationJob([&](const Directory& directory) {
    written = WriteCounter(directory, context_.self, counter_);
    cluster_log::ClusterLog log(directory.GetFileSystem(), context_.options.cluster_directory);
    auto result = log.ReadStateChanges(cursor_);
    if (!result || result->states.empty()) return result;
    // An entry is visible before its writer has synced it. If a power loss removed a view that a
    // node has acted on, its generation, and so the fencing tokens, would be issued again.
    return log.SyncEntries().map([&] { return std::move(*result); });
  });
  if (changes) {
    cursor_ = changes->cursor;
    for (cluster_log::ClusterState& state : changes->states) handle_state_(std::move(state));
  }
  if (!changes || !written) {
    context_.counters.Increment("membership.renewal_failure");
    const cluster_log::LogError& error = changes ? written.error() : changes.error();
    co_return warning_.Log(context_, "cannot renew the lease: " + error.message);
  }
  if (context_.is_stopped || !context_.IsMember() || context_.GetTime() >= expiry) co_return;
  ArmKillTimer(expiry + kKillDelay);
  handle_lease_(expiry);
}

void LeaseRenewer::ArmKillTimer(Time deadline) {
  kill_deadline_ = deadline;
  context_.host.ArmKillTimer(deadline);
}

}  // namespace godwit::membership
