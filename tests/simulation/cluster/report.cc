#include "simulation/cluster/report.h"

#include <fmt/format.h>

namespace godwit::simulation {
namespace {

constexpr std::string_view kRequiredCounters[] = {
    "addresses.release",
    "addresses.release_refused",
    "client.cached_read",
    "client.cached_write",
    "client.followed",
    "client.lost_during_move",
    "client.outlived_source",
    "client.required_persistence",
    "client.required_with_all_copies",
    "durable.adopted",
    "durable.guard_copies",
    "durable.guard_withdrawals",
    "durable.restored",
    "fault.clone",
    "fault.failed_sync",
    "fault.failed_writeback",
    "fault.fence",
    "fault.kill_after_lease_check",
    "fault.link_error",
    "fault.pause_after_lease_check",
    "fault.retransmission",
    "fault.share_error",
    "fault.single_survivor",
    "fault.total_power_loss",
    "files.blocked_transfers",
    "files.cached_reads",
    "files.confirmed_data",
    "files.descriptor_reopens",
    "files.descriptor_revocations",
    "files.refreshes",
    "files.retries",
    "files.shared_descriptors",
    "files.use_lock_recalls",
    "files.use_lock_waits",
    "handover.aborted",
    "handover.destination_lost",
    "host.dead_node_resumed",
    "host.dead_node_resumed_unaware",
    "host.fenced_call",
    "host.kill_timer_expiry",
    "leases.break_requests",
    "leases.break_timeouts",
    "leases.refused_directories",
    "leases.registered_directories",
    "leases.waits",
    "membership.fence_agent_failure",
    "membership.fence_agent_success",
    "membership.kill_timer_postponement",
    "membership.proof_of_death",
    "membership.proposal_lost",
    "membership.readmission_backoff",
    "membership.restart",
    "names.deferred_claims",
    "names.overlapped_reads",
    "names.queued_locks",
    "names.recalls",
    "names.restored_claims",
    "names.restored_locks",
    "node.dead_sender_message_dropped",
    "node.message_held",
    "notification.answers",
    "notification.overflows",
    "persistent.append_conflict",
    "persistent.append_retried",
    "persistent.log_compacted",
    "persistent.read_delayed",
    "persistent.replica_disabled",
    "persistent.replica_lagged",
    "persistent.replica_rejected",
    "persistent.snapshot_loaded",
    "records.batch_crossed_record",
    "records.blocker_queries",
    "records.cancel_lost_race",
    "records.delegated_grants",
    "records.forwarded_operations",
    "records.hand_off_ignored",
    "records.hand_offs",
    "records.nodes_released",
    "records.recall_crossed_return",
    "records.recalls",
    "records.record_recalls",
    "records.resolution_after_end",
    "records.scope_exceeded",
    "records.sorted_after_pause",
    "records.stale_message_dropped",
    "records.vacuumed",
    "recovery.returns",
    "recovery.served_with_bounds",
    "recovery.served_without_bounds",
    "recovery.stalled",
    "sessions.expired",
    "sessions.imported_lock_outcomes",
    "sessions.imported_waiters",
    "sessions.opens_after_disconnect",
    "sessions.resumed",
};

}  // namespace

void Report::AddSeed(bool has_failed, std::uint64_t event_count, Duration virtual_time) {
  ++seed_count_;
  failed_seed_count_ += has_failed;
  event_count_ += event_count;
  virtual_hours_ += virtual_time;
}

void Report::AddCounter(const std::string& name, std::uint64_t count) {
  CounterTotal& total = counters_[name];
  total.count += count;
  ++total.seed_count;
}

std::string Report::FormatText() const {
  std::string text = fmt::format("{:<44}{:>14}{:>10}\n", "counter", "total", "seeds");
  for (const auto& [name, total] : counters_) {
    text += fmt::format("{:<44}{:>14}{:>10}\n", name, total.count, total.seed_count);
  }
  for (const std::string_view name : FindMissingCounters()) {
    text += fmt::format("required counter {} is zero\n", name);
  }
  return text +
         fmt::format("seed_count={} failed_seed_count={} event_count={} virtual_hours={:.1f}\n",
                     seed_count_, failed_seed_count_, event_count_, virtual_hours_.count());
}

std::vector<std::string_view> Report::FindMissingCounters() const {
  std::vector<std::string_view> names;
  for (const std::string_view name : kRequiredCounters) {
    if (seed_count_ >= kCoverageSeedCount && !counters_.contains(name)) names.push_back(name);
  }
  return names;
}

}  // namespace godwit::simulation
