#include "files/path_resolver.h"

#include "files/access_rules.h"
#include "files/case_variant_search.h"
#include "files/exact_lookup.h"
#include "files/mount_session.h"

namespace godwit::files {
namespace {

using Outcome = ExactLookup::Outcome;

constexpr int kMaxSymbolicLinkCount = 16;
constexpr Duration kMaxLockWaitWithDescriptors = 5ms;

}  // namespace

bool IsUnreachable(const Result<Location>& location) {
  if (location) return !location->metadata;
  const Status status = location.error();
  return status == Status::kAccessDenied || status == Status::kObjectPathNotFound ||
         status == Status::kObjectNameInvalid;
}

// One resolution. Each lookup continues in the directory where the previous one stopped, after the
// name that stopped it has been corrected in `path_`.
class PathResolver::Walk {
 public:
  Walk(PathResolver& resolver, const Tree& tree, std::string path, ResolveOptions options)
      : resolver_(resolver), tree_(tree), path_(std::move(path)), options_(options) {}

  // The kernel checks a lookup with the user's credentials at no cost, but it knows only the POSIX
  // permissions. These can be narrower than a stored descriptor, so a refusal counts only if a
  // second lookup, with the daemon's credentials, meets none.
  Task<Result<Location>> Run() {
    for (bool has_waited = false;; has_waited = true) {
      is_refused_ = false;
      auto location = co_await RunLookups();
      if (location || location.error() != Status::kAccessDenied) co_return location;
      is_refused_ = true;
      location = co_await RunLookups();
      if (location || !incomplete_directory_key_ || options_.revocable_permit == nullptr ||
          has_waited) {
        const bool is_answer = location || IsUnreachable(location);
        if (is_answer && !has_met_descriptor_ && !OwnsFilesOfRoot(tree_))
          co_return Fail(Status::kAccessDenied);
        co_return location;
      }
      name_lock_.reset();
      options_.revocable_permit->AllowRevocation();
      std::ignore = co_await resolver_.locks_.LockName(*incomplete_directory_key_,
                                                       locking::RangeMode::kShared);
      co_await options_.revocable_permit->Acquire();
    }
  }

  // Returns the path of the symbolic link in the requested path's last name, if it has one.
  const std::optional<std::string>& GetLastLinkPath() const { return last_link_path_; }

 private:
  Task<Result<Location>> RunLookups() {
    Status failure = Status::kRetry;
    while (race_count_ < kMaxLookupRaceCount) {
      while (resolver_.closer_.IsCongested()) co_await resolver_.closer_.WaitForBatch();
      ExactLookup lookup(
          resolver_.closer_, tree_, path_,
          {options_.mode, options_.needs_permissions, options_.needs_parent_permissions,
           options_.follows_last_link, is_refused_},
          std::exchange(directory_, {}), directory_size_);
      const auto outcome = co_await resolver_.storage_.Run(
          MakePathJobKey(tree_.options.file_system_id, path_), JobLength::kShort,
          [&](FileSystem& file_system) { return lookup.RunJob(file_system); });
      has_met_descriptor_ |= lookup.HasMetDescriptor();
      incomplete_directory_key_ = lookup.GetIncompleteDirectoryKey();
      if (!outcome && outcome.error() != kStaleFileError) co_return Fail(ToStatus(outcome));

      if (outcome == Outcome::kAbsent && path_.empty()) co_return Fail(Status::kUnexpectedIoError);

      Status status = Status::kRetry;
      if (outcome == Outcome::kSymbolicLink) {
        status = FollowLink(lookup);
      } else if (outcome == Outcome::kAbsent &&
                 (options_.needs_proof_of_absence || !lookup.IsAtLastName())) {
        status = co_await SelectSpelling(lookup);
      } else if (outcome) {
        co_return TakeLocation(lookup);
      }

      if (status == Status::kObjectNameNotFound) co_return TakeLocation(lookup);
      if (status == Status::kRetry) {
        // A file or directory was removed during the lookup, which starts at the root again. If
        // the storage keeps reporting that, it has failed.
        ++race_count_;
        failure = Status::kUnexpectedIoError;
      } else if (status != Status::kSuccess) {
        co_return Fail(status);
      }
    }
    co_return Fail(failure);
  }

  Location TakeLocation(ExactLookup& lookup) const {
    lookup.GetLocation().is_symbolic_link_target = last_link_path_.has_value();
    return std::move(lookup.GetLocation());
  }

  // Replaces the symbolic link in `path_` with its target.
  Status FollowLink(const ExactLookup& lookup) {
    if (lookup.IsAtLastName() && !last_link_path_) {
      last_link_path_ = path_;
      options_.needs_proof_of_absence = true;
    }
    std::string target = lookup.GetLinkTarget();
    if (!target.starts_with('/')) {
      target = JoinPath(path_.substr(0, lookup.GetParentSize()), target);
    } else if (IsAtOrBelow(target, tree_.root->path)) {
      target.erase(0, tree_.root->path.size());
    } else {
      return Status::kAccessDenied;
    }
    const auto normalized = NormalizePath("." + EscapeName(target));
    if (!normalized || ++link_count_ > kMaxSymbolicLinkCount) return Status::kAccessDenied;
    path_.replace(0, lookup.GetParentSize() + 1 + lookup.GetName().size(), *normalized);
    search_.reset();
    name_lock_.reset();
    return Status::kSuccess;
  }

