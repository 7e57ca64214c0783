// FileService::List and FileService::ListPath.

#include <set>

#include <fmt/format.h>

#include "files/context.h"
#include "files/stored_attributes.h"

namespace godwit::files {
namespace {

constexpr std::size_t kMaxShortListingSize = 64;  // Each entry takes a system call.

struct StoredEntry {
  std::string name;
  FileType type;
  FileInfo info;
};

// Iterates over the names that a listing can return.
class NameCursor {
 public:
  NameCursor(const NameList& names, std::string_view last_name, std::string_view pattern)
      : names_(names), pattern_(pattern), index_(names.FindUpperBound(last_name)) {}

  bool IsAtEnd() const { return index_ == names_.GetSize(); }

  // Returns the next matching entries that still exist.
  SystemResult<std::vector<StoredEntry>> ReadEntries(FileSystem& file_system, Descriptor directory,
                                                     std::size_t max_count,
                                                     bool reads_stored_attributes) {
    std::vector<StoredEntry> entries;
    entries.reserve(std::min(max_count, names_.GetSize() - index_));
    for (; !IsAtEnd(); ++index_) {
      std::string name(names_.GetName(index_));
      if (!IsValidName(name) || !MatchPattern(pattern_, name)) continue;
      if (entries.size() == max_count) break;
      const auto metadata = file_system.GetMetadataAt(directory, name);
      if (metadata) {
        FileInfo info = ToFileInfo(*metadata);
        if (reads_stored_attributes) info = AddStoredAttributes(file_system, directory, name, info);
        entries.push_back({std::move(name), metadata->type, info});
      } else if (metadata.error() != std::errc::no_such_file_or_directory) {
        return Fail(metadata.error());
      }
    }
    return entries;
  }

