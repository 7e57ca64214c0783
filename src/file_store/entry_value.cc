#include "file_store/entry_value.h"

#include "base/check.h"
#include "godwit/proto/entries.pb.h"

namespace godwit::files {
namespace {

constexpr std::size_t kMaxInternedByteCount = std::size_t{1} << 20;
// Between hosts. Beyond it, a direct change of only an ACL on CephFS can go unnoticed until its
// value expires.
constexpr Duration kMaxClockDifference = 30s;

std::string EncodeInfo(const EntryValue& value) {
  const FileMetadata& file = value.metadata;
  proto::EntryInfo info;
  info.set_type(ToInteger(file.type));
  info.set_inode(file.inode);
  info.set_size(file.size);
  info.set_allocated_size(file.allocated_size);
  info.set_mode(file.mode);
  info.set_link_count(file.link_count);
  info.set_uid(file.uid);
  info.set_gid(file.gid);
  info.set_birth_time(file.birth_time.time_since_epoch().count());
  info.set_change_time(file.change_time.time_since_epoch().count());
  info.set_access_seconds(file.access_time.GetSeconds());
  info.set_access_nanoseconds(static_cast<std::uint32_t>(file.access_time.GetNanoseconds()));
  info.set_modification_seconds(file.modification_time.GetSeconds());
  info.set_modification_nanoseconds(
      static_cast<std::uint32_t>(file.modification_time.GetNanoseconds()));

  const StoredAttributes& attributes = value.attributes;
  if (attributes.value) {
    info.set_dos_attributes(attributes.value->attributes);
    info.set_creation_time(attributes.value->creation_time);
    info.set_generation(attributes.value->generation);
  }
  if (attributes.archived_time) info.set_archived_time(*attributes.archived_time);
  if (attributes.explicit_time)
    info.set_explicit_time(std::string(GetBytes(*attributes.explicit_time)));
  info.set_has_read_only_mode(attributes.has_read_only_mode);
  info.set_has_cache_owners(attributes.has_cache_owners);
  info.set_has_streams(attributes.has_streams);
  info.set_has_unchecked_permissions(value.has_unchecked_permissions);
  if (!value.link_target.empty()) info.set_link_target(value.link_target);
  return info.SerializeAsString();
}

}  // namespace

std::string EncodePermissions(const FilePermissions& permissions) {
  const access::PosixPermissions& posix = permissions.posix;
  proto::EntryPermissions message;
  message.set_is_directory(posix.is_directory);
  message.set_uid(posix.uid);
  message.set_gid(posix.gid);
  message.set_special_bits(posix.special_bits);
  message.set_acl(access::EncodePosixAcl(posix.acl));
  if (posix.default_acl) message.set_default_acl(access::EncodePosixAcl(*posix.default_acl));
  message.set_descriptor_bytes(
      access::EncodeDescriptor(*permissions.descriptor, access::DescriptorParts::kAll));
  message.set_is_stored(permissions.is_stored);
  message.set_enforces_posix(permissions.enforces_posix);
  message.set_is_limited_by_posix(permissions.is_limited_by_posix);
  message.set_is_incomplete(permissions.is_incomplete);
  return message.SerializeAsString();
}

FilePermissions DecodePermissions(const std::string& encoding) {
  proto::EntryPermissions message;
  GODWIT_CHECK(message.ParseFromString(encoding), "cached permissions are malformed");
  return {.posix = {.is_directory = message.is_directory(),
                    .uid = message.uid(),
                    .gid = message.gid(),
                    .special_bits = message.special_bits(),
                    .acl = access::DecodePosixAcl(message.acl()).value(),
                    .default_acl = message.has_default_acl()
                                       ? access::DecodePosixAcl(message.default_acl())
                                       : std::nullopt},
          .descriptor = std::make_shared<access::SecurityDescriptor>(
              access::DecodeDescriptor(message.descriptor_bytes()).value().values),
          .is_stored = message.is_stored(),
          .enforces_posix = message.enforces_posix(),
          .is_limited_by_posix = message.is_limited_by_posix(),
          .is_incomplete = message.is_incomplete()};
}

bool IsCacheable(const FileMetadata& file) {
  return (IsDirectory(file) || file.link_count <= 1) && !file.is_mount_point;
}

bool CanChangeTimeHideChange(const FileMetadata& file, Time read_time, const Scheduler& scheduler) {
  // With such a resolution, a wrong clock would hide the changes of a whole second for good.
  if (file.change_time.time_since_epoch() % 1s == Duration()) return true;
  const WallTime wall_time = scheduler.GetWallTime() - (scheduler.GetTime() - read_time);
  return file.change_time > wall_time - kMaxClockDifference;
}

names::Value EncodeEntryValue(const EntryValue& value) {
  // A descriptor that is derived from a very long POSIX ACL has no encoding.
  const bool has_permissions = value.permissions && CanEncode(*value.permissions->descriptor);
  return {EncodeInfo(value), has_permissions ? EncodePermissions(*value.permissions) : "",
          value.read_time};
}

EntryValue EntryDecoder::DecodeValue(const names::Value& value) {
  proto::EntryInfo info;
  GODWIT_CHECK(info.ParseFromString(value.info), "a cached value is malformed");
  EntryValue entry{.metadata = {.type = static_cast<FileType>(info.type()),
                                .inode = info.inode(),
                                .size = info.size(),
                                .allocated_size = info.allocated_size(),
                                .mode = info.mode(),
                                .link_count = info.link_count(),
                                .uid = info.uid(),
                                .gid = info.gid(),
                                .birth_time = WallTime(Duration(info.birth_time())),
                                .access_time = {info.access_seconds(), info.access_nanoseconds()},
                                .modification_time = {info.modification_seconds(),
                                                      info.modification_nanoseconds()},
                                .change_time = WallTime(Duration(info.change_time()))},
                   .attributes = {.has_read_only_mode = info.has_read_only_mode()},
                   .link_target = info.link_target(),
                   .read_time = value.read_time,
                   .has_unchecked_permissions = info.has_unchecked_permissions()};
  if (info.has_dos_attributes()) {
    entry.attributes.value = {info.dos_attributes(), info.creation_time(), info.generation()};
  }
  if (info.has_archived_time()) entry.attributes.archived_time = info.archived_time();
  entry.attributes.explicit_time = ReadStructure<ExplicitTime>(info.explicit_time());
  entry.attributes.has_cache_owners = info.has_cache_owners();
  entry.attributes.has_streams = info.has_streams();
  if (!value.permissions.empty()) entry.permissions = InternPermissions(value.permissions);
  return entry;
}

std::shared_ptr<const FilePermissions> EntryDecoder::InternPermissions(
    const std::string& encoding) {
  if (const auto entry = permissions_.find(encoding); entry != permissions_.end()) {
    return entry->second;
  }
  byte_count_ += encoding.size();
  if (byte_count_ > kMaxInternedByteCount) {
    permissions_.clear();
    byte_count_ = encoding.size();
  }
  return permissions_[encoding] = std::make_shared<FilePermissions>(DecodePermissions(encoding));
}

}  // namespace godwit::files
