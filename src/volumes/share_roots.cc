#include "volumes/share_roots.h"

#include <algorithm>

#include "file_store/names.h"
#include "volumes/copy_detector.h"

namespace godwit::files {
namespace {

constexpr Duration kMonitorInterval = 1s;
// Between the searches for a partner, while a mount is not verified.
constexpr Duration kVerificationInterval = 30s;
// After the last attempt to connect.
constexpr Duration kErrorLifetime = 600s;

void SetMount(ShareRoot& root, Mount mount) {
  root.io_mode = mount.io_mode;
  root.is_on_fuse = mount.info.type.starts_with("fuse");
  root.mount = std::move(mount);
}

}  // namespace

Task<Result<std::shared_ptr<const ShareRoot>>> ShareRoots::OpenRoot(ShareAddress address) {
  Entry& entry = entries_[{address.path, address.file_system_id}];
  std::shared_ptr<const void> reservation = entry.reservation.lock();
  if (!reservation) entry.reservation = reservation = callbacks_.reserve_descriptor();
  if (!reservation) {
    environment_.counters.Increment("files.share_root_overflows");
    co_return Fail(Status::kInsufficientResources);
  }
  // A root in use is monitored for a volume ID, even if another share of its path has none.
  if (address.volume.id != 0 || entry.root.expired()) entry.address = address;
  entry.was_recorded = IsRecorded(address.path);
  entry.request_time = environment_.scheduler.GetTime();
  const auto root = co_await RefreshRoot(entry, address);
  SetError(entry, root ? "" : root.error().message);
  for (auto other = entries_.lower_bound({address.path, 0});
       root && other != entries_.end() && other->first.first == address.path; ++other) {
    other->second.is_superseded = &other->second != &entry;
    SetError(other->second, "");
  }
  if (NeedsMonitoring(entry) && monitored_ids_.insert(address.file_system_id).second) {
    tasks_.Spawn(MonitorVolume(address.file_system_id));
  }
  if (!root) co_return Fail(root.error().status);
  (*root)->reservation = std::move(reservation);
  co_return *root;
}

Task<ShareResult<std::uint64_t>> ShareRoots::DiagnoseShare(ShareAddress address,
                                                           bool should_probe) {
  const auto directory = co_await OpenShareDirectory(storage_, closer_, address);
  if (!directory) co_return Fail(directory.error());
  if (auto verified = co_await callbacks_.verify_volume(address, directory->metadata.device);
      !verified) {
    co_return Fail(verified.error());
  }
  if (should_probe) {
    const auto mount =
        co_await AdmitMount(address, *directory, VolumeVerifier::Purpose::kDiagnosis);
    if (!mount) co_return Fail(mount.error());
  }
  co_return directory->metadata.inode;
}

Task<ShareResult<std::shared_ptr<ShareRoot>>> ShareRoots::RefreshRoot(Entry& entry,
                                                                      ShareAddress address) {
  const Time start_time = environment_.scheduler.GetTime();
  const auto record_check = [&](ShareRoot& root) {
    if (start_time >= entry.expiry_time) root.check_time = start_time;
  };
  auto directory = co_await OpenShareDirectory(storage_, closer_, address);
  if (!directory) co_return Fail(directory.error());
  const FileMetadata metadata = directory->metadata;
  const auto is_current = [&](const std::shared_ptr<ShareRoot>& root) {
    return root && root->device == metadata.device && root->inode == metadata.inode;
  };
  const Time now = environment_.scheduler.GetTime();
  if (const auto root = entry.root.lock();
      is_current(root) && entry.error.empty() &&
      (root->mount.is_verified || now < entry.verification_time + kVerificationInterval)) {
    record_check(*root);
    co_return root;
  }

  if (auto verified = co_await callbacks_.verify_volume(address, metadata.device); !verified)
    co_return Fail(verified.error());
  entry.verification_time = now;
  auto mount = co_await AdmitMount(address, *directory, VolumeVerifier::Purpose::kService);
  if (!mount) co_return Fail(mount.error());
  std::shared_ptr<ShareRoot> root = entry.root.lock();
  if (root && root->device != metadata.device &&
      co_await IsOnCopiedVolume(storage_, handles_, *root, *directory)) {
    co_return Fail(ShareError{
        "the directory is on another volume than the one that its clients use, and needs "
        "`godwit share set NAME --adopt-directory`"});
  }
  // A change of the file system ID can have begun since the verification. From here on its query
  // finds `pending_root` or its guard is broken. If it is being committed already, the second
  // verification waits for it.
  std::shared_ptr<ShareRoot> pending_root;
  if (!is_current(entry.root.lock())) {
    pending_root.reset(new ShareRoot{.path = address.path,
                                     .device = metadata.device,
                                     .previous_device = metadata.device,
                                     .inode = metadata.inode,
                                     .mount = *mount});
    users_.AddRoot(pending_root, address.file_system_id);
    if (auto verified = co_await callbacks_.verify_volume(address, metadata.device); !verified)
      co_return Fail(verified.error());
  }
  root = entry.root.lock();  // Another refresh can have replaced it meanwhile.
  if (root && root->device != metadata.device) {
    SetMount(*root, *mount);
    const auto moved = co_await MoveRoot(*root, *directory);
    if (!moved) co_return Fail(ToShareError(moved.error()));
  } else if (!is_current(root)) {
    if (root) root->check_time.reset();
    root.reset(new ShareRoot{.path = address.path,
                             .descriptor = std::move(directory->descriptor),
                             .device = metadata.device,
                             .previous_device = metadata.device,
                             .inode = metadata.inode,
                             .protected_paths = &protected_paths_,
                             .project_quotas = callbacks_.project_quotas});
    entry.root = root;
    users_.AddRoot(root, address.file_system_id);
  }
  SetMount(*root, std::move(*mount));
  record_check(*root);
  co_return root;
}

Task<ShareResult<Mount>> ShareRoots::AdmitMount(const ShareAddress& address,
                                                const ShareDirectory& directory,
                                                VolumeVerifier::Purpose purpose) {
  auto mount = co_await verifier_.VerifyMount(address, directory, purpose);
  if (!mount || !admit_mount_) co_return mount;
  const auto admitted = co_await admit_mount_(directory.metadata.device, mount->info);
  if (!admitted) co_return Fail(ShareError{admitted.error()});
  co_return mount;
}

Task<SystemResult<>> ShareRoots::MoveRoot(ShareRoot& root, const ShareDirectory& directory) {
  environment_.logger.info("path={:?} was mounted again", root.path);
  environment_.counters.Increment("files.remounts");
  root.previous_device = root.device.exchange(directory.metadata.device);
  root.has_moved = true;
  const SystemResult<> replaced = co_await storage_.Run([&](FileSystem& file_system) {
    return file_system.ReplaceDescriptor(*root.descriptor, *directory.descriptor);
  });
  if (!replaced) root.device = root.previous_device.load();
  co_return replaced;
}

// A volume that blocks thus occupies one thread, and delays no other volume's recovery.
Task<> ShareRoots::MonitorVolume(std::uint32_t file_system_id) {
  for (bool is_needed = true; std::exchange(is_needed, false);) {
    co_await SleepFor(environment_.scheduler, kMonitorInterval);
    for (auto& [key, entry] : entries_) {
      if (entry.address.file_system_id != file_system_id) continue;
      if (const auto root = entry.root.lock()) root->previous_device = root->device.load();
      if (!NeedsMonitoring(entry)) {
        SetError(entry, "");
        continue;
      }
      is_needed = true;
      const auto root = co_await RefreshRoot(entry, entry.address);
      SetError(entry, root || entry.is_superseded ? "" : root.error().message);
    }
  }
  monitored_ids_.erase(file_system_id);
}

// A local file system cannot fail and return while a descriptor of it is open.
bool ShareRoots::NeedsMonitoring(const Entry& entry) const {
  if (entry.is_superseded) return false;
  const auto root = entry.root.lock();
  if (root && (!root->mount.info.is_local || root->previous_device != root->device)) return true;
  return !entry.error.empty() && (!entry.was_recorded || IsRecorded(entry.address.path)) &&
         environment_.scheduler.GetTime() < entry.request_time + kErrorLifetime;
}

void ShareRoots::ExpireRoots(std::uint32_t file_system_id) {
  for (auto& [key, entry] : entries_) {
    if (key.second != file_system_id) continue;
    entry.expiry_time = environment_.scheduler.GetTime();
    if (const auto root = entry.root.lock()) root->check_time.reset();
  }
}

bool ShareRoots::IsRecorded(const std::string& path) const {
  const RootPaths& paths = callbacks_.get_root_paths();
  return paths.shares.contains(path) || paths.nested_volumes.contains(path);
}

bool ShareRoots::IsServing(std::uint32_t file_system_id) const {
  return std::ranges::any_of(entries_, [&](const auto& entry) {
    return entry.second.address.file_system_id == file_system_id && !entry.second.root.expired();
  });
}

std::string ShareRoots::GetStorageError(NodeId node) const {
  const auto entry = std::ranges::find_if(
      storage_errors_, [node](const auto& error) { return error.first.id == node; });
  return entry == storage_errors_.end() ? "" : entry->second;
}

void ShareRoots::HandleView() {
  std::erase_if(storage_errors_, [this](const auto& entry) { return !poll_.IsLive(entry.first); });
  const auto has_error = [](const auto& entry) { return !entry.second.error.empty(); };
  if (std::ranges::any_of(entries_, has_error) || !registration_error_.first.empty())
    PublishError();
}

void ShareRoots::HandleMessage(NodeId sender, const proto::FilesMessage& message) {
  if (message.has_find_volume_use()) return users_.HandleRequest(sender, message);
  if (!message.has_storage_error()) return verifier_.HandleMessage(sender, message);
  const auto& members = poll_.GetLiveMembers();
  const auto member = std::ranges::find(members, sender, &Member::id);
  if (member != members.end()) storage_errors_[*member] = message.storage_error();
}

void ShareRoots::SetError(Entry& entry, std::string error) {
  if (std::exchange(entry.error, error) == error) return;
  if (!error.empty())
    environment_.logger.warn("cannot serve share path={:?}: {}", entry.address.path, error);
  PublishError();
}

void ShareRoots::SetRegistrationError(const std::string& path, const std::string& error) {
  if (error.empty() ? registration_error_.first != path
                    : registration_error_ == std::pair(path, error)) {
    return;
  }
  registration_error_ = {error.empty() ? "" : path, error};
  PublishError();
  if (error.empty()) return;
  environment_.logger.warn("cannot serve the volume at path={:?}: {}", path, error);
  registration_error_timer_.Start(kErrorLifetime, [this, path] { SetRegistrationError(path, ""); });
}

void ShareRoots::PublishError() {
  proto::FilesMessage message;
  message.set_storage_error("");
  const auto add_error = [&](const std::string& path, const std::string& error) {
    if (!error.empty())
      message.set_storage_error(fmt::format("cannot serve {:?}: {}", path, error));
  };
  add_error(registration_error_.first, registration_error_.second);
  for (const auto& [key, entry] : entries_) add_error(key.first, entry.error);
  for (const Member member : poll_.GetView().members) poll_.SendMessage(member.id, message);
}

}  // namespace godwit::files
