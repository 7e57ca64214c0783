#pragma once

#include <cstdint>
#include <utility>

#include "base/ids.h"

namespace godwit::access {

// A Windows access mask (MS-SMB2 2.2.13.1).
enum class AccessMask : std::uint32_t {
  kNone = 0,
  kReadData = 0x1,    // On a directory: list it.
  kWriteData = 0x2,   // On a directory: add a file.
  kAppendData = 0x4,  // On a directory: add a subdirectory.
  kReadExtendedAttributes = 0x8,
  kWriteExtendedAttributes = 0x10,
  kExecute = 0x20,  // On a directory: traverse it.
  kDeleteChild = 0x40,
  kReadAttributes = 0x80,
  kWriteAttributes = 0x100,
  kStreamData = 0x200,  // Reserved in Windows, and needs no permission; see locking::Access.
  // Reserved too. The open uses the privileges of a backup operator. As a part of the handle's
  // access, it also applies to a reconnection.
  kBackupIntent = 0x400,
  kDelete = 0x10000,
  kReadPermissions = 0x20000,
  kWritePermissions = 0x40000,
  kWriteOwner = 0x80000,
  kSynchronize = 0x100000,
  kSystemSecurity = 0x1000000,  // To the audit entries. A privilege grants it, and no entry can.
  kMaximumAllowed = 0x2000000,  // Only in a request: every right that can be granted.
  kGenericAll = 0x10000000,
  kGenericExecute = 0x20000000,
  kGenericWrite = 0x40000000,
  kGenericRead = 0x80000000,

  // What each generic right means for a file.
  kFileAll = 0x1F01FF,
  kFileExecute = 0x1200A0,
  kFileWrite = 0x120116,
  kFileRead = 0x120089,

  kModifyingRights = kWriteData | kAppendData | kWriteExtendedAttributes | kDeleteChild |
                     kWriteAttributes | kDelete | kWritePermissions | kWriteOwner,
  // The parts of a handle's access that no descriptor decides.
  kUncheckedRights = kStreamData | kBackupIntent | kSystemSecurity,
};

constexpr AccessMask operator|(AccessMask left, AccessMask right) {
  return AccessMask{ToInteger(left) | ToInteger(right)};
}
constexpr AccessMask operator&(AccessMask left, AccessMask right) {
  return AccessMask{ToInteger(left) & ToInteger(right)};
}
constexpr AccessMask operator~(AccessMask mask) { return AccessMask{~ToInteger(mask)}; }
constexpr void operator|=(AccessMask& left, AccessMask right) { left = left | right; }
constexpr void operator&=(AccessMask& left, AccessMask right) { left = left & right; }

constexpr bool HasAny(AccessMask mask, AccessMask rights) {
  return (mask & rights) != AccessMask::kNone;
}
constexpr bool HasAll(AccessMask mask, AccessMask rights) { return (mask & rights) == rights; }

// Replaces each generic right with the rights that it means.
constexpr AccessMask MapGenericRights(AccessMask mask) {
  using enum AccessMask;
  for (const auto& [generic_right, file_rights] :
       {std::pair(kGenericAll, kFileAll), std::pair(kGenericExecute, kFileExecute),
        std::pair(kGenericWrite, kFileWrite), std::pair(kGenericRead, kFileRead)}) {
    if (HasAny(mask, generic_right)) mask = (mask & ~generic_right) | file_rights;
  }
  return mask;
}

}  // namespace godwit::access
