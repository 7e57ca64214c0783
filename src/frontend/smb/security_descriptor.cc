#include "frontend/smb/security_descriptor.h"

#include "frontend/smb/access_rights.h"
#include "frontend/smb/encoding.h"

namespace godwit::frontend::smb {
namespace {

constexpr std::uint32_t kOwnerPart = 0x1;
constexpr std::uint32_t kGroupPart = 0x2;
constexpr std::uint32_t kDaclPart = 0x4;

constexpr std::uint32_t kReadBit = 4;
constexpr std::uint32_t kWriteBit = 2;
constexpr std::uint32_t kExecuteBit = 1;
constexpr int kGroupShift = 3;

struct DescriptorHeader {
  static constexpr std::uint16_t kHasDacl = 0x4;

  Le16 revision = 1;
  Le16 control = 0x8000;  // SE_SELF_RELATIVE
  Le32 owner_offset;
  Le32 group_offset;
  Le32 sacl_offset;
  Le32 dacl_offset;
};

struct AclHeader {
  Le16 revision = 2;
  Le16 size;
  Le16 entry_count;
  Le16 reserved;
};

// Followed by a SID.
struct AceHeader {
  static constexpr std::uint8_t kAllow = 0;
  static constexpr std::uint8_t kInheritable = 0x3;
  static constexpr std::uint8_t kInheritOnly = 0x8;

  std::uint8_t type;
  std::uint8_t flags;
  Le16 size;
  Le32 access;
};

std::string EncodeSid(char authority, std::initializer_list<std::uint32_t> sub_authorities) {
  std::string sid{1, static_cast<char>(sub_authorities.size()), 0, 0, 0, 0, 0, authority};
  for (const std::uint32_t sub_authority : sub_authorities)
    AppendStructure(sid, Le32(sub_authority));
  return sid;
}

// S-1-22 is the conventional authority of Unix IDs.
std::string EncodeOwnerSid(const files::FileInfo& file) { return EncodeSid(22, {1, file.uid}); }
std::string EncodeGroupSid(const files::FileInfo& file) { return EncodeSid(22, {2, file.gid}); }
std::string EncodeEveryoneSid() { return EncodeSid(1, {0}); }

// A client can execute each file that it can read, so only a directory's execute bit matters.
std::uint32_t ToAccess(const files::FileInfo& file, std::uint32_t bits) {
  return ((bits & kReadBit) != 0 ? rights::kFileRead : 0) |
         ((bits & kWriteBit) != 0 ? rights::kFileWrite : 0) |
         ((bits & (file.is_directory ? kExecuteBit : kReadBit)) != 0 ? rights::kFileExecute : 0);
}

std::uint32_t ToPermissionBits(files::AccessMask access) {
  using enum files::AccessMask;
  return (HasAny(access, kReadData) ? kReadBit : 0) | (HasAny(access, kWriteData) ? kWriteBit : 0) |
         (HasAny(access, kExecute) ? kExecuteBit : 0);
}

std::string EncodeDacl(const files::FileInfo& file) {
  AclHeader header{};
  std::string entries;
  const auto append_entry = [&](const std::string& sid, std::uint32_t access) {
    if (access == 0) return;
    const std::uint8_t flags = file.is_directory ? AceHeader::kInheritable : 0;
    AppendStructure(entries, AceHeader{AceHeader::kAllow, flags,
                                       ToLe16(sizeof(AceHeader) + sid.size()), access});
    entries.append(sid);
    ++header.entry_count;
  };
  append_entry(EncodeOwnerSid(file), rights::kFileAll);
  append_entry(EncodeGroupSid(file), ToAccess(file, file.mode >> kGroupShift));
  append_entry(EncodeEveryoneSid(), ToAccess(file, file.mode));
  header.size = ToLe16(sizeof(header) + entries.size());
  return std::string(GetBytes(header)) + entries;
}

Result<std::uint32_t> DecodeDacl(std::string_view descriptor, std::size_t offset,
                                 const files::FileInfo& file) {
  const auto header = ReadStructure<AclHeader>(descriptor, offset);
  if (!header) return Fail(Status::kInvalidParameter);
  offset += sizeof(*header);
  std::uint32_t mode = 0;
  for (int index = 0; index < header->entry_count; ++index) {
    const auto entry = ReadStructure<AceHeader>(descriptor, offset);
    const auto bytes = entry ? ReadBytes(descriptor, offset, entry->size) : std::nullopt;
    if (!bytes || bytes->size() < sizeof(*entry)) return Fail(Status::kInvalidParameter);
    offset += bytes->size();

    const std::string_view sid = bytes->substr(sizeof(*entry));
    if (entry->type != AceHeader::kAllow) return Fail(Status::kNotSupported);
    if (sid.starts_with(EncodeOwnerSid(file))) continue;
    const bool is_everyone = sid.starts_with(EncodeEveryoneSid());
    if ((!is_everyone && !sid.starts_with(EncodeGroupSid(file))) ||
        (entry->flags & AceHeader::kInheritOnly) != 0) {
      return Fail(Status::kNotSupported);
    }
    const std::uint32_t bits = ToPermissionBits(rights::MapGenericRights(entry->access));
    mode |= bits << kGroupShift | (is_everyone ? bits : 0);
  }
  return file.is_directory ? mode : mode & (0666 | file.mode);  // No file becomes executable.
}

}  // namespace

std::string EncodeSecurityDescriptor(const files::FileInfo& file, std::uint32_t parts) {
  DescriptorHeader header{};
  std::string body;
  const auto append_part = [&](const std::string& part) {
    const Le32 offset = ToLe32(sizeof(header) + body.size());
    body.append(part);
    return offset;
  };
  if ((parts & kOwnerPart) != 0) header.owner_offset = append_part(EncodeOwnerSid(file));
  if ((parts & kGroupPart) != 0) header.group_offset = append_part(EncodeGroupSid(file));
  if ((parts & kDaclPart) != 0) {
    header.control |= DescriptorHeader::kHasDacl;
    header.dacl_offset = append_part(EncodeDacl(file));
  }
  return std::string(GetBytes(header)) + body;
}

Result<std::uint32_t> DecodeSecurityDescriptor(std::string_view descriptor,
                                               const files::FileInfo& file, std::uint32_t parts) {
  const auto header = ReadStructure<DescriptorHeader>(descriptor);
  if (!header) return Fail(Status::kInvalidParameter);
  const auto changes_sid = [&](std::uint32_t part, std::size_t offset, const std::string& sid) {
    return (parts & part) != 0 && ReadBytes(descriptor, offset, sid.size()) != sid;
  };
  if (changes_sid(kOwnerPart, header->owner_offset, EncodeOwnerSid(file)) ||
      changes_sid(kGroupPart, header->group_offset, EncodeGroupSid(file)) ||
      header->sacl_offset != 0) {
    return Fail(Status::kNotSupported);
  }
  if ((parts & kDaclPart) == 0) return file.mode & 077;
  if (header->dacl_offset == 0) return Fail(Status::kNotSupported);
  return DecodeDacl(descriptor, header->dacl_offset, file);
}

}  // namespace godwit::frontend::smb
