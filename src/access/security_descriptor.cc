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
  std::uint8_t reserved = 0;  // The bits of SecurityDescriptor::kHiddenControl.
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

bool IsDaclType(AceType type) {
  using enum AceType;
  return type == kAllow || type == kDeny || type == kConditionalAllow || type == kConditionalDeny;
}

// Other types can have further fields before their SID.
bool StartsWithSid(AceType type) {
  using enum AceType;
  return IsDaclType(type) || type == kAudit || type == kConditionalAudit || type == kLabel ||
         type == kResourceAttribute || type == kScopedPolicy;
}

std::size_t GetEncodedSize(const Ace& ace) {
  return sizeof(AceHeader) + (StartsWithSid(ace.type) ? GetEncodedSize(ace.sid) : 0) +
         ace.condition.size();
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
  const auto sid = StartsWithSid(header.type) ? DecodeSid(bytes, sizeof(header)) : Sid();
  if (!sid) return std::nullopt;
  Ace ace{header.type, header.flags, AccessMask{header.access.value()}, *sid};
  if (ace.type != AceType::kAllow && ace.type != AceType::kDeny)
    ace.condition = bytes.substr(GetEncodedSize(ace));
  return ace;
}

std::optional<Acl> DecodeAcl(std::string_view descriptor, std::size_t acl_offset) {
  const auto bytes = ReadSizedElement<AclHeader>(descriptor, acl_offset);
  if (!bytes) return std::nullopt;
  const AclHeader header = ReadStructure<AclHeader>(*bytes).value();
  Acl acl;
  for (std::size_t offset = sizeof(header); acl.size() < header.entry_count;) {
    const auto entry = ReadSizedElement<AceHeader>(*bytes, offset);
    auto ace = entry ? DecodeAce(*entry) : std::nullopt;
    if (!ace) return std::nullopt;
    acl.push_back(std::move(*ace));
    offset += entry->size();
  }
  return acl;
}

void AppendAcl(std::string& output, const Acl& acl) {
  // Entries for directory objects need the later revision.
  const std::uint16_t revision = std::ranges::all_of(acl, StartsWithSid, &Ace::type) ? 2 : 4;
  AppendStructure(output, AclHeader{revision, ToLe16(GetEncodedSize(acl)), ToLe16(acl.size()), 0});
  for (const Ace& ace : acl) {
    AppendStructure(
        output, AceHeader{ace.type, ace.flags, ToLe16(GetEncodedSize(ace)), ToInteger(ace.access)});
    if (StartsWithSid(ace.type)) AppendSid(output, ace.sid);
    output += ace.condition;
  }
}

}  // namespace

Acl GetEffectiveDacl(const SecurityDescriptor& descriptor) {
  return descriptor.dacl.value_or(Acl{{.access = AccessMask::kFileAll, .sid = kEveryoneSid}});
}

DescriptorParts GetSaclPart(const Ace& entry) {
  if (entry.type == AceType::kLabel) return DescriptorParts::kLabel;
  if (entry.type == AceType::kResourceAttribute) return DescriptorParts::kResourceAttributes;
  return entry.type == AceType::kScopedPolicy ? DescriptorParts::kScopedPolicy
                                              : DescriptorParts::kAuditEntries;
}

std::optional<DescriptorUpdate> DecodeDescriptor(std::string_view bytes, std::size_t offset) {
  const auto header = ReadStructure<DescriptorHeader>(bytes, offset);
  if (!header || header->revision != 1) return std::nullopt;
  DescriptorUpdate update;
  SecurityDescriptor& descriptor = update.values;
  descriptor.control =
      header->control & (SecurityDescriptor::kDaclControl | SecurityDescriptor::kSaclControl);
  descriptor.control |= header->reserved & SecurityDescriptor::kHiddenControl;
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
    descriptor.sacl = DecodeAcl(bytes, header->sacl_offset);
    if (!descriptor.sacl) return std::nullopt;
    for (const Ace& entry : *descriptor.sacl) update.parts = update.parts | GetSaclPart(entry);
  }
  if (header->dacl_offset != 0) {
    descriptor.dacl = DecodeAcl(bytes, header->dacl_offset);
    if (!descriptor.dacl || !std::ranges::all_of(*descriptor.dacl, IsDaclType, &Ace::type))
      return std::nullopt;
  }
  if (descriptor.dacl || (header->control & DescriptorHeader::kHasDacl) != 0) {
    update.parts = update.parts | DescriptorParts::kDacl;
  }
  return update;
}

bool CanEncode(const SecurityDescriptor& descriptor) {
  const auto has_valid_size = [](const std::optional<Acl>& acl) {
    return !acl || GetEncodedSize(*acl) <= std::numeric_limits<std::uint16_t>::max();
  };
  return has_valid_size(descriptor.dacl) && has_valid_size(descriptor.sacl);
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
  if (HasAny(parts, DescriptorParts::kSacl)) {
    header.control |= descriptor.control & SecurityDescriptor::kSaclControl;
    if (descriptor.sacl) {
      Acl entries = *descriptor.sacl;
      std::erase_if(entries, [&](const Ace& entry) { return !HasAny(parts, GetSaclPart(entry)); });
      header.control |= DescriptorHeader::kHasSacl;
      header.sacl_offset = ToLe32(output.size());
      AppendAcl(output, entries);
    }
  }
  if (HasAny(parts, DescriptorParts::kDacl)) {
    header.control |= DescriptorHeader::kHasDacl |
                      (descriptor.control &
                       (SecurityDescriptor::kDaclControl | SecurityDescriptor::kReservedByteValid));
    header.reserved = descriptor.control & SecurityDescriptor::kHiddenControl;
    if (descriptor.dacl) {
      header.dacl_offset = ToLe32(output.size());
      AppendAcl(output, *descriptor.dacl);
    }
  }
  StoreStructure(output, header_offset, header);
  return output;
}

}  // namespace godwit::access
