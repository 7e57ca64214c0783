#include "files/directory_cache.h"

#include <algorithm>
#include <limits>

namespace godwit::files {
namespace {

// After this time a scan is cheaper than waiting for a member.
constexpr Duration kChangeLogTimeout = 50ms;

// Bounds the time for which a change that bypassed the cluster can remain unnoticed.
constexpr Duration kMaxExtendedScanAge = 10s;

// Without this limit, deleted and abandoned directories would accumulate up to max_byte_count.
constexpr Duration kMaxIdleTime = 60s;

// A directory's size estimates the length of its first scan, on file systems that report one.
constexpr std::uint64_t kMaxShortScanByteCount = 8 << 10;
constexpr std::size_t kMaxShortScanEntryCount = 384;

void SortByFoldedName(std::vector<DirectoryEntry>& entries) {
  std::vector<std::pair<std::string, std::string>> keys;
  keys.reserve(entries.size());
  for (DirectoryEntry& entry : entries) {
    std::string folded_name = FoldName(entry.name);
    keys.emplace_back(std::move(folded_name), std::move(entry.name));
  }
  std::ranges::sort(keys);
  for (std::size_t index = 0; index < keys.size(); ++index) {
    entries[index] = {.name = std::move(keys[index].second)};
  }
}

SystemResult<NameList> ScanDirectory(FileSystem& file_system, Descriptor directory,
                                     bool is_sorted) {
  auto entries = file_system.ListDirectory(directory);
  if (!entries) return Fail(entries.error());
  std::erase_if(*entries, [](const DirectoryEntry& entry) { return IsInternalName(entry.name); });
  if (is_sorted) SortByFoldedName(*entries);
  std::size_t total_name_size = 0;
  for (const DirectoryEntry& entry : *entries) total_name_size += entry.name.size();
  NameList names;
  names.Reserve(entries->size(), total_name_size);
  for (const DirectoryEntry& entry : *entries) names.AddName(entry.name);
  return names;
}

}  // namespace

Task<Result<DirectoryCache::Equivalents>> DirectoryCache::FindEquivalents(
    const Directory& directory, std::string_view name) {
  Entry& entry = GetEntry(directory);
  const std::uint64_t arrival_index = entry.refresh_count;
  const Status status = co_await Validate(entry, directory, Purpose::kLookup);
  if (status != Status::kSuccess) co_return Fail(status);
  const bool is_scanned = entry.scan.refresh_index > arrival_index;
  co_return Equivalents{.names = FindInEntry(entry, name),
                        .may_include_removed = !is_scanned,
                        .is_directory_empty = entry.scan.names->GetSize() == 0,
                        .scan_index = entry.scan.refresh_index};
}

std::optional<std::vector<std::string>> DirectoryCache::FindCachedEquivalents(
    const Directory& directory, std::string_view name) const {
  const auto entry = entries_.find(directory.GetKey());
  if (entry == entries_.end() || !entry->second->scan.names) return std::nullopt;
  return FindInEntry(*entry->second, name);
}

std::vector<std::string> DirectoryCache::FindInEntry(const Entry& entry, std::string_view name) {
  std::vector<std::string> names = entry.additions.names.FindEquivalents(name);
  std::ranges::move(entry.scan.names->FindEquivalents(name), std::back_inserter(names));
  return names;
}

Task<Result<std::shared_ptr<const NameList>>> DirectoryCache::GetSortedNames(
    const Directory& directory, bool can_be_outdated) {
  Entry& entry = GetEntry(directory);
  if (!can_be_outdated || !entry.scan.is_sorted) {
    const Status status = co_await Validate(entry, directory, Purpose::kListing);
    if (status != Status::kSuccess) co_return Fail(status);
  }
  co_return entry.scan.names;
}

// A directory that reuses an inode number finds its predecessor's entry, and is treated like a
// change of that directory.
DirectoryCache::Entry& DirectoryCache::GetEntry(const Directory& directory) {
  std::unique_ptr<Entry>& entry = entries_[directory.GetKey()];
  if (entry) {
    usage_order_.erase(usage_order_.iterator_to(*entry));
  } else {
    entry = std::make_unique<Entry>(directory.GetKey(), environment_.scheduler);
  }
  usage_order_.push_back(*entry);
  entry->usage_time = environment_.scheduler.GetTime();
  return *entry;
}

// Concurrent callers share one refresh, which must have begun after they arrived.
Task<Status> DirectoryCache::Validate(Entry& entry, const Directory& directory, Purpose purpose) {
  const auto is_valid = [&, arrival_index = entry.refresh_count] {
    const bool is_scanned = entry.scan.refresh_index > arrival_index;
    if (purpose == Purpose::kListing) return is_scanned && entry.scan.is_sorted;
    return is_scanned || entry.additions.refresh_index > arrival_index;
  };

  Status status = Status::kSuccess;
  ++entry.user_count;
  while (status == Status::kSuccess && !is_valid()) {
    if (std::exchange(entry.is_refreshing, true)) {
      co_await entry.refresh_completion.Wait();
      continue;
    }
    status = co_await Refresh(entry, directory, purpose);
    entry.is_refreshing = false;
    entry.refresh_completion.NotifyAll();

    byte_count_ -= entry.byte_count;
    entry.byte_count = sizeof(Entry) + entry.additions.names.GetMemoryUsage() +
                       (entry.scan.names ? entry.scan.names->GetMemoryUsage() : 0);
    byte_count_ += entry.byte_count;
    if (entry.byte_count > max_byte_count_ / 2) oversized_entry_ = &entry;
    EvictEntries();
  }
  --entry.user_count;
  co_return status;
}

Task<Status> DirectoryCache::Refresh(Entry& entry, const Directory& directory, Purpose purpose) {
  const std::uint64_t refresh_index = ++entry.refresh_count;
  std::optional<LoggedChanges> logged;
  if (entry.scan.names && entry.scan.names->GetSize() >= large_entry_count_) {
    // A new scan needs this too, for the indexes at which its additions start.
    logged = co_await ReadChangeLogs(entry);
  }
  const Time now = environment_.scheduler.GetTime();
  if (purpose == Purpose::kLookup && logged && logged->is_complete &&
      now - entry.scan.start_time < kMaxExtendedScanAge &&
      ApplyChanges(*logged, directory.metadata.change_time, entry.additions)) {
    entry.additions.refresh_index = refresh_index;
    environment_.counters.Increment("files.directory_updates");
    co_return Status::kSuccess;
  }

  environment_.counters.Increment("files.directory_scans");
  Scan scan{
      .is_sorted = purpose == Purpose::kListing, .start_time = now, .refresh_index = refresh_index};
  const bool is_small =
      directory.metadata.size <= kMaxShortScanByteCount &&
      (!entry.scan.names || entry.scan.names->GetSize() <= kMaxShortScanEntryCount);
  const JobLength length = is_small ? JobLength::kShort : JobLength::kLong;
  auto names = co_await storage_.Run(length, [&](FileSystem& file_system) {
    return ScanDirectory(file_system, *directory.descriptor, scan.is_sorted);
  });
  if (!names) co_return IsRemovalError(names.error()) ? Status::kRetry : ToStatus(names);
  scan.names = std::make_shared<const NameList>(*std::move(names));
  entry.additions = {.change_time = directory.metadata.change_time};
  if (logged) entry.additions.cursor = std::move(logged->cursor);
  entry.scan = std::move(scan);
  co_return Status::kSuccess;
}

Task<std::optional<DirectoryCache::LoggedChanges>> DirectoryCache::ReadChangeLogs(
    const Entry& entry) {
  const cluster_log::View& view = poll_.GetView();
  if (!view.AreEvictedNodesFenced() || !view.HasMember(environment_.self)) co_return std::nullopt;
  // After a view change, the log of a node that has died may be missing.
  const std::optional<LogCursor>& cursor = entry.additions.cursor;
  LoggedChanges logged{.cursor = {.generation = view.generation},
                       .is_complete = cursor && cursor->generation == view.generation};

  const auto make_request = [&](NodeId node) {
    proto::FilesMessage request;
    proto::FilesMessage::ReadChanges& query = *request.mutable_read_changes();
    query.set_file_system_id(entry.key.file_system_id);
    query.set_inode(entry.key.inode);
    query.set_start_index(logged.is_complete ? cursor->indexes.at(node)
                                             : std::numeric_limits<std::uint64_t>::max());
    return request;
  };
  const auto [responses, silent_members] =
      co_await poll_.AskMembers(make_request, kChangeLogTimeout);
  if (!silent_members.empty() || poll_.GetView().generation != logged.cursor.generation) {
    co_return std::nullopt;
  }

  for (const auto& [node, response] : responses) {
    logged.cursor.indexes[node] = response.end_index();
    logged.is_complete = logged.is_complete && response.is_complete();
    std::ranges::copy(response.changes(), std::back_inserter(logged.changes));
  }
  co_return logged;
}

// Fails unless the logged changes lead to `change_time` without a gap. A gap is a change that
// bypassed the cluster.
bool DirectoryCache::ApplyChanges(LoggedChanges& logged, WallTime change_time,
                                  Additions& additions) {
  std::ranges::sort(logged.changes, {}, &proto::FilesMessage::NameChange::old_change_time);
  WallTime reached_time = additions.change_time;
  for (const auto& change : logged.changes) {
    if (WallTime(Duration(change.old_change_time())) > reached_time) return false;
    reached_time = std::max(reached_time, WallTime(Duration(change.new_change_time())));
  }
  if (reached_time < change_time) return false;

  for (const auto& change : logged.changes) {
    if (!change.added_name().empty()) additions.names.AddName(change.added_name());
  }
  additions.change_time = reached_time;
  additions.cursor = logged.cursor;
  return true;
}

void DirectoryCache::EvictEntries() {
  const Time now = environment_.scheduler.GetTime();
  auto entry = usage_order_.begin();
  while (entry != usage_order_.end()) {
    const bool is_idle = now - entry->usage_time > kMaxIdleTime;
    const std::size_t uncounted_size =
        oversized_entry_ != nullptr ? oversized_entry_->byte_count : 0;
    if (!is_idle && byte_count_ - uncounted_size <= max_byte_count_) break;
    if (entry->user_count > 0 || (&*entry == oversized_entry_ && !is_idle)) {
      ++entry;
      continue;
    }
    const records::RecordKey key = entry->key;
    if (&*entry == oversized_entry_) oversized_entry_ = nullptr;
    byte_count_ -= entry->byte_count;
    entry = usage_order_.erase(entry);
    entries_.erase(key);
    environment_.counters.Increment("files.directory_evictions");
  }
}

}  // namespace godwit::files
