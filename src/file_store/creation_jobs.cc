#include "file_store/creation_jobs.h"

#include "file_store/access_rules.h"
#include "file_store/client_attributes.h"
#include "file_store/entry_jobs.h"
#include "file_store/open_jobs.h"
#include "volumes/share_roots.h"

namespace godwit::files {
namespace {

constexpr char kCreateIdKey[] = "user.godwit.create_id";

// The creation of `name` failed with `error`, but may have taken effect (see entry_jobs.h). The
// name was absent under its lock, so an empty entry that looks like the requested one is its
// result.
SystemResult<Descriptor> OpenIfCreated(FileSystem& file_system, Descriptor parent,
                                       const std::string& name, bool is_directory, IoMode io_mode,
                                       std::errc error) {
  const std::uint32_t user = file_system.GetUserId();
  file_system.SetCredentials(std::nullopt);
  const auto entry = file_system.GetMetadataAt(parent, name);
  if (!entry) {
    const bool is_absent = IsRemovalError(entry.error()) || entry.error() == error;
    return Fail(is_absent ? error : std::errc::io_error);
  }
  if (is_directory ? !IsDirectory(*entry) || entry->uid != user
                   : !HasCreationMarker(*entry) || entry->size != 0) {
    return Fail(std::errc::file_exists);
  }
  const auto opened = file_system.OpenFile(
      parent, name, is_directory ? OpenMode::kRead : OpenMode::kReadWrite, io_mode);
  if (!opened) return Fail(std::errc::io_error);
  ScopedDescriptor descriptor(file_system, *opened);
  if (is_directory) {
    const auto is_empty = file_system.IsDirectoryEmpty(*descriptor);
    if (is_empty != true) return Fail(is_empty ? std::errc::file_exists : std::errc::io_error);
  }
  return descriptor.Release();
}

SystemResult<Descriptor> CreateAndOpen(FileSystem& file_system, const Location& location,
                                       bool is_directory, std::uint32_t mode, IoMode io_mode) {
  const Descriptor parent = *location.parent.descriptor;
  const std::string name = location.GetName();
  // The creator may lack the permission to open the directory.
  const auto created =
      is_directory
          ? file_system.CreateDirectory(parent, name, mode).map([] { return Descriptor(); })
          : file_system.CreateFile(parent, name, mode | kCreationMarker, io_mode);
  if (!created)
    return OpenIfCreated(file_system, parent, name, is_directory, io_mode, created.error());
  file_system.SetCredentials(std::nullopt);
  if (!is_directory) return created;
  const auto opened = file_system.OpenFile(parent, name, OpenMode::kRead);
  return opened ? opened
                : Fail(std::errc::io_error);  // Any other error denies that the entry exists.
}

// Follows the creation of the entry, or a change of its mode. The storage has answered that with
// the metadata, which can lack only the birth time.
SystemResult<FileMetadata> GetReturnedMetadata(FileSystem& file_system, const Location& location) {
  const auto metadata = file_system.GetMetadata(*location.descriptor, Coherence::kSkipped);
  const bool is_complete = metadata && (metadata->birth_time != WallTime() ||
                                        location.parent.metadata.birth_time == WallTime());
  return is_complete ? metadata : file_system.GetMetadata(*location.descriptor);
}

// Stores the permissions of a new directory, and `client_attributes`, or else removes the entry.
SystemResult<> StoreInitialAttributes(FileSystem& file_system,
                                      std::span<const ClientAttribute> client_attributes,
                                      Location& location) {
  const Descriptor entry = *location.descriptor;
  const FileMetadata created = location.metadata.value();
  const bool stores_permissions = IsDirectory(created) && location.permissions;
  if (!stores_permissions && client_attributes.empty()) return {};
  const auto metadata =
      ExtendedAttributes::List(file_system, entry, "", created)
          .and_then([&](const ExtendedAttributes& attributes) {
            SystemResult<> written = WriteClientAttributes(attributes, client_attributes);
            if (!written || !stores_permissions) return written;
            // A sync of its parent does not cover the mode that a CephFS client has cached.
            return WritePermissions(attributes, location.permissions.value()).and_then([&] {
              return file_system.SyncFile(entry);
            });
          })
          .and_then([&] { return file_system.GetMetadata(entry); });
  if (metadata) {
    location.metadata = *metadata;
    return {};
  }
  // A job cannot use the DescriptorCloser.
  std::ignore = file_system.CloseFile(location.descriptor.Release());
  const auto removed =
      RemoveEntry(file_system, GetEntryName(location), GetIdentity(created), IsDirectory(created));
  return Fail(removed ? metadata.error() : std::errc::io_error);
}

SystemResult<> ReopenEntry(FileSystem& file_system, DescriptorCloser& closer, const Tree& tree,
                           Location& location) {
  const OpenMode mode = IsDirectory(*location.metadata) ? OpenMode::kRead : OpenMode::kReadWrite;
  return file_system
      .OpenFile(*location.parent.descriptor, location.GetName(), mode, tree.root->io_mode)
      .and_then([&](Descriptor file) {
        location.descriptor = OwnedDescriptor(closer, file);
        return file_system.GetMetadata(file);
      })
      .and_then([&](const FileMetadata& metadata) -> SystemResult<> {
        if (!IsSameFile(metadata, *location.metadata)) return Fail(kStaleFileError);
        return {};
      });
}

// Only a default ACL gives a new file an attribute that matters here.
bool HasInheritedAcl(const Location& location) {
  return location.parent.permissions.value().posix.default_acl.has_value();
}

// ApplyAttributes handles a refusal.
bool HasFailed(const PreparedFile& file) {
  return !file.attributes && file.attributes.error() != std::errc::operation_not_supported &&
         file.attributes.error() != std::errc::permission_denied;
}

// Returns the keys of a file that has just been completed, and sets `permissions`.
SystemResult<ExtendedAttributes> CompleteFile(FileSystem& file_system, const Location& location,
                                              const PreparedFile& prepared,
                                              std::optional<FilePermissions>& permissions) {
  const Descriptor file = *location.descriptor;
  // The file can be removed only while it has its marker.
  if (HasFailed(prepared)) return Fail(prepared.attributes.error());
  SystemResult<> completed;
  if (!location.permissions) {
    completed = file_system.SetMode(file, location.metadata->mode & ~kCreationMarker);
  } else if (prepared.has_permissions &&
             file_system.SetMode(file, location.permissions->posix.acl.GetMode())) {
    permissions = location.permissions;
  } else {
    completed = ExtendedAttributes::List(file_system, file)
                    .and_then([&](const ExtendedAttributes& attributes) {
                      return WritePermissions(attributes, *location.permissions);
                    })
                    .and_then([&] { return file_system.GetMetadata(file); })
                    .and_then([&](const FileMetadata& current) {
                      return file_system.SetMode(file, current.mode & ~kCreationMarker);
                    });
  }
  return completed.and_then([&] { return GetReturnedMetadata(file_system, location); })
      .and_then([&](const FileMetadata& current) -> SystemResult<ExtendedAttributes> {
        if (permissions)
          return ExtendedAttributes::AssumeKeys(file_system, file, current, {kNtaclKey});
        if (!location.permissions && !HasInheritedAcl(location))
          return ExtendedAttributes::AssumeKeys(file_system, file, current, {});
        return ExtendedAttributes::List(file_system, file, "", current);
      });
}

}  // namespace

SystemResult<> CreateEntry(FileSystem& file_system, DescriptorCloser& closer, const Tree& tree,
                           const OpenOptions& options, Location& location) {
  const bool is_directory = options.kind == FileKind::kDirectory;
  const FilePermissions& parent = location.parent.permissions.value();
  std::uint32_t mode = GetInheritedMode(parent, is_directory);
  if (location.permissions) {
    mode =
        is_directory || parent.enforces_posix ? kIncompleteMode : kUnprivilegedIncompleteFileMode;
    // Inherited permissions could be wider than a descriptor that the creator has requested.
    const bool only_inherits = options.descriptor == nullptr ||
                               options.descriptor->parts == access::DescriptorParts::kNone;
    if (is_directory && only_inherits) mode = kDirectoryMarkerMode;
  }
  std::optional<Credentials> credentials = tree.options.credentials;
  const Credentials owner = GetNewOwner(tree, parent);
  bool is_excluded_by_group = false;
  if (credentials && credentials->gid != owner.gid &&
      (parent.posix.special_bits & kSetGroupIdBit) == 0 && owner.gid == parent.posix.gid) {
    constexpr access::PosixRights kCreationRights = access::kPosixWrite | access::kPosixExecute;
    is_excluded_by_group =
        (parent.posix.acl.ApplyMask(parent.posix.acl.group) & kCreationRights) != kCreationRights;
    credentials->supplementary_gids.push_back(std::exchange(credentials->gid, owner.gid));
  }
  file_system.SetCredentials(credentials);
  auto opened = CreateAndOpen(file_system, location, is_directory, mode, tree.root->io_mode);
  // The user may have a right that the kernel does not know of.
  if (opened == Fail(std::errc::permission_denied) &&
      (parent.is_stored || is_excluded_by_group || CanOverridePosix(tree))) {
    // A local file system, which is always buffered, can have a reserve that root would use.
    if (tree.root->io_mode == IoMode::kBuffered) {
      const auto usage = file_system.GetSpaceUsage(*location.parent.descriptor);
      if (usage && usage->total_bytes > 0 && usage->available_bytes == 0)
        return Fail(std::errc::no_space_on_device);
    }
    file_system.SetCredentials(std::nullopt);
    opened = CreateAndOpen(file_system, location, is_directory, mode, tree.root->io_mode);
    if (opened && !location.permissions && parent.enforces_posix) {
      // Otherwise it remains root's, and so the user's too.
      std::ignore = file_system.SetOwner(*opened, owner.uid, owner.gid);
    }
  }
  if (!opened) return Fail(opened.error());
  location.descriptor = OwnedDescriptor(closer, *opened);
  const auto metadata = GetReturnedMetadata(file_system, location);
  if (!metadata) return Fail(std::errc::io_error);  // Any other error denies that the entry exists.
  location.metadata = *metadata;
  // Without it, as on storage that has no extended attributes, only a replay after a crash fails.
  if (!options.create_id.empty()) {
    std::ignore = ExtendedAttributes::AssumeKeys(file_system, *opened, *metadata, {})
                      .WriteValue(kCreateIdKey, options.create_id);
  }
  return StoreInitialAttributes(file_system, options.client_attributes, location);
}

SystemResult<bool> MatchCreateId(FileSystem& file_system, const Location& location,
                                 std::string_view create_id, bool can_adopt) {
  const auto opened =
      file_system.OpenFile(*location.parent.descriptor, location.GetName(), OpenMode::kPath);
  if (!opened) return Fail(opened.error());
  const ScopedDescriptor entry(file_system, *opened);
  const auto attributes = ExtendedAttributes::List(file_system, *entry);
  if (!attributes) return Fail(attributes.error());
  const FileMetadata& metadata = attributes->GetMetadata();
  if (!IsSameFile(metadata, *location.metadata)) return false;
  const auto stored_id = attributes->ReadValue(kCreateIdKey);
  if (!stored_id) return Fail(stored_id.error());
  if (*stored_id) return **stored_id == create_id;
  return can_adopt && HasCreationMarker(metadata) && metadata.size == 0 &&
         attributes->WriteValue(kCreateIdKey, create_id);
}

PreparedFile PrepareNewFile(FileSystem& file_system, const std::optional<AttributeUpdate>& update,
                            const Location& location) {
  const Descriptor file = *location.descriptor;
  PreparedFile prepared;
  // These come first, so that the change of the mode returns the final metadata. ApplyAttributes
  // handles the read-only attribute, which can be a part of that mode.
  if (update && !update->is_read_only.value_or(false)) {
    prepared.attributes = UpdateStoredAttributes(
        ExtendedAttributes::AssumeKeys(file_system, file, *location.metadata, {}), *update,
        /*is_new_file=*/true);
  }
  prepared.has_permissions =
      !HasFailed(prepared) && location.permissions && location.permissions->is_stored &&
      TryPrepareNewPermissions(file_system, file, *location.metadata, HasInheritedAcl(location),
                               *location.permissions);
  return prepared;
}

Result<EntryValue> CompleteEntry(FileSystem& file_system, DescriptorCloser& closer,
                                 const Tree& tree, const std::optional<AttributeUpdate>& update,
                                 Location& location, std::optional<PreparedFile> prepared) {
  if (!location.descriptor.IsOpen() && !ReopenEntry(file_system, closer, tree, location))
    return Fail(Status::kUnexpectedIoError);
  const bool is_directory = IsDirectory(*location.metadata);
  if (!prepared)
    prepared = is_directory ? PreparedFile() : PrepareNewFile(file_system, update, location);
  const SystemResult<StoredAttributes>& applied = prepared->attributes;
  std::optional<FilePermissions> permissions;
  const auto keys = is_directory ? ExtendedAttributes::List(file_system, *location.descriptor)
                                 : CompleteFile(file_system, location, *prepared, permissions);
  const auto attributes = keys.and_then(ReadStoredAttributes);
  if (!attributes) {
    // The caller removes a file. A job cannot use the DescriptorCloser; see RenamesOpenFiles.
    std::ignore = file_system.CloseFile(location.descriptor.Release());
    return Fail(ToStatus(attributes));
  }
  Result<EntryValue> value = EntryValue{.metadata = keys->GetMetadata(), .attributes = *attributes};
  if (applied) {
    value->attributes.value = applied->value;
    value->attributes.archived_time = applied->archived_time;
  } else if (update) {
    value = ApplyAttributes(*keys, *update, /*is_new_file=*/!is_directory);
  }
  // Without extended attributes, the read-only attribute is a change of the mode.
  if (!value || value->metadata.mode != keys->GetMetadata().mode) return value;
  if (!permissions) {
    if (auto stored = ReadPermissions(*keys)) permissions = *std::move(stored);
  }
  if (permissions) value->permissions = std::make_shared<FilePermissions>(*std::move(permissions));
  return value;
}

}  // namespace godwit::files
