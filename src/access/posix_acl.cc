#include "access/posix_acl.h"

#include "base/ids.h"
#include "base/wire_structure.h"

namespace godwit::access {
namespace {

constexpr std::uint32_t kVersion = 2;
constexpr std::uint32_t kUndefinedId = 0xFFFFFFFF;

struct EncodedEntry {
  Le16 tag;
  Le16 rights;
  Le32 id;
};

}  // namespace

PosixAcl PosixAcl::FromMode(std::uint32_t mode) {
  return {
      .owner = mode >> 6 & kPosixAll, .group = mode >> 3 & kPosixAll, .other = mode & kPosixAll};
}

std::uint32_t PosixAcl::GetConservativeMode() const {
  PosixAcl result{.owner = owner, .group = ApplyMask(group), .other = other};
  for (const auto& [id, rights] : named_entries) {
    if (id.type == UnixIdType::kUser) result.group &= ApplyMask(rights);
    result.other &= ApplyMask(rights);
  }
  return result.GetMode();
}

PosixAcl PosixAcl::ApplyCreationMode(std::uint32_t mode) const {
  const PosixAcl limit = FromMode(mode);
  PosixAcl result = *this;
  result.owner &= limit.owner;
  (result.mask ? *result.mask : result.group) &= limit.group;
  result.other &= limit.other;
  return result;
}

std::vector<PosixAclEntry> ListEntries(const PosixAcl& acl) {
  std::vector<PosixAclEntry> entries{{PosixTag::kOwner, acl.owner}};
  const auto add_named_entries = [&](UnixIdType type, PosixTag tag) {
    for (const auto& [id, rights] : acl.named_entries) {
      if (id.type == type) entries.push_back({tag, rights, id.value});
    }
  };
  add_named_entries(UnixIdType::kUser, PosixTag::kUser);
  entries.push_back({PosixTag::kOwningGroup, acl.group});
  add_named_entries(UnixIdType::kGroup, PosixTag::kGroup);
  if (acl.mask) entries.push_back({PosixTag::kMask, *acl.mask});
  entries.push_back({PosixTag::kOther, acl.other});
  return entries;
}

std::optional<PosixAcl> DecodePosixAcl(std::string_view bytes) {
  if (ReadStructure<Le32>(bytes) != kVersion) return std::nullopt;
  PosixAcl acl;
  for (std::size_t offset = sizeof(Le32); offset < bytes.size(); offset += sizeof(EncodedEntry)) {
    const auto entry = ReadStructure<EncodedEntry>(bytes, offset);
    if (!entry || entry->rights > kPosixAll) return std::nullopt;
    switch (const PosixTag tag{entry->tag.value()}; tag) {
      case PosixTag::kOwner:
        acl.owner = entry->rights;
        break;
      case PosixTag::kUser:
      case PosixTag::kGroup:
        acl.named_entries.emplace(
            UnixId{tag == PosixTag::kUser ? UnixIdType::kUser : UnixIdType::kGroup, entry->id},
            entry->rights);
        break;
      case PosixTag::kOwningGroup:
        acl.group = entry->rights;
        break;
      case PosixTag::kMask:
        acl.mask = entry->rights;
        break;
      case PosixTag::kOther:
        acl.other = entry->rights;
        break;
      default:
        return std::nullopt;
    }
  }
  return acl;
}

std::string EncodePosixAcl(const PosixAcl& acl) {
  std::string bytes(GetBytes(Le32(kVersion)));
  for (const PosixAclEntry& entry : ListEntries(acl)) {
    AppendStructure(bytes, EncodedEntry{ToInteger(entry.tag), ToLe16(entry.rights),
                                        entry.id.value_or(kUndefinedId)});
  }
  return bytes;
}

}  // namespace godwit::access
