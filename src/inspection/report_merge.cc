#include "inspection/report_merge.h"

#include <algorithm>
#include <functional>
#include <map>
#include <set>
#include <tuple>

namespace godwit::inspection {
namespace {

using google::protobuf::RepeatedPtrField;
using NodeIds = google::protobuf::RepeatedField<std::uint32_t>;

constexpr int kMaxMergedHotFileCount = 100;

// Sorts `entries` by key, and merges those whose keys are equal.
template <typename Entry, typename GetKey>
void GroupEntries(RepeatedPtrField<Entry>& entries, GetKey get_key,
                  void (*merge_entry)(const Entry& source, Entry& target)) {
  std::map<std::decay_t<std::invoke_result_t<GetKey, Entry>>, Entry> groups;
  for (Entry& entry : entries) {
    const auto [group, is_new] = groups.try_emplace(std::invoke(get_key, entry));
    if (is_new) {
      group->second = std::move(entry);
    } else {
      merge_entry(entry, group->second);
    }
  }
  entries.Clear();
  for (auto& [key, entry] : groups) entries.Add(std::move(entry));
}

template <typename Entry>
void TruncateEntries(RepeatedPtrField<Entry>& entries, int max_count) {
  if (entries.size() > max_count) entries.DeleteSubrange(max_count, entries.size() - max_count);
}

void MergeNodeIds(const NodeIds& source, NodeIds& target) {
  std::set<std::uint32_t> ids(source.begin(), source.end());
  ids.insert(target.begin(), target.end());
  target.Assign(ids.begin(), ids.end());
}

// Two nodes report a session that moved during the query. Its age restarted on the second.
void MergeSession(const Report::Session& source, Report::Session& target) {
  if (source.age_seconds() < target.age_seconds()) target = source;
}

void MergeAddress(const Report::Address& source, Report::Address& target) {
  if (source.has_node_id()) target.set_node_id(source.node_id());
  target.set_session_count(target.session_count() + source.session_count());
}

void MergeHotFile(const Report::HotFile& source, Report::HotFile& target) {
  target.set_open_count(target.open_count() + source.open_count());
  target.set_lock_count(target.lock_count() + source.lock_count());
  target.set_io_count(target.io_count() + source.io_count());
  MergeNodeIds(source.node_ids(), *target.mutable_node_ids());
}

void MergeRecovery(const Report::Recovery& source, Report::Recovery& target) {
  MergeNodeIds(source.removed_node_ids(), *target.mutable_removed_node_ids());
  MergeNodeIds(source.added_node_ids(), *target.mutable_added_node_ids());
  target.set_end_time(std::max(target.end_time(), source.end_time()));
  target.set_record_count(target.record_count() + source.record_count());
  target.set_frozen_us(std::max(target.frozen_us(), source.frozen_us()));
  for (int index = 0; index < std::min(source.step_us_size(), target.step_us_size()); ++index) {
    target.set_step_us(index, std::max(target.step_us(index), source.step_us(index)));
  }
}

auto GetRecency(const Report::Record& record) {
  return std::tuple(record.generation(), record.has_data_master(), record.sequence_number());
}

// The page must not continue past the end of an incomplete node's page.
void EndSessionPage(std::span<const Report> reports, Report& merged) {
  std::uint64_t last_id = UINT64_MAX;
  for (const Report& report : reports) {
    if (report.has_more()) last_id = std::min(last_id, report.sessions().rbegin()->id());
  }
  int session_count = 0;
  std::size_t byte_count = 0;
  for (const Report::Session& session : merged.sessions()) {
    if (byte_count >= kPageByteCount || session.id() > last_id) {
      merged.set_has_more(true);
      break;
    }
    byte_count += session.ByteSizeLong();
    ++session_count;
  }
  TruncateEntries(*merged.mutable_sessions(), session_count);
}

}  // namespace

Report MergeReports(std::span<const Report> reports) {
  Report merged;
  for (const Report& report : reports) merged.MergeFrom(report);
  if (merged.has_record()) {
    const auto get_recency = [](const Report& report) { return GetRecency(report.record()); };
    *merged.mutable_record() = std::ranges::max_element(reports, {}, get_recency)->record();
  }
  GroupEntries(*merged.mutable_sessions(), &Report::Session::id, MergeSession);
  EndSessionPage(reports, merged);
  GroupEntries(*merged.mutable_addresses(), &Report::Address::address, MergeAddress);
  GroupEntries(*merged.mutable_recoveries(), &Report::Recovery::generation, MergeRecovery);
  const auto get_file_key = [](const Report::HotFile& file) {
    return std::pair(file.file_system_id(), file.inode());
  };
  GroupEntries(*merged.mutable_hot_files(), get_file_key, MergeHotFile);
  SelectHottestFiles(merged, kMaxMergedHotFileCount);
  return merged;
}

void SelectHottestFiles(Report& report, int max_count) {
  const auto get_count = [](const Report::HotFile* file) {
    return file->open_count() + file->lock_count() + file->io_count();
  };
  auto& files = *report.mutable_hot_files();
  std::sort(files.pointer_begin(), files.pointer_end(), [&](const auto* left, const auto* right) {
    return std::pair(get_count(right), left->inode()) < std::pair(get_count(left), right->inode());
  });
  TruncateEntries(files, max_count);
}

}  // namespace godwit::inspection
