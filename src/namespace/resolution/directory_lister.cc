#include "namespace/resolution/directory_lister.h"

#include "access/access_check.h"
#include "effects/interruption.h"
#include "file_store/access_rules.h"
#include "file_store/recycle_bin_format.h"
#include "volumes/share_roots.h"

namespace godwit::files {
namespace {

bool HasValue(const names::Entry& entry) { return entry.value.has_value(); }

}  // namespace

class DirectoryLister::PageReader {
 public:
  PageReader(DirectoryLister& owner, const Tree& tree, const Directory& directory,
             ListOptions options)
      : owner_(owner), tree_(tree), directory_(directory), options_(options) {}

  Task<Result<ListPage>> ReadPage();

 private:
  // The entries that have one folded name.
  using Equivalents = std::vector<StoredEntry>;

  Task<Status> ListMatchingNames();
  Task<Result<std::vector<Equivalents>>> CompleteEntries(names::Answer& answer);
  Task<Result<Equivalents>> LookUpName(const std::string& name);
  bool HidesEntries() const;
  // Applies access-based enumeration. A symbolic link is as visible as its target.
  Task<Status> RemoveHiddenEntries(std::span<Equivalents> groups);
  Task<Result<Location>> ResolveLink(const std::string& name);
  // Returns false if the page has no room for all of them.
  bool AddEntries(Equivalents& entries);
  Task<Status> FollowSymbolicLinks();

