#pragma once

#include <cstdint>
#include <map>
#include <set>
#include <string>
#include <vector>

#include "audit/change_monitor.h"
#include "audit/log_reader.h"
#include "audit/segment_writer.h"
#include "cluster_log/view.h"
#include "effects/environment.h"
#include "effects/storage.h"
#include "effects/wait_queue.h"
#include "persistent/administration.h"

namespace godwit::audit {

struct Options {
  std::uint64_t max_node_size = std::uint64_t{1} << 30;  // Of one node's segments together.
  // Beyond it, events that the storage has not taken are counted instead of kept.
  std::size_t max_buffered_size = std::size_t{16} << 20;
  bool records_writes = true;  // Also creations and changes of attributes.
  // Beyond it, a user's changes through this node cause an alert. It is off because a copy or a
  // build is as fast as ransomware. Set it above the site's own peak; see journal/write-audit.md.
  std::uint32_t max_changes_per_minute = 0;
};

// One node's part of the audit log, in the cluster directory. No request waits for it: an event is
// written in the background, at once if the log is idle and the event is not frequent. See
// journal/audit-log.md.
class AuditLog {
 public:
  AuditLog(Environment environment, Storage& storage, std::string cluster_directory,
           const Options& options);

  void HandleView(const cluster_log::View& view);

  void RecordEvent(Event event);
  // `handler` gets the change with which a user exceeds Options::max_changes_per_minute.
  void SetAlertHandler(Function<void(const Event&)> handler) { handle_alert_ = std::move(handler); }
  // A segment that ends while a copy exists gets a gap, because that change can still take effect.
  std::shared_ptr<const void> GetChangeToken() const { return change_token_; }

  // Reads the segments of all nodes, including dead ones.
  Task<persistent::AdminResult> QueryLog(const proto::AuditQueryRequest& query,
                                         UserAliases aliases = {});

  // Runs `completion` once the segment is marked as complete, or after a timeout.
  void EndSegment(Callback completion);

 private:
  void QueueEvent(Event event);
  // Returns false if the event is beyond a limit. It is then counted in a gap event.
  bool AdmitEvent(const Event& event);
  bool AdmitAnonymousLogon(const Event& event);
  Task<> EndLogOfExcludedNode(NodeId node);
  Task<> WriteEvents();
  void ScheduleSync();
  void QueueGapEvent();
  bool HasUnreportedChanges() const { return change_token_.use_count() > 1 && !has_end_gap_; }
  void CompleteEnd();

  Environment environment_;
  Storage& storage_;
  const std::string cluster_directory_;
  const Options options_;
  ChangeMonitor change_monitor_{options_.max_changes_per_minute};
  Function<void(const Event&)> handle_alert_;
  std::vector<Member> members_;
  std::set<NodeId> retired_ids_;  // Of the banned or removed nodes that are dead.
  SegmentWriter writer_;          // Belongs to the job of WriteEvents while that runs.
  std::vector<Event> events_;
  std::size_t queued_size_ = 0;    // Of `events_`.
  std::size_t unsynced_size_ = 0;  // Of the earlier events.
  std::uint64_t dropped_count_ = 0;
  std::uint64_t suppressed_count_ = 0;
  std::optional<WallTime> first_loss_time_;  // Of the events in these two counts.
  Time anonymous_window_end_;
  int anonymous_count_ = 0;                           // In the current window.
  std::map<std::string, int> anonymous_host_counts_;  // Likewise.
  WaitQueue work_;
  bool is_write_due_ = false;
  bool is_sync_due_ = false;
  Timer sync_timer_;
  const std::shared_ptr<const void> change_token_ = std::make_shared<char>();
  bool has_end_gap_ = false;
  Callback end_completion_;
  Timer end_timer_;
  TaskScope tasks_;
};

}  // namespace godwit::audit
