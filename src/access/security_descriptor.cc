#include "access/security_descriptor.h"

#include <limits>

#include "base/wire_structure.h"

namespace godwit::access {
namespace {

struct DescriptorHeader {
  static constexpr std::uint16_t kHasDacl = 0x4;
  static constexpr std::uint16_t kHasSacl = 0x10;
  static constexpr std::uint16_t kSelfRelative = 0x8000;

  std::uint8_t revision = 1;
  std::uint8_t reserved = 0;  // Zero, or SecurityDescriptor::kDaclDefaulted.
  Le16 control = kSelfRelative;
  Le32 owner_offset = 0;
  Le32 group_offset = 0;
  Le32 sacl_offset = 0;
  Le32 dacl_offset = 0;
};

struct AclHeader {
  Le16 revision;
  Le16 size;
  Le16 entry_count;
  Le16 reserved;
};

// Followed by a SID, and by the condition if the type has one.
struct AceHeader {
  AceType type;
  std::uint8_t flags;
  Le16 size;
  Le32 access;
};

std::size_t GetEncodedSize(const Ace& ace) {
  return sizeof(AceHeader) + GetEncodedSize(ace.sid) + ace.condition.size();
}

std::size_t GetEncodedSize(const Acl& acl) {
  std::size_t size = sizeof(AclHeader);
  for (const Ace& ace : acl) size += GetEncodedSize(ace);
  return size;
}

// Returns the bytes of the ACL or entry at `offset`, whose Header has its size.
template <typename Header>
std::optional<std::string_view> ReadSizedElement(std::string_view bytes, std::size_t offset) {
  const auto header = ReadStructure<Header>(bytes, offset);
  if (!header || header->size < sizeof(Header)) return std::nullopt;
  return ReadBytes(bytes, offset, header->size);
}

std::optional<Ace> DecodeAce(std::string_view bytes) {
  const AceHeader header = ReadStructure<AceHeader>(bytes).value();
  const auto sid = DecodeSid(bytes, sizeof(header));
  if (!sid) return std::nullopt;
  Ace ace{header.type, header.flags, AccessMask{header.access.value()}, *sid};
  if (ace.type == AceType::kConditionalAllow || ace.type == AceType::kConditionalDeny) {
    ace.condition = bytes.substr(GetEncodedSize(ace));
  } else if (ace.type != AceType::kAllow && ace.type != AceType::kDeny) {
    return std::nullopt;
  }
  return ace;
}

std::optional<Acl> DecodeAcl(std::string_view bytes) {
  const AclHeader header = ReadStructure<AclHeader>(bytes).value();
  Acl acl;
  for (std::size_t offset = sizeof(header); acl.size() < header.entry_count;) {
    const auto entry = ReadSizedElement<AceHeader>(bytes, offset);
    auto ace = entry ? DecodeAce(*entry) : std::nullopt;
    if (!ace) return std::nullopt;
    acl.push_back(std::move(*ace));
    offset += entry->size();
  }
  return acl;
}

void AppendAcl(std::string& output, const Acl& acl) {
  constexpr std::uint16_t kRevision = 2;
  AppendStructure(output, AclHeader{kRevision, ToLe16(GetEncodedSize(acl)), ToLe16(acl.size()), 0});
  for (const Ace& ace : acl) {
    AppendStructure(
        output, AceHeader{ace.type, ace.flags, ToLe16(GetEncodedSize(ace)), ToInteger(ace.access)});
    AppendSid(output, ace.sid);
    output += ace.condition;
  }
}

}  // namespace

Acl GetEffectiveDacl(const SecurityDescriptor& descriptor) {
  return descriptor.dacl.value_or(Acl{{.access = AccessMask::kFileAll, .sid = kEveryoneSid}});
}

std::optional<DescriptorUpdate> DecodeDescriptor(std::string_view bytes, std::size_t offset) {
  const auto header = ReadStructure<DescriptorHeader>(bytes, offset);
  if (!header || header->revision != 1) return std::nullopt;
  DescriptorUpdate update;
  SecurityDescriptor& descriptor = update.values;
  descriptor.control =
      header->control & (SecurityDescriptor::kDaclControl | SecurityDescriptor::kSaclControl);
  descriptor.control |= header->reserved & SecurityDescriptor::kDaclDefaulted;
  if (header->owner_offset != 0) {
    descriptor.owner = DecodeSid(bytes, header->owner_offset);
    if (!descriptor.owner) return std::nullopt;
    update.parts = update.parts | DescriptorParts::kOwner;
  }
  if (header->group_offset != 0) {
    descriptor.group = DecodeSid(bytes, header->group_offset);
    if (!descriptor.group) return std::nullopt;
    update.parts = update.parts | DescriptorParts::kGroup;
  }
  if (header->sacl_offset != 0) {
    const auto sacl = ReadSizedElement<AclHeader>(bytes, header->sacl_offset);
    if (!sacl) return std::nullopt;
    descriptor.sacl = *sacl;
    update.parts = update.parts | DescriptorParts::kSacl;
  }
  if (header->dacl_offset != 0) {
    const auto dacl = ReadSizedElement<AclHeader>(bytes, header->dacl_offset);
    if (dacl) descriptor.dacl = DecodeAcl(*dacl);
    if (!descriptor.dacl) return std::nullopt;
  }
  if (descriptor.dacl || (header->control & DescriptorHeader::kHasDacl) != 0) {
    update.parts = update.parts | DescriptorParts::kDacl;
  }
  return update;
}

bool CanEncode(const SecurityDescriptor& descriptor) {
  return !descriptor.dacl ||
         GetEncodedSize(*descriptor.dacl) <= std::numeric_limits<std::uint16_t>::max();
}

std::string EncodeDescriptor(const SecurityDescriptor& descriptor, DescriptorParts parts,
                             std::string prefix) {
  std::string output = std::move(prefix);
  const std::size_t header_offset = output.size();
  DescriptorHeader header;
  AppendStructure(output, header);
  if (HasAny(parts, DescriptorParts::kOwner) && descriptor.owner) {
    header.owner_offset = ToLe32(output.size());
    AppendSid(output, *descriptor.owner);
  }
  if (HasAny(parts, DescriptorParts::kGroup) && descriptor.group) {
    header.group_offset = ToLe32(output.size());
    AppendSid(output, *descriptor.group);
  }
  if (HasAny(parts, DescriptorParts::kSacl) && !descriptor.sacl.empty()) {
    header.control |=
        DescriptorHeader::kHasSacl | (descriptor.control & SecurityDescriptor::kSaclControl);
    header.sacl_offset = ToLe32(output.size());
    output += descriptor.sacl;
  }
  if (HasAny(parts, DescriptorParts::kDacl)) {
    header.control |=
        DescriptorHeader::kHasDacl | (descriptor.control & SecurityDescriptor::kDaclControl);
    header.reserved = descriptor.control & SecurityDescriptor::kDaclDefaulted;
    if (descriptor.dacl) {
      header.dacl_offset = ToLe32(output.size());
      AppendAcl(output, *descriptor.dacl);
    }
  }
  StoreStructure(output, header_offset, header);
  return output;
}

}  // namespace godwit::access
