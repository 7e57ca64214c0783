#include "namespace/resolution/name_lookup.h"

#include <algorithm>

#include "file_store/entry_jobs.h"
#include "file_store/names.h"
#include "volumes/mount_session.h"

namespace godwit::files {

// On a local file system a call costs less than a message, so a lookup tries the storage first. It
// then needs the record only for an absent name or another case.
Task<Result<LookupResult>> NameLookup::LookUpName(const Tree& tree, const Directory& directory,
                                                  const std::string& name, LookupOptions options) {
  // CephFS has this unlisted name in every directory. Its entries are the snapshots.
  const bool is_snapshot_directory = name == ".snap" && IsCephfs(tree.root->mount.info);
  if (is_snapshot_directory || IsNfsTemporaryName(tree.root->mount.info, name))
    co_return Fail(Status::kObjectNameInvalid);
  if (options.lock != nullptr && !options.lock->Covers(directory, name)) options.lock = nullptr;
  const bool is_local = tree.root->mount.info.is_local;
  const names::Entry exact_name{.spellings = {name}};
  const bool reads_first = is_local && !options.requests_hold;
  if (reads_first) {
    auto entries = co_await reader_.ReadEntry(tree, directory, exact_name);
    if (!entries) co_return Fail(entries.error());
    if (!entries->empty()) {
      if (options.lock != nullptr) options.lock->RecordEntry(entries->front());
      co_return LookupResult{.entry = std::move(entries->front())};
    }
    options.bypasses_cache = true;
  }
  auto result = co_await AskMaster(tree, directory, name, options);
  if (!result || result->entry || !(is_local || options.bypasses_cache)) co_return result;

  // A direct change can have replaced the directory, or added the name.
  const Status status = co_await descriptors_.VerifyPath(tree, directory);
  if (status != Status::kSuccess) co_return Fail(status);
  if (reads_first) co_return result;
  const auto entries = co_await reader_.ReadEntry(tree, directory, exact_name);
  if (!entries) co_return Fail(entries.error());
  if (entries->empty()) co_return result;
  std::ignore = co_await claims_.ClaimEntry(directory.GetKey(), name);  // Adds the spelling.
  if (options.lock != nullptr) options.lock->RecordLookup(*entries);
  co_return co_await AskMaster(tree, directory, name, options);
}

Task<Result<LookupResult>> NameLookup::AskMaster(const Tree& tree, const Directory& directory,
                                                 const std::string& name, LookupOptions options) {
  names::Query query{GetRecordId(directory.GetId(), name), FoldName(name), options.max_age};
  names::Stamp absence_stamp;
  EntryLock name_lock;
  EntryLock* const lock = options.lock;
  for (int attempt_count = 0; attempt_count < kMaxLookupRaceCount; ++attempt_count) {
    names::Answer answer;
    if (lock != nullptr && attempt_count == 0) {
      answer = lock->answer_;
      lock->answer_.is_refresher = false;
    } else {
      answer = co_await names_.LookUpName(query, name, absence_stamp, options.requests_hold);
    }
    query.first_stamp = answer.first_stamp;
    if (answer.needs_scan || answer.is_refresher) {
      const Status status = co_await filler_.HandleAnswer(tree, directory, query.directory, answer);
      if (status != Status::kSuccess) co_return Fail(status);
      if (answer.needs_scan) continue;
    }
    LookupResult result{.stamp = answer.stamp,
                        .is_held = answer.is_held,
                        .is_directory_empty = answer.may_be_empty};
    if (answer.entries.empty()) {
      if (lock != nullptr) lock->RecordLookup({});
      co_return result;
    }

    names::Entry& entry = answer.entries.front();
    // A file that replaces this one during the lookup has been undeleted at that moment too.
    // Only the first request directly follows the caller's check of the RecoveryGate.
    const bool is_undeleted =
        attempt_count == 0 && !options.bypasses_cache && lock == nullptr && !answer.may_be_deleted;
    std::optional<EntryValue> value;
    if (!options.bypasses_cache) {
      value = options.requests_hold ? DecodePathValue(entry, options.max_age) : DecodeValue(entry);
    }
    if (value && value->permissions) {
      result.entry = {std::move(entry.spellings.front()), *std::move(value)};
      result.entry->value.is_undeleted = is_undeleted;
      if (lock != nullptr) lock->RecordEntry(*result.entry);
      co_return result;
    }

    if (entry.value && !options.bypasses_cache && !options.requests_hold && lock == nullptr) {
      StoredEntry cached{entry.spellings.front(), decoder_.DecodeValue(*entry.value)};
      if (IsDirectory(cached.value.metadata) && cached.value.permissions &&
          co_await reader_.UpdateTimes(tree, directory, cached)) {
        cached.value.is_undeleted = is_undeleted;
        result.entry = std::move(cached);
        co_return result;
      }
    }

    if (options.bypasses_cache) entry.expired_value.reset();
    auto found = co_await reader_.ReadEntry(
        tree, directory, entry,
        {.needs_directory_times = !options.requests_hold,
         .file = options.keeps_descriptor ? &result.descriptor : nullptr});
    if (!found) co_return Fail(found.error());
    bool needs_lock = false;
    if (found->empty()) {
      const Status status = co_await ConfirmMountSession(storage_, *tree.root);
      if (status != Status::kSuccess) co_return Fail(status);
      if (answer.has_all_spellings) {
        names_.StoreEntry(query.directory, query.key, answer.stamp, {});
        lock->RecordLookup({});
        co_return result;
      }
      const MountInfo& mount = tree.root->mount.info;
      needs_lock = (HidesOtherLinksOfReplacedFiles(mount) || IsNfs(mount)) && options.can_lock_name;
      if (!needs_lock) {
        absence_stamp = answer.stamp;
        continue;
      }
    } else if (const FileMetadata& metadata = found->front().value.metadata;
               !IsDirectory(metadata) && metadata.link_count > 1 && options.can_lock_name &&
               lock == nullptr) {
      // Without RENAME_NOREPLACE, a rename links the new name before it unlinks the old one.
      needs_lock = !co_await names_.VerifyEntry(query.directory, query.key, answer.stamp);
    }
    if (needs_lock) {
      options.can_lock_name = false;
      auto shared_lock = co_await locks_.LockEntry(tree, {directory, name, LockMode::kShared});
      if (!shared_lock) co_return Fail(shared_lock.error());
      name_lock = *std::move(shared_lock);
      continue;
    }
    if (lock == nullptr || !lock->claim_.IsHeld())
      filler_.StoreEntries(directory, answer.stamp, *found);
    if (lock != nullptr) lock->RecordLookup(*found);
    // Only a change that needs no recall can have begun since the hold: the directory's creation.
    result.is_held =
        result.is_held && co_await names_.VerifyEntry(query.directory, query.key, answer.stamp);
    result.is_ambiguous = found->size() > 1;
    if (result.is_ambiguous) result.stamp = {};  // One of the entries must not be stored alone.
    auto exact_match = std::ranges::find(*found, name, &StoredEntry::name);
    if (exact_match == found->end() && result.is_ambiguous) {
      exact_match = std::ranges::find(
          *found, name, [](const StoredEntry& each) { return EscapeName(each.name); });
    }
    result.entry = std::move(exact_match != found->end()
                                 ? *exact_match
                                 : *std::ranges::min_element(*found, {}, &StoredEntry::name));
    // An open must check it as it does any cached value; see OpenAttempt::HasReadStorage.
    if (result.entry->is_confirmed && !options.requests_hold)
      result.entry->value.read_time = entry.expired_value.value().read_time;
    result.entry->value.is_undeleted = is_undeleted;
    if (lock != nullptr) lock->RecordEntry(*result.entry);
    co_return result;
  }
  co_return Fail(Status::kRetry);
}

// A change of a directory's entries does not claim that directory's own entry, so its cached times
// can be outdated. No later check would notice an outdated target of a symbolic link.
std::optional<EntryValue> NameLookup::DecodeValue(const names::Entry& entry) {
  if (!entry.value) return std::nullopt;
  EntryValue value = decoder_.DecodeValue(*entry.value);
  const bool is_current =
      !IsDirectory(value.metadata) && value.metadata.type != FileType::kSymbolicLink;
  return is_current ? std::optional(std::move(value)) : std::nullopt;
}

// A directory on a path expires as early as names do.
std::optional<EntryValue> NameLookup::DecodePathValue(const names::Entry& entry, Duration max_age) {
  if (!entry.value) return std::nullopt;
  EntryValue value = decoder_.DecodeValue(*entry.value);
  const bool is_current =
      IsDirectory(value.metadata) && scheduler_.GetTime() - value.read_time < max_age;
  return is_current ? std::optional(std::move(value)) : std::nullopt;
}

}  // namespace godwit::files
