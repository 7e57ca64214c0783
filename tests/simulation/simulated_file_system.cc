#include "simulation/simulated_file_system.h"

#include <algorithm>

#include "base/check.h"

namespace godwit::simulation {
namespace {

using std::errc;

constexpr std::uint32_t kStickyBit = 01000;
constexpr std::uint32_t kReadBit = 4;
constexpr std::uint32_t kWriteBit = 2;
constexpr std::uint32_t kSearchBit = 1;
constexpr std::size_t kMaxNameLength = 255;
constexpr std::uint64_t kBlockSize = 4096;

std::string JoinPath(std::string directory, std::string_view name) {
  if (!name.empty() && name != ".") directory.append("/").append(name);
  return directory;
}

bool IsDirectory(const Inode& inode) { return inode.metadata.type == FileType::kDirectory; }
bool IsReadable(OpenMode mode) { return mode == OpenMode::kRead || mode == OpenMode::kReadWrite; }
bool IsWritable(OpenMode mode) { return mode == OpenMode::kWrite || mode == OpenMode::kReadWrite; }

bool ContainsInode(const Inode& tree, const Inode& inode) {
  return &tree == &inode || std::ranges::any_of(tree.entries, [&](const auto& entry) {
    return ContainsInode(*entry.second, inode);
  });
}

// Checks that a call that removes a directory, or one that removes another type, fits `inode`.
SystemResult<> CheckRemovalType(const Inode& inode, bool expects_directory) {
  if (IsDirectory(inode) != expects_directory) {
    return Fail(expects_directory ? errc::not_a_directory : errc::is_a_directory);
  }
  if (!inode.entries.empty()) return Fail(errc::directory_not_empty);
  return {};
}

void MarkAccessed(Inode& inode, NodeId host) {
  if (inode.caching_host != host) inode.caching_host.reset();
}

FileMetadata ReadMetadata(Inode& inode, NodeId host) {
  MarkAccessed(inode, host);
  FileMetadata metadata = inode.metadata;
  metadata.device = 100 + ToInteger(host);  // Differs between hosts, like st_dev.
  metadata.size = inode.data.size();
  metadata.allocated_size = (metadata.size + kBlockSize - 1) / kBlockSize * kBlockSize;
  return metadata;
}

}  // namespace

Descriptor DescriptorTable::AddFile(OpenFile file) {
  int number = 0;
  for (const auto& [descriptor, unused] : files_) {
    if (ToInteger(descriptor) != number) break;
    ++number;
  }
  ++file.inode->open_count;
  return files_.emplace(Descriptor{number}, std::move(file)).first->first;
}

DescriptorTable::OpenFile& DescriptorTable::GetFile(Descriptor descriptor) {
  const auto entry = files_.find(descriptor);
  GODWIT_CHECK(entry != files_.end(), "descriptor {} is not open", ToInteger(descriptor));
  return entry->second;
}

void DescriptorTable::CloseFile(Descriptor descriptor) {
  const OpenFile& file = GetFile(descriptor);
  if (file.holds_lock) file.inode->is_locked = false;
  --file.inode->open_count;
  volume_.FreeIfUnreferenced(*file.inode);
  files_.erase(descriptor);
}

void DescriptorTable::CloseAll() {
  while (!files_.empty()) CloseFile(files_.begin()->first);
}

template <typename Apply>
std::invoke_result_t<Apply> SimulatedFileSystem::RunCall(FileOperation operation,
                                                         const std::string& path, Apply apply) {
  const FileCall call{caller_, operation, path};
  if (gate_) gate_(call);
  const auto fault = volume_.injector_ ? volume_.injector_(call) : std::nullopt;
  if (!fault) return apply();
  if constexpr (std::is_same_v<std::invoke_result_t<Apply>, SystemResult<>>) {
    if (fault->is_applied) std::ignore = apply();
  }
  return Fail(fault->error);
}

template <typename Apply>
std::invoke_result_t<Apply, SimulatedFileSystem::File&> SimulatedFileSystem::RunCall(
    FileOperation operation, Descriptor descriptor, std::string_view name, Apply apply) {
  const Inode* inode = descriptors_.GetFile(descriptor).inode.get();
  return RunCall(operation, JoinPath(descriptors_.GetFile(descriptor).path, name), [&] {
    File& file = descriptors_.GetFile(descriptor);
    GODWIT_CHECK(file.inode.get() == inode, "descriptor {} was reused during a call",
                 ToInteger(descriptor));
    return apply(file);
  });
}

void SimulatedFileSystem::SetCredentials(const std::optional<Credentials>& credentials) {
  credentials_ = credentials.value_or(Credentials{});
}

SystemResult<Descriptor> SimulatedFileSystem::OpenRoot(const std::string& absolute_path) {
  return RunCall(FileOperation::kOpen, absolute_path, [&]() -> SystemResult<Descriptor> {
    const auto inode = volume_.FindInode(absolute_path);
    if (!inode) return Fail(errc::no_such_file_or_directory);
    if (!IsDirectory(*inode)) return Fail(errc::not_a_directory);
    return descriptors_.AddFile({inode, absolute_path, OpenMode::kRead});
  });
}

SystemResult<Descriptor> SimulatedFileSystem::OpenFile(Descriptor directory,
                                                       const std::string& path, OpenMode mode,
                                                       IoMode io_mode) {
  return RunCall(FileOperation::kOpen, directory, path,
                 [&](File& base) -> SystemResult<Descriptor> {
                   std::vector<InodePointer> ancestors{base.inode};
                   if (auto result = ResolvePath(ancestors, path); !result) {
                     return Fail(result.error());
                   }
                   const InodePointer& inode = ancestors.back();
                   if (IsDirectory(*inode) && IsWritable(mode)) return Fail(errc::is_a_directory);
                   const std::uint32_t bits =
                       (IsReadable(mode) ? kReadBit : 0) | (IsWritable(mode) ? kWriteBit : 0);
                   if (auto result = CheckPermission(*inode, bits); !result) {
                     return Fail(result.error());
                   }
                   return descriptors_.AddFile({inode, JoinPath(base.path, path), mode, io_mode});
                 });
}

SystemResult<Descriptor> SimulatedFileSystem::CreateFile(Descriptor directory,
                                                         const std::string& name,
                                                         std::uint32_t mode, IoMode io_mode) {
  return RunCall(FileOperation::kCreate, directory, name,
                 [&](File& parent) -> SystemResult<Descriptor> {
                   if (auto result = CheckNewName(parent.inode, name); !result)
                     return Fail(result.error());
                   const auto inode = volume_.CreateInode(FileType::kRegular, mode, credentials_);
                   volume_.AddEntry(*parent.inode, name, inode);
                   return descriptors_.AddFile(
                       {inode, JoinPath(parent.path, name), OpenMode::kReadWrite, io_mode});
                 });
}

SystemResult<> SimulatedFileSystem::CloseFile(Descriptor file) {
  descriptors_.CloseFile(file);
  return {};
}

SystemResult<FileMetadata> SimulatedFileSystem::GetMetadata(Descriptor file) {
  return RunCall(FileOperation::kGetMetadata, file, "",
                 [&](File& target) -> SystemResult<FileMetadata> {
                   return ReadMetadata(*target.inode, caller_.id);
                 });
}

SystemResult<FileMetadata> SimulatedFileSystem::GetMetadataAt(Descriptor directory,
                                                              const std::string& name) {
  return RunCall(FileOperation::kGetMetadata, directory, name, [&](File& parent) {
    return LookUpName(parent.inode, name).map([&](const InodePointer& inode) {
      return ReadMetadata(*inode, caller_.id);
    });
  });
}

SystemResult<std::string> SimulatedFileSystem::ReadSymbolicLink(Descriptor directory,
                                                                const std::string& name) {
  return RunCall(FileOperation::kGetMetadata, directory, name,
                 [&](File& parent) -> SystemResult<std::string> {
                   const auto inode = LookUpName(parent.inode, name);
                   if (!inode) return Fail(inode.error());
                   if ((*inode)->metadata.type != FileType::kSymbolicLink) {
                     return Fail(errc::invalid_argument);
                   }
                   return (*inode)->data;
                 });
}

SystemResult<SpaceUsage> SimulatedFileSystem::GetSpaceUsage(Descriptor file) {
  return RunCall(FileOperation::kGetMetadata, file, "", [&](File&) -> SystemResult<SpaceUsage> {
    return SpaceUsage{volume_.capacity_, volume_.GetAvailableSpace()};
  });
}

SystemResult<MountInfo> SimulatedFileSystem::GetMountInfo(Descriptor) {
  return MountInfo{.type = "simulated", .is_local = true};
}

SystemResult<> SimulatedFileSystem::CheckWriteAccess(Descriptor file) {
  return RunCall(FileOperation::kGetMetadata, file, "",
                 [&](File& target) { return CheckPermission(*target.inode, kWriteBit); });
}

SystemResult<> SimulatedFileSystem::SetMode(Descriptor file, std::uint32_t mode) {
  return RunCall(FileOperation::kSetAttributes, file, "", [&](File& target) -> SystemResult<> {
    if (auto result = CheckOwner(*target.inode); !result) return result;
    target.inode->metadata.mode = mode;
    target.inode->metadata.change_time = volume_.GetTimestamp();
    return {};
  });
}

SystemResult<> SimulatedFileSystem::SetOwner(Descriptor file, std::optional<std::uint32_t> uid,
                                             std::optional<std::uint32_t> gid) {
  return RunCall(FileOperation::kSetAttributes, file, "", [&](File& target) -> SystemResult<> {
    if (auto result = CheckOwner(*target.inode); !result) return result;
    FileMetadata& metadata = target.inode->metadata;
    const bool needs_root = uid.value_or(metadata.uid) != metadata.uid ||
                            (gid && *gid != metadata.gid && !IsInGroup(*gid));
    if (needs_root && credentials_.uid != 0) return Fail(errc::operation_not_permitted);
    metadata.uid = uid.value_or(metadata.uid);
    metadata.gid = gid.value_or(metadata.gid);
    metadata.change_time = volume_.GetTimestamp();
    return {};
  });
}

SystemResult<> SimulatedFileSystem::SetTimes(Descriptor file, std::optional<WallTime> access_time,
                                             std::optional<WallTime> modification_time) {
  return RunCall(FileOperation::kSetAttributes, file, "", [&](File& target) -> SystemResult<> {
    if (auto result = CheckOwner(*target.inode); !result) return result;
    FileMetadata& metadata = target.inode->metadata;
    metadata.access_time = access_time.value_or(metadata.access_time);
    metadata.modification_time = modification_time.value_or(metadata.modification_time);
    metadata.change_time = volume_.GetTimestamp();
    return {};
  });
}

SystemResult<std::string> SimulatedFileSystem::ReadExtendedAttribute(Descriptor directory,
                                                                     const std::string& name,
                                                                     const char* key) {
  return RunCall(FileOperation::kGetMetadata, directory, name,
                 [&](File& base) -> SystemResult<std::string> {
                   const auto inode = name.empty() ? base.inode : LookUpName(base.inode, name);
                   if (!inode) return Fail(inode.error());
                   if (!(*inode)->extended_attributes.contains(key)) {
                     return Fail(std::errc::no_message_available);
                   }
                   return (*inode)->extended_attributes.at(key);
                 });
}

SystemResult<> SimulatedFileSystem::WriteExtendedAttribute(Descriptor directory,
                                                           const std::string& name, const char* key,
                                                           std::string_view value) {
  return RunCall(FileOperation::kSetAttributes, directory, name, [&](File& base) -> SystemResult<> {
    if (value.size() > kMaxExtendedAttributeSize) return Fail(errc::argument_list_too_long);
    const auto inode = name.empty() ? base.inode : LookUpName(base.inode, name);
    if (!inode) return Fail(inode.error());
    (*inode)->extended_attributes[key] = value;
    (*inode)->metadata.change_time = volume_.GetTimestamp();
    return {};
  });
}

SystemResult<> SimulatedFileSystem::RemoveExtendedAttribute(Descriptor directory,
                                                            const std::string& name,
                                                            const char* key) {
  return RunCall(FileOperation::kSetAttributes, directory, name, [&](File& base) -> SystemResult<> {
    const auto inode = name.empty() ? base.inode : LookUpName(base.inode, name);
    if (!inode) return Fail(inode.error());
    if ((*inode)->extended_attributes.erase(key) == 0) return Fail(errc::no_message_available);
    (*inode)->metadata.change_time = volume_.GetTimestamp();
    return {};
  });
}

SystemResult<std::size_t> SimulatedFileSystem::ReadFile(Descriptor file, std::uint64_t offset,
                                                        std::span<char> buffer) {
  return RunCall(FileOperation::kRead, file, "", [&](File& target) -> SystemResult<std::size_t> {
    Inode& inode = *target.inode;
    if (!IsReadable(target.mode)) return Fail(errc::bad_file_descriptor);
    if (IsDirectory(inode)) return Fail(errc::is_a_directory);
    MarkAccessed(inode, caller_.id);
    if (offset >= inode.data.size()) return 0;
    return inode.data.copy(buffer.data(), buffer.size(), offset);
  });
}

SystemResult<> SimulatedFileSystem::WriteFile(Descriptor file, std::uint64_t offset,
                                              std::string_view data) {
  return RunCall(FileOperation::kWrite, file, "", [&](File& target) -> SystemResult<> {
    if (!IsWritable(target.mode)) return Fail(errc::bad_file_descriptor);
    if (data.empty()) return {};
    std::string& content = target.inode->data;
    std::uint64_t max_size = content.size();
    if (offset >= max_size || data.size() > max_size - offset) {
      max_size += volume_.GetAvailableSpace();
    }
    if (offset >= max_size) return Fail(errc::no_space_on_device);
    const std::string_view prefix = data.substr(0, max_size - offset);
    content.resize(std::max(content.size(), offset + prefix.size()));
    content.replace(offset, prefix.size(), prefix);
    MarkWritten(*target.inode);
    if (prefix.size() < data.size()) return Fail(errc::no_space_on_device);
    return {};
  });
}

SystemResult<> SimulatedFileSystem::TruncateFile(Descriptor file, std::uint64_t size) {
  return RunCall(FileOperation::kTruncate, file, "", [&](File& target) -> SystemResult<> {
    if (!IsWritable(target.mode)) return Fail(errc::invalid_argument);
    std::string& content = target.inode->data;
    if (size > content.size() + volume_.GetAvailableSpace()) return Fail(errc::no_space_on_device);
    content.resize(size);
    MarkWritten(*target.inode);
    return {};
  });
}

SystemResult<> SimulatedFileSystem::SyncFile(Descriptor file) {
  return RunCall(FileOperation::kSync, file, "", [&](File& target) -> SystemResult<> {
    if (target.mode == OpenMode::kPath) return Fail(errc::bad_file_descriptor);
    Inode& inode = *target.inode;
    inode.synced_data = inode.data;
    inode.synced_entries = inode.entries;
    inode.has_unsynced_data = false;
    inode.caching_host.reset();
    return {};
  });
}

SystemResult<bool> SimulatedFileSystem::TryLockFile(Descriptor file) {
  return RunCall(FileOperation::kLock, file, "", [&](File& target) -> SystemResult<bool> {
    if (!IsWritable(target.mode)) return Fail(errc::bad_file_descriptor);
    if (!target.inode->is_locked) target.inode->is_locked = target.holds_lock = true;
    return target.holds_lock;
  });
}

SystemResult<std::vector<DirectoryEntry>> SimulatedFileSystem::ListDirectory(Descriptor directory) {
  return RunCall(FileOperation::kList, directory, "",
                 [&](File& target) -> SystemResult<std::vector<DirectoryEntry>> {
                   if (!IsDirectory(*target.inode)) return Fail(errc::not_a_directory);
                   std::vector<DirectoryEntry> entries;
                   for (const auto& [name, inode] : target.inode->entries) {
                     entries.push_back({name, inode->metadata.inode});
                   }
                   std::ranges::reverse(entries);  // Exposes a caller that assumes sorted names.
                   return entries;
                 });
}

SystemResult<> SimulatedFileSystem::CreateDirectory(Descriptor directory, const std::string& name,
                                                    std::uint32_t mode) {
  return RunCall(FileOperation::kCreateDirectory, directory, name,
                 [&](File& parent) -> SystemResult<> {
                   if (auto result = CheckNewName(parent.inode, name); !result) return result;
                   volume_.AddEntry(*parent.inode, name,
                                    volume_.CreateInode(FileType::kDirectory, mode, credentials_));
                   return {};
                 });
}

SystemResult<> SimulatedFileSystem::RemoveDirectory(Descriptor directory, const std::string& name) {
  return RunCall(FileOperation::kRemoveDirectory, directory, name, [&](File& parent) {
    return RemoveName(parent.inode, name, /*expects_directory=*/true);
  });
}

SystemResult<> SimulatedFileSystem::UnlinkFile(Descriptor directory, const std::string& name) {
  return RunCall(FileOperation::kUnlink, directory, name, [&](File& parent) {
    return RemoveName(parent.inode, name, /*expects_directory=*/false);
  });
}

SystemResult<> SimulatedFileSystem::LinkFile(Descriptor directory, const std::string& name,
                                             Descriptor new_directory,
                                             const std::string& new_name) {
  return RunCall(FileOperation::kLink, new_directory, new_name,
                 [&](File& new_parent) -> SystemResult<> {
                   const auto inode = LookUpName(descriptors_.GetFile(directory).inode, name);
                   if (!inode) return Fail(inode.error());
                   if (auto result = CheckNewName(new_parent.inode, new_name); !result) {
                     return result;
                   }
                   if (IsDirectory(**inode)) return Fail(errc::operation_not_permitted);
                   volume_.AddEntry(*new_parent.inode, new_name, *inode);
                   return {};
                 });
}

SystemResult<> SimulatedFileSystem::RenameFile(Descriptor directory, const std::string& name,
                                               Descriptor new_directory,
                                               const std::string& new_name, RenameMode mode) {
  return RunCall(
      FileOperation::kRename, new_directory, new_name, [&](File& new_parent) -> SystemResult<> {
        const InodePointer& parent = descriptors_.GetFile(directory).inode;
        const auto inode = LookUpRemovableName(parent, name);
        if (!inode) return Fail(inode.error());
        if (ContainsInode(**inode, *new_parent.inode)) return Fail(errc::invalid_argument);
        const auto replaced_inode = LookUpName(new_parent.inode, new_name);
        if (mode == RenameMode::kNoReplace) {
          if (replaced_inode) return Fail(errc::file_exists);
          if (!volume_.has_no_replace_rename_) return Fail(errc::invalid_argument);
        }
        if (replaced_inode == inode) return {};
        auto result = replaced_inode ? RemoveName(new_parent.inode, new_name, IsDirectory(**inode))
                                     : CheckNewName(new_parent.inode, new_name);
        if (!result) return result;
        volume_.AddEntry(*new_parent.inode, new_name, *inode);
        volume_.RemoveEntry(*parent, name);
        return {};
      });
}

SystemResult<> SimulatedFileSystem::CheckPermission(const Inode& inode,
                                                    std::uint32_t permission_bits) const {
  const FileMetadata& metadata = inode.metadata;
  std::uint32_t granted_bits = metadata.mode;
  if (credentials_.uid == metadata.uid) {
    granted_bits >>= 6;
  } else if (IsInGroup(metadata.gid)) {
    granted_bits >>= 3;
  }
  if (credentials_.uid == 0 || (granted_bits & permission_bits) == permission_bits) return {};
  return Fail(errc::permission_denied);
}

bool SimulatedFileSystem::IsInGroup(std::uint32_t gid) const {
  return gid == credentials_.gid || std::ranges::count(credentials_.supplementary_gids, gid) != 0;
}

SystemResult<> SimulatedFileSystem::CheckOwner(const Inode& inode) const {
  if (credentials_.uid == 0 || credentials_.uid == inode.metadata.uid) return {};
  return Fail(errc::operation_not_permitted);
}

SystemResult<SimulatedFileSystem::InodePointer> SimulatedFileSystem::LookUpName(
    const InodePointer& directory, std::string_view name) const {
  GODWIT_CHECK(name.find('/') == std::string_view::npos && name != "..",
               "name={:?} is not an entry of its directory", name);
  if (!IsDirectory(*directory)) return Fail(errc::not_a_directory);
  if (auto result = CheckPermission(*directory, kSearchBit); !result) return Fail(result.error());
  if (name.size() > kMaxNameLength) return Fail(errc::filename_too_long);
  if (name == ".") return directory;
  const auto entry = directory->entries.find(name);
  if (entry == directory->entries.end()) return Fail(errc::no_such_file_or_directory);
  return entry->second;
}

SystemResult<SimulatedFileSystem::InodePointer> SimulatedFileSystem::LookUpRemovableName(
    const InodePointer& directory, std::string_view name) const {
  auto inode = LookUpName(directory, name);
  if (!inode) return inode;
  if (!CheckPermission(*directory, kWriteBit)) return Fail(errc::permission_denied);
  if ((directory->metadata.mode & kStickyBit) != 0 && !CheckOwner(*directory) &&
      !CheckOwner(**inode)) {
    return Fail(errc::operation_not_permitted);
  }
  return inode;
}

SystemResult<> SimulatedFileSystem::CheckNewName(const InodePointer& directory,
                                                 std::string_view name) const {
  const auto inode = LookUpName(directory, name);
  if (inode) return Fail(errc::file_exists);
  if (inode.error() != errc::no_such_file_or_directory || name.empty() ||
      directory->metadata.link_count == 0) {
    return Fail(inode.error());
  }
  return CheckPermission(*directory, kWriteBit);
}

SystemResult<> SimulatedFileSystem::RemoveName(const InodePointer& directory, std::string_view name,
                                               bool expects_directory) {
  const auto inode = LookUpRemovableName(directory, name);
  if (!inode) return Fail(inode.error());
  if (auto result = CheckRemovalType(**inode, expects_directory); !result) return result;
  volume_.RemoveEntry(*directory, name);
  return {};
}

// `ancestors` leads from the base directory to the current inode, as with RESOLVE_BENEATH.
SystemResult<> SimulatedFileSystem::ResolvePath(std::vector<InodePointer>& ancestors,
                                                std::string_view path) const {
  if (path.empty()) return Fail(errc::no_such_file_or_directory);
  if (path.starts_with('/')) return Fail(errc::cross_device_link);
  while (!path.empty()) {
    const std::string_view name = path.substr(0, path.find('/'));
    path.remove_prefix(std::min(path.size(), name.size() + 1));
    if (!IsDirectory(*ancestors.back())) return Fail(errc::not_a_directory);
    if (name.empty() || name == ".") continue;
    if (name == "..") {
      if (ancestors.size() == 1) return Fail(errc::cross_device_link);
      ancestors.pop_back();
      continue;
    }
    const auto inode = LookUpName(ancestors.back(), name);
    if (!inode) return Fail(inode.error());
    if ((*inode)->metadata.type == FileType::kSymbolicLink) {
      return Fail(errc::too_many_symbolic_link_levels);
    }
    ancestors.push_back(*inode);
  }
  return {};
}

void SimulatedFileSystem::MarkWritten(Inode& inode) {
  MarkAccessed(inode, caller_.id);
  if (!std::exchange(inode.has_unsynced_data, true)) inode.caching_host = caller_.id;
  volume_.MarkModified(inode);
}

}  // namespace godwit::simulation
