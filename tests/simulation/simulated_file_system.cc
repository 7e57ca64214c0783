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

bool IsDirectory(const Inode& inode) { return inode.metadata.type == FileType::kDirectory; }

std::uint32_t GetPermissionBits(OpenMode mode) {
  return (IsReadable(mode) ? kReadBit : 0) | (IsWritable(mode) ? kWriteBit : 0);
}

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

}  // namespace

Descriptor DescriptorTable::AddFile(OpenFile file) {
  int number = 0;
  for (const auto& [descriptor, unused] : files_) {
    if (ToInteger(descriptor) != number) break;
    ++number;
  }
  ++file.inode->open_count;
  file.inode->writable_open_counts[file.host] += IsWritable(file.mode);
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
  file.inode->writable_open_counts[file.host] -= IsWritable(file.mode);
  volume_.FreeIfUnreferenced(*file.inode);
  files_.erase(descriptor);
}

void DescriptorTable::CloseAll() {
  while (!files_.empty()) CloseFile(files_.begin()->first);
}

std::string SimulatedFileSystem::JoinPath(std::string directory, std::string_view name) {
  // OpenRootWithoutLinks names a directory "./PATH/.". Faults select calls by the plain path.
  if (directory == "/" && name.starts_with("./") && name.ends_with("/.") && name.size() > 3)
    return std::string(name.substr(1, name.size() - 3));
  if (!name.empty() && name != ".") directory.append("/").append(name);
  return directory;
}

void SimulatedFileSystem::SetCredentials(const std::optional<Credentials>& credentials) {
  credentials_ = credentials.value_or(Credentials{});
}

SystemResult<Descriptor> SimulatedFileSystem::OpenRoot(const std::string& absolute_path) {
  if (gate_) gate_({caller_, FileOperation::kOpen, absolute_path});
  return RunCall(
      FileOperation::kOpen, absolute_path,
      [&]() -> SystemResult<Descriptor> {
        const auto inode = volume_.FindInode(absolute_path);
        if (!inode) return Fail(errc::no_such_file_or_directory);
        if (!IsDirectory(*inode)) return Fail(errc::not_a_directory);
        return AddFile(inode, absolute_path, OpenMode::kRead, IoMode::kBuffered);
      },
      nullptr);
}

SystemResult<Descriptor> SimulatedFileSystem::OpenFile(Descriptor directory,
                                                       const std::string& path, OpenMode mode,
                                                       IoMode io_mode) {
  return RunCall(
      FileOperation::kOpen, directory, path, [&](File& base) -> SystemResult<Descriptor> {
        std::vector<InodePointer> ancestors{base.inode};
        const auto found = path.empty() ? SystemResult<>() : ResolvePath(ancestors, path);
        if (!found) return Fail(found.error());
        const InodePointer& inode = ancestors.back();
        if (inode->metadata.type == FileType::kSymbolicLink && mode != OpenMode::kPath) {
          return Fail(errc::too_many_symbolic_link_levels);
        }
        if (IsDirectory(*inode) && IsWritable(mode)) return Fail(errc::is_a_directory);
        if (auto result = CheckPermission(*inode, GetPermissionBits(mode)); !result) {
          return Fail(result.error());
        }
        return AddFile(inode, path.empty() ? base.path : JoinPath(base.path, path), mode, io_mode);
      });
}

SystemResult<Descriptor> SimulatedFileSystem::CreateFile(Descriptor directory,
                                                         const std::string& name,
                                                         std::uint32_t mode, IoMode io_mode) {
  return RunCall(
      FileOperation::kCreate, directory, name, [&](File& parent) -> SystemResult<Descriptor> {
        if (auto result = CheckNewName(parent.inode, name); !result) return Fail(result.error());
        const auto inode = volume_.CreateInode(FileType::kRegular, mode, credentials_);
        volume_.AddEntry(*parent.inode, name, inode);
        return AddFile(inode, JoinPath(parent.path, name), OpenMode::kReadWrite, io_mode);
      });
}

SystemResult<> SimulatedFileSystem::ReopenFile(Descriptor file, OpenMode mode, IoMode io_mode) {
  return RunCall(FileOperation::kOpen, file, "", [&](File& target) -> SystemResult<> {
    if (auto result = CheckPermission(*target.inode, GetPermissionBits(mode)); !result)
      return result;
    RevalidateAtOpen(*target.inode);
    target.inode->writable_open_counts[target.host] += IsWritable(mode) - IsWritable(target.mode);
    target.mode = mode;
    target.io_mode = io_mode;
    return {};
  });
}

SystemResult<> SimulatedFileSystem::ReplaceDescriptor(Descriptor file, Descriptor replacement) {
  const Descriptor duplicate = descriptors_.AddFile(descriptors_.GetFile(replacement));
  std::swap(descriptors_.GetFile(file), descriptors_.GetFile(duplicate));
  descriptors_.CloseFile(duplicate);
  return {};
}

