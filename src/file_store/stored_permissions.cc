#include "file_store/stored_permissions.h"

#include "access/descriptor_table.h"
#include "access/ntacl_attribute.h"
#include "access/posix_mapping.h"
#include "access/traversal.h"
#include "file_store/descriptor_signature.h"
#include "file_store/metadata.h"

namespace godwit::files {
namespace {

using access::PosixAcl;
using access::PosixPermissions;
using access::SecurityDescriptor;
using std::errc;

constexpr int kMaxReadCount = 4;
constexpr std::uint32_t kNonOwnerWriteBits = 0022;
constexpr std::size_t kDescriptorTableSize = 64 << 10;

std::uint32_t GetSpecialBits(const FileMetadata& file) {
  return file.mode & (IsDirectory(file) ? kSetIdBits | kStickyBit : kSetIdBits);
}

SystemResult<std::optional<PosixAcl>> ReadPosixAcl(const ExtendedAttributes& file,
                                                   const char* key) {
  const auto value = file.ReadValue(key);
  if (!value) return Fail(value.error());
  if (!*value) return std::nullopt;
  auto acl = access::DecodePosixAcl(**value);
  if (!acl) return Fail(errc::permission_denied);
  return acl;
}

SystemResult<PosixPermissions> ReadPosixPermissions(const ExtendedAttributes& file) {
  auto acl = ReadPosixAcl(file, kAccessAclKey);
  auto default_acl = ReadPosixAcl(file, kDefaultAclKey);
  if (!acl || !default_acl) return Fail(acl ? default_acl.error() : acl.error());
  const FileMetadata& metadata = file.GetMetadata();
  return PosixPermissions{.is_directory = IsDirectory(metadata),
                          .uid = metadata.uid,
                          .gid = metadata.gid,
                          .special_bits = GetSpecialBits(metadata),
                          .acl = std::move(*acl).value_or(PosixAcl::FromMode(metadata.mode)),
                          .default_acl = *std::move(default_acl)};
}

SystemResult<std::optional<std::string>> ReadNtacl(const ExtendedAttributes& file) {
  return file.ReadValue(file.HasKey(kNtaclKey) ? kNtaclKey : kUnprivilegedNtaclKey);
}

// Samba gives each user or group whom a descriptor lets read or write at least that in POSIX.
bool ContradictsPrivateMode(const SecurityDescriptor& descriptor, const PosixPermissions& posix) {
  using access::Ace;
  if ((posix.acl.GetMode() & 0066) != 0) return false;
  const std::array own_sids = {descriptor.owner.value_or(access::kSystemSid), access::kSystemSid,
                               access::kAdministratorsSid, access::kCreatorOwnerSid,
                               access::kOwnerRightsSid};
  return std::ranges::any_of(access::GetEffectiveDacl(descriptor), [&](const Ace& entry) {
    return entry.type == access::AceType::kAllow && !entry.HasAnyFlag(Ace::kInheritOnly) &&
           HasAny(entry.access, AccessMask::kReadData | AccessMask::kWriteData) &&
           std::ranges::count(own_sids, entry.sid) == 0;
  });
}

// A copy that keeps the descriptor but not the POSIX ACL turns the ACL's mask into rights of the
// owning group, which nobody has granted, and loses the denials.
// Requires: header.IsVerifiable().
bool HasLostPosixAcl(const access::NtaclHeader& header, const SecurityDescriptor& descriptor,
                     PosixPermissions posix) {
  const bool can_allow_more = (posix.acl.group & ~posix.acl.other) != 0 ||
                              (posix.acl.other != 0 && descriptor.dacl &&
                               std::ranges::any_of(*descriptor.dacl, &access::Ace::IsDenying));
  if (posix.acl.mask || !can_allow_more || header.MatchesPosix(posix)) return false;
  const auto has_other_id = [](const std::optional<access::Sid>& sid, std::uint32_t id) {
    const auto stored_id = sid ? access::GetUnixId(*sid) : std::nullopt;
    return stored_id && stored_id->value != id;
  };
  if (has_other_id(descriptor.owner, posix.uid) || has_other_id(descriptor.group, posix.gid))
    return false;
  const auto needs_named_entry = [&](const access::Ace& entry) {
    return !entry.HasAnyFlag(access::Ace::kInheritOnly) && entry.sid != descriptor.owner &&
           entry.sid != descriptor.group && entry.sid != access::kEveryoneSid &&
           entry.sid != access::kSystemSid;
  };
  if (std::ranges::none_of(access::GetEffectiveDacl(descriptor), needs_named_entry)) return false;
  for (std::uint32_t mode = 0; mode <= 0777; ++mode) {
    posix.acl = PosixAcl::FromMode(mode);
    if (header.MatchesPosix(posix)) return false;
  }
  return true;
}

// Returns true if `posix` is narrower than any that WritePermissions stores with `descriptor`.
bool IsNarrowerThanProjection(const SecurityDescriptor& descriptor, const PosixPermissions& posix) {
  const PosixAcl& acl = posix.acl;
  access::PosixRights granted_rights = acl.group;
  for (const auto& [id, rights] : acl.named_entries) granted_rights |= rights;
  // The mapping of further SIDs can only widen it.
  const std::uint32_t minimum_mode =
      access::ProjectDescriptor(descriptor, nullptr, posix).acl.GetConservativeMode();
  return acl.ApplyMask(granted_rights) != granted_rights ||
         (minimum_mode & ~acl.GetMode() & 0066) != 0;
}

// Samba accesses the storage as the user, so the kernel applies a chmod that Samba cannot detect.
bool IsLimitedByPosix(std::string_view value, const FilePermissions& permissions) {
  const PosixPermissions& posix = permissions.posix;
  const auto header = access::DecodeNtaclHeader(value);
  if (!header) return false;
  if (header->IsVerifiable()) return HasLostPosixAcl(*header, *permissions.descriptor, posix);
  if (!header->has_unverifiable_digest)
    return IsNarrowerThanProjection(*permissions.descriptor, posix);
  const std::uint32_t full_mode = posix.is_directory ? 0777 : 0666;
  return (posix.acl.GetConservativeMode() & full_mode) != full_mode;
}

// After a chmod, chown or setfacl on the storage, Samba uses the POSIX permissions, unless it is
// configured to ignore them. Such a tree gives everybody access in its modes, which must not count.
bool IsSuperseded(const access::NtaclHeader& header, const SecurityDescriptor& descriptor,
                  const PosixPermissions& posix) {
  if (header.has_unverifiable_digest) return ContradictsPrivateMode(descriptor, posix);
  const bool is_unrestricted = (posix.acl.GetMode() & 0666) == 0666 && !posix.acl.mask;
  if (!header.IsVerifiable() || is_unrestricted || header.MatchesPosix(posix) ||
      HasLostPosixAcl(header, descriptor, posix)) {
    return false;
  }
  // A write to a regular file clears its set-ID bits.
  const auto matches_with_bits = [&](std::uint32_t bits) {
    PosixPermissions previous = posix;
    previous.special_bits |= bits;
    return header.MatchesPosix(previous);
  };
  return posix.is_directory ||
         std::ranges::none_of(std::array{kSetGroupIdBit, kSetIdBits & ~kSetGroupIdBit, kSetIdBits},
                              matches_with_bits);
}

// A daemon that runs as root trusts kUnprivilegedNtaclKey only where it must write that key itself,
// and only a signed value for the current POSIX permissions. Those must let nobody but the owner
// write, since a writer could remove the value, or restore an earlier one.
SystemResult<bool> IsTrusted(const ExtendedAttributes& file, const access::NtaclHeader& header,
                             std::string_view value) {
  if (file.HasKey(kNtaclKey)) return true;
  if (!header.digest || (file.GetMetadata().mode & kNonOwnerWriteBits) != 0 ||
      file.CanWriteSecurityNamespace()) {
    return false;
  }
  return AuthenticateNtacl(file, value);
}

// An untrusted descriptor may be narrower than `posix`, so ignoring it could widen access.
access::DescriptorPointer DeriveOwnerOnlyDescriptor(PosixPermissions posix) {
  posix.acl = {.owner = posix.acl.owner};
  posix.default_acl.reset();
  SecurityDescriptor descriptor = access::DeriveDescriptor(posix);
  std::erase_if(descriptor.dacl.value(),
                [&](const access::Ace& entry) { return entry.sid != descriptor.owner; });
  return std::make_shared<SecurityDescriptor>(std::move(descriptor));
}

// Returns null if `value` is superseded.
access::DescriptorPointer DecodeNtacl(std::string_view value, const FilePermissions& permissions) {
  thread_local access::DescriptorTable table(kDescriptorTableSize);
  const auto header = access::DecodeNtaclHeader(value);
  auto descriptor = header ? table.InternDescriptor(value, header->descriptor_offset) : nullptr;
  if (!descriptor)
    return std::make_shared<SecurityDescriptor>(SecurityDescriptor{.dacl = access::Acl()});
  if (!permissions.enforces_posix) return descriptor;
  return IsSuperseded(*header, *descriptor, permissions.posix) ? nullptr : descriptor;
}

// Without `digest`, the daemon does not run as root, and signs nothing.
SystemResult<> WriteNtacl(const ExtendedAttributes& file, const char* key,
                          const SecurityDescriptor& descriptor,
                          const std::optional<access::PosixDigest>& digest) {
  SystemResult<std::string> value = access::EncodeNtacl(descriptor, digest);
  if (key != kNtaclKey && digest) value = SignNtacl(file, *std::move(value));
  return value.and_then([&](const std::string& bytes) { return file.WriteValue(key, bytes); });
}

// Stores the descriptor so that it applies both before and after the file gets `next_mode`.
SystemResult<> WriteTransitionalNtacl(const ExtendedAttributes& file,
                                      const FilePermissions& permissions, std::uint32_t next_mode) {
  const auto fingerprint = access::MakeTransitionFingerprint(file.GetMetadata().mode,
                                                             file.HasKey(kAccessAclKey), next_mode);
  return file.WriteValue(kNtaclKey,
                         access::EncodeNtacl(*permissions.descriptor, std::nullopt, fingerprint));
}

// Returns what the storage has afterwards. `is_transitional`: it follows WriteTransitionalNtacl.
SystemResult<PosixPermissions> WritePosixPermissions(const ExtendedAttributes& file,
                                                     const FilePermissions& permissions,
                                                     bool is_transitional) {
  PosixPermissions posix = permissions.posix;
  FileSystem& file_system = file.GetFileSystem();
  SystemResult<FileMetadata> metadata = file.GetMetadata();
  if (permissions.enforces_posix && (posix.uid != metadata->uid || posix.gid != metadata->gid)) {
    // It clears the set-ID bits of a regular file.
    metadata = file_system.SetOwner(file.GetFile(), posix.uid, posix.gid).and_then([&] {
      return file_system.GetMetadata(file.GetFile());
    });
    if (!metadata) return Fail(metadata.error());
  }
  // It precedes the write access that it limits.
  if (permissions.enforces_posix && posix.IsStickyDirectory() &&
      (metadata->mode & kStickyBit) == 0) {
    metadata->mode |= kStickyBit;
    if (auto changed = file_system.SetMode(file.GetFile(), metadata->mode); !changed) {
      return Fail(changed.error());
    }
  }
  const bool clears_sticky_bit =
      permissions.enforces_posix
          ? posix.is_directory && !posix.IsStickyDirectory() && (metadata->mode & kStickyBit) != 0
          : HasDirectoryMarker(*metadata);
  posix.special_bits = GetSpecialBits(*metadata);

  SystemResult<> result;
  if (!posix.acl.mask || !file.WriteValue(kAccessAclKey, access::EncodePosixAcl(posix.acl))) {
    posix.acl = PosixAcl::FromMode(posix.acl.GetConservativeMode());
    const std::uint32_t mode = posix.acl.GetMode();
    if (is_transitional && mode != permissions.posix.acl.GetMode() &&
        mode != (metadata->mode & 0777)) {
      result = WriteTransitionalNtacl(file, permissions, mode);
    }
    // Without its ACL, the owning group would get the rights of the mask. So the mode comes first.
    if (result) result = file_system.SetMode(file.GetFile(), (metadata->mode & ~0777U) | mode);
    if (result) result = file.RemoveValue(kAccessAclKey);
  }
  if (result && clears_sticky_bit) {
    posix.special_bits &= ~kStickyBit;
    result = file_system.SetMode(file.GetFile(), posix.special_bits | posix.acl.GetMode());
  }
  if (result && (!posix.default_acl ||
                 !file.WriteValue(kDefaultAclKey, access::EncodePosixAcl(*posix.default_acl)))) {
    posix.default_acl.reset();
    result = file.RemoveValue(kDefaultAclKey);
  }
  return result.map([&] { return std::move(posix); });
}

// Writes the POSIX permissions, and then the descriptor again, with their digest.
SystemResult<> CompleteDescriptor(const ExtendedAttributes& file, const char* key,
                                  const FilePermissions& permissions) {
  const auto posix = WritePosixPermissions(file, permissions, /*is_transitional=*/key == kNtaclKey);
  // Such a daemon relies on no POSIX permission, and may not own the file.
  if (!permissions.enforces_posix) return {};
  if (!posix) return Fail(posix.error());
  const SystemResult<> written =
      WriteNtacl(file, key, *permissions.descriptor, access::ComputePosixDigest(*posix));
  if (written || key != kNtaclKey) return written;
  // A fingerprint needs no further space. If this fails too, the transitional one matches.
  std::ignore = file.WriteValue(key, access::EncodeNtacl(*permissions.descriptor, std::nullopt,
                                                         access::ComputeFingerprint(*posix)));
  return {};
}

// A new directory's kUnprivilegedNtaclKey has this digest until its POSIX permissions are stored.
// That distinguishes an interrupted creation from a direct change of a complete directory.
access::PosixDigest ComputeMarkerDigest() {
  return access::ComputePosixDigest({.is_directory = true,
                                     .special_bits = kStickyBit,
                                     .acl = PosixAcl::FromMode(kIncompleteMode)});
}

bool HasMarkerDigest(const ExtendedAttributes& file, const std::optional<std::string>& value) {
  if (!value || !IsDirectory(file.GetMetadata()) || file.HasKey(kNtaclKey)) return false;
  const auto header = access::DecodeNtaclHeader(*value);
  return header && header->digest == ComputeMarkerDigest();
}

// Returns the digest that kUnprivilegedNtaclKey has while the POSIX permissions change.
SystemResult<access::PosixDigest> ComputeTransitionalDigest(const ExtendedAttributes& file) {
  if (IsDirectory(file.GetMetadata())) {
    const auto value = ReadNtacl(file);
    if (!value) return Fail(value.error());
    if (*value ? HasMarkerDigest(file, *value) : HasDirectoryMarker(file.GetMetadata()))
      return ComputeMarkerDigest();
  }
  return ReadPosixPermissions(file).map(access::ComputePosixDigest);
}

PosixAcl RemoveNonOwnerWriteAccess(PosixAcl acl) {
  (acl.mask ? *acl.mask : acl.group) &= ~access::kPosixWrite;
  acl.other &= ~access::kPosixWrite;
  return acl;
}

// For a daemon that runs as root, this establishes the conditions of IsTrusted.
SystemResult<> WriteUnprivilegedNtacl(ExtendedAttributes file, FilePermissions permissions) {
  std::optional<access::PosixDigest> digest;
  if (permissions.enforces_posix) {
    PosixPermissions& posix = permissions.posix;
    // The marker digest supersedes the descriptor, so only the UID can identify the creator.
    if (HasDirectoryMarker(file.GetMetadata()) && !file.HasDescriptor() &&
        posix.uid != file.GetMetadata().uid) {
      auto changed =
          file.GetFileSystem().SetOwner(file.GetFile(), posix.uid, posix.gid).and_then([&] {
            return file.ListAgain();
          });
      if (!changed) return Fail(changed.error());
      file = *std::move(changed);
    }
    const auto transitional_digest = ComputeTransitionalDigest(file);
    if (!transitional_digest) return Fail(transitional_digest.error());
    digest = *transitional_digest;
    posix.acl = RemoveNonOwnerWriteAccess(std::move(posix.acl));
  }
  return WriteNtacl(file, kUnprivilegedNtaclKey, *permissions.descriptor, digest)
      .and_then([&] { return CompleteDescriptor(file, kUnprivilegedNtaclKey, permissions); })
      .map([&] { std::ignore = file.RemoveValue(kSeparateSignatureKey); });
}

struct StoredDescriptor {
  access::NtaclHeader header;
  SecurityDescriptor descriptor;
  std::string value;
};

// Whether or not it is trusted. Returns nullopt if it is absent or cannot be decoded.
SystemResult<std::optional<StoredDescriptor>> ReadStoredDescriptor(const ExtendedAttributes& file) {
  const auto value = ReadNtacl(file);
  if (!value) return Fail(value.error());
  const auto header = *value ? access::DecodeNtaclHeader(**value) : std::nullopt;
  auto decoded =
      header ? access::DecodeDescriptor(**value, header->descriptor_offset) : std::nullopt;
  if (!decoded) return std::nullopt;
  return StoredDescriptor{*header, std::move(decoded->values), **value};
}

}  // namespace

access::DescriptorPointer DeriveDescriptor(const FilePermissions& permissions,
                                           const FileMetadata& file) {
  SecurityDescriptor descriptor = access::DeriveDescriptor(permissions.posix);
  if (!permissions.enforces_posix) {
    const std::uint8_t flags = permissions.posix.is_directory ? access::Ace::kInheritable : 0;
    descriptor.dacl = {
        {.flags = flags, .access = AccessMask::kFileAll, .sid = access::kEveryoneSid}};
    if (HasCreationMarker(file) && (file.mode & 0777) == kUnprivilegedIncompleteFileMode)
      descriptor.dacl->clear();
  }
  return std::make_shared<SecurityDescriptor>(std::move(descriptor));
}

// WritePermissions replaces the attribute before and after it changes the POSIX permissions. A read
// that overlaps it can combine the digest of one state with the permissions of the other, so a
// mismatch, also of a signature, counts only if the attribute was the same before and after the
// permissions were read.
SystemResult<FilePermissions> ReadPermissions(const ExtendedAttributes& file) {
  FilePermissions permissions{.enforces_posix = file.GetFileSystem().GetUserId() == 0};
  std::optional<ExtendedAttributes> relisted;
  std::optional<std::string> previous_value;
  for (int read_count = 0; read_count < kMaxReadCount; ++read_count) {
    const ExtendedAttributes& listed = relisted ? *relisted : file;
    auto posix = ReadPosixPermissions(listed);
    auto value = ReadNtacl(listed);
    if (!posix || !value) return Fail(posix ? value.error() : posix.error());
    permissions.posix = *std::move(posix);
    permissions.descriptor = *value ? DecodeNtacl(**value, permissions) : nullptr;
    SystemResult<bool> is_trusted = true;
    if (permissions.descriptor && permissions.enforces_posix) {
      if (const auto header = access::DecodeNtaclHeader(**value))
        is_trusted = IsTrusted(listed, *header, **value);
    }
    if (!is_trusted) return Fail(is_trusted.error());
    if (!*is_trusted) permissions.descriptor = DeriveOwnerOnlyDescriptor(permissions.posix);
    permissions.is_limited_by_posix = permissions.descriptor && permissions.enforces_posix &&
                                      IsLimitedByPosix(value->value(), permissions);
    permissions.is_incomplete = permissions.enforces_posix && HasMarkerDigest(listed, *value);
    if (!*value || (permissions.descriptor && *is_trusted) || *value == previous_value) break;
    previous_value = *std::move(value);
    auto current = file.ListAgain();
    if (!current) return Fail(current.error());
    relisted = *std::move(current);
  }
  permissions.is_stored = permissions.descriptor != nullptr;
  if (!permissions.is_stored)
    permissions.descriptor = DeriveDescriptor(permissions, file.GetMetadata());
  return permissions;
}

bool HasPlannedAcl(const FilePermissions& current, const FilePermissions& planned) {
  const PosixAcl acl = RemoveNonOwnerWriteAccess(planned.posix.acl);
  return current.posix.acl == acl ||
         current.posix.acl == PosixAcl::FromMode(acl.GetConservativeMode());
}

SystemResult<> WritePermissions(const ExtendedAttributes& file,
                                const FilePermissions& permissions) {
  if (!permissions.is_stored) {
    // A mode cannot express this result of a save. It is all that some storage can keep.
    if ((permissions.descriptor->control & SecurityDescriptor::kHiddenControl) != 0) {
      FilePermissions stored = permissions;
      stored.is_stored = true;
      const SystemResult<> written = WritePermissions(file, stored);
      if (written != Fail(errc::operation_not_supported)) return written;
    }
    FilePermissions unstored = permissions;
    if (unstored.fallback_mode) unstored.posix.acl = PosixAcl::FromMode(*unstored.fallback_mode);
    return WritePosixPermissions(file, unstored, /*is_transitional=*/false)
        .and_then([&](const PosixPermissions&) { return file.RemoveValue(kUnprivilegedNtaclKey); })
        .and_then([&] { return file.RemoveValue(kNtaclKey); });
  }
  const SystemResult<> written =
      WriteTransitionalNtacl(file, permissions, permissions.posix.acl.GetMode());
  if (written) return CompleteDescriptor(file, kNtaclKey, permissions);
  // NFS has only the user namespace, and so has a daemon without CAP_SYS_ADMIN.
  const bool is_refused = written.error() == errc::operation_not_permitted ||
                          written.error() == errc::operation_not_supported;
  if (!is_refused || file.HasKey(kNtaclKey)) return written;
  return WriteUnprivilegedNtacl(file, permissions);
}

SystemResult<> ReplacePermissions(const ExtendedAttributes& file, const FilePermissions& current,
                                  const FilePermissions& permissions) {
  // A directory's sticky bit depends on its descriptor, and can be its marker.
  const bool keeps_posix = permissions.is_stored && permissions.enforces_posix &&
                           !permissions.posix.is_directory && permissions.posix == current.posix &&
                           file.HasKey(kNtaclKey);
  if (keeps_posix && WriteNtacl(file, kNtaclKey, *permissions.descriptor,
                                access::ComputePosixDigest(permissions.posix))) {
    return {};
  }
  return WritePermissions(file, permissions);
}

SystemResult<> WriteDurablePermissions(const ExtendedAttributes& file,
                                       const FilePermissions& permissions,
                                       SystemResult<>& sync_result) {
  return WritePermissions(file, permissions).and_then([&] {
    return SyncPermissions(file, sync_result);
  });
}

SystemResult<> SyncPermissions(const ExtendedAttributes& file, SystemResult<>& sync_result) {
  FileSystem& file_system = file.GetFileSystem();
  const auto opened = file_system.OpenFile(file.GetFile(), "", OpenMode::kRead);
  if (!opened) return Fail(errc::io_error);
  ScopedDescriptor descriptor(file_system, *opened);
  sync_result = file_system.SyncFile(*descriptor).and_then([&] { return descriptor.Close(); });
  return sync_result.map_error([](errc) { return errc::io_error; });
}

// The descriptor has its final digest at once. Until the file has its mode, that differs from
// the digest, so the descriptor is superseded and only the owner has access.
bool TryPrepareNewPermissions(FileSystem& file_system, Descriptor file,
                              const FileMetadata& metadata, bool has_inherited_acl,
                              const FilePermissions& permissions) {
  const PosixPermissions& posix = permissions.posix;
  if (!permissions.enforces_posix || posix.special_bits != 0 || posix.default_acl) return false;
  // The daemon creates a file as itself if the kernel does not know of the user's right.
  if ((posix.uid != metadata.uid || posix.gid != metadata.gid) &&
      !file_system.SetOwner(file, posix.uid, posix.gid)) {
    return false;
  }
  const auto attributes =
      ExtendedAttributes::AssumeKeys(file_system, file, metadata, {kAccessAclKey});
  SystemResult<> result = attributes.WriteValue(
      kNtaclKey, access::EncodeNtacl(*permissions.descriptor, access::ComputePosixDigest(posix)));
  if (result && posix.acl.mask) {
    result = attributes.WriteValue(kAccessAclKey, access::EncodePosixAcl(posix.acl));
  } else if (result && has_inherited_acl) {
    result = attributes.RemoveValue(kAccessAclKey);
  }
  return result.has_value();
}

bool HasSameDescriptor(FileSystem& file_system, Descriptor file, const FileMetadata& metadata,
                       const FilePermissions& permissions) {
  if (!permissions.is_stored) {
    const auto attributes = ExtendedAttributes::List(file_system, file, "", metadata);
    return attributes && !attributes->HasDescriptor();
  }
  if (!permissions.enforces_posix) return false;
  const auto attributes = ExtendedAttributes::AssumeKeys(file_system, file, metadata, {kNtaclKey});
  const auto value = ReadNtacl(attributes);
  const auto descriptor = value && *value ? DecodeNtacl(**value, permissions) : nullptr;
  return descriptor && *descriptor == *permissions.descriptor;
}

bool HasSamePosixPermissions(FileSystem& file_system, Descriptor file, const FileMetadata& metadata,
                             const FilePermissions& permissions) {
  // The value of an expected ACL also shows whether it exists. Only a directory has another.
  if (permissions.posix.acl.mask && !IsDirectory(metadata)) {
    return ReadPosixPermissions(ExtendedAttributes::AssumeKeys(
               file_system, file, metadata, {kAccessAclKey})) == permissions.posix;
  }
  return ExtendedAttributes::List(file_system, file, "", metadata).and_then(ReadPosixPermissions) ==
         permissions.posix;
}

SystemResult<bool> AdoptDescriptor(const ExtendedAttributes& file) {
  if (file.HasKey(kNtaclKey)) return false;
  auto posix = ReadPosixPermissions(file);
  auto stored = ReadStoredDescriptor(file);
  if (!posix || !stored) return Fail(posix ? stored.error() : posix.error());
  if (!*stored || IsSuperseded((*stored)->header, (*stored)->descriptor, *posix)) return false;
  const SystemResult<> written = WritePermissions(
      file, {.posix = *std::move(posix),
             .descriptor = std::make_shared<SecurityDescriptor>(std::move((*stored)->descriptor)),
             .is_stored = true});
  return written.and_then([&] { return file.ListAgain(); })
      .and_then([](const ExtendedAttributes& adopted) {
        return adopted.HasKey(kNtaclKey) ? adopted.RemoveValue(kUnprivilegedNtaclKey)
                                         : SystemResult<>();
      })
      .map([] { return true; });
}

SystemResult<bool> RestrictStoredTraversal(const ExtendedAttributes& file) {
  using access::Ace;
  auto stored = ReadStoredDescriptor(file);
  if (!stored) return Fail(stored.error());
  // Only Samba writes versions 2 and 3.
  if (!*stored || (*stored)->header.has_unverifiable_digest) return false;
  SecurityDescriptor& descriptor = (*stored)->descriptor;
  const bool is_directory = IsDirectory(file.GetMetadata());
  const access::Acl previous_dacl = access::GetEffectiveDacl(descriptor);
  descriptor.dacl = access::KeepTraversalFromFiles(
      previous_dacl, is_directory,
      [&](const Ace& ace) { return !is_directory || ace.HasAnyFlag(Ace::kObjectInherit); });
  if (descriptor.dacl == previous_dacl) return false;
  if (!access::CanEncode(descriptor)) return Fail(errc::no_space_on_device);
  const access::NtaclHeader& header = (*stored)->header;
  SystemResult<std::string> value =
      access::EncodeNtacl(descriptor, header.digest, header.fingerprint);
  if (!file.HasKey(kNtaclKey) && header.digest) {
    // The change must neither void a signature, nor give one to a value that had none.
    const auto is_authentic = AuthenticateNtacl(file, (*stored)->value);
    if (!is_authentic) return is_authentic;
    if (*is_authentic) value = SignNtacl(file, *std::move(value));
  }
  const char* const key = file.HasKey(kNtaclKey) ? kNtaclKey : kUnprivilegedNtaclKey;
  return value.and_then([&](const std::string& bytes) { return file.WriteValue(key, bytes); })
      .map([] { return true; });
}

}  // namespace godwit::files