  // Puts another spelling of the absent name into `path_`. If there is none, fails with
  // kObjectPathNotFound, or for the last name with kObjectNameNotFound.
  Task<Status> SelectSpelling(ExactLookup& lookup) {
    Location& location = lookup.GetLocation();
    std::optional<std::string> name;
    if (!search_ || directory_size_ != lookup.GetParentSize()) {
      directory_size_ = lookup.GetParentSize();
      search_.emplace(lookup.GetName());
      name_lock_.reset();
      // Only absence needs a current scan: the next lookup verifies a spelling from an old one.
      const auto names =
          resolver_.directories_.FindCachedEquivalents(location.parent, lookup.GetName());
      if (names && names->size() == 1 && names->front() != lookup.GetName()) name = names->front();
    }
    // A scan of network storage can miss a name whose case changes during it; see LockSpellings.
    // That rename holds the name's lock. So does a caller that passes no permit.
    if (!name && !tree_.root->mount.info.is_local && CanLockName()) {
      co_await LockName(location);
      if (!location.parent.descriptor.IsOpen()) co_return Status::kSuccess;
    }
    if (!name) {
      auto equivalents =
          co_await resolver_.directories_.FindEquivalents(location.parent, lookup.GetName());
      if (!equivalents) co_return equivalents.error();
      location.is_parent_empty = equivalents->is_directory_empty;
      name = search_->SelectNextName(*std::move(equivalents));
    }
    if (!name) {
      location.path = JoinPath(GetParentPath(location.path), search_->GetRequestedName());
      co_return lookup.IsAtLastName() ? Status::kObjectNameNotFound : Status::kObjectPathNotFound;
    }

    path_.replace(directory_size_ + 1, lookup.GetName().size(), *name);
    if (search_->HasLostRace()) ++race_count_;
    if (search_->HasLostRace() && CanLockName()) co_await LockName(location);
    directory_ = std::move(location.parent);
    co_return Status::kSuccess;
  }

  bool CanLockName() const { return !name_lock_ && options_.revocable_permit != nullptr; }

  // If the wait is long, it closes the descriptors, and the next lookup starts at the root.
  Task<> LockName(Location& location) {
    Timer timer(resolver_.scheduler_);
    timer.Start(kMaxLockWaitWithDescriptors, [&] {
      location.CloseDescriptors();
      options_.revocable_permit->AllowRevocation();
    });
    name_lock_ =
        co_await resolver_.locks_.LockName(location.GetNameKey(), locking::RangeMode::kShared);
    timer.Cancel();
    co_await options_.revocable_permit->Acquire();
  }

  PathResolver& resolver_;
  const Tree& tree_;
  std::string path_;
  ResolveOptions options_;
  Directory directory_;  // If open, the one at the first `directory_size_` bytes of `path_`.
  std::size_t directory_size_ = 0;
  std::optional<CaseVariantSearch> search_;  // For the name after those bytes.
  std::optional<records::ScopedLock> name_lock_;
  std::optional<std::string> last_link_path_;
  std::optional<records::RecordKey> incomplete_directory_key_;
  bool is_refused_ = false;
  bool has_met_descriptor_ = false;
  int link_count_ = 0;
  int race_count_ = 0;
};

Task<Result<Location>> PathResolver::ResolvePath(const Tree& tree, std::string path,
                                                 ResolveOptions options) {
  {
    Walk walk(*this, tree, std::move(path), options);
    auto location = co_await walk.Run();
    if (IsUnreachable(location) || (!location && location.error() == Status::kObjectNameNotFound)) {
      const Status status = co_await ConfirmMountSession(storage_, *tree.root);
      if (status != Status::kSuccess) co_return Fail(status);
    }
    const std::optional<std::string>& link_path = walk.GetLastLinkPath();
    if (!link_path || AccessesData(options.mode) || !IsUnreachable(location)) co_return location;
    path = *link_path;
  }
  options.follows_last_link = false;
  co_return co_await Walk(*this, tree, std::move(path), options).Run();
}

Task<Status> PathResolver::ReopenLocation(const Tree& tree, Location& location,
                                          std::optional<OpenMode> mode) {
  auto current = co_await ResolvePath(tree, location.path.substr(tree.root->path.size()),
                                      {.mode = mode,
                                       .needs_permissions = AccessesData(mode),
                                       .follows_last_link = AccessesData(mode),
                                       .needs_proof_of_absence = false});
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

}  // namespace godwit::files
