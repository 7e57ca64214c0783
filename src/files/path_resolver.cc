#include "files/path_resolver.h"

#include <algorithm>
#include <set>

#include "files/share_roots.h"

namespace godwit::files {
namespace {

using std::errc;

constexpr int kMaxSymbolicLinkCount = 16;
constexpr int kMaxLookupCount = 64;

// One attempt to find a path exactly as it is spelled.
class ExactLookup {
 public:
  enum class Outcome : std::uint8_t { kFound, kAbsent, kSymbolicLink, kParentUnresolved };

  ExactLookup(DescriptorCloser& closer, const Tree& tree, std::string_view path,
              ResolveOptions options)
      : closer_(closer), tree_(tree), path_(path), options_(options) {
    location_.path.reserve(tree.root->path.size() + path.size());
    location_.path.append(tree.root->path).append(path);
    location_.parent.file_system_id = tree.options.file_system_id;
    location_.is_root = path.empty();
  }

  SystemResult<Outcome> RunJob(FileSystem& file_system) {
    if (location_.path.size() > kMaxPathSize) return Fail(errc::filename_too_long);
    file_system.SetCredentials(tree_.options.credentials);
    if (const auto opened = OpenParent(file_system); !opened) {
      if (opened.error() == errc::no_such_file_or_directory ||
          opened.error() == errc::too_many_symbolic_link_levels) {
        return Outcome::kParentUnresolved;
      }
      return Fail(opened.error());
    }
    const std::string name = location_.is_root ? "." : location_.GetName();
    const auto metadata = OpenEntry(file_system, name);
    if (metadata ? metadata->type == FileType::kSymbolicLink
                 : metadata.error() == errc::too_many_symbolic_link_levels) {
      return file_system.ReadSymbolicLink(*location_.parent.descriptor, name)
          .map([this](std::string target) {
            link_target_ = std::move(target);
            return Outcome::kSymbolicLink;
          });
    }
    if (!metadata && metadata.error() == errc::no_such_file_or_directory) return Outcome::kAbsent;
    if (!metadata) return Fail(metadata.error());
    if (!IsServed(*metadata)) return Fail(errc::permission_denied);
    location_.metadata = *metadata;
    if (options_.needs_permissions) return ReadPermissions(file_system);
    return Outcome::kFound;
  }

  Location& GetLocation() { return location_; }

  // Returns the path in the share to which the symbolic link refers.
  Result<std::string> GetLinkTarget() const {
    std::string target = link_target_;
    if (!target.starts_with('/')) {
      target = JoinPath(GetParentPath(path_), target);
    } else if (IsAtOrBelow(target, tree_.root->path)) {
      target.erase(0, tree_.root->path.size());
    } else {
      return Fail(Status::kAccessDenied);
    }
    return NormalizePath("." + target);
  }

 private:
  // Another mounted file system has its own inode numbers, which would collide in record keys.
  bool IsServed(const FileMetadata& file) const {
    return IsDirectory(file) ? file.device == tree_.root->device : file.type == FileType::kRegular;
  }

  SystemResult<> OpenParent(FileSystem& file_system) {
    Directory& parent = location_.parent;
    if (const std::string_view parent_path = GetParentPath(path_); parent_path.empty()) {
      parent.descriptor = tree_.root->descriptor.Borrow();
    } else {
      const auto opened = file_system.OpenFile(*tree_.root->descriptor,
                                               std::string(parent_path.substr(1)), OpenMode::kPath);
      if (!opened) return Fail(opened.error());
      parent.descriptor = OwnedDescriptor(closer_, *opened);
    }
    const auto metadata = file_system.GetMetadata(*parent.descriptor);
    if (!metadata) return Fail(metadata.error());
    if (!IsDirectory(*metadata)) return Fail(errc::not_a_directory);
    if (!IsServed(*metadata)) return Fail(errc::permission_denied);
    parent.metadata = *metadata;
    return {};
  }

  SystemResult<FileMetadata> OpenEntry(FileSystem& file_system, const std::string& name) {
    const Descriptor parent = *location_.parent.descriptor;
    if (!options_.mode) return file_system.GetMetadataAt(parent, name);
    auto opened = file_system.OpenFile(parent, name, *options_.mode);
    if (!opened && opened.error() == errc::is_a_directory) {
      opened = file_system.OpenFile(parent, name, OpenMode::kRead);
    }
    if (!opened) return Fail(opened.error());
    location_.descriptor = OwnedDescriptor(closer_, *opened);
    return file_system.GetMetadata(*opened);
  }

  SystemResult<Outcome> ReadPermissions(FileSystem& file_system) {
    const auto writable = file_system.CheckWriteAccess(*location_.parent.descriptor);
    if (!writable && ToStatus(writable) != Status::kAccessDenied) return Fail(writable.error());
    const FileMetadata& parent = location_.parent.metadata;
    const std::uint32_t user = file_system.GetUserId();
    location_.can_write_parent = writable.has_value();
    location_.can_remove = writable && ((parent.mode & kStickyBit) == 0 || user == 0 ||
                                        user == parent.uid || user == location_.metadata->uid);
    return Outcome::kFound;
  }