SystemResult<FileMetadata> SimulatedFileSystem::GetMetadata(Descriptor file, Coherence coherence) {
  // The kernel answers that without a request to the storage.
  if (coherence == Coherence::kSkipped) return ReadMetadata(*descriptors_.GetFile(file).inode);
  return RunCall(
      FileOperation::kGetMetadata, file, "",
      [&](File& target) -> SystemResult<FileMetadata> { return ReadMetadata(*target.inode); });
}

SystemResult<FileMetadata> SimulatedFileSystem::GetMetadataAt(Descriptor directory,
                                                              const std::string& name,
                                                              Coherence /*coherence*/) {
  return RunCall(FileOperation::kGetMetadata, directory, name, [&](File& parent) {
    return LookUpName(parent.inode, name).map([&](const InodePointer& inode) {
      return ReadMetadata(*inode);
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
  return volume_.mount_info_;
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

SystemResult<> SimulatedFileSystem::SetTimes(Descriptor file, std::optional<FileTime> access_time,
                                             std::optional<FileTime> modification_time) {
  return RunCall(FileOperation::kSetAttributes, file, "", [&](File& target) -> SystemResult<> {
    if (auto result = CheckOwner(*target.inode); !result) return result;
    // As the NFS client does, so that no later writeback replaces modification_time.
    if (auto written = WriteBack(*target.inode); !written) return written;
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

SystemResult<std::vector<std::string>> SimulatedFileSystem::ListExtendedAttributes(
    Descriptor directory, const std::string& name) {
  return RunCall(FileOperation::kGetMetadata, directory, name, [&](File& base) {
    return (name.empty() ? base.inode : LookUpName(base.inode, name))
        .map([](const InodePointer& inode) {
          std::vector<std::string> keys;
          for (const auto& [key, value] : inode->extended_attributes) keys.push_back(key);
          return keys;
        });
  });
}

SystemResult<> SimulatedFileSystem::WriteExtendedAttribute(Descriptor directory,
                                                           const std::string& name, const char* key,
                                                           std::string_view value) {
  return RunCall(FileOperation::kSetAttributes, directory, name, [&](File& base) -> SystemResult<> {
    if (value.size() > kMaxExtendedAttributeSize) return Fail(errc::argument_list_too_long);
    if (std::string_view(key).starts_with("system.")) return Fail(errc::operation_not_supported);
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

SystemResult<> SimulatedFileSystem::CreateSymbolicLink(Descriptor directory,
                                                       const std::string& name,
                                                       const std::string& target) {
  return RunCall(FileOperation::kCreate, directory, name, [&](File& parent) -> SystemResult<> {
    if (auto result = CheckNewName(parent.inode, name); !result) return result;
    const auto link = volume_.CreateInode(FileType::kSymbolicLink, 0777, credentials_);
    link->data = target;
    volume_.AddEntry(*parent.inode, name, link);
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
  (*inode)->unlinking_host = caller_.id;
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
    if ((*inode)->metadata.type == FileType::kSymbolicLink && !path.empty()) {
      return Fail(errc::too_many_symbolic_link_levels);
    }
    ancestors.push_back(*inode);
  }
  return {};
}

Descriptor SimulatedFileSystem::AddFile(const InodePointer& inode, std::string path, OpenMode mode,
                                        IoMode io_mode) {
  if (mode != OpenMode::kPath) RevalidateAtOpen(*inode);
  return descriptors_.AddFile(
      {inode, std::move(path), mode, io_mode, caller_.id, volume_.mount_numbers_[caller_.id]});
}

FileMetadata SimulatedFileSystem::ReadMetadata(Inode& inode) const {
  inode.MarkAccessed(caller_.id);
  FileMetadata metadata = inode.metadata;
  // Differs between hosts and between mounts, like st_dev.
  metadata.device = 100 + ToInteger(caller_.id) + 10'000 * volume_.mount_numbers_[caller_.id];
  if (inode.has_constant_times) metadata.modification_time = metadata.change_time = WallTime();
  metadata.size = inode.data.size();
  metadata.allocated_size = (metadata.size + kBlockSize - 1) / kBlockSize * kBlockSize;
  return metadata;
}

SystemResult<> SimulatedFileSystem::CheckUsable(const File& file) const {
  if (file.mount_number != volume_.mount_numbers_[file.host]) return Fail(errc::not_connected);
  const bool is_stale = volume_.has_stale_handles_ && file.inode->metadata.link_count == 0 &&
                        file.inode->unlinking_host != file.host;
  return is_stale ? Fail(static_cast<errc>(ESTALE)) : SystemResult<>();
}

}  // namespace godwit::simulation
