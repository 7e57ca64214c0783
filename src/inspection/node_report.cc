#include "inspection/node_report.h"

#include <algorithm>
#include <numeric>

#include "files/handles/activity_profiler.h"
#include "inspection/report_merge.h"

namespace godwit::inspection {
namespace {

// Far more than the merged answer has, so that it includes files whose requests are spread evenly.
constexpr int kMaxHotFileCount = 1000;
// Likewise, for each of the two orders: by requests and by bytes.
constexpr std::size_t kMaxClientCount = 200;

using Activities = std::map<std::string, Report::Activity>;  // By the share's folded name.

// Returns the totals since this node's start.
Activities ReadActivities(sessions::SessionManager& sessions, Time now) {
  Activities activities;
  for (const auto& [name, statistics] : sessions.GetShareStatistics()) {
    Report::Activity& activity = activities[name];
    const LatencyHistogram& latencies = statistics.latencies;
    activity.set_share(name);
    activity.set_request_count(std::reduce(latencies.counts.begin(), latencies.counts.end()));
    activity.set_total_latency_us(
        std::chrono::round<std::chrono::microseconds>(latencies.sum).count());
    activity.set_read_byte_count(statistics.read_byte_count);
    activity.set_written_byte_count(statistics.written_byte_count);
    activity.set_blocked_count(statistics.CountBlockedOperations(now));
  }
  return activities;
}

void DescribeActivities(Activities earlier_activities, Activities activities, Report::Load& load) {
  for (auto& [name, activity] : activities) {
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

}  // namespace

Report ReportAddresses(NodeId self, const addresses::AddressService& addresses,
                       sessions::SessionManager& sessions) {
  std::map<std::string, std::uint64_t> session_counts;
  for (const sessions::SessionPointer& session : sessions.ListSessions()) {
    ++session_counts[sessions::GetHost(session->GetAttachment().server_address)];
  }
  const auto own_addresses = addresses.ListAddresses(self);
  Report report;
  for (const auto& [address, home_node] : addresses.GetHomeNodes()) {
    Report::Address& entry = *report.add_addresses();
    entry.set_address(address);
    entry.set_home_node_id(ToInteger(home_node));
    entry.set_session_count(session_counts[address]);
    if (std::ranges::count(own_addresses, address) > 0) entry.set_node_id(ToInteger(self));
  }
  return report;
}

Task<Report> ReportHotFiles(Environment environment, records::RecordManager& records,
                            files::FileService& files, sessions::SessionManager& sessions,
                            Duration duration) {
  auto earlier_activities = ReadActivities(sessions, environment.scheduler.GetTime());
  sessions::RequestScheduler& scheduler = sessions.GetBudget()->GetScheduler();
  sessions::TrafficRecording recording(scheduler);
  const auto profile = co_await files.GetProfiler().RecordProfile(duration);
  Report report;
  Report::Load& load = *report.add_loads();
  load.set_node_id(ToInteger(environment.self.id));
  load.set_session_count(sessions.GetSessionCount());
  load.set_handle_count(files.GetHandleCount());
  load.set_waiter_count(records.GetRangeRequests().ListWaiters().size());
  DescribeActivities(std::move(earlier_activities),
                     ReadActivities(sessions, environment.scheduler.GetTime()), load);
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
    entry.add_node_ids(ToInteger(environment.self.id));
  }
  SelectHottestFiles(report, kMaxHotFileCount);
  co_return report;
}

Report ReportRecord(NodeId self, records::RecordManager& records, const records::RecordKey& key) {
  Report report;
  if (records.IsFrozen()) return report;
  Report::Record& entry = *report.mutable_record();
  entry.set_file_system_id(key.file_system_id);
  entry.set_inode(key.inode);
  entry.set_generation(ToInteger(records.GetBuckets().GetGeneration()));
  entry.set_location_master(ToInteger(records.GetBuckets().GetMaster(key)));
  if (const auto* record = records.GetStore().Find(key)) {
    entry.set_data_master(ToInteger(self));
    entry.set_sequence_number(ToInteger(record->sequence_number));
  } else if (const auto user = records.GetLocationMaster().FindUser(key)) {
    entry.set_data_master(ToInteger(*user));
  }
  return report;
}

Report ReportRecoveries(const Environment& environment, const recovery::Recovery& recovery) {
  const auto& history = recovery.GetHistory();
  const bool starts_at_join = history.size() == environment.counters.GetCount("recovery.completed");
  Report report;
  for (std::size_t index = 0; index < history.size(); ++index) {
    if (index == 0 && !starts_at_join) continue;  // Its cause is no longer known.
    Report::Recovery& entry = *report.add_recoveries();
    DescribeRecovery(history[index], entry);
    if (index == 0) {
      entry.add_added_node_ids(ToInteger(environment.self.id));
    } else {
      DescribeCause(history[index - 1].view, history[index].view, entry);
    }
  }
  return report;
}

}  // namespace godwit::inspection