  DirectoryLister& owner_;
  const Tree& tree_;
  const Directory& directory_;
  ListOptions options_;
  ListPage page_;
  std::size_t hidden_count_ = 0;
  std::vector<std::pair<std::size_t, std::string>> links_;  // Indexes in the page, and names.
};

Task<Result<ListPage>> DirectoryLister::ReadPage(const Tree& tree, const Directory& directory,
                                                 ListOptions options) {
  co_return co_await PageReader(*this, tree, directory, options).ReadPage();
}

Task<Result<ListPage>> DirectoryLister::PageReader::ReadPage() {
  Status status = (co_await AwaitInterruptibly(
                       owner_.gate_.WaitForKey(RecoveryGate::GetListingKey(directory_))))
                      .value_or(Status::kWithdrawn);
  if (status != Status::kSuccess) co_return Fail(status);
  if (options_.max_entry_count == 0 || options_.cursor.size() > kMaxPathSize) {
    co_return Fail(Status::kInvalidParameter);
  }
  const std::string_view pattern = options_.pattern;
  if (!IsValidPattern(pattern)) co_return Fail(Status::kObjectNameInvalid);

  // SMB clients often ask for one name, which needs no scan. A valid name has no wildcard.
  if (IsValidName(pattern) && pattern != "." && pattern != ".." && options_.cursor.empty()) {
    auto entries = co_await LookUpName(std::string(pattern));
    if (!entries) co_return Fail(entries.error());
    status = co_await RemoveHiddenEntries({&*entries, 1});
    page_.is_last = AddEntries(*entries);
  } else {
    status = co_await ListMatchingNames();
  }
  if (status == Status::kSuccess) status = co_await FollowSymbolicLinks();
  if (status != Status::kSuccess) co_return Fail(status);
  co_return std::move(page_);
}

// A later page accepts any scan, because the record has learned of every change since.
Task<Status> DirectoryLister::PageReader::ListMatchingNames() {
  names::Query query{.directory = directory_.GetId(),
                     .max_age = tree_.options.max_cache_age,
                     .needs_permissions = HidesEntries()};
  const std::string_view cursor = options_.cursor;
  if (!cursor.empty()) {
    query.key = cursor.starts_with('/') ? FoldName(cursor.substr(1)) : FoldName(cursor) + '\0';
  }
  const std::string prefix = FoldPatternPrefix(options_.pattern);
  query.key = std::max(query.key, prefix);
  bool is_continuation = !cursor.empty();
  for (int scan_count = 0; scan_count < kMaxLookupRaceCount;) {
    // Otherwise the page's last entry could take a message for each hidden one before it.
    const std::size_t count = options_.max_entry_count - page_.entries.size() + hidden_count_;
    names::Answer answer =
        co_await owner_.names_.ListNames(query, options_.pattern, count, is_continuation);
    query.first_stamp = answer.first_stamp;
    const Status status =
        co_await owner_.filler_.HandleAnswer(tree_, directory_, query.directory, answer);
    if (status != Status::kSuccess) co_return status;
    if (answer.needs_scan) {
      ++scan_count;
      continue;
    }

    const bool is_complete = query.key.empty() && !answer.next_key && options_.pattern == "*";
    co_await owner_.reader_.PrefetchEntries(
        tree_, directory_, std::ranges::count(answer.entries, false, HasValue),
        is_complete ? std::optional(answer.entries.size()) : std::nullopt);
    if (answer.next_key && !answer.next_key->starts_with(prefix)) answer.next_key.reset();
    if (!is_continuation) page_.expiry_time = answer.scan_time + query.max_age;
    for (const names::Entry& entry : answer.entries) {
      if (!entry.value) continue;
      page_.expiry_time = std::min(page_.expiry_time,
                                   entry.value->read_time + names::kValueAgeFactor * query.max_age);
    }
    auto groups = co_await CompleteEntries(answer);
    if (!groups) co_return groups.error();
    if (const Status removed = co_await RemoveHiddenEntries(*groups); removed != Status::kSuccess)
      co_return removed;
    page_.entries.reserve(page_.entries.size() + groups->size());
    for (Equivalents& entries : *groups) {
      std::erase_if(entries, [this](const StoredEntry& entry) {
        return IsUnlistedRecycleBin(tree_, directory_.path, entry.name, entry.value.metadata);
      });
      if (!AddEntries(entries)) co_return Status::kSuccess;
    }
    page_.is_last = !answer.next_key;
    if (page_.is_last || page_.entries.size() == options_.max_entry_count) {
      co_return Status::kSuccess;
    }
    query.key = *std::move(answer.next_key);
    is_continuation = true;
  }
  co_return Status::kUnexpectedIoError;
}

Task<Result<std::vector<DirectoryLister::PageReader::Equivalents>>>
DirectoryLister::PageReader::CompleteEntries(names::Answer& answer) {
  std::vector<Equivalents> groups(answer.entries.size());
  std::vector<const names::Entry*> unknown_entries;
  for (std::size_t index = 0; index < groups.size(); ++index) {
    names::Entry& entry = answer.entries[index];
    if (auto value = owner_.lookup_.DecodeValue(entry);
        value && (value->permissions || !HidesEntries())) {
      groups[index].emplace_back(std::move(entry.spellings.front()), *std::move(value));
    } else {
      if (entry.value && entry.value->permissions.empty() && HidesEntries()) entry.value.reset();
      unknown_entries.push_back(&entry);
    }
  }
  if (unknown_entries.empty()) co_return groups;

  // The permissions take one call here, and four at the entry's first lookup. Few files of a large
  // directory are looked up, and a lookup on a local file system uses no value.
  constexpr std::size_t kMaxPrefetchedEntryCount = 256;
  const bool needs_permissions =
      HidesEntries() || (!tree_.root->mount.info.is_local && options_.cursor.empty() &&
                         !answer.next_key && groups.size() <= kMaxPrefetchedEntryCount);
  auto read =
      co_await owner_.reader_.ReadEntries(tree_, directory_, unknown_entries, needs_permissions);
  if (!read) co_return Fail(read.error());
  auto found = read->begin();
  for (std::size_t index = 0; index < groups.size(); ++index) {
    if (!groups[index].empty()) continue;
    groups[index] = std::move(*found++);
    if (!groups[index].empty()) {
      // The record's value is still valid, and can have the permissions that this one lacks.
      if (!answer.entries[index].value || !groups[index].front().is_confirmed)
        owner_.filler_.StoreEntries(directory_, answer.stamp, groups[index]);
      continue;
    }
    // It may only have changed its case, or have been replaced.
    auto entries = co_await LookUpName(answer.entries[index].spellings.front());
    if (!entries) co_return Fail(entries.error());
    groups[index] = *std::move(entries);
  }
  co_return groups;
}

Task<Result<DirectoryLister::PageReader::Equivalents>> DirectoryLister::PageReader::LookUpName(
    const std::string& name) {
  auto found = co_await owner_.lookup_.LookUpName(
      tree_, directory_, name, {.max_age = tree_.options.max_cache_age, .can_lock_name = true});
  if (!found) co_return Fail(found.error());
  Equivalents entries;
  if (found->entry) entries.push_back(*std::move(found->entry));
  co_return entries;
}

bool DirectoryLister::PageReader::HidesEntries() const {
  return HidesUnreadableEntries(tree_, *tree_.token) ||
         (options_.hides_unreadable_entries && !tree_.token->IsPrivileged());
}

Task<Status> DirectoryLister::PageReader::RemoveHiddenEntries(std::span<Equivalents> groups) {
  if (!HidesEntries()) co_return Status::kSuccess;
  const auto directory = co_await owner_.resolver_.EnterDirectory(tree_, directory_.path);
  if (!directory && directory.error() != Status::kAccessDenied)
    co_return directory.error() == Status::kObjectPathNotFound ? Status::kRetry : directory.error();
  const auto is_readable = [this](const Directory& parent, const FilePermissions& file) {
    return HasAll(GetEntryAccess(tree_, parent.limit, file), access::kVisibilityRights);
  };
  for (Equivalents& entries : groups) {
    for (auto entry = entries.begin(); entry != entries.end();) {
      bool is_visible = false;
      if (entry->value.metadata.type == FileType::kSymbolicLink) {
        const auto target = co_await ResolveLink(entry->name);
        const bool is_dfs_link = target == Fail(Status::kPathNotCovered);
        if (!target && !is_dfs_link && !IsUnreachable(target)) co_return target.error();
        is_visible =
            is_dfs_link || (target && target->metadata && target->is_symbolic_link_target &&
                            is_readable(target->parent, target->permissions.value()));
      } else {
        is_visible = directory && entry->value.permissions &&
                     is_readable(*directory, *entry->value.permissions);
      }
      if (!is_visible) ++hidden_count_;
      entry = is_visible ? std::next(entry) : entries.erase(entry);
    }
  }
  co_return Status::kSuccess;
}

Task<Result<Location>> DirectoryLister::PageReader::ResolveLink(const std::string& name) {
  const std::string path = JoinPath(directory_.path, name);
  if (!IsBelow(path, tree_.root->path)) co_return Fail(Status::kAccessDenied);
  co_return co_await owner_.resolver_.ResolvePath(tree_, path.substr(tree_.root->path.size()), {});
}

bool DirectoryLister::PageReader::AddEntries(Equivalents& entries) {
  std::ranges::sort(entries, {}, &StoredEntry::name);
  const std::string_view cursor = options_.cursor;
  for (StoredEntry& entry : entries) {
    // Such a cursor continues among equivalent names.
    if (cursor.starts_with('/') && entry.name <= cursor.substr(1) &&
        FoldName(entry.name) == FoldName(cursor.substr(1))) {
      continue;
    }
    if (page_.entries.size() == options_.max_entry_count) return false;
    if (entry.value.metadata.type == FileType::kSymbolicLink) {
      links_.emplace_back(page_.entries.size(), entry.name);
    }
    page_.entries.push_back({.name = EscapeName(entry.name),
                             .info = ToFileInfo(entry.value.metadata, entry.value.attributes),
                             .ambiguous_name = &entry != &entries.back() ? entry.name : ""});
  }
  return true;
}

// Replaces each link's metadata with that of its target, if the client can reach that.
Task<Status> DirectoryLister::PageReader::FollowSymbolicLinks() {
  for (const auto& [index, name] : links_) {
    const auto target = co_await ResolveLink(name);
    page_.entries[index].is_symbolic_link = true;
    FileInfo& info = page_.entries[index].info;
    if (target == Fail(Status::kPathNotCovered)) {
      info.is_directory = info.is_dfs_link = true;
      info.size = info.allocated_size = 0;
      continue;
    }
    if (!target && !IsUnreachable(target)) co_return target.error();
    if (target && target->metadata) info = GetVisibleInfo(tree_, *target).value_or(info);
  }
  co_return Status::kSuccess;
}

}  // namespace godwit::files
