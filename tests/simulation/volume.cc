#include "simulation/volume.h"

#include <algorithm>
#include <filesystem>

#include "base/check.h"

namespace godwit::simulation {
namespace {

void RevertData(Inode& inode) {
  inode.data = inode.synced_data;
  inode.has_unsynced_data = false;
  inode.caching_host.reset();
}

// A journaling file system commits the removal that frees an inode number before it commits the
// number's next file. Syncs each directory below `root` that still has a durable entry of such a
// removed file, and returns true if there was one.
bool SyncRemovalsOfReusedNumbers(const std::shared_ptr<Inode>& root) {
  std::vector durable_inodes{root};  // A sync can remove the last other reference to one.
  std::set<Inode*> visited_inodes{root.get()};
  std::map<std::uint64_t, std::uint64_t> max_generations;  // By inode number.
  for (std::size_t index = 0; index < durable_inodes.size(); ++index) {
    const Inode& inode = *durable_inodes[index];
    std::uint64_t& max_generation = max_generations[inode.metadata.inode];
    max_generation = std::max(max_generation, inode.generation);
    for (const auto& [name, child] : inode.synced_entries) {
      if (visited_inodes.insert(child.get()).second) durable_inodes.push_back(child);
    }
  }
  const auto is_superseded = [&](const auto& entry) {
    return entry.second->generation < max_generations[entry.second->metadata.inode];
  };
  bool has_synced = false;
  for (const std::shared_ptr<Inode>& directory : durable_inodes) {
    if (std::ranges::none_of(directory->synced_entries, is_superseded)) continue;
    directory->synced_entries = directory->entries;
    has_synced = true;
  }
  return has_synced;
}

}  // namespace

Volume::Volume(const EventQueue& events)
    : events_(events), root_(CreateInode(FileType::kDirectory, 0777, {})) {
  root_->metadata.link_count = 1;
}

void Volume::CreateDirectories(std::string_view path) {
  if (!FindInode(path)) AddDurableEntry(path, CreateInode(FileType::kDirectory, 0777, {}));
}

void Volume::WriteFile(std::string_view path, std::string_view content) {
  if (!FindInode(path)) AddDurableEntry(path, CreateInode(FileType::kRegular, 0666, {}));
  const auto inode = FindInode(path);
  inode->synced_data = content;
  RevertData(*inode);
  MarkModified(*inode);
}

void Volume::CreateSymbolicLink(std::string_view path, std::string_view target) {
  const auto inode = CreateInode(FileType::kSymbolicLink, 0777, {});
  inode->data = inode->synced_data = target;
  AddDurableEntry(path, inode);
}

void Volume::CreateHardLink(std::string_view path, std::string_view existing_path) {
  const auto inode = FindInode(existing_path);
  GODWIT_CHECK(inode, "existing_path={:?} does not exist", existing_path);
  AddDurableEntry(path, inode);
}

std::optional<std::string> Volume::ReadFile(std::string_view path) const {
  const auto inode = FindInode(path);
  if (!inode) return std::nullopt;
  return inode->data;
}

std::shared_ptr<Inode> Volume::FindInode(std::string_view path) const {
  std::shared_ptr<Inode> inode = root_;
  for (const auto& name : std::filesystem::path(path).relative_path()) {
    if (name.empty()) continue;
    const auto entry = inode->entries.find(name.native());
    if (entry == inode->entries.end()) return nullptr;
    inode = entry->second;
  }
  return inode;
}

void Volume::LoseUnsyncedState() {
  for (const auto& [number, inode] : inodes_) {
    GODWIT_CHECK(inode->open_count == 0, "inode {} is open in a running process", number);
    inode->metadata.link_count = 0;
  }
  late_writes_.clear();
  while (SyncRemovalsOfReusedNumbers(root_)) continue;
  inodes_.clear();
  RestoreSyncedState(root_);
}

void Volume::LoseCachedData(NodeId host) {
  for (const auto& [number, inode] : inodes_) {
    if (inode->caching_host == host) RevertData(*inode);
    inode->page_caches.erase(host);
  }
  DiscardLateWrites(host);
}

void Volume::DiscardLateWrites(NodeId host) {
  std::erase_if(late_writes_, [host](const auto& entry) { return entry.second.host == host; });
  // The pages that an ended process has left dirty are late writes too.
  for (const auto& [number, inode] : inodes_) {
    const auto cache = inode->page_caches.find(host);
    if (cache != inode->page_caches.end() && !cache->second.dirty_pages.empty() &&
        inode->writable_open_counts[host] == 0) {
      inode->page_caches.erase(cache);
    }
  }
}

void Volume::ApplyLateWrite(std::uint64_t id) {
  const auto entry = late_writes_.extract(id);
  if (!entry) return;
  const LateWrite& write = entry.mapped();
  CheckWriteOrder(*write.inode, write.host, write.path, write.call);
  std::ignore = StoreData(*write.inode, write.host, write.call.begin, write.data);
}

void Volume::CheckWriteOrder(Inode& inode, NodeId host, std::string_view path,
                             WriteHistory::Call call) {
  if (late_write_handler_ && !inode.write_history.ApplyCall(call)) late_write_handler_(host, path);
}

void Volume::LoseUnsyncedWrites(std::string_view path, std::errc error, LossReport report) {
  const auto inode = FindInode(path);
  GODWIT_CHECK(inode, "path={:?} does not exist", path);
  LoseUnsyncedWrites(*inode, error, report);
}

void Volume::LoseUnsyncedWrites(Inode& inode, std::errc error, LossReport report) {
  RevertData(inode);
  inode.page_caches.clear();
  inode.losses.emplace_back(error, report);
}

SystemResult<> Volume::StoreData(Inode& inode, NodeId host, std::uint64_t offset,
                                 std::string_view data) {
  std::string& content = inode.data;
  std::uint64_t max_size = content.size();
  if (offset >= max_size || data.size() > max_size - offset) max_size += GetAvailableSpace();
  if (offset >= max_size) return Fail(std::errc::no_space_on_device);
  const std::string_view prefix = data.substr(0, max_size - offset);
  content.resize(std::max(content.size(), offset + prefix.size()));
  content.replace(offset, prefix.size(), prefix);
  MarkWritten(inode, host);
  if (prefix.size() < data.size()) return Fail(std::errc::no_space_on_device);
  return {};
}

void Volume::MarkWritten(Inode& inode, NodeId host) const {
  inode.MarkAccessed(host);
  if (!std::exchange(inode.has_unsynced_data, true)) inode.caching_host = host;
  MarkModified(inode);
}

WallTime Volume::GetTimestamp() const {
  const Duration time = kWallClockStart + events_.GetTime();
  return WallTime(time - time % timestamp_resolution_);
}

std::uint64_t Volume::GetAvailableSpace() const {
  std::uint64_t used_space = 0;
  for (const auto& [number, inode] : inodes_) used_space += inode->data.size();
  return capacity_ - std::min(capacity_, used_space);
}

std::shared_ptr<Inode> Volume::CreateInode(FileType type, std::uint32_t mode,
                                           const Credentials& owner) {
  auto inode = std::make_shared<Inode>();
  inode->metadata = {.type = type, .mode = mode, .uid = owner.uid, .gid = owner.gid};
  if (has_birth_times_) inode->metadata.birth_time = GetTimestamp();
  inode->metadata.access_time = GetTimestamp();
  MarkModified(*inode);
  inode->generation = ++inode_count_;
  const bool has_gap = !inodes_.empty() && inodes_.rbegin()->first != inodes_.size();
  std::uint64_t number = has_gap ? 1 : inodes_.size() + 1;
  while (inodes_.contains(number)) ++number;
  inode->metadata.inode = number;
  inodes_.emplace(number, inode);
  return inode;
}

void Volume::FreeIfUnreferenced(const Inode& inode) {
  const std::uint64_t number = inode.metadata.inode;
  if (inode.metadata.link_count == 0 && inode.open_count == 0) inodes_.erase(number);
}

void Volume::AddEntry(Inode& directory, std::string_view name,
                      const std::shared_ptr<Inode>& inode) {
  const bool is_inserted = directory.entries.emplace(name, inode).second;
  GODWIT_CHECK(is_inserted, "name={:?} exists", name);
  ++inode->metadata.link_count;
  inode->metadata.change_time = GetTimestamp();
  MarkModified(directory);
}

void Volume::RemoveEntry(Inode& directory, std::string_view name) {
  const auto entry = directory.entries.extract(directory.entries.find(name));
  Inode& inode = *entry.mapped();
  --inode.metadata.link_count;
  inode.metadata.change_time = GetTimestamp();
  MarkModified(directory);
  FreeIfUnreferenced(inode);
}

void Volume::MarkModified(Inode& inode) const {
  inode.metadata.modification_time = inode.metadata.change_time = GetTimestamp();
}

void Volume::AddDurableEntry(std::string_view path, const std::shared_ptr<Inode>& inode) {
  GODWIT_CHECK(path.starts_with('/'), "path={:?} is not absolute", path);
  const std::string_view parent_path = path.substr(0, path.rfind('/'));
  const std::string_view name = path.substr(parent_path.size() + 1);
  CreateDirectories(parent_path);
  const auto parent = FindInode(parent_path);
  AddEntry(*parent, name, inode);
  parent->synced_entries.insert_or_assign(std::string(name), inode);
}

void Volume::RestoreSyncedState(const std::shared_ptr<Inode>& inode) {
  if (++inode->metadata.link_count > 1) return;
  inodes_.emplace(inode->metadata.inode, inode);
  RevertData(*inode);
  inode->page_caches.clear();
  inode->entries = inode->synced_entries;
  for (const auto& [name, child] : inode->entries) RestoreSyncedState(child);
}

}  // namespace godwit::simulation
