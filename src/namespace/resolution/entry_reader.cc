#include "namespace/resolution/entry_reader.h"

#include <algorithm>
#include <array>

#include "base/parse_integer.h"
#include "effects/concurrent_tasks.h"
#include "file_store/entry_jobs.h"
#include "namespace/resolution/entry_claims.h"
#include "volumes/mount_session.h"

namespace godwit::files {
namespace {

using std::errc;

// On network storage each entry takes several round trips, so many jobs share a page of a listing.
constexpr std::size_t kMaxJobCount = 64;
constexpr std::size_t kEntriesPerLocalJob = 64;

bool HasSameMetadata(const FileMetadata& current, const FileMetadata& earlier) {
  const auto get_fields = [](const FileMetadata& file) {
    return std::tie(file.type, file.is_mount_point, file.inode, file.size, file.mode,
                    file.link_count, file.uid, file.gid, file.modification_time, file.change_time);
  };
  return get_fields(current) == get_fields(earlier);
}

// Returns true if only its entries can have changed since the directory had `cached`. Such a change
// sets both times, and any other only the change time.
bool HasOnlyNewTimes(const ShareRoot& root, const FileMetadata& current,
                     const FileMetadata& cached) {
  return IsDirectory(current) && GetIdentity(current) == GetIdentity(cached) &&
         root.HasDevice(current.device) && current.mode == cached.mode &&
         current.uid == cached.uid && current.gid == cached.gid &&
         (current.change_time == cached.change_time ||
          current.change_time == current.modification_time.ToWallTime());
}

// Reads the entries of one directory, inside a Storage job.
struct ReadJob {
  // `expired_value` is from DecodeConfirmableValue, or in a listing a subdirectory's current value.
  SystemResult<std::vector<StoredEntry>> ReadSpellings(
      FileSystem& file_system, const names::Spellings& spellings,
      const std::optional<EntryValue>& expired_value) const {
    std::vector<StoredEntry> entries;
    // A change of case can move the entry from a later spelling to an earlier one, but only once:
    // a second change needs another claim, which the directory's master notices.
    for (std::size_t pass = 0; pass < std::min<std::size_t>(spellings.size(), 2); ++pass) {
      for (const std::string& name : spellings) {
        auto found = ReadSpelling(file_system, name, expired_value);
        if (!found && found.error() != errc::no_such_file_or_directory) return Fail(found.error());
        const auto is_same_link = [&](const StoredEntry& entry) {
          return IsCacheable(found->value.metadata) &&
                 GetIdentity(entry.value.metadata) == GetIdentity(found->value.metadata);
        };
        if (found && std::ranges::none_of(entries, is_same_link))
          entries.push_back(*std::move(found));
      }
      if (!entries.empty()) break;
    }
    // A rename that replaces "A" and then makes it "a" can show each spelling with another file.
    // Two names coexist only if the first is still there after the second was read.
    for (std::size_t index = 0; index + 1 < entries.size();) {
      const auto current = file_system.GetMetadataAt(directory, entries[index].name);
      if (!current && !IsRemovalError(current.error())) return Fail(current.error());
      if (current && GetIdentity(*current) == GetIdentity(entries[index].value.metadata)) {
        ++index;
      } else {
        entries.erase(entries.begin() + static_cast<std::ptrdiff_t>(index));
      }
    }
    return entries;
  }

  // Fails with no_such_file_or_directory only if the name was absent, and with kStaleFileError if
  // its file was removed or replaced between two calls.
  SystemResult<StoredEntry> ReadSpelling(FileSystem& file_system, const std::string& name,
                                         const std::optional<EntryValue>& expired_value) const {
    // The escaped form of a stored name can be too long for the storage.
    if (name.size() > kMaxNameSize) return Fail(errc::no_such_file_or_directory);
    if (name == kOwnEntryName)
      return CompleteEntry(ExtendedAttributes::List(file_system, directory), name);
    if (!root.is_on_fuse) {
      const auto metadata = file_system.GetMetadataAt(directory, name);
      if (!metadata) return Fail(metadata.error());
      if (auto entry = ConfirmValue(name, expired_value, *metadata)) return *std::move(entry);
      return CompleteEntry(ExtendedAttributes::List(file_system, directory, name, *metadata), name);
    }
    const auto opened = file_system.OpenFile(directory, name, OpenMode::kPath);
    if (!opened) return Fail(opened.error());
    ScopedDescriptor file(file_system, *opened);
    SystemResult<StoredEntry> entry = ReadOpenEntry(file_system, *file, name, expired_value);
    if (entry && kept_file != nullptr && entry->value.metadata.type == FileType::kRegular)
      *kept_file = file.Release();
    return entry;
  }

