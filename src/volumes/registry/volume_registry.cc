#include "volumes/registry/volume_registry.h"

#include <algorithm>

namespace godwit::identity {
namespace {

constexpr Duration kSecondMountTimeout = 8s;
constexpr Duration kMountSearchTimeout = 4s;  // A part of kSecondMountTimeout.
constexpr int kMaxVetoCount = 16;             // Of one adoption.

RequestResult<> ChangeNothing(Records& /*records*/) { return {}; }

auto DescribeFailedCall(const std::string& path, std::errc error) {
  return FailRequest(Status::kUnexpectedIoError, "cannot examine the volume of path={:?}: {}", path,
                     std::make_error_code(error).message());
}

std::optional<std::uint32_t> GetRequestedId(const proto::ShareSetRequest& request) {
  return request.has_file_system_id() ? std::optional(request.file_system_id()) : std::nullopt;
}

}  // namespace

const std::shared_ptr<const std::vector<VolumeRoot>>& VolumeRegistry::GetSharedRoots() {
  const std::uint64_t version = dependencies_.databases.GetReservedVersion();
  if (std::exchange(cached_version_, version) == version) return roots_;
  const Records records(dependencies_.databases.GetStore());
  const std::uint64_t hash = HashVolumeRoots(records);
  if (std::exchange(roots_hash_, hash) == hash && roots_) return roots_;
  dependencies_.environment.counters.Increment("volumes.roots_decoded");
  std::vector<VolumeRoot> roots = ListVolumeRoots(records);
  if (roots_ && roots == *roots_) return roots_;
  root_paths_ = {};
  for (const VolumeRoot& root : roots)
    (root.IsNested() ? root_paths_.nested_volumes : root_paths_.shares).insert(root.path);
  return roots_ = std::make_shared<const std::vector<VolumeRoot>>(std::move(roots));
}

const RootPaths& VolumeRegistry::GetRootPaths() {
  GetRoots();
  return root_paths_;
}

bool VolumeRegistry::IsRegistered(const std::string& share_name, const std::string& path) {
  const auto root = FindRoot({.share_name = share_name, .path = path});
  return root && root->is_registered;
}

std::optional<VolumeRoot> VolumeRegistry::FindRoot(const VolumeRoot& key) {
  for (const VolumeRoot& root : GetRoots()) {
    if (root.HasSameRecord(key)) return root;
  }
  return std::nullopt;
}

Task<RequestResult<FileMetadata>> VolumeRegistry::LocateRoot(const VolumeRoot& root) {
  const auto metadata = co_await dependencies_.storage.Run(
      MakeRootJobKey(root.path),
      [&](FileSystem& file_system) { return ProbeRoot(file_system, root); });
  if (!metadata) co_return DescribeFailedCall(root.path, metadata.error());
  if (*metadata) co_return **metadata;
  co_return FailRequest(Status::kBadNetworkName, "the volume of path={:?} is not mounted",
                        root.path);
}

Task<RequestResult<>> VolumeRegistry::AddShare(const proto::ShareSetRequest& request,
                                               const ShareDirectory& directory,
                                               Registry::Change change) {
  VolumeRoot root{.share_name = request.name(),
                  .path = directory.path,
                  .is_mount_point = directory.is_mount_point};
  return RegisterRoot({RegistrationMode::kNew, std::move(root), GetRequestedId(request)}, change);
}

Task<RequestResult<>> VolumeRegistry::AdoptShare(const proto::ShareSetRequest& request,
                                                 const ShareDirectory& directory,
                                                 Registry::Change change) {
  const auto share = (co_await registry_.ReadRecords()).FindRecord(kShares, request.name());
  Registration registration{RegistrationMode::kAdopted,
                            {.share_name = share ? share->name() : request.name(),
                             .path = directory.path,
                             .is_mount_point = directory.is_mount_point},
                            GetRequestedId(request)};
  RequestResult<> result = co_await RegisterRoot(std::move(registration), change);
  for (const VolumeRoot& root : std::vector(GetRoots())) {
    if (result && root.IsNested() && IsPathAtOrBelow(root.path, directory.path))
      result = co_await AdoptNestedRoot(root);
  }
  co_return result;
}

Task<RequestResult<>> VolumeRegistry::AdoptNestedRoot(VolumeRoot root) {
  const auto current = FindRoot(root);
  if (!current) co_return {};
  // A record without a volume ID matches any volume.
  if (const auto located = co_await LocateRoot(*current); located && current->volume.id != 0) {
    if (co_await VerifyRoot(*current, located->device)) co_return {};
  }
  root.volume = {};
  const auto mounted = co_await LocateRoot(root);
  if (mounted) {
    Registration registration{RegistrationMode::kAdopted, std::move(root)};
    co_return co_await RegisterRoot(std::move(registration), ChangeNothing);
  }
  if (mounted.error().status != Status::kBadNetworkName) co_return Fail(mounted.error());
  co_return co_await registry_.CommitChange([&](Records& records) {
    DeleteNestedRoot(records, root);
    return RequestResult<>();
  });
}

Task<RequestResult<VolumeRoot>> VolumeRegistry::ResolveRoot(std::string share_name,
                                                            std::string path) {
  const VolumeRoot key{.share_name = std::move(share_name), .path = path, .is_mount_point = true};
  while (true) {
    co_await WaitForLatestRecords();
    const std::optional<VolumeRoot> root = FindRoot(key);
    // Release 0.2.0 gave a snapshot a volume ID, which the next one at its path lacks.
    if (root && root->volume.id != 0 && IsSnapshot(*root) && !co_await LocateRoot(*root)) {
      if (auto adopted = co_await AdoptNestedRoot(*root); !adopted) co_return Fail(adopted.error());
      continue;
    }
    if (root && root->is_registered) co_return *root;
    if (!root && !key.IsNested())
      co_return FailRequest(Status::kBadNetworkName, "{} was removed", DescribeRoot(key));
    if (!resolving_paths_.insert(path).second) {
      co_await completion_.Wait();
      continue;
    }
    Registration registration{root ? RegistrationMode::kConfirmed : RegistrationMode::kNew,
                              root.value_or(key)};
    const RequestResult<> result = co_await RegisterRoot(std::move(registration), ChangeNothing);
    resolving_paths_.erase(path);
    completion_.NotifyAll();
    // Another node can have come first.
    if (!result && FindRoot(key) == root) co_return Fail(result.error());
  }
}

Task<RequestResult<>> VolumeRegistry::VerifyRoot(VolumeRoot root, std::uint64_t device) {
  co_await WaitForLatestRecords();
  std::optional<VolumeRoot> record;
  for (const VolumeRoot& other : GetRoots()) {
    if (other.path == root.path && other.file_system_id == root.file_system_id &&
        (!record || other.is_registered)) {
      record = other;
    }
  }
  bool is_provisional = false;
  if (record && !record->is_registered) {
    const auto resolved = co_await ResolveRoot(record->share_name, record->path);
    // Only clients can free the volume of the cluster log, if it is also that of a share.
    is_provisional = !resolved && resolved.error().status == Status::kDiskFull;
    if (!resolved && !is_provisional) co_return Fail(resolved.error());
    if (resolved) record->is_second_mount = resolved->is_second_mount;
  }
  if (record && (root.volume.id == 0 || record->IsNested())) {
    if (auto located = co_await LocateRoot(*record); !located) co_return Fail(located.error());
  }
  root.is_second_mount = !record || record->is_second_mount;
  const auto roots = GetSharedRoots();
  auto survey =
      co_await dependencies_.storage.Run(MakeRootJobKey(root.path), [&](FileSystem& file_system) {
        return SurveyRoots(file_system, root, device, *roots, SurveyPurpose::kVerification);
      });
  if (!survey) co_return DescribeFailedCall(root.path, survey.error());
  for (SurveyedRoot& other : *survey) other.root.is_registered |= is_provisional;
  if (auto checked = CheckConflicts(root, *survey); !checked) co_return checked;
  co_return co_await CheckOtherNodes(root, device);
}

Task<RequestResult<>> VolumeRegistry::CheckOtherNodes(const VolumeRoot& root,
                                                      std::uint64_t device) {
  const auto confirmed = confirmed_devices_.find(root.file_system_id);
  if (root.is_second_mount || !dependencies_.find_volume_use ||
      (confirmed != confirmed_devices_.end() && confirmed->second == device)) {
    co_return {};
  }
  const auto directory = co_await LocateRoot(root);
  if (!directory) co_return Fail(directory.error());
  VolumeUseQuery query{root.path,
                       root.volume,
                       directory->inode,
                       {root.file_system_id},
                       /*needs_all_nodes=*/false};
  const auto use = co_await dependencies_.find_volume_use(std::move(query));
  if (use && !use->copied_ids.empty()) {
    co_return FailRequest(Status::kInvalidParameter,
                          "clients use file_system_id={} on another volume than that of "
                          "path={:?}; run `godwit share set NAME --adopt-directory`",
                          root.file_system_id, root.path);
  }
  confirmed_devices_[root.file_system_id] = device;
  co_return {};
}

Task<RequestResult<>> VolumeRegistry::RegisterRoot(Registration registration,
                                                   Registry::Change change) {
  VolumeRoot& root = registration.root;
  const auto directory = co_await LocateRoot(root);
  if (!directory) co_return Fail(directory.error());
  const bool needs_volume_id = root.volume.id == 0;
  RequestResult<> result;
  // A record without a volume ID also matches the next snapshot at its path.
  if (IsSnapshot(root)) co_return co_await CommitRegistration(registration, *directory, change);
  if (registration.mode != RegistrationMode::kConfirmed) {
    // All nodes can be registering a new nested volume at once, with IDs that no record has yet.
    if (!root.IsNested() || registration.mode == RegistrationMode::kAdopted)
      registration.surplus_volume_ids = co_await FindSurplusVolumeIds(root.path);
    result = co_await registry_.IdentifyDirectory(root.path, root.volume);
    if (root.volume.id == 0) registration.surplus_volume_ids.clear();
  } else if (needs_volume_id) {
    result = co_await IdentifyUnverifiedRoot(root, directory->device);
    if (root.is_registered && root.volume.id == 0) co_return result;
  }
  // A full volume that clients already use must stay accessible. It gets its ID at a later start.
  const bool is_automatic = root.IsNested() || registration.mode == RegistrationMode::kConfirmed;
  if (!result && result.error().status == Status::kDiskFull && is_automatic) result = {};
  if (result) result = co_await CommitRegistration(registration, *directory, change);
  std::set<std::uint64_t> obsolete_ids;
  if (result) obsolete_ids = registration.surplus_volume_ids;
  if (!result && needs_volume_id && root.volume.id != 0) obsolete_ids = {root.volume.id};
  for (const std::uint64_t id : obsolete_ids) {
    co_await dependencies_.storage.Run(
        [&](FileSystem& file_system) { RemoveVolumeId(file_system, root.path, id); });
  }
  co_return result;
}

Task<std::set<std::uint64_t>> VolumeRegistry::FindSurplusVolumeIds(const std::string& path) {
  co_await WaitForLatestRecords();
  std::set<std::uint64_t> ids;
  for (const VolumeRoot& root : GetRoots()) ids.insert(root.volume.id);
  co_return co_await dependencies_.storage.Run(
      [&](FileSystem& file_system) { return ListSurplusVolumeIds(file_system, path, ids); });
}

Task<RequestResult<>> VolumeRegistry::IdentifyUnverifiedRoot(VolumeRoot& root,
                                                             std::uint64_t device) {
  // Without its volume, the path names a directory of this host's root file system.
  const VolumeRoot host_root{.path = "/"};
  const auto host_directory = co_await LocateRoot(host_root);
  if (!host_directory) co_return Fail(host_directory.error());
  if (host_directory->device == device) co_return {};
  co_return co_await registry_.IdentifyDirectory(root.path, root.volume);
}

// The selection depends on every root, so it is repeated if any has changed before the commit.
Task<RequestResult<>> VolumeRegistry::CommitRegistration(const Registration& registration,
                                                         const FileMetadata& directory,
                                                         Registry::Change change) {
  for (int veto_count = 0; veto_count < kMaxVetoCount;) {
    const Records stored_records = co_await registry_.ReadRecords();
    IdSelection selection{.mode = registration.mode,
                          .subject = registration.root,
                          .requested_id = registration.requested_id,
                          .issued_ids = ListIssuedFileSystemIds(stored_records)};
    const auto roots = GetSharedRoots();
    const std::optional<VolumeRoot> previous = FindRoot(selection.subject);
    const bool is_outdated =
        selection.mode == RegistrationMode::kNew
            ? previous && previous->IsNested()
            : !previous || (selection.mode == RegistrationMode::kConfirmed &&
                            (previous->is_registered != selection.subject.is_registered ||
                             (previous->is_registered && previous->volume.id != 0)));
    if (is_outdated) {
      co_return FailRequest(Status::kRetry, "{} was changed meanwhile",
                            DescribeRoot(selection.subject));
    }
    if (previous) {
      selection.subject.file_system_id = previous->file_system_id;
      selection.subject.is_second_mount = previous->is_second_mount;
      selection.has_unchanged_id = HasUnchangedId(stored_records, *previous);
    }
    if (previous && previous->is_registered) {
      const auto located = co_await LocateRoot(*previous);
      if (!located && located.error().status != Status::kBadNetworkName)
        co_return Fail(located.error());
      selection.is_served = located.has_value();
    }
    selection.other_roots = *roots;
    std::erase(selection.other_roots, previous);

    const auto selected = co_await SelectRoots(std::move(selection), directory);
    bool has_changed = false;
    bool was_submitted = false;
    const auto put_roots = [&](Records& records) -> RequestResult<> {
      was_submitted = false;
      has_changed = GetSharedRoots() != roots;
      if (has_changed) return {};
      if (auto changed = change(records); !changed) return changed;
      if (!selected) return Fail(selected.error());
      PutRegisteredRoots(records, selected->roots, registry_.GenerateRandomId());
      PutVolumeSuccessor(records, registration.surplus_volume_ids, registration.root.volume.id);
      was_submitted = true;
      return {};
    };
    const RequestResult<> result =
        co_await registry_.CommitChange(put_roots, selected ? selected->guard_id : 0);
    if (was_submitted && !result && result.error().status == Status::kRetry) {
      ++veto_count;
    } else if (!has_changed) {
      co_return result;
    }
  }
  co_return FailRequest(Status::kSharingViolation,
                        "cannot give path={:?} a new file system ID: clients keep connecting with "
                        "the present one; disconnect them",
                        registration.root.path);
}

Task<RequestResult<VolumeRegistry::SelectedRoots>> VolumeRegistry::SelectRoots(
    IdSelection selection, const FileMetadata& directory) {
  // No root has the ID of one without a record, so no other volume is touched because of it.
  if (selection.mode == RegistrationMode::kNew) selection.subject.file_system_id = UINT32_MAX;
  if (selection.mode == RegistrationMode::kAdopted && !selection.is_served)
    selection.subject.is_second_mount = false;
  const VolumeRoot& subject = selection.subject;
  auto survey = co_await dependencies_.storage.Run([&](FileSystem& file_system) {
    return IsOnLocalMount(file_system, subject.path).and_then([&](bool is_local) {
      selection.is_local = is_local;
      return SurveyRoots(file_system, subject, directory.device, selection.other_roots,
                         selection.mode == RegistrationMode::kNew ? SurveyPurpose::kAddition
                                                                  : SurveyPurpose::kSelection);
    });
  });
  if (!survey) co_return DescribeFailedCall(subject.path, survey.error());
  selection.survey = *std::move(survey);

  VolumeUseQuery query{subject.path, subject.volume, directory.inode, selection.ListUnprovenIds()};
  if (!query.file_system_ids.empty() && dependencies_.find_volume_use) {
    query.guarded_ids = selection.ListConnectableIds();
    if (!query.guarded_ids.empty()) query.guard_id = registry_.GenerateRandomId();
    auto use = co_await dependencies_.find_volume_use(query);
    if (!use) {
      co_return FailRequest(Status::kRetry, "cannot select a file system ID for path={:?}: {}",
                            subject.path, use.error());
    }
    selection.use = *std::move(use);
  }
  if (auto candidates = selection.ListSecondMountCandidates(); !candidates.empty()) {
    auto found = co_await FindSecondMountWithTimeout(subject, std::move(candidates));
    if (!found) co_return Fail(found.error());
    selection.second_mount = *std::move(found);
  }
  auto roots = selection.SelectRoots();
  if (!roots) co_return Fail(roots.error());
  if (IsSnapshot(subject)) co_return SelectedRoots{*std::move(roots)};
  const std::uint32_t id = roots->front().file_system_id;
  if (selection.MayReplaceId(id) && !co_await AdvanceGeneration(directory.device)) {
    co_return FailRequest(Status::kRetry,
                          "cannot give path={:?} a new file system ID: no new view was appended",
                          subject.path);
  }
  query.guarded_ids.erase(id);
  co_return SelectedRoots{*std::move(roots), query.guarded_ids.empty() ? 0 : query.guard_id};
}

// The records under a new ID start again at low sequence numbers, so only a later generation keeps
// their files' fencing tokens increasing. A registration whose commit keeps failing needs only one.
Task<bool> VolumeRegistry::AdvanceGeneration(std::uint64_t device) {
  const std::uint64_t version = dependencies_.databases.GetReservedVersion();
  if (!dependencies_.advance_generation || advanced_devices_.contains({version, device}))
    co_return true;
  if (!co_await dependencies_.advance_generation()) co_return false;
  std::erase_if(advanced_devices_, [version](const auto& entry) { return entry.first < version; });
  advanced_devices_.emplace(version, device);
  co_return true;
}

Task<RequestResult<std::optional<VolumeRoot>>> VolumeRegistry::FindSecondMountWithTimeout(
    VolumeRoot subject, std::vector<VolumeRoot> candidates) {
  using Outcome = std::optional<RequestResult<std::optional<VolumeRoot>>>;
  const auto run_job = [](VolumeRegistry& self, VolumeRoot root, std::vector<VolumeRoot> others,
                          std::shared_ptr<Outcome> outcome) -> Task<> {
    MountProbe probe{self.registry_.GenerateRandomId()};
    Timer search_timer(self.dependencies_.environment.scheduler);
    search_timer.Start(kMountSearchTimeout, [&probe] { probe.is_expired = true; });
    *outcome = co_await self.dependencies_.storage.Run(
        MakeRootJobKey("/"),
        [&](FileSystem& file_system) { return FindSecondMount(file_system, root, others, probe); });
    self.completion_.NotifyAll();
  };
  const auto outcome = std::make_shared<Outcome>();
  tasks_.Spawn(run_job(*this, subject, std::move(candidates), outcome));
  Timer timer(dependencies_.environment.scheduler);
  timer.Start(kSecondMountTimeout, [this] { completion_.NotifyAll(); });
  while (!*outcome && timer.IsPending()) co_await completion_.Wait();
  if (*outcome) co_return **outcome;
  co_return FailRequest(Status::kUnexpectedIoError,
                        "cannot compare path={:?} with the other mounts of its type: one gave no "
                        "answer within {} s",
                        subject.path, kSecondMountTimeout / 1s);
}

Task<SystemResult<RootAliases>> VolumeRegistry::FindRootAliases(std::uint32_t file_system_id) {
  std::vector<VolumeRoot> roots;
  std::ranges::copy_if(GetRoots(), std::back_inserter(roots), [&](const VolumeRoot& root) {
    return root.file_system_id == file_system_id;
  });
  if (roots.size() <= 1) co_return RootAliases();
  co_return co_await dependencies_.storage.Run(
      MakeRootJobKey(roots.front().path),
      [&](FileSystem& file_system) { return ListRootAliases(file_system, roots); });
}

bool VolumeRegistry::IsSnapshot(const VolumeRoot& root) {
  const std::string& directory = dependencies_.snapshot_directory;
  return root.IsNested() && !directory.empty() &&
         std::ranges::any_of(GetRootPaths().shares, [&](const std::string& share_path) {
           return IsPathAtOrBelow(root.path, fmt::format("{}/{}", share_path, directory));
         });
}

// A snapshot does not count: its mount is removed when it expires, and no client can write below
// it.
bool VolumeRegistry::IsInsideShare(const std::string& path) {
  return !IsSnapshot({.path = path}) &&
         std::ranges::any_of(GetRootPaths().shares, [&](const std::string& share_path) {
           return path != share_path && IsPathAtOrBelow(path, share_path);
         });
}

Task<std::vector<VolumeRoot>> VolumeRegistry::ListServedRoots() {
  co_await WaitForLatestRecords();
  std::vector<VolumeRoot> roots = GetRoots();
  std::erase_if(roots, [this](const VolumeRoot& root) {
    return root.IsNested() && !IsInsideShare(root.path);
  });
  co_return roots;
}

void VolumeRegistry::HandleChange() {
  if (!std::exchange(is_examining_, true)) tasks_.Spawn(RegisterInBackground());
}

// A failure is repeated and reported when a client or `godwit doctor` needs the root.
Task<> VolumeRegistry::RegisterInBackground() {
  // The change that is being announced is not completely applied yet.
  co_await SleepFor(dependencies_.environment.scheduler, Duration{});
  co_await WaitForLatestRecords();
  while (examined_roots_ != GetSharedRoots()) {
    const bool is_first = !std::exchange(examined_roots_, GetSharedRoots());
    for (const VolumeRoot& root : *examined_roots_) {
      if (!root.is_registered) {
        std::ignore = co_await ResolveRoot(root.share_name, root.path);
      } else if (is_first && root.volume.id == 0 && !IsSnapshot(root)) {
        Registration registration{RegistrationMode::kConfirmed, root};
        std::ignore = co_await RegisterRoot(std::move(registration), ChangeNothing);
      }
    }
    std::ignore = co_await RegisterNestedMounts();
  }
  is_examining_ = false;
}

// A host that lacks one of these mounts learns of it before a client has entered the volume.
Task<std::vector<std::string>> VolumeRegistry::RegisterNestedMounts() {
  co_await WaitForLatestRecords();
  std::vector<std::string> errors;
  const auto mounts = co_await dependencies_.storage.Run(
      [](FileSystem& file_system) { return file_system.ListMounts(); });
  if (!mounts) co_return errors;
  for (const MountEntry& mount : *mounts) {
    if (!IsInsideShare(mount.path) || mount.info.type == "autofs") continue;
    const auto root = co_await ResolveRoot("", mount.path);
    // That status means that the mount is a file, or is covered by another.
    if (!root && root.error().status != Status::kBadNetworkName)
      errors.push_back(root.error().message);
  }
  co_return errors;
}

}  // namespace godwit::identity