 private:
  const NameList& names_;
  std::string_view pattern_;
  std::size_t index_;
};

// Replaces the metadata of a symbolic link with that of its target, if the client can reach that.
Task<> FollowSymbolicLink(Context& context, const Tree& tree, std::string_view directory_path,
                          StoredEntry& entry) {
  const std::string path = JoinPath(directory_path, entry.name);
  if (!IsBelow(path, tree.root->path)) co_return;
  const auto target =
      co_await context.resolver.ResolvePath(tree, path.substr(tree.root->path.size()), {});
  if (!target || !target->metadata) co_return;
  entry.type = target->metadata->type;
  entry.info = ToFileInfo(*target->metadata);
}

// Returns sorted names that include all those that match `pattern`. SMB clients often ask for one
// name, for which a large directory need not be scanned or searched.
Task<Result<std::shared_ptr<const NameList>>> GetCandidateNames(DirectoryCache& cache,
                                                                const Directory& directory,
                                                                std::string_view pattern,
                                                                bool can_be_outdated) {
  // A valid name has no wildcard.
  if (!IsValidName(pattern) || pattern == "." || pattern == "..") {
    co_return co_await cache.GetSortedNames(directory, can_be_outdated);
  }
  const auto equivalents = co_await cache.FindEquivalents(directory, pattern);
  if (!equivalents) co_return Fail(equivalents.error());
  std::set<std::string_view> spellings(equivalents->names.begin(), equivalents->names.end());
  spellings.insert(pattern);  // The cache can lack a name that bypassed the cluster.
  const auto names = std::make_shared<NameList>();
  for (const std::string_view spelling : spellings) names->AddName(spelling);
  co_return names;
}

// A cursor is this node's incarnation and the last name returned. Any scan that this incarnation
// has cached is at least as recent as the one that served the first page.
Task<Result<ListPage>> ReadPage(Context& context, const Tree& tree, const Directory& directory,
                                std::string_view directory_path, ListOptions options,
                                bool reads_stored_attributes = false) {
  ListPage page{.cursor_prefix =
                    fmt::format("{:016x}", ToInteger(context.environment.self.incarnation))};
  const std::size_t prefix_size = options.cursor.empty() ? 0 : page.cursor_prefix.size();
  if (options.max_entry_count == 0 || options.cursor.size() < prefix_size) {
    co_return Fail(Status::kInvalidParameter);
  }
  if (options.pattern.size() > kMaxNameSize) co_return Fail(Status::kObjectNameInvalid);
  const auto names = co_await GetCandidateNames(
      context.directories, directory, options.pattern,
      /*can_be_outdated=*/options.cursor.starts_with(page.cursor_prefix));
  if (!names) co_return Fail(names.error());

  const JobLength length =
      (*names)->GetSize() <= kMaxShortListingSize ? JobLength::kShort : JobLength::kLong;
  NameCursor cursor(**names, options.cursor.substr(prefix_size), options.pattern);
  while (!cursor.IsAtEnd() && page.entries.size() < options.max_entry_count) {
    auto entries = co_await context.storage.Run(length, [&](FileSystem& file_system) {
      file_system.SetCredentials(tree.options.credentials);
      return cursor.ReadEntries(file_system, *directory.descriptor,
                                options.max_entry_count - page.entries.size(),
                                reads_stored_attributes);
    });
    if (!entries) co_return Fail(ToStatus(entries));
    page.entries.reserve(page.entries.size() + entries->size());
    for (StoredEntry& entry : *entries) {
      if (entry.type == FileType::kSymbolicLink) {
        co_await FollowSymbolicLink(context, tree, directory_path, entry);
      }
      if (entry.type == FileType::kRegular || entry.type == FileType::kDirectory) {
        page.entries.push_back({std::move(entry.name), entry.info});
      }
    }
  }
  page.is_last = cursor.IsAtEnd();
  co_return page;
}

}  // namespace

Task<Result<ListPage>> FileService::List(Handle& directory, ListOptions options) {
  if (!directory.is_directory) co_return Fail(Status::kInvalidParameter);
  if (!HasAny(directory.access, AccessMask::kReadData)) co_return Fail(Status::kAccessDenied);
  const HandleTable::Call call(context_->handles, directory);
  DescriptorBudget::Permit permit(context_->budget, Location::kDescriptorCount);
  co_await permit.Acquire();
  const auto pin = co_await context_->descriptors.AcquireDescriptor(directory, /*has_permit=*/true);
  if (!pin) co_return Fail(pin.error());
  const auto metadata = co_await context_->storage.Run(
      JobLength::kShort,
      [&](FileSystem& file_system) { return file_system.GetMetadata(*(*pin)->descriptor); });
  if (!metadata) co_return Fail(ToStatus(metadata));

  const Tree& tree = *directory.tree;
  const auto paths = GetCandidatePaths(directory, context_->locks.FindLinkState(*directory.claim));
  const Directory opened{tree.options.file_system_id, (*pin)->descriptor.Borrow(), *metadata};
  co_return co_await ReadPage(*context_, tree, opened, paths.front(), options,
                              directory.reads_stored_attributes);
}

Task<Result<ListPage>> FileService::ListPath(const Tree& tree, std::string_view path,
                                             ListOptions options) {
  auto normalized_path = NormalizePath(path);
  if (!normalized_path) co_return Fail(normalized_path.error());
  // For the directory and for the target of one symbolic link.
  DescriptorBudget::Permit permit(context_->budget, 2 * Location::kDescriptorCount);
  co_await permit.Acquire();
  const auto location = co_await context_->resolver.ResolvePath(
      tree, std::move(*normalized_path), {.mode = OpenMode::kRead, .revocable_permit = &permit});
  if (!location) co_return Fail(location.error());
  if (!location->metadata) co_return Fail(Status::kObjectNameNotFound);
  if (!IsDirectory(*location->metadata)) co_return Fail(Status::kNotADirectory);
  const Directory opened{tree.options.file_system_id, location->descriptor.Borrow(),
                         *location->metadata};
  co_return co_await ReadPage(*context_, tree, opened, location->path, options);
}

}  // namespace godwit::files
