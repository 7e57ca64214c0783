#pragma once

// POSIX ACLs, as Linux encodes them in the attributes system.posix_acl_access and _default.

#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "access/sid.h"

namespace godwit::access {

// A combination of the following bits.
using PosixRights = std::uint32_t;
inline constexpr PosixRights kPosixRead = 4;
inline constexpr PosixRights kPosixWrite = 2;
inline constexpr PosixRights kPosixExecute = 1;
inline constexpr PosixRights kPosixAll = 7;

struct PosixAcl {
  // Returns the ACL that is equivalent to the permission bits of `mode`.
  static PosixAcl FromMode(std::uint32_t mode);

  // Returns the permission bits of a file with this ACL.
  std::uint32_t GetMode() const { return owner << 6 | mask.value_or(group) << 3 | other; }

  // Returns the widest permission bits that give nobody more than this ACL does.
  std::uint32_t GetConservativeMode() const;

  // Returns the ACL of a file that is created with `mode` under this default ACL.
  PosixAcl ApplyCreationMode(std::uint32_t mode) const;

  PosixRights ApplyMask(PosixRights rights) const { return rights & mask.value_or(kPosixAll); }

  PosixRights owner = 0;
  PosixRights group = 0;
  PosixRights other = 0;
  std::optional<PosixRights> mask;  // Limits `group` and `named_entries`, which require it.
  std::map<UnixId, PosixRights> named_entries;

  friend bool operator==(const PosixAcl&, const PosixAcl&) = default;
};

// What the storage's own access check depends on.
struct PosixPermissions {
  static constexpr std::uint32_t kStickyBit = 01000;

  bool IsStickyDirectory() const { return is_directory && (special_bits & kStickyBit) != 0; }

  bool is_directory = false;
  std::uint32_t uid = 0;
  std::uint32_t gid = 0;
  std::uint32_t special_bits = 0;  // The set-ID and sticky bits of the mode.
  PosixAcl acl;
  std::optional<PosixAcl> default_acl;

  friend bool operator==(const PosixPermissions&, const PosixPermissions&) = default;
};

enum class PosixTag : std::uint16_t {
  kOwner = 0x1,
  kUser = 0x2,
  kOwningGroup = 0x4,
  kGroup = 0x8,
  kMask = 0x10,
  kOther = 0x20,
};

// One element of the encoding.
struct PosixAclEntry {
  PosixTag tag{};
  PosixRights rights = 0;
  std::optional<std::uint32_t> id;
};

// Returns the entries in the order that Linux requires.
std::vector<PosixAclEntry> ListEntries(const PosixAcl& acl);

std::optional<PosixAcl> DecodePosixAcl(std::string_view bytes);
std::string EncodePosixAcl(const PosixAcl& acl);

}  // namespace godwit::access
