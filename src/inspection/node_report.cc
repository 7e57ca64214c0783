#include "inspection/node_report.h"

#include <algorithm>
#include <numeric>

#include "files/handles/activity_profiler.h"
#include "inspection/report_merge.h"
#include "inspection/session_report.h"

namespace godwit::inspection {
namespace {

// Far more than the merged answer has, so that it includes files whose requests are spread evenly.
constexpr int kMaxHotFileCount = 1000;
// Likewise, for each of the two orders: by requests and by bytes.
constexpr std::size_t kMaxClientCount = 200;

Report ReportAddresses(const Context& context) {
  std::map<std::string, std::uint64_t> session_counts;
  for (const sessions::SessionPointer& session : context.sessions.ListSessions()) {
    ++session_counts[sessions::GetHost(session->GetAttachment().server_address)];
  }
  const auto own_addresses = context.addresses.ListAddresses(context.environment.self.id);
  Report report;
  for (const auto& [address, home_node] : context.addresses.GetHomeNodes()) {
    Report::Address& entry = *report.add_addresses();
    entry.set_address(address);
    entry.set_home_node_id(ToInteger(home_node));
    entry.set_session_count(session_counts[address]);
    if (std::ranges::count(own_addresses, address) > 0) entry.set_node_id(context.GetNodeId());
  }
  return report;
}

// Returns the totals since this node's start, by the share's folded name.
std::map<std::string, Report::Activity> ReadActivities(const Context& context) {
  std::map<std::string, Report::Activity> activities;
  for (const auto& [name, statistics] : context.sessions.GetShareStatistics()) {
    Report::Activity& activity = activities[name];
    const LatencyHistogram& latencies = statistics.latencies;
    activity.set_share(name);
    activity.set_request_count(std::reduce(latencies.counts.begin(), latencies.counts.end()));
    activity.set_total_latency_us(
        std::chrono::round<std::chrono::microseconds>(latencies.sum).count());
    activity.set_read_byte_count(statistics.read_byte_count);
    activity.set_written_byte_count(statistics.written_byte_count);
    activity.set_blocked_count(
        statistics.CountBlockedOperations(context.environment.scheduler.GetTime()));
  }
  return activities;
}

void DescribeLoad(const Context& context,
                  std::map<std::string, Report::Activity> earlier_activities, Report::Load& load) {
  load.set_node_id(context.GetNodeId());
  load.set_session_count(context.sessions.GetSessionCount());
  load.set_handle_count(context.files.GetHandleCount());
  load.set_waiter_count(context.records.GetRangeRequests().ListWaiters().size());
  for (auto& [name, activity] : ReadActivities(context)) {
    const Report::Activity& earlier = earlier_activities[name];
    activity.set_request_count(activity.request_count() - earlier.request_count());
    activity.set_total_latency_us(activity.total_latency_us() - earlier.total_latency_us());
    activity.set_read_byte_count(activity.read_byte_count() - earlier.read_byte_count());
    activity.set_written_byte_count(activity.written_byte_count() - earlier.written_byte_count());
    if (activity.request_count() + activity.blocked_count() > 0)
      *load.add_activities() = std::move(activity);
  }
}

void DescribeTraffic(const sessions::TrafficProfile& profile, Report::Load& load) {
  using Entry = sessions::TrafficProfile::value_type;
  std::vector<const Entry*> entries;
  for (const Entry& entry : profile) entries.push_back(&entry);
  if (entries.size() > 2 * kMaxClientCount) {
    const auto rest = entries.begin() + kMaxClientCount;
    std::ranges::nth_element(entries, rest, std::greater(),
                             [](const Entry* entry) { return entry->second.request_count; });
    std::ranges::nth_element(rest, rest + kMaxClientCount, entries.end(), std::greater(),
                             [](const Entry* entry) { return entry->second.transfer_byte_count; });
    entries.resize(2 * kMaxClientCount);
  }
  for (const Entry* entry : entries) {
    Report::ClientTraffic& client = *load.add_clients();
    client.set_user(entry->first.first);
    client.set_host(entry->first.second);
    client.set_request_count(entry->second.request_count);
    client.set_transfer_byte_count(entry->second.transfer_byte_count);
    client.set_total_queue_us(entry->second.queue_time / 1us);
  }
}

Task<Report> ReportHotFiles(const Context& context, Duration duration) {
  auto earlier_activities = ReadActivities(context);
  sessions::RequestScheduler& scheduler = context.sessions.GetBudget()->GetScheduler();
  sessions::TrafficRecording recording(scheduler);
  const auto profile = co_await context.files.GetProfiler().RecordProfile(duration);
  Report report;
  Report::Load& load = *report.add_loads();
  DescribeLoad(context, std::move(earlier_activities), load);
  DescribeTraffic(recording.profile, load);
  load.set_backlog_us(scheduler.GetBacklogAge() / 1us);
  for (const auto& [key, activity] : profile) {
    Report::HotFile& entry = *report.add_hot_files();
    entry.set_file_system_id(key.file_system_id);
    entry.set_inode(key.inode);
    entry.set_path(activity.path);
    entry.set_open_count(activity.open_count);
    entry.set_lock_count(activity.lock_count);
    entry.set_io_count(activity.io_count);
    entry.add_node_ids(context.GetNodeId());
  }
  SelectHottestFiles(report, kMaxHotFileCount);
  co_return report;
}

// The location master reports too, because no node has a record while it migrates.
Report ReportRecord(const Context& context, const records::RecordKey& key) {
  records::RecordManager& records = context.records;
  Report report;
  if (records.IsFrozen()) return report;
  Report::Record& entry = *report.mutable_record();
  entry.set_file_system_id(key.file_system_id);
  entry.set_inode(key.inode);
  entry.set_generation(ToInteger(records.GetBuckets().GetGeneration()));
  entry.set_location_master(ToInteger(records.GetBuckets().GetMaster(key)));
  if (const auto* record = records.GetStore().Find(key)) {
    entry.set_data_master(context.GetNodeId());
    entry.set_sequence_number(ToInteger(record->sequence_number));
  } else if (const auto user = records.GetLocationMaster().FindUser(key)) {
    entry.set_data_master(ToInteger(*user));
  }
  return report;
}

void DescribeRecovery(const recovery::RecoverySummary& summary, Report::Recovery& entry) {
  entry.set_generation(ToInteger(summary.view.generation));
  entry.set_end_time(summary.end_time.time_since_epoch() / 1s);
  entry.set_record_count(summary.record_count);
  entry.set_frozen_us(summary.frozen_time / 1us);
  for (const Duration step_time : summary.step_times) entry.add_step_us(step_time / 1us);
}

void DescribeCause(const cluster_log::View& previous_view, const cluster_log::View& view,
                   Report::Recovery& entry) {
  for (const Member member : previous_view.members) {
    if (!view.HasMember(member)) entry.add_removed_node_ids(ToInteger(member.id));
  }
  for (const Member member : view.members) {
    if (!previous_view.HasMember(member)) entry.add_added_node_ids(ToInteger(member.id));
  }
}

Report ReportRecoveries(const Context& context) {
  const auto& history = context.recovery.GetHistory();
  const bool starts_at_join =
      history.size() == context.environment.counters.GetCount("recovery.completed");
  Report report;
  for (std::size_t index = 0; index < history.size(); ++index) {
    if (index == 0 && !starts_at_join) continue;  // Its cause is no longer known.
    Report::Recovery& entry = *report.add_recoveries();
    DescribeRecovery(history[index], entry);
    if (index == 0) {
      entry.add_added_node_ids(context.GetNodeId());
    } else {
      DescribeCause(history[index - 1].view, history[index].view, entry);
    }
  }
  return report;
}

}  // namespace

Task<Report> BuildNodeReport(Context& context, const Message::Query& query) {
  using Request = proto::InspectRequest;
  const Request& request = query.request();
  const records::RecordKey key = records::MakeFileKey(query.file_system_id(), query.inode());
  switch (request.subject()) {
    case Request::SESSIONS:
    case Request::HANDLES:
      co_return co_await ReportSessions(context, query);
    case Request::ADDRESSES:
      co_return ReportAddresses(context);
    case Request::HOT_FILES:
      co_return co_await ReportHotFiles(context, request.duration_ms() * 1ms);
    case Request::RECORD:
      co_return ReportRecord(context, key);
    case Request::RECOVERIES:
      co_return ReportRecoveries(context);
    default:
      co_return {};
  }
}

}  // namespace godwit::inspection
