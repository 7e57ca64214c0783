#include "files/directory_lister.h"

#include <fmt/format.h>

#include "effects/concurrent_tasks.h"
#include "files/access_rules.h"
#include "files/case_variant_search.h"
#include "files/context.h"
#include "files/mount_session.h"

namespace godwit::files {
namespace {

constexpr std::size_t kMaxShortListingSize = 64;  // Each entry takes a system call.
// On network storage each entry takes several round trips, so several jobs share a page.
constexpr std::size_t kMinEntriesPerJob = 4;
constexpr std::size_t kMaxJobCount = 16;

// Returns the index of the first name after `position`, the end of ListPage::GetCursorAfter.
std::size_t FindStartIndex(const NameList& names, std::string_view position) {
  if (position.empty()) return 0;
  const bool has_later_spelling = position.starts_with('/');
  const std::string_view last_name = position.substr(has_later_spelling ? 1 : 0);
  const std::string folded_name = FoldName(last_name);
  std::size_t index = names.FindLowerBound(folded_name);
  while (index < names.GetSize() && FoldName(names.GetName(index)) == folded_name &&
         (!has_later_spelling || names.GetName(index) <= last_name)) {
    ++index;
  }
  return index;
}

JobKey GetJobKey(const Directory& directory) {
  return MakeDirectoryJobKey(directory.file_system_id, directory.metadata.inode);
}

}  // namespace

// A cursor starts with this node's incarnation. Any scan that this incarnation has cached is at
// least as recent as the one that served the first page.
Task<Result<ListPage>> DirectoryLister::ReadPage(ListOptions options) {
  ListPage page{.cursor_prefix =
                    fmt::format("{:016x}", ToInteger(context_.environment.self.incarnation))};
  const std::size_t prefix_size = options.cursor.empty() ? 0 : page.cursor_prefix.size();
  if (options.max_entry_count == 0 || options.cursor.size() < prefix_size ||
      options.cursor.size() > kMaxPathSize) {
    co_return Fail(Status::kInvalidParameter);
  }
  if (!IsValidPattern(options.pattern)) co_return Fail(Status::kObjectNameInvalid);
  const auto candidates = co_await GetCandidateNames(
      options.pattern, /*can_be_outdated=*/options.cursor.starts_with(page.cursor_prefix));
  if (!candidates) co_return Fail(candidates.error());

  const NameList& names = **candidates;
  const JobLength length =
      names.GetSize() <= kMaxShortListingSize ? JobLength::kShort : JobLength::kLong;
  const bool is_local = tree_.root->mount.info.is_local;
  std::size_t index = FindStartIndex(names, options.cursor.substr(prefix_size));
  while (index < names.GetSize() && page.entries.size() < options.max_entry_count) {
    std::vector<StoredEntry> entries;
    bool is_read = false;
    SystemResult<> read =
        co_await context_.storage.Run(GetJobKey(directory_), length, [&](FileSystem& file_system) {
          entries = SelectEntries(names, options.pattern,
                                  options.max_entry_count - page.entries.size(), index);
          is_read = is_local || entries.size() <= kMinEntriesPerJob;
          return is_read ? ReadEntries(file_system, entries) : SystemResult<>();
        });
    if (!is_read) read = co_await ReadEntriesConcurrently(entries);
    if (!read) co_return Fail(ToStatus(read));
    if (const Status status = co_await CompleteEntries(entries); status != Status::kSuccess) {
      co_return Fail(status);
    }
    page.entries.reserve(page.entries.size() + entries.size());
    for (const StoredEntry& entry : entries) {
      if (!entry.info) continue;
      page.entries.push_back({.name = EscapeName(entry.name),
                              .info = *entry.info,
                              .ambiguous_name = entry.has_later_spelling ? entry.name : ""});
    }
  }
  const Status status = co_await ConfirmMountSession(context_.storage, *tree_.root);
  if (status != Status::kSuccess) co_return Fail(status);
  page.is_last = index == names.GetSize();
  co_return page;
}

// SMB clients often ask for one name, which needs no scan if it has the stored case.
Task<Result<std::shared_ptr<const NameList>>> DirectoryLister::GetCandidateNames(
    std::string_view pattern, bool can_be_outdated) {
  // A valid name has no wildcard.
  if (!IsValidName(pattern) || pattern == "." || pattern == "..") {
    co_return co_await context_.directories.GetSortedNames(directory_, can_be_outdated);
  }
  const auto names = std::make_shared<NameList>();
  names->AddName(pattern);
  co_return names;
}

std::vector<DirectoryLister::StoredEntry> DirectoryLister::SelectEntries(const NameList& names,
                                                                         std::string_view pattern,
                                                                         std::size_t max_count,
                                                                         std::size_t& index) {
  std::vector<StoredEntry> entries;
  entries.reserve(std::min(max_count, names.GetSize() - index));
  for (; index < names.GetSize(); ++index) {
    if (!MatchPattern(pattern, names.GetName(index))) continue;
    if (entries.size() == max_count) break;
    entries.push_back({.name = std::string(names.GetName(index)),
                       .has_earlier_spelling = index > 0 && names.IsEquivalentToNext(index - 1),
                       .has_later_spelling = names.IsEquivalentToNext(index)});
  }
  return entries;
}

SystemResult<> DirectoryLister::ReadEntries(FileSystem& file_system,
                                            std::span<StoredEntry> entries) {
  for (StoredEntry& entry : entries) {
    const SystemResult<> read = ReadEntry(file_system, entry);
    if (!read && read.error() != kStaleFileError) return read;
  }
  return {};
}

Task<SystemResult<>> DirectoryLister::ReadEntriesConcurrently(std::span<StoredEntry> entries) {
  const std::size_t part_size =
      std::max(kMinEntriesPerJob, (entries.size() + kMaxJobCount - 1) / kMaxJobCount);
  std::vector<Task<SystemResult<>>> jobs;
  while (!entries.empty()) {
    const auto part = entries.first(std::min(part_size, entries.size()));
    entries = entries.subspan(part.size());
    jobs.push_back(context_.storage.Run(
        GetJobKey(directory_),
        [this, part](FileSystem& file_system) { return ReadEntries(file_system, part); }));
  }
  for (const SystemResult<>& read :
       co_await RunConcurrently(context_.environment.scheduler, std::move(jobs))) {
    if (!read) co_return read;
  }
  co_return {};
}

SystemResult<> DirectoryLister::ReadEntry(FileSystem& file_system, StoredEntry& entry) {
  if (entry.name.size() > kMaxNameSize) return {};  // A pattern with escapes.
  std::optional<ScopedDescriptor> opened;
  if (tree_.root->is_on_fuse) {
    const auto file = file_system.OpenFile(*directory_.descriptor, entry.name, OpenMode::kPath);
    if (file == Fail(std::errc::no_such_file_or_directory)) return {};
    if (!file) return Fail(file.error());
    opened.emplace(file_system, *file);
  }
  const auto metadata = opened ? file_system.GetMetadata(**opened)
                               : file_system.GetMetadataAt(*directory_.descriptor, entry.name);
  const auto info = metadata.and_then([&](const FileMetadata& file) {
    return (opened
                ? ExtendedAttributes::List(file_system, **opened, "", file)
                : ExtendedAttributes::List(file_system, *directory_.descriptor, entry.name, file))
        .and_then(ReadFileInfo);
  });
  if (!info && info.error() == std::errc::no_such_file_or_directory) return {};
  if (!info) return Fail(info.error());
  entry.is_symbolic_link = metadata->type == FileType::kSymbolicLink;
  entry.info = *info;
  return {};
}

// A name that was scanned and is now absent may have changed its case. One update of the cache
// shows which of these names are worth a search.
Task<Status> DirectoryLister::CompleteEntries(std::vector<StoredEntry>& entries) {
  bool is_cache_current = false;
  for (StoredEntry& entry : entries) {
    Status status = Status::kSuccess;
    if (!entry.info && !entry.has_earlier_spelling && !entry.has_later_spelling) {
      const auto cached_names = context_.directories.FindCachedEquivalents(directory_, entry.name);
      if (!std::exchange(is_cache_current, true) || !cached_names || !cached_names->empty()) {
        status = co_await FindOtherSpelling(entry);
      }
    }
    if (status == Status::kSuccess && entry.is_symbolic_link) {
      status = co_await FollowSymbolicLink(entry);
    }
    if (status != Status::kSuccess) co_return status;
  }
  co_return Status::kSuccess;
}

Task<Status> DirectoryLister::FindOtherSpelling(StoredEntry& entry) {
  CaseVariantSearch search(entry.name);
  for (int race_count = 0; race_count < kMaxLookupRaceCount;) {
    auto equivalents = co_await context_.directories.FindEquivalents(directory_, entry.name);
    if (!equivalents) co_return equivalents.error();
    auto name = search.SelectNextName(*std::move(equivalents));
    if (!name) co_return Status::kSuccess;
    if (search.HasLostRace()) ++race_count;
    entry.name = *std::move(name);
    const SystemResult<> read = co_await context_.storage.Run(
        GetJobKey(directory_), JobLength::kShort,
        [&](FileSystem& file_system) { return ReadEntry(file_system, entry); });
    if (!read && read.error() == kStaleFileError) {
      search = CaseVariantSearch(entry.name);  // Another host is replacing the file.
      ++race_count;
    } else if (!read || entry.info) {
      co_return ToStatus(read);
    }
  }
  co_return Status::kRetry;
}

// Replaces the link's metadata with that of its target, if the client can reach that.
Task<Status> DirectoryLister::FollowSymbolicLink(StoredEntry& entry) {
  const std::string path = JoinPath(path_, entry.name);
  if (!IsBelow(path, tree_.root->path)) co_return Status::kSuccess;
  const auto target = co_await context_.resolver.ResolvePath(
      tree_, path.substr(tree_.root->path.size()), {.needs_permissions = true});
  if (target && target->metadata) entry.info = GetVisibleInfo(tree_, *target).value_or(*entry.info);
  co_return target || IsUnreachable(target) ? Status::kSuccess : target.error();
}

}  // namespace godwit::files
