#pragma once

// Windows security descriptors and their self-relative encoding (MS-DTYP 2.4.4 to 2.4.6).

#include <cstddef>
#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "access/access_mask.h"
#include "access/sid.h"

namespace godwit::access {

// No condition is evaluated, so a conditional entry never allows and always denies. A DACL has only
// the types that allow or deny. A SACL can have any type, also one without a name here.
enum class AceType : std::uint8_t {
  kAllow = 0,
  kDeny = 1,
  kAudit = 2,
  kConditionalAllow = 9,
  kConditionalDeny = 10,
  kConditionalAudit = 13,
  kLabel = 17,
  kResourceAttribute = 18,
  kScopedPolicy = 19,
};

// An access control entry.
struct Ace {
  static constexpr std::uint8_t kObjectInherit = 0x1;     // Files inherit it.
  static constexpr std::uint8_t kContainerInherit = 0x2;  // Directories inherit it.
  static constexpr std::uint8_t kNoPropagate = 0x4;       // Only direct children inherit it.
  static constexpr std::uint8_t kInheritOnly = 0x8;       // It does not apply to its own file.
  static constexpr std::uint8_t kInherited = 0x10;
  static constexpr std::uint8_t kInheritable = kObjectInherit | kContainerInherit;

  bool HasAnyFlag(std::uint8_t mask) const { return (flags & mask) != 0; }
  bool IsDenying() const { return type == AceType::kDeny || type == AceType::kConditionalDeny; }

  AceType type = AceType::kAllow;
  std::uint8_t flags = 0;
  AccessMask access = AccessMask::kNone;
  Sid sid;
  // Opaque: what follows the SID. In a type without a name, it includes the SID, and `sid` is
  // unset.
  std::string condition;

  friend bool operator==(const Ace&, const Ace&) = default;
};

using Acl = std::vector<Ace>;

struct SecurityDescriptor {
  // The bits of `control`.
  // The file has inherited its DACL at its creation, and nobody has set one since. It is
  // stored in the reserved byte, which Samba ignores, and only backup intent shows it.
  static constexpr std::uint16_t kDaclDefaulted = 0x8;
  // A save has restricted this directory, and it has not inherited since. The DACL then also
  // limits the access to everything below. It is stored and hidden like kDaclDefaulted.
  static constexpr std::uint16_t kDaclLimitsDescendants = 0x20;
  static constexpr std::uint16_t kHiddenControl = kDaclDefaulted | kDaclLimitsDescendants;
  static constexpr std::uint16_t kDaclAutoInheritRequired = 0x100;
  static constexpr std::uint16_t kDaclAutoInherited = 0x400;
  static constexpr std::uint16_t kDaclProtected = 0x1000;  // It inherits nothing.
  static constexpr std::uint16_t kDaclControl = 0x1500;
  static constexpr std::uint16_t kSaclAutoInheritRequired = 0x200;
  static constexpr std::uint16_t kSaclAutoInherited = 0x800;
  static constexpr std::uint16_t kSaclProtected = 0x2000;
  static constexpr std::uint16_t kSaclControl = 0x2A00;
  // SE_RM_CONTROL_VALID: a client that copies the descriptor must keep its reserved byte.
  static constexpr std::uint16_t kReservedByteValid = 0x4000;

  bool HasControl(std::uint16_t bits) const { return (control & bits) == bits; }

  std::uint16_t control = 0;
  std::optional<Sid> owner;
  std::optional<Sid> group;
  std::optional<Acl> dacl;  // nullopt is the null DACL, which allows everything.
  std::optional<Acl> sacl;  // Of its entries, only the integrity label has an effect.

  friend bool operator==(const SecurityDescriptor&, const SecurityDescriptor&) = default;
};

// Returns the DACL, or for the null DACL an equivalent one.
Acl GetEffectiveDacl(const SecurityDescriptor& descriptor);

using DescriptorPointer = std::shared_ptr<const SecurityDescriptor>;

// The parts of a descriptor that a request concerns. The values are those of SECURITY_INFORMATION.
enum class DescriptorParts : std::uint8_t {
  kNone = 0,
  kOwner = 0x1,
  kGroup = 0x2,
  kDacl = 0x4,
  // Each of these is the SACL's entries of one kind.
  kAuditEntries = 0x8,
  kLabel = 0x10,
  kResourceAttributes = 0x20,
  kScopedPolicy = 0x40,
  kSacl = 0x78,
  kAll = 0x7F,
};

constexpr DescriptorParts operator|(DescriptorParts left, DescriptorParts right) {
  return static_cast<DescriptorParts>(ToInteger(left) | ToInteger(right));
}
constexpr bool HasAny(DescriptorParts parts, DescriptorParts other) {
  return (ToInteger(parts) & ToInteger(other)) != 0;
}

// Returns the part to which an entry of a SACL belongs.
DescriptorParts GetSaclPart(const Ace& entry);

// New values for some parts of a descriptor.
struct DescriptorUpdate {
  DescriptorParts parts = DescriptorParts::kNone;
  SecurityDescriptor values;
};

// Decodes the descriptor that starts at `offset`, and whose own offsets count from the start of
// `bytes`. `parts` are those that it contains. Returns nullopt if it is malformed, or if its DACL
// has an entry that neither allows nor denies.
std::optional<DescriptorUpdate> DecodeDescriptor(std::string_view bytes, std::size_t offset = 0);

// Returns false if an ACL exceeds the encoding's 65,535 bytes.
bool CanEncode(const SecurityDescriptor& descriptor);

// Returns `prefix`, followed by `parts` of the descriptor. Requires: CanEncode(descriptor).
std::string EncodeDescriptor(const SecurityDescriptor& descriptor, DescriptorParts parts,
                             std::string prefix = "");

}  // namespace godwit::access