  DescriptorCloser& closer_;
  const Tree& tree_;
  std::string_view path_;
  ResolveOptions options_;
  Location location_;
  std::string link_target_;
};

// Chooses the spellings to look up after a last name was absent in the requested one.
class CaseVariantSearch {
 public:
  explicit CaseVariantSearch(std::string_view requested_name) : requested_name_(requested_name) {}

  // Returns nullopt if the name is absent. `equivalents` was read after the last failed lookup.
  std::optional<std::string> SelectNextName(DirectoryCache::Equivalents equivalents) {
    if (!equivalents.may_include_removed || equivalents != equivalents_) {
      has_lost_race_ = !attempted_names_.empty();
      attempted_names_.clear();
      equivalents_ = equivalents;
    }
    std::erase_if(equivalents.names,
                  [this](const std::string& name) { return attempted_names_.contains(name); });
    if (equivalents.names.empty()) return std::nullopt;
    // If the storage has several, every node chooses the same.
    return *attempted_names_.insert(std::ranges::min(equivalents.names)).first;
  }

  const std::string& GetRequestedName() const { return requested_name_; }
  bool HasLostRace() const { return has_lost_race_; }

 private:
  std::string requested_name_;
  DirectoryCache::Equivalents equivalents_;
  std::set<std::string> attempted_names_;  // Since `equivalents_` last changed.
  bool has_lost_race_ = false;
};

}  // namespace

Task<Status> PathResolver::ReopenLocation(const Tree& tree, Location& location,
                                          std::optional<OpenMode> mode) {
  auto current = co_await ResolvePath(tree, location.path.substr(tree.root->path.size()),
                                      {.mode = mode, .needs_proof_of_absence = false});
  if (!current) co_return current.error();
  if (current->path != location.path ||
      GetIdentity(current->parent.metadata) != GetIdentity(location.parent.metadata) ||
      (mode && (!current->metadata || !IsSameFile(*current->metadata, *location.metadata)))) {
    co_return Status::kRetry;
  }
  location.parent.descriptor = std::move(current->parent.descriptor);
  location.descriptor = std::move(current->descriptor);
  co_return Status::kSuccess;
}

Task<Result<Location>> PathResolver::Resolve(const Tree& tree, std::string path,
                                             ResolveOptions options, int* outer_link_count) {
  using Outcome = ExactLookup::Outcome;
  int own_link_count = 0;
  int& link_count = outer_link_count != nullptr ? *outer_link_count : own_link_count;
  std::optional<CaseVariantSearch> search;
  std::optional<records::ScopedLock> name_lock;  // Not held during a nested resolution.

  // Each iteration corrects one part of `path`.
  for (int lookup_count = 0; lookup_count < kMaxLookupCount; ++lookup_count) {
    while (closer_.IsCongested()) co_await closer_.WaitForBatch();
    ExactLookup lookup(closer_, tree, path, options);
    const auto outcome = co_await storage_.Run(
        JobLength::kShort, [&](FileSystem& file_system) { return lookup.RunJob(file_system); });
    if (!outcome) co_return Fail(ToStatus(outcome));
    Location& location = lookup.GetLocation();

    if (*outcome == Outcome::kParentUnresolved) {
      if (path.empty()) co_return Fail(Status::kObjectPathNotFound);
      name_lock.reset();
      const auto parent =
          co_await Resolve(tree, std::string(GetParentPath(path)),
                           {.revocable_permit = options.revocable_permit}, &link_count);
      if (!parent) co_return Fail(parent.error());
      if (!parent->metadata) co_return Fail(Status::kObjectPathNotFound);
      path = JoinPath(parent->path, GetLastName(path)).substr(tree.root->path.size());
    } else if (*outcome == Outcome::kSymbolicLink) {
      auto target = lookup.GetLinkTarget();
      if (!target || ++link_count > kMaxSymbolicLinkCount) co_return Fail(Status::kAccessDenied);
      location.CloseDescriptors();
      name_lock.reset();
      auto resolved = co_await Resolve(tree, std::move(*target), options, &link_count);
      if (resolved) resolved->is_symbolic_link_target = true;
      co_return resolved;
    } else if (*outcome == Outcome::kFound || !options.needs_proof_of_absence) {
      co_return std::move(location);
    } else {
      auto equivalents = co_await directories_.FindEquivalents(location.parent, GetLastName(path));
      if (!equivalents) co_return Fail(equivalents.error());
      if (!search) search.emplace(GetLastName(path));
      const std::optional<std::string> name = search->SelectNextName(std::move(*equivalents));
      if (!name) {
        location.path.resize(GetParentPath(location.path).size() + 1);
        location.path += search->GetRequestedName();
        co_return std::move(location);
      }
      path = JoinPath(GetParentPath(path), *name);
      if (search->HasLostRace() && !name_lock && options.revocable_permit != nullptr) {
        location.CloseDescriptors();
        options.revocable_permit->AllowRevocation();
        name_lock = co_await locks_.LockName(location.GetNameKey(), locking::RangeMode::kShared);
        co_await options.revocable_permit->Acquire();
      }
    }
  }
  co_return Fail(Status::kRetry);
}

}  // namespace godwit::files