  // Requires: `file` has just been looked up.
  SystemResult<StoredEntry> ReadOpenEntry(FileSystem& file_system, Descriptor file,
                                          const std::string& name,
                                          const std::optional<EntryValue>& expired_value) const {
    // The lookup's answer can be slightly older than the lookup. That suffices here, because the
    // master knows that the cluster has changed nothing.
    const Coherence coherence =
        IsListedDirectory(expired_value) ? Coherence::kEnforced : Coherence::kSkipped;
    if (const auto metadata = file_system.GetMetadata(file, coherence)) {
      if (auto entry = ConfirmValue(name, expired_value, *metadata)) return *std::move(entry);
    }
    if (is_listing) return CompleteEntry(ExtendedAttributes::List(file_system, file), name);
    const auto attributes = ExtendedAttributes::Prefetch(file_system, file, *keys);
    if (attributes) *keys = attributes->GetKeySet();
    return CompleteEntry(attributes, name);
  }

  // The cluster changes its times without a claim, so those need more than a lookup's answer.
  bool IsListedDirectory(const std::optional<EntryValue>& value) const {
    return is_listing && value && IsDirectory(value->metadata);
  }

  std::optional<StoredEntry> ConfirmValue(const std::string& name,
                                          const std::optional<EntryValue>& expired_value,
                                          const FileMetadata& metadata) const {
    // Its value keeps its age.
    if (IsListedDirectory(expired_value)) {
      if (metadata.is_mount_point || !HasOnlyNewTimes(root, metadata, expired_value->metadata))
        return std::nullopt;
      StoredEntry entry{name, *expired_value, /*is_confirmed=*/true};
      entry.value.metadata = metadata;
      return entry;
    }
    if (!expired_value || !root.HasDevice(metadata.device) ||
        !HasSameMetadata(metadata, expired_value->metadata)) {
      return std::nullopt;
    }
    StoredEntry entry{name, *expired_value, /*is_confirmed=*/true};
    entry.value.metadata = metadata;
    // The answer to a lookup can lack it.
    entry.value.metadata.birth_time = expired_value->metadata.birth_time;
    entry.value.read_time = time;
    return entry;
  }

  SystemResult<StoredEntry> CompleteEntry(const SystemResult<ExtendedAttributes>& attributes,
                                          const std::string& name) const {
    auto value = attributes.and_then(
        [&](const ExtendedAttributes& file) { return CompleteValue(file, name); });
    if (!value) return Fail(IsRemovalError(value.error()) ? kStaleFileError : value.error());
    return StoredEntry{name, *std::move(value)};
  }

  SystemResult<EntryValue> CompleteValue(const ExtendedAttributes& file,
                                         const std::string& name) const {
    const auto attributes = ReadStoredAttributes(file);
    if (!attributes) return Fail(attributes.error());
    EntryValue value{.metadata = file.GetMetadata(), .attributes = *attributes, .read_time = time};
    FileMetadata& metadata = value.metadata;
    // A subvolume is no mount point, but has its own inode numbers too.
    metadata.is_mount_point =
        name != kOwnEntryName &&
        (metadata.is_mount_point || (IsDirectory(metadata) && !root.HasDevice(metadata.device)));
    if (needs_permissions) {
      auto permissions = ReadPermissions(file);
      if (!permissions && !(is_listing && permissions.error() == errc::permission_denied))
        return Fail(permissions.error());
      if (permissions)
        value.permissions = std::make_shared<FilePermissions>(*std::move(permissions));
    }
    if (metadata.type == FileType::kSymbolicLink) {
      auto target = file.GetFileSystem().ReadSymbolicLink(directory, name);
      if (target == Fail(errc::invalid_argument)) return Fail(kStaleFileError);
      if (!target) return Fail(target.error());
      value.link_target = *std::move(target);
    }
    return value;
  }

