#include "membership/lease_renewer.h"

#include "membership/lease_file.h"
#include "membership/timing.h"

namespace godwit::membership {
namespace {

// Long enough that a 2 s pause during a storage outage is harmless.
constexpr Duration kKillPostponement = 2500ms;

}  // namespace

LeaseRenewer::LeaseRenewer(Environment environment, const LocalNode& node, Storage& storage,
                           Host& host, const FailureDetector& detector,
                           const LogFollower& log_follower, Handlers handlers)
    : environment_(environment),
      node_(node),
      storage_(storage),
      host_(host),
      detector_(detector),
      log_follower_(log_follower),
      handlers_(std::move(handlers)),
      poll_timer_(environment_.scheduler) {}

void LeaseRenewer::Start(const Registration& registration) {
  lease_file_ = registration.lease_file;
  is_storage_local_ = registration.mount.is_local;
  tasks_.Spawn(RenewPeriodically());
}

std::optional<Time> LeaseRenewer::PostponeKillTimer() {
  const Time deadline = node_.GetTime() + kKillPostponement;
  if (deadline <= kill_deadline_ || !detector_.HasMajorityHeartbeats()) return std::nullopt;
  environment_.counters.Increment("membership.kill_timer_postponement");
  ArmKillTimer(deadline);
  return deadline;
}

Task<> LeaseRenewer::RenewPeriodically() {
  while (!node_.is_stopped) {
    const Time next_time = node_.GetTime() + GetHeartbeatInterval(node_.GetView().members.size());
    if (!node_.is_record_loop_stuck) co_await RenewLease();
    co_await poll_timer_.WaitFor(std::max(next_time - node_.GetTime(), Duration{}));
  }
}

// LeaseMonitor relies on this order: note the time, reveal the counter, read the revocation.
Task<> LeaseRenewer::RenewLease() {
  const Time expiry = node_.GetTime() + kLeaseDuration;
  const WallTime wall_expiry = environment_.scheduler.GetWallTime() + kLeaseDuration;
  ++counter_;
  handlers_.announce_counter();
  // While CephFS's metadata server restarts, a node whose client has the capabilities for its lease
  // file goes on renewing, and one whose client lacks them is suspended. The first would evict the
  // second. A sync needs that server, so both are suspended, and neither is evicted.
  const bool should_sync = !is_storage_local_ && detector_.IsAnyPeerSuspended();
  const auto is_revoked = co_await storage_.Run([&](FileSystem& file_system) {
    auto result = WriteLeaseCounter(file_system, lease_file_, counter_);
    if (!result || !should_sync) return result;
    return file_system.SyncFile(lease_file_).map([&] { return *result; });
  });
  if (!is_revoked) {
    environment_.counters.Increment("membership.renewal_failure");
    const std::string cause = std::make_error_code(is_revoked.error()).message();
    if (IsMountLost(is_revoked.error())) {
      co_return handlers_.handle_loss("its mount of the storage is fenced or lost: " + cause);
    }
    co_return warning_.Log("cannot renew the lease: " + cause);
  }
  if (*is_revoked) co_return handlers_.handle_loss("its lease is revoked");
  // A node that cannot read the log would miss views, so it is suspended and then evicted.
  if (log_follower_.HasReadFailed()) co_return;
  if (node_.is_stopped || !node_.IsMember() || node_.GetTime() >= expiry) co_return;
  ArmKillTimer(expiry + kKillDelay);
  handlers_.handle_lease(expiry, wall_expiry);
}

// The next renewal reports an error or a revocation, and acts on it.
Task<> LeaseRenewer::AwaitConfirmation(Callback completion) {
  const auto read_revocation = [this](FileSystem& file_system) {
    return IsLeaseRevoked(file_system, lease_file_);
  };
  while (!node_.IsMember() || co_await storage_.Run(read_revocation) != false)
    co_await SleepFor(environment_.scheduler, kTickInterval);
  environment_.counters.Increment("membership.lease_confirmation");
  completion();
}

void LeaseRenewer::ArmKillTimer(Time deadline) {
  kill_deadline_ = deadline;
  host_.ArmKillTimer(deadline);
}

}  // namespace godwit::membership
