#include "records/directories/query_server.h"

#include <algorithm>

#include "records/directories/deletion_key.h"

namespace godwit::names {
namespace {

constexpr std::size_t kMaxExaminedEntryCount = 2048;                 // Per reply.
constexpr std::size_t kMaxPermissionsSize = std::size_t{256} << 10;  // Per reply.

// A scan of a large directory can outlast its names, which then stay valid until it ends.
constexpr std::size_t kLargeDirectoryEntryCount = 4096;

// Each further node that is asked to scan a directory gets twice the time of the previous one.
constexpr Duration kFirstScanTimeout = 100ms;
constexpr Duration kScanTimeoutPerEntry = 20us;

Duration GetAge(std::uint64_t stamp, std::uint64_t now) { return Duration(now - stamp); }
Time ToTime(std::uint64_t stamp) { return Time(Duration(stamp)); }

Duration GetScanTimeout(const EntryTable& entries) {
  return kFirstScanTimeout + std::ssize(entries.GetCandidates()) * kScanTimeoutPerEntry;
}

void CopySpellings(const EntryTable::Candidate& candidate, wire::Entry& entry) {
  for (const std::string& spelling : candidate.spellings) entry.add_spellings(spelling);
}

// A deletion begins under a claim of its entry, which lasts until each opener has a deletion claim.
bool MayBeDeleted(const DirectoryRecord& record, const std::string& key) {
  if (record.is_provisional) return true;
  for (auto name = record.users.lower_bound(key);
       name != record.users.end() && (name->first == key || IsDeletionKeyOf(name->first, key));
       ++name) {
    if (!name->second.claims.empty()) return true;
  }
  return false;
}

}  // namespace

void QueryServer::HandleQuery(DirectoryRecord& record, NodeId sender,
                              const wire::Request& request) {
  const std::uint64_t stamp = store_.TakeStamp();
  const auto make_query = [&](const auto& body) {
    return Query{record,
                 sender,
                 request,
                 stamp,
                 body.first_stamp() != 0 ? body.first_stamp() : stamp,
                 record.is_provisional ? Duration() : Duration(body.max_age())};
  };
  if (request.has_look_up()) return LookUpName(make_query(request.look_up()));
  ListNames(make_query(request.list()));
}

void QueryServer::LookUpName(const Query& query) {
  const wire::Request::LookUp& lookup = query.request.look_up();
  const std::string& key = query.request.key();
  DirectoryRecord& record = query.record;
  EntryTable& entries = record.entries;

  // A rename that changes the case after the requester's reply defeats its read. That rename's
  // claim advances the entry's stamp, and the requester then reads again.
  const bool is_read_absent =
      lookup.absence_stamp() != 0 && entries.IsUnchanged(key, lookup.absence_stamp());
  if (is_read_absent && !record.IsClaimed(key)) entries.SetSpellings(key, {}, query.sender);
  const EntryTable::Candidate* candidate = is_read_absent ? nullptr : entries.FindCandidate(key);

  const bool are_names_valid = AreNamesValid(query);
  const bool is_spelled =
      candidate != nullptr && std::ranges::count(candidate->spellings, lookup.spelling()) != 0;
  if (!is_spelled) RecordNamesUse(query);
  const EntryTable::CachedValue* cached =
      lookup.requests_hold() ? entries.FindValue(candidate) : nullptr;
  if (cached != nullptr && query.max_age != Duration()) {
    record.refresh.RecordValueUse(key, ToTime(query.stamp), GetAge(cached->read_stamp, query.stamp),
                                  query.max_age);
  }
  if (!are_names_valid && !is_spelled) {
    // A directory is scanned only once a name is not found as it is spelled.
    if (candidate != nullptr || lookup.absence_stamp() != 0 || entries.GetScanEndStamp() != 0) {
      return AwaitScan(query);
    }
    entries.InvalidateEntry(key, lookup.spelling(), query.stamp);
    candidate = entries.FindCandidate(key);
  }

  wire::Reply& reply = AddReply(query);
  if (candidate == nullptr) {
    reply.set_may_be_empty(!entries.HasSeenEntry());
    environment_.counters.Increment("names.absences");
    return;
  }
  wire::Entry& entry = *reply.add_entries();
  CopySpellings(*candidate, entry);
  // A holder keeps the value until it has this age, without any scan confirming its name.
  const int age_factor = are_names_valid && !lookup.requests_hold() ? kValueAgeFactor : 1;
  CopyValue(record, *candidate, age_factor * query.max_age, /*needs_permissions=*/true, query.stamp,
            entry);
  reply.set_may_be_deleted(MayBeDeleted(record, key));
  environment_.counters.Increment(entry.has_value() ? "names.hits" : "names.misses");

  // A node that still holds an inactive one absent relies on its bounds, which must not grow.
  if (!lookup.requests_hold() || query.max_age == Duration() || !buckets_.IsActive(query.sender))
    return;
  NameUsers& users = record.users[key];
  if (std::ranges::any_of(users.claims, &ClaimState::recalls_holds)) return;
  users.holders.insert(query.sender);
  reply.set_is_held(true);
}

wire::Reply& QueryServer::DescribeLockedEntry(DirectoryRecord& record, NodeId sender,
                                              const wire::Request& request, int index) {
  const wire::Request::Lock::Item& item = request.lock().items(index);
  const std::uint64_t stamp = store_.TakeStamp();
  const Duration max_age(record.is_provisional ? 0 : request.lock().max_age());
  const Query query{record, sender, request, stamp, stamp, max_age};
  const bool are_names_valid = AreNamesValid(query);
  EntryTable& entries = record.entries;
  for (const std::string& spelling : item.spellings()) {
    const EntryTable::Candidate* candidate = entries.FindCandidate(item.key());
    if (candidate != nullptr && std::ranges::count(candidate->spellings, spelling) != 0) continue;
    RecordNamesUse(query);
    if (!are_names_valid) entries.InvalidateEntry(item.key(), spelling, stamp);
  }

  wire::Reply& reply = AddReply(query);
  reply.set_id(request.id() + static_cast<std::uint64_t>(index));
  reply.set_has_all_spellings(are_names_valid);
  const EntryTable::Candidate* candidate = entries.FindCandidate(item.key());
  if (candidate == nullptr) {
    reply.set_may_be_empty(!entries.HasSeenEntry());
    return reply;
  }
  wire::Entry& entry = *reply.add_entries();
  CopySpellings(*candidate, entry);
  CopyValue(record, *candidate, (are_names_valid ? kValueAgeFactor : 1) * max_age,
            /*needs_permissions=*/true, stamp, entry);
  return reply;
}

void QueryServer::ListNames(const Query& query) {
  const wire::Request::List& list = query.request.list();
  const EntryTable& entries = query.record.entries;
  const bool are_names_valid = AreNamesValid(query);
  if (!list.is_continuation()) RecordNamesUse(query);
  if (!are_names_valid && !(list.is_continuation() && entries.GetScanEndStamp() != 0)) {
    return AwaitScan(query);
  }

  wire::Reply& reply = AddReply(query);
  reply.set_scan_age(query.stamp - entries.GetScanEndStamp());
  const auto is_match = [&](const std::string& spelling) {
    return match_pattern_(list.pattern(), spelling);
  };
  // A match takes time in proportion to the pattern's length.
  const std::size_t max_examined_count = kMaxExaminedEntryCount / (1 + list.pattern().size() / 16);
  std::size_t examined_count = 0;
  std::size_t permissions_size = 0;
  const EntryTable::Candidates& candidates = entries.GetCandidates();
  for (auto candidate = candidates.lower_bound(query.request.key()); candidate != candidates.end();
       ++candidate) {
    const bool is_selected = std::ranges::any_of(candidate->second.spellings, is_match);
    const bool is_full = std::cmp_greater_equal(reply.entries_size(), list.max_entry_count()) ||
                         permissions_size >= kMaxPermissionsSize;
    if (++examined_count > max_examined_count || (is_selected && is_full)) {
      return reply.set_next_key(candidate->first);
    }
    if (!is_selected) continue;
    wire::Entry& entry = *reply.add_entries();
    CopySpellings(candidate->second, entry);
    CopyValue(query.record, candidate->second, kValueAgeFactor * query.max_age,
              list.needs_permissions(), query.stamp, entry);
    permissions_size +=
        entry.value().permissions().size() + entry.expired_value().permissions().size();
  }
}

void QueryServer::PlanRefresh(DirectoryRecord& record, NodeId sender,
                              const wire::Request& request) {
  const std::uint64_t stamp = store_.TakeStamp();
  const Time now = ToTime(stamp);
  const Duration max_age(request.refresh());
  const EntryTable& entries = record.entries;
  const auto is_due = [&](std::uint64_t read_stamp) {
    return RefreshState::IsDue(GetAge(read_stamp, stamp), max_age);
  };
  wire::Reply& reply = *outbox_.GetMessage(sender).add_replies();
  reply.set_id(request.id());
  reply.set_stamp(stamp);
  if (!record.refresh.ContinueRefresh(sender, now, max_age + GetScanTimeout(entries))) return;
  reply.set_is_refresher(true);

  if (record.refresh.NeedsNames(now) && entries.GetScanEndStamp() != 0 &&
      is_due(entries.GetScanEndStamp()) && now >= record.scan.deadline) {
    StartScan(record, stamp);
    record.scan.is_refresh = GetAge(entries.GetScanEndStamp(), stamp) < max_age;
    reply.set_needs_scan(true);
  }
  std::size_t permissions_size = 0;
  for (const auto& [key, deadline] : record.refresh.GetValueKeys()) {
    const EntryTable::Candidate* candidate = entries.FindCandidate(key);
    const EntryTable::CachedValue* cached = entries.FindValue(candidate);
    if (cached == nullptr || !is_due(cached->read_stamp)) continue;
    wire::Entry& entry = *reply.add_entries();
    CopySpellings(*candidate, entry);
    CopyValue(record, *candidate, RefreshState::GetDueAge(max_age), /*needs_permissions=*/true,
              stamp, entry);
    permissions_size += entry.expired_value().permissions().size();
    if (std::cmp_equal(reply.entries_size(), kMaxExaminedEntryCount) ||
        permissions_size >= kMaxPermissionsSize) {
      break;
    }
  }
}

void QueryServer::VerifyEntry(const DirectoryRecord& record, NodeId sender,
                              const wire::Request& request) {
  wire::Reply& reply = *outbox_.GetMessage(sender).add_replies();
  reply.set_id(request.id());
  reply.set_is_unchanged(!record.is_provisional && !record.IsClaimed(request.key()) &&
                         record.entries.IsUnchanged(request.key(), request.verify()));
}

void QueryServer::StoreEntry(DirectoryRecord& record, NodeId sender, const wire::Request& request) {
  const std::uint64_t stamp = request.store_entry().stamp();
  const wire::Entry& entry = request.store_entry().entry();
  if (record.is_provisional || record.IsClaimed(request.key()) ||
      !record.entries.IsUnchanged(request.key(), stamp)) {
    environment_.counters.Increment("names.overlapped_reads");
    return;
  }
  record.entries.SetSpellings(request.key(), {entry.spellings().begin(), entry.spellings().end()},
                              sender);
  if (entry.has_value()) {
    record.entries.SetValue(request.key(), entry.value(),
                            stamp - std::min(stamp, entry.value().age()), sender);
  }
}

void QueryServer::StoreNames(DirectoryRecord& record, NodeId sender, const wire::Request& request) {
  const wire::Request::StoreNames& names = request.store_names();
  const std::uint64_t stamp = store_.TakeStamp();
  if (!names.has_failed()) {
    record.entries.MergeNames(request.key(), names, sender, stamp,
                              [&record](const std::string& key) { return record.IsClaimed(key); });
  }
  if (names.is_last() || names.has_failed()) return RestartScan(record);
  record.scan.deadline = std::max(record.scan.deadline, ToTime(stamp) + kFirstScanTimeout);
}

void QueryServer::CopyValue(const DirectoryRecord& record, const EntryTable::Candidate& candidate,
                            Duration max_age, bool needs_permissions, std::uint64_t stamp,
                            wire::Entry& entry) const {
  const EntryTable::CachedValue* cached = record.entries.FindValue(&candidate);
  if (cached == nullptr || max_age == Duration()) return;
  const auto death = death_stamps_.find(cached->supplier);
  if (death != death_stamps_.end() && cached->read_stamp <= death->second) return;
  const bool is_expired = GetAge(cached->read_stamp, stamp) >= max_age;
  wire::Value& value = is_expired ? *entry.mutable_expired_value() : *entry.mutable_value();
  value.set_info(cached->info);
  // The requester stores the whole value again if the storage confirms it.
  if (needs_permissions || is_expired) value.set_permissions(*cached->permissions);
  value.set_age(stamp - cached->read_stamp);
}

bool QueryServer::AreNamesValid(const Query& query) {
  const EntryTable& entries = query.record.entries;
  if (entries.GetScanEndStamp() == 0) return false;
  if (entries.GetScanStartStamp() >= query.first_stamp) return true;
  const bool is_extended =
      query.record.scan.is_refresh && entries.GetCandidates().size() >= kLargeDirectoryEntryCount;
  return GetAge(entries.GetScanEndStamp(), query.stamp) <
         (is_extended ? kValueAgeFactor : 1) * query.max_age;
}

wire::Reply& QueryServer::AddReply(const Query& query) {
  wire::Reply& reply = *outbox_.GetMessage(query.sender).add_replies();
  reply.set_id(query.request.id());
  reply.set_stamp(query.stamp);
  reply.set_first_stamp(query.first_stamp);
  reply.set_is_provisional(query.record.is_provisional);
  reply.set_is_refresher(
      query.max_age != Duration() &&
      query.record.refresh.TryAppoint(query.sender, ToTime(query.stamp), query.max_age));
  return reply;
}

void QueryServer::RecordNamesUse(const Query& query) {
  const std::uint64_t scan_stamp = query.record.entries.GetScanEndStamp();
  if (scan_stamp == 0 || query.max_age == Duration()) return;
  query.record.refresh.RecordNamesUse(ToTime(query.stamp), GetAge(scan_stamp, query.stamp),
                                      query.max_age);
}

void QueryServer::AwaitScan(const Query& query) {
  DirectoryRecord& record = query.record;
  if (ToTime(query.stamp) >= record.scan.deadline) {
    StartScan(record, query.stamp);
    return AddReply(query).set_needs_scan(true);
  }
  wire::Request& request = record.scan.waiters.emplace_back(query.sender, query.request).request;
  if (request.has_look_up()) {
    request.mutable_look_up()->set_first_stamp(query.first_stamp);
  } else {
    request.mutable_list()->set_first_stamp(query.first_stamp);
  }
  if (record.scan_timer.IsPending()) return;
  record.scan_timer.Start(record.scan.deadline - ToTime(query.stamp), [this, &record] {
    environment_.counters.Increment("names.scan_timeouts");
    ResumeWaiters(record);
    store_.MarkUsed(record);
  });
}

void QueryServer::StartScan(DirectoryRecord& record, std::uint64_t stamp) {
  environment_.counters.Increment("names.scans");
  ScanState& scan = record.scan;
  scan.timeout = std::max(2 * scan.timeout, GetScanTimeout(record.entries));
  scan.deadline = ToTime(stamp) + scan.timeout;
}

void QueryServer::RestartScan(DirectoryRecord& record) {
  record.scan = {.waiters = std::move(record.scan.waiters)};
  ResumeWaiters(record);
}

void QueryServer::ResumeWaiters(DirectoryRecord& record) {
  record.scan_timer.Cancel();
  for (const DeferredRequest& waiter : std::exchange(record.scan.waiters, {})) {
    HandleQuery(record, waiter.sender, waiter.request);
  }
}

}  // namespace godwit::names