  const ShareRoot& root;
  Descriptor directory{};
  bool needs_permissions = false;
  Time time;
  bool is_listing = false;  // One file's unreadable permissions do not make it fail.
  std::optional<Descriptor>* kept_file = nullptr;  // Requires: one spelling.
  // Unless `is_listing`: those that the entry is expected to have, and then those that it has.
  KeySet* keys = nullptr;
};

JobKey GetJobKey(const Directory& directory) {
  return MakeDirectoryJobKey(directory.file_system_id, directory.metadata.inode);
}

SystemResult<std::vector<names::ScannedName>> ReadNames(FileSystem& file_system,
                                                        const MountInfo& mount,
                                                        Descriptor directory, int scan_count) {
  std::vector<names::ScannedName> scanned;
  for (int index = 0; index < scan_count; ++index) {
    auto entries = file_system.ListDirectory(directory);
    if (!entries) return Fail(entries.error());
    scanned.reserve(scanned.size() + entries->size());
    for (DirectoryEntry& entry : *entries) {
      if (IsInternalName(entry.name) || IsNfsTemporaryName(mount, entry.name)) continue;
      std::string key = FoldName(entry.name);
      scanned.emplace_back(std::move(key), std::move(entry.name));
    }
  }
  std::ranges::sort(scanned);
  scanned.erase(std::ranges::unique(scanned).begin(), scanned.end());
  return scanned;
}

}  // namespace

Task<Result<std::vector<StoredEntry>>> EntryReader::ReadEntry(const Tree& tree,
                                                              const Directory& directory,
                                                              const names::Entry& entry,
                                                              ReadOptions options) {
  const std::optional<EntryValue> expired_value = DecodeConfirmableValue(
      tree, entry, /*needs_permissions=*/true, options.needs_directory_times);
  const auto read = [&] {
    return ReadSpellings(tree, directory, entry.spellings, expired_value, options);
  };
  // An expired value holds only for the stamp of the answer that had it.
  if (tree.root->mount.info.is_local || expired_value) co_return co_await read();
  const std::array entries{&entry};
  co_return co_await entry_reads_.Run(
      MakeReadKey(tree, directory, entries, /*needs_permissions=*/true), read);
}

Task<Result<std::vector<StoredEntry>>> EntryReader::ReadSpellings(
    const Tree& tree, const Directory& directory, const names::Spellings& spellings,
    const std::optional<EntryValue>& expired_value, ReadOptions options) {
  const auto descriptor = co_await descriptors_.AcquireDescriptor(tree, directory);
  if (!descriptor) co_return Fail(descriptor.error());
  ReadJob job{*tree.root, **descriptor, /*needs_permissions=*/true, scheduler_.GetTime()};
  KeySet keys = GetExpectedKeys();
  job.keys = &keys;
  std::optional<Descriptor> kept_file;
  if (options.file != nullptr && spellings.size() == 1) job.kept_file = &kept_file;
  auto entries = co_await storage_.Run(
      MakePathJobKey(directory.file_system_id, JoinPath(directory.path, spellings.front())),
      JobLength::kShort, [&](FileSystem& file_system) {
        return job.ReadSpellings(file_system, spellings, expired_value);
      });
  previous_keys_ = std::exchange(latest_keys_, keys);
  if (kept_file) *options.file = OwnedDescriptor(closer_, *kept_file);
  if (!entries) co_return Fail(ToDirectoryStatus(directory, entries.error()));
  MarkMissingMounts(directory, *entries);
  co_return *std::move(entries);
}

Task<Result<std::vector<std::vector<StoredEntry>>>> EntryReader::ReadEntries(
    const Tree& tree, const Directory& directory, std::span<const names::Entry* const> entries,
    bool needs_permissions) {
  ReadKey key = MakeReadKey(tree, directory, entries, needs_permissions);
  // The result can include a subdirectory's value, which holds only for the answers that have it.
  for (const names::Entry* entry : entries) {
    if (entry->value) std::get<4>(key).append(entry->value->info).append(entry->value->permissions);
  }
  co_return co_await page_reads_.Run(
      std::move(key), [&] { return ReadPage(tree, directory, entries, needs_permissions); });
}

EntryReader::ReadKey EntryReader::MakeReadKey(const Tree& tree, const Directory& directory,
                                              std::span<const names::Entry* const> entries,
                                              bool needs_permissions) {
  std::string spellings;
  for (const names::Entry* entry : entries) {
    for (const std::string& name : entry->spellings) spellings.append(name).push_back('/');
    spellings.push_back('/');
  }
  return {tree.root.get(), directory.path, directory.metadata.inode, needs_permissions,
          std::move(spellings)};
}

Task<EntryReader::Page> EntryReader::ReadPage(const Tree& tree, const Directory& directory,
                                              std::span<const names::Entry* const> entries,
                                              bool needs_permissions) {
  const auto descriptor = co_await descriptors_.AcquireDescriptor(tree, directory);
  if (!descriptor) co_return Fail(descriptor.error());
  const ReadJob job{*tree.root, **descriptor, needs_permissions, scheduler_.GetTime(),
                    /*is_listing=*/true};
  const std::size_t part_size = tree.root->mount.info.is_local
                                    ? kEntriesPerLocalJob
                                    : (entries.size() + kMaxJobCount - 1) / kMaxJobCount;
  const JobLength length = entries.size() <= part_size ? JobLength::kShort : JobLength::kLong;

  std::vector<std::optional<EntryValue>> expired_values;
  expired_values.reserve(entries.size());
  for (const names::Entry* entry : entries) {
    std::optional<EntryValue> value;
    if (entry->value) value = decoder_.DecodeValue(*entry->value);
    if (!value || !IsDirectory(value->metadata))
      value =
          DecodeConfirmableValue(tree, *entry, needs_permissions, /*needs_directory_times=*/true);
    expired_values.push_back(std::move(value));
  }
  std::vector<std::vector<StoredEntry>> results(entries.size());
  std::vector<Task<SystemResult<>>> parts;
  for (std::size_t start = 0; start < entries.size(); start += part_size) {
    const auto read_part = [&, start](FileSystem& file_system) -> SystemResult<> {
      const std::size_t end = std::min(start + part_size, entries.size());
      for (std::size_t index = start; index < end; ++index) {
        auto found =
            job.ReadSpellings(file_system, entries[index]->spellings, expired_values[index]);
        // The caller looks up each entry that it does not get, and so one that was replaced too.
        if (!found && found.error() != kStaleFileError) return Fail(found.error());
        if (found) results[index] = *std::move(found);
      }
      return {};
    };
    parts.push_back(storage_.Run(GetJobKey(directory), length, read_part));
  }
  for (const SystemResult<>& read : co_await RunConcurrently(scheduler_, std::move(parts))) {
    if (!read) co_return Fail(ToDirectoryStatus(directory, read.error()));
  }
  for (auto& result : results) MarkMissingMounts(directory, result);
  co_return results;
}

Task<bool> EntryReader::UpdateTimes(const Tree& tree, const Directory& directory,
                                    StoredEntry& entry) {
  const bool is_own_entry = entry.name == kOwnEntryName;
  const std::string path = is_own_entry ? directory.path : JoinPath(directory.path, entry.name);
  if (volumes_.get_root_paths().nested_volumes.contains(path)) co_return false;
  const auto parent = co_await descriptors_.AcquireDescriptor(tree, directory);
  if (!parent) co_return false;
  const auto current =
      co_await storage_.Run(MakePathJobKey(directory.file_system_id, path), JobLength::kShort,
                            [&](FileSystem& file_system) {
                              return is_own_entry ? file_system.GetMetadata(**parent)
                                                  : file_system.GetMetadataAt(**parent, entry.name);
                            });
  FileMetadata& cached = entry.value.metadata;
  if (!current || (current->is_mount_point && !is_own_entry) ||
      !HasOnlyNewTimes(*tree.root, *current, cached)) {
    co_return false;
  }
  cached = *current;
  cached.is_mount_point = false;
  co_return true;
}

Task<Result<std::vector<names::ScannedName>>> EntryReader::ScanDirectory(const Tree& tree,
                                                                         const Directory& directory,
                                                                         int scan_count) {
  const auto descriptor = co_await descriptors_.AcquireDescriptor(tree, directory);
  if (!descriptor) co_return Fail(descriptor.error());
  auto scanned = co_await storage_.Run(GetJobKey(directory), [&](FileSystem& file_system) {
    return ReadNames(file_system, tree.root->mount.info, **descriptor, scan_count);
  });
  if (!scanned) co_return Fail(ToDirectoryStatus(directory, scanned.error()));
  const Status status = co_await session_checks_.Run(
      tree.root.get(), [&] { return ConfirmMountSession(storage_, *tree.root); });
  if (status != Status::kSuccess) co_return Fail(status);
  co_return *std::move(scanned);
}

// A CephFS client keeps the metadata that arrives with a directory's names, for as long as its
// server has not revoked that. The reads that follow report any error.
Task<> EntryReader::PrefetchEntries(const Tree& tree, const Directory& directory,
                                    std::size_t needed_count,
                                    std::optional<std::size_t> entry_count) {
  // About so many entries of a scan cost the server as much as one lookup.
  constexpr std::size_t kMaxEntriesPerNeededEntry = 32;
  constexpr std::size_t kMinNeededCount = 4;
  if (!IsCephfs(tree.root->mount.info) || needed_count < kMinNeededCount) co_return;
  const auto descriptor = co_await descriptors_.AcquireDescriptor(tree, directory);
  if (!descriptor) co_return;
  co_await storage_.Run(GetJobKey(directory), [&](FileSystem& file_system) {
    if (!entry_count) {
      entry_count = ParseInteger<std::size_t>(
          file_system.ReadExtendedAttribute(**descriptor, "", "ceph.dir.entries").value_or(""));
    }
    if (entry_count && *entry_count <= needed_count * kMaxEntriesPerNeededEntry)
      std::ignore = file_system.ListDirectory(**descriptor);
  });
}

// On CephFS, only the expiry reveals a change from a host whose clock is far behind. The cluster
// changes a directory's times without a claim, so those need more than a lookup's answer.
std::optional<EntryValue> EntryReader::DecodeConfirmableValue(const Tree& tree,
                                                              const names::Entry& entry,
                                                              bool needs_permissions,
                                                              bool needs_directory_times) {
  if (!entry.expired_value || IsCephfs(tree.root->mount.info)) return std::nullopt;
  EntryValue value = decoder_.DecodeValue(*entry.expired_value);
  const bool has_suitable_type = value.metadata.type == FileType::kRegular ||
                                 (IsDirectory(value.metadata) && !needs_directory_times);
  if (!has_suitable_type || value.has_unchecked_permissions ||
      (needs_permissions && !value.permissions) ||
      CanChangeTimeHideChange(value.metadata, value.read_time, scheduler_)) {
    return std::nullopt;
  }
  return value;
}

// The directory below a mount that this host lacks must be neither served nor cached.
void EntryReader::MarkMissingMounts(const Directory& directory,
                                    std::vector<StoredEntry>& entries) const {
  const auto& mount_paths = volumes_.get_root_paths().nested_volumes;
  if (mount_paths.empty()) return;
  for (StoredEntry& entry : entries) {
    FileMetadata& metadata = entry.value.metadata;
    if (IsDirectory(metadata) && !metadata.is_mount_point &&
        mount_paths.contains(JoinPath(directory.path, entry.name))) {
      metadata.is_mount_point = true;
      metadata.device = 0;
    }
  }
}

// The descriptor can be the cause of the error, so the next request gets a new one.
Status EntryReader::ToDirectoryStatus(const Directory& directory, errc error) {
  descriptors_.DiscardDescriptor(directory.path);
  return IsRemovalError(error) ? Status::kRetry : ToStatus(error);
}

}  // namespace godwit::files
