#include "file_store/recycle_bin_jobs.h"

#include <algorithm>

#include <fmt/format.h>

#include "file_store/directory_syncer.h"
#include "file_store/project_trees.h"

namespace godwit::files {
namespace {

using access::Ace;
using access::SecurityDescriptor;
using access::UnixIdType;
using std::errc;
using enum AccessMask;
using enum RecycleBinPath::Level;

// The file ID of a copy's original, while that exists.
constexpr char kOriginalKey[] = "user.godwit.original";

SecurityDescriptor MakeDescriptor(RecycleBinPath path) {
  const access::Sid owner = access::MakeUnixSid({UnixIdType::kUser, path.uid});
  SecurityDescriptor descriptor{.control = SecurityDescriptor::kDaclProtected,
                                .owner = owner,
                                .group = access::MakeUnixSid({UnixIdType::kGroup, 0})};
  if (path.level == kBin) {
    descriptor.dacl = {{.access = kFileRead | kExecute, .sid = access::kEveryoneSid}};
    return descriptor;
  }
  descriptor.dacl = {
      {.access = path.level == kUser ? kFileAll & ~kDelete : kFileAll, .sid = owner},
      {.flags = Ace::kInheritable | Ace::kInheritOnly, .access = kFileAll, .sid = owner}};
  // The files below keep their own permissions, and shares need not check traversal.
  if (path.level != kDate) descriptor.control |= SecurityDescriptor::kDaclLimitsDescendants;
  return descriptor;
}

// Storage without extended attributes keeps only the mode.
SystemResult<> WriteBinPermissions(const ExtendedAttributes& directory, RecycleBinPath path) {
  FilePermissions permissions{
      .posix = {.is_directory = true, .uid = path.uid},
      .descriptor = std::make_shared<SecurityDescriptor>(MakeDescriptor(path)),
      .is_stored = true,
      .enforces_posix = directory.GetFileSystem().GetUserId() == 0};
  permissions.posix.acl = access::PosixAcl::FromMode(path.level == kBin ? 0755 : 0700);
  const SystemResult<> written = WritePermissions(directory, permissions);
  if (written != Fail(errc::operation_not_supported)) return written;
  permissions.is_stored = false;
  return WritePermissions(directory, permissions);
}

// A directory that has other content than a bin's keeps its permissions, which protect that.
SystemResult<> MarkBin(const ExtendedAttributes& directory) {
  FileSystem& file_system = directory.GetFileSystem();
  auto entries = file_system.ListDirectory(directory.GetFile());
  // A daemon that does not run as root cannot list a directory that it has just created.
  if (entries == Fail(errc::permission_denied) && IsIncomplete(directory.GetMetadata()))
    entries.emplace();
  if (!entries) return Fail(entries.error());
  const bool has_only_users = std::ranges::all_of(*entries, [](const DirectoryEntry& entry) {
    return ParseUserDirectoryName(entry.name).has_value();
  });
  const auto previous = ReadPermissions(directory);
  if (!previous) return Fail(previous.error());
  return file_system.SetMode(directory.GetFile(), directory.GetMetadata().mode | kRecycleBinMarker)
      .and_then([&] { return directory.ListAgain(); })
      .and_then([&](const ExtendedAttributes& marked) {
        if (has_only_users) return WriteBinPermissions(marked, {});
        // The digest of a stored descriptor covers the mode.
        return previous->is_stored ? WritePermissions(marked, *previous) : SystemResult<>();
      });
}

std::string FormatOriginal(FileIdentity original) { return fmt::to_string(GetFileId(original)); }

// The signature of kUnprivilegedNtaclKey covers the inode number. The host maintains the keys of
// the other namespaces, such as its security labels.
bool IsCopiedKey(const std::string& key) {
  if (key == kOriginalKey || key == kSeparateSignatureKey || key == kUnprivilegedNtaclKey)
    return false;
  return key.starts_with("user.") || key == kAccessAclKey || key == kDefaultAclKey ||
         key == kNtaclKey || key == "system.nfs4_acl";
}

SystemResult<> CopyValue(const ExtendedAttributes& original, const ExtendedAttributes& copy,
                         const std::string& key) {
  return original.ReadValue(key.c_str()).and_then([&](const std::optional<std::string>& value) {
    return value ? copy.WriteValue(key.c_str(), *value) : SystemResult<>();
  });
}

// An outdated value goes first, because it takes space. The descriptor follows the POSIX
// permissions, without which its digest would not match.
SystemResult<> CopyKeysAndMode(const ExtendedAttributes& original, const ExtendedAttributes& copy) {
  FileSystem& file_system = copy.GetFileSystem();
  const FileMetadata& metadata = original.GetMetadata();
  SystemResult<> result;
  for (const std::string& key : copy.GetKeys()) {
    if (result && (IsCopiedKey(key) || key == kUnprivilegedNtaclKey) && !original.HasKey(key))
      result = copy.RemoveValue(key.c_str());
  }
  if (result && file_system.GetUserId() == 0)
    result = file_system.SetOwner(copy.GetFile(), metadata.uid, metadata.gid);
  if (result) result = file_system.SetMode(copy.GetFile(), metadata.mode);
  for (const std::string& key : original.GetKeys()) {
    if (result && IsCopiedKey(key) && key != kNtaclKey) result = CopyValue(original, copy, key);
  }
  if (!result || original.HasKey(kNtaclKey))
    return result.and_then([&] { return CopyValue(original, copy, kNtaclKey); });
  if (!original.HasKey(kUnprivilegedNtaclKey)) return {};
  return ReadPermissions(original).and_then([&](const FilePermissions& permissions) {
    return copy.ListAgain().and_then(
        [&](const ExtendedAttributes& current) { return WritePermissions(current, permissions); });
  });
}

// XFS gives a symbolic link no project ID after its creation, and then refuses to move it.
SystemResult<> MoveSymbolicLink(FileSystem& file_system, const EntryName& source,
                                const EntryName& target, FileIdentity file) {
  const auto link_target = file_system.ReadSymbolicLink(source.directory, source.name);
  if (link_target == Fail(errc::invalid_argument)) return Fail(errc::cross_device_link);
  return link_target
      .and_then([&](const std::string& path) {
        return file_system.CreateSymbolicLink(target.directory, target.name, path);
      })
      .and_then([&] { return SyncDirectory(file_system, target.directory); })
      .and_then([&] { return RemoveEntry(file_system, source, file, /*is_directory=*/false); })
      .map([](bool) {});
}

}  // namespace

bool IsBinDirectoryIntact(const Location& location, RecycleBinPath path) {
  const FileMetadata& metadata = location.metadata.value();
  const FilePermissions& permissions = location.permissions.value();
  if (IsIncomplete(metadata) || permissions.is_incomplete) return false;
  if (path.level == kBin) return (metadata.mode & kRecycleBinMarker) != 0;
  if (path.level == kEntry) return true;
  if (!permissions.is_stored) return metadata.uid == path.uid && (metadata.mode & 0777) == 0700;
  const SecurityDescriptor expected = MakeDescriptor(path);
  const SecurityDescriptor& actual = *permissions.descriptor;
  return actual.owner == expected.owner && actual.dacl == expected.dacl &&
         (actual.control & expected.control) == expected.control;
}

SystemResult<> PrepareBinDirectory(FileSystem& file_system, Descriptor directory,
                                   RecycleBinPath path) {
  const auto attributes = ExtendedAttributes::List(file_system, directory);
  if (!attributes) return Fail(attributes.error());
  if (path.level == kBin) return MarkBin(*attributes);
  const FileMetadata& metadata = attributes->GetMetadata();
  if (path.level == kUser && !attributes->HasDescriptor() && !IsIncomplete(metadata) &&
      metadata.uid != path.uid && file_system.GetUserId() == 0) {
    return Fail(errc::permission_denied);
  }
  return WriteBinPermissions(*attributes, path);
}

SystemResult<bool> IsCopyOf(FileSystem& file_system, const EntryName& entry,
                            FileIdentity original) {
  const auto value = file_system.ReadExtendedAttribute(entry.directory, entry.name, kOriginalKey);
  if (value) return *value == FormatOriginal(original);
  if (value.error() == errc::operation_not_supported) return true;
  if (value.error() != errc::no_message_available) return Fail(value.error());
  return (entry.name.empty() ? file_system.GetMetadata(entry.directory)
                             : file_system.GetMetadataAt(entry.directory, entry.name))
      .map(IsIncomplete);
}

SystemResult<> SetOriginal(FileSystem& file_system, Descriptor directory, FileIdentity original) {
  const SystemResult<> written =
      file_system.WriteExtendedAttribute(directory, "", kOriginalKey, FormatOriginal(original));
  return written == Fail(errc::operation_not_supported) ? SystemResult<>() : written;
}

SystemResult<> ClearOriginal(FileSystem& file_system, const std::string& copy_path) {
  return file_system.OpenRoot(copy_path).and_then([&](Descriptor copy) {
    return file_system.RemoveExtendedAttribute(*ScopedDescriptor(file_system, copy), "",
                                               kOriginalKey);
  });
}

SystemResult<> CopyDirectoryState(FileSystem& file_system, Descriptor original, Descriptor copy) {
  const auto source = ExtendedAttributes::List(file_system, original);
  const auto target = ExtendedAttributes::List(file_system, copy);
  if (!source || !target) return Fail(source ? target.error() : source.error());
  const auto info = ReadFileInfo(*source);
  if (!info) return Fail(info.error());
  if (const auto copied = CopyKeysAndMode(*source, *target); !copied) return copied;
  const SystemResult<> stored =
      target->ListAgain()
          .and_then([&](const ExtendedAttributes& current) {
            return UpdateStoredAttributes(current, {.creation_time = info->creation_time});
          })
          .map([](const StoredAttributes&) {});
  // The original can have used all space for attributes, or the storage can have none.
  if (!stored && stored.error() != errc::no_space_on_device &&
      stored.error() != errc::operation_not_supported) {
    return stored;
  }
  return file_system.SetTimes(copy, source->GetMetadata().access_time, info->modification_time);
}

SystemResult<bool> MoveIntoBin(FileSystem& file_system, const EntryName& source,
                               const EntryName& target, FileIdentity file,
                               ProjectQuotas* projects) {
  const auto exists = RefersToFile(file_system, source, file);
  if (exists != true) return exists;
  const auto existing = file_system.GetMetadataAt(target.directory, target.name);
  if (existing) {
    if (GetIdentity(*existing) != file) return Fail(errc::file_exists);
    // The attempt that has added that link can have failed before its sync.
    return SyncDirectory(file_system, target.directory).and_then([&] {
      return RemoveEntry(file_system, source, file, /*is_directory=*/false);
    });
  }
  if (existing.error() != errc::no_such_file_or_directory) return Fail(existing.error());
  // Unlike kNoReplace, this mode is one call on any storage.
  const auto rename_source = [&] {
    return RenameEntry(file_system, source, target, file, RenameMode::kReplace);
  };
  SystemResult<> moved =
      RenameAmongProjects(file_system, projects, source, target.directory, rename_source);
  if (moved == Fail(errc::cross_device_link))
    moved = MoveSymbolicLink(file_system, source, target, file);
  return moved.map([] { return true; });
}

}  // namespace godwit::files
