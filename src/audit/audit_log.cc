#include "audit/audit_log.h"

#include <fmt/ranges.h>

#include "audit/descriptions.h"
#include "audit/log_format.h"
#include "audit/log_reader.h"

namespace godwit::audit {
namespace {

using Durability = SegmentWriter::Durability;

constexpr Duration kWriteInterval = 10ms;
constexpr Duration kSyncInterval = 1s;
constexpr Duration kRetryInterval = 1s;
constexpr Duration kEndTimeout = 300ms;
constexpr std::size_t kMaxDeferredSize = 256 << 10;

// Anybody can fail to log on, or log on as a guest, and could so displace all other events.
constexpr Duration kAnonymousWindow = 60s;
constexpr int kMaxAnonymousCount = 1000;
// These do not depend on the logons of other hosts.
constexpr int kMinAnonymousCountPerHost = 20;
constexpr std::size_t kMaxAnonymousHostCount = 500;

std::size_t EstimateSize(const Event& event) {
  return sizeof(event) + event.user.size() + event.share_directory.size() + event.path.size() +
         event.new_path.size() + event.detail.size();
}

bool IsFrequent(const Event& event) {
  return event.type == kWriteType || event.type == kCreateType || event.type == kAttributesType;
}

}  // namespace

AuditLog::AuditLog(Environment environment, Storage& storage, std::string cluster_directory,
                   const Options& options)
    : environment_(environment),
      storage_(storage),
      cluster_directory_(std::move(cluster_directory)),
      options_(options),
      writer_(environment.self, cluster_directory_, options.max_node_size),
      work_(environment.scheduler),
      sync_timer_(environment.scheduler),
      end_timer_(environment.scheduler) {
  tasks_.Spawn(WriteEvents());
}

void AuditLog::HandleView(const cluster_log::View& view) {
  const bool was_member = std::ranges::count(members_, environment_.self) > 0;
  members_ = view.members;
  // A reader recognizes a crash by a segment without an end, so one precedes the first client.
  if (!was_member && view.HasMember(environment_.self)) RecordEvent({.type = "node_start"});
  std::set<NodeId> retired_ids;
  for (const auto& [node, mode] : view.modes) {
    if (!view.IsExcluded(node) || view.HasNode(node) ||
        std::ranges::count(view.evicted, node, &Member::id) > 0) {
      continue;
    }
    retired_ids.insert(node);
    if (was_member && view.recovery_master == environment_.self.id && !retired_ids_.contains(node))
      tasks_.Spawn(EndLogOfExcludedNode(node));
  }
  retired_ids_ = std::move(retired_ids);
}

// The gap after a segment without an end lasts until its node's next one, so this adds one.
Task<> AuditLog::EndLogOfExcludedNode(NodeId node) {
  const Event end{.type = kEndType, .time = environment_.scheduler.GetWallTime()};
  const SystemResult<> written = co_await storage_.Run([&](FileSystem& file_system) {
    return SegmentWriter({node, Incarnation{}}, cluster_directory_, options_.max_node_size)
        .WriteEvents(file_system, {&end, 1}, Durability::kEnded, end.time);
  });
  if (!written) {
    environment_.logger.warn("cannot end the audit log of node={}: {}", ToInteger(node),
                             std::make_error_code(written.error()).message());
  }
}

void AuditLog::RecordEvent(Event event) {
  event.change_token.reset();
  std::optional<Event> alert;
  if (change_monitor_.CountEvent(event, environment_.scheduler.GetTime())) alert = event;
  if (options_.records_writes || !IsFrequent(event)) QueueEvent(std::move(event));
  if (!alert) return;
  environment_.counters.Increment("audit.change_rate_alerts");
  if (handle_alert_) handle_alert_(*alert);
  alert->type = "change_rate";
  alert->new_path.clear();
  alert->status = Status::kSuccess;
  alert->detail = fmt::format("over {} changes in a minute", options_.max_changes_per_minute);
  QueueEvent(*std::move(alert));
}

void AuditLog::QueueEvent(Event event) {
  if (AdmitEvent(event)) {
    event.time = environment_.scheduler.GetWallTime();
    queued_size_ += EstimateSize(event);
    const bool can_wait = IsFrequent(event) && queued_size_ < kMaxDeferredSize;
    events_.push_back(std::move(event));
    if (can_wait) return ScheduleSync();
    is_write_due_ = true;
    work_.NotifyAll();
  } else {
    environment_.counters.Increment("audit.events_dropped");
    if (!first_loss_time_) first_loss_time_ = environment_.scheduler.GetWallTime();
    ScheduleSync();
  }
}

bool AuditLog::AdmitAnonymousLogon(const Event& event) {
  const Time now = environment_.scheduler.GetTime();
  if (now >= anonymous_window_end_) {
    anonymous_window_end_ = now + kAnonymousWindow;
    anonymous_count_ = 0;
    anonymous_host_counts_.clear();
  }
  const std::string host = event.client_address.substr(0, event.client_address.rfind(':'));
  const bool is_reserved = (anonymous_host_counts_.size() < kMaxAnonymousHostCount ||
                            anonymous_host_counts_.contains(host)) &&
                           ++anonymous_host_counts_[host] <= kMinAnonymousCountPerHost;
  return ++anonymous_count_ <= kMaxAnonymousCount || is_reserved;
}

bool AuditLog::AdmitEvent(const Event& event) {
  if (event.sid.empty() && event.type == "logon" && !AdmitAnonymousLogon(event)) {
    ++suppressed_count_;
    return false;
  }
  if (queued_size_ + unsynced_size_ < options_.max_buffered_size) return true;
  if (++dropped_count_ == 1) environment_.logger.error("the audit log is dropping events");
  return false;
}

Task<persistent::AdminResult> AuditLog::QueryLog(const proto::AuditQueryRequest& query,
                                                 UserAliases aliases) {
  if (!query.type().empty() && !IsEventType(query.type())) {
    co_return persistent::FailRequest(
        Status::kInvalidParameter,
        "type={:?} is invalid; expected {}, or an administrator's request such as user_set",
        query.type(), fmt::join(kFixedTypes, ", "));
  }
  // The other nodes write their latest events meanwhile.
  if (!query.has_position()) co_await SleepFor(environment_.scheduler, 2 * kWriteInterval);
  auto page = co_await storage_.Run([&, members = members_](FileSystem& file_system) {
    return ReadLogPage(file_system, cluster_directory_, query, aliases, members);
  });
  if (!page) {
    co_return persistent::FailRequest(Status::kUnexpectedIoError, "cannot read the audit log: {}",
                                      std::make_error_code(page.error()).message());
  }
  proto::AdminResponse response;
  *response.mutable_audit_query() = *std::move(page);
  co_return response;
}

void AuditLog::EndSegment(Callback completion) {
  end_completion_ = std::move(completion);
  end_timer_.Start(kEndTimeout, [this] { CompleteEnd(); });
  work_.NotifyAll();
}

void AuditLog::CompleteEnd() {
  end_timer_.Cancel();
  if (end_completion_) std::exchange(end_completion_, nullptr)();
}

Task<> AuditLog::WriteEvents() {
  bool has_failed = false;
  while (true) {
    while (!is_write_due_ && !is_sync_due_ && !end_completion_) co_await work_.Wait();
    is_write_due_ = false;
    Durability durability = Durability::kPublished;
    if (std::exchange(is_sync_due_, false) || unsynced_size_ >= options_.max_buffered_size / 4) {
      durability = Durability::kSynced;
    }
    if (end_completion_) durability = Durability::kEnded;
    if (end_completion_ && HasUnreportedChanges()) {
      has_end_gap_ = true;
      const WallTime now = environment_.scheduler.GetWallTime();
      events_.push_back({.type = kGapType,
                         .detail = "the node has stopped while changes were in progress",
                         .time = now,
                         .since = now});
    }
    if (durability != Durability::kPublished && !has_failed) QueueGapEvent();

    unsynced_size_ += std::exchange(queued_size_, 0);
    const SystemResult<> written = co_await storage_.Run(
        [this, durability, events = std::exchange(events_, {}),
         now = environment_.scheduler.GetWallTime()](FileSystem& file_system) {
          return writer_.WriteEvents(file_system, events, durability, now);
        });
    unsynced_size_ = writer_.GetUnsyncedSize();
    if (!written && !has_failed) {
      environment_.logger.warn("cannot write the audit log: {}",
                               std::make_error_code(written.error()).message());
    }
    has_failed = !written;
    if (durability == Durability::kEnded && events_.empty() && !HasUnreportedChanges())
      CompleteEnd();
    if (unsynced_size_ + dropped_count_ + suppressed_count_ > 0) ScheduleSync();
    co_await SleepFor(environment_.scheduler, has_failed ? kRetryInterval : kWriteInterval);
  }
}

void AuditLog::ScheduleSync() {
  if (sync_timer_.IsPending()) return;
  sync_timer_.Start(kSyncInterval, [this] {
    is_sync_due_ = true;
    work_.NotifyAll();
  });
}

void AuditLog::QueueGapEvent() {
  const auto queue_count = [&](std::uint64_t& count, std::string_view description) {
    if (count == 0) return;
    events_.push_back({.type = kGapType,
                       .detail = fmt::format("{} {}", std::exchange(count, 0), description),
                       .time = environment_.scheduler.GetWallTime(),
                       .since = first_loss_time_});
  };
  queue_count(dropped_count_, "events were dropped, because the storage did not take them");
  queue_count(suppressed_count_, "failed or anonymous logons were omitted");
  first_loss_time_.reset();
}

}  // namespace godwit::audit
