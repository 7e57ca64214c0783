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

// No condition is evaluated, so a conditional entry never allows and always denies.
enum class AceType : std::uint8_t {
  kAllow = 0,
  kDeny = 1,
  kConditionalAllow = 9,
  kConditionalDeny = 10,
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
  std::string condition;  // Opaque.

  friend bool operator==(const Ace&, const Ace&) = default;
};

using Acl = std::vector<Ace>;

struct SecurityDescriptor {
  // The bits of `control`.
  // The file has inherited its DACL at its creation, and nobody has set one since. It is
  // stored in the reserved byte, which Samba ignores, and no client sees it.
  static constexpr std::uint16_t kDaclDefaulted = 0x8;
  static constexpr std::uint16_t kDaclAutoInheritRequired = 0x100;
  static constexpr std::uint16_t kDaclAutoInherited = 0x400;
  static constexpr std::uint16_t kDaclProtected = 0x1000;  // It inherits nothing.
  static constexpr std::uint16_t kDaclControl = 0x1500;
  static constexpr std::uint16_t kSaclControl = 0x2A00;

  bool HasControl(std::uint16_t bits) const { return (control & bits) == bits; }

  std::uint16_t control = 0;
  std::optional<Sid> owner;
  std::optional<Sid> group;
  std::optional<Acl> dacl;  // nullopt is the null DACL, which allows everything.
  // The encoded SACL, or empty. One that Samba stored is kept, and never interpreted.
  std::string sacl;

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
  kSacl = 0x8,
  kAll = 0xF,
};

constexpr DescriptorParts operator|(DescriptorParts left, DescriptorParts right) {
  return static_cast<DescriptorParts>(ToInteger(left) | ToInteger(right));
}
constexpr bool HasAny(DescriptorParts parts, DescriptorParts other) {
  return (ToInteger(parts) & ToInteger(other)) != 0;
}

// New values for some parts of a descriptor.
struct DescriptorUpdate {
  DescriptorParts parts = DescriptorParts::kNone;
  SecurityDescriptor values;
};

// Decodes the descriptor that starts at `offset`, and whose own offsets count from the start of
// `bytes`. `parts` are those that it contains. Returns nullopt if it is malformed, or if its DACL
// has an entry of another type than AceType.
std::optional<DescriptorUpdate> DecodeDescriptor(std::string_view bytes, std::size_t offset = 0);

// Returns false if the DACL exceeds the encoding's 65,535 bytes.
bool CanEncode(const SecurityDescriptor& descriptor);

// Returns `prefix`, followed by `parts` of the descriptor. Requires: CanEncode(descriptor).
std::string EncodeDescriptor(const SecurityDescriptor& descriptor, DescriptorParts parts,
                             std::string prefix = "");

}  // namespace godwit::access
