#pragma once

// The value of Samba's extended attribute security.NTACL, in versions 1 to 4.

#include <array>
#include <cstddef>
#include <optional>
#include <string>
#include <string_view>

#include "access/posix_acl.h"
#include "access/security_descriptor.h"

namespace godwit::access {

// The SHA-256 digest by which Samba detects that POSIX permissions have changed since it stored a
// descriptor.
using PosixDigest = std::array<unsigned char, 32>;

PosixDigest ComputePosixDigest(const PosixPermissions& permissions);

struct NtaclHeader {
  std::size_t descriptor_offset = 0;  // For DecodeDescriptor.
  std::optional<PosixDigest> digest;  // Only version 4 has it.
  // Versions 2 and 3, and 4 without `digest`, have only one that depends on Samba's settings.
  bool has_unverifiable_digest = false;
};

std::optional<NtaclHeader> DecodeNtaclHeader(std::string_view bytes);

// Returns version 4, or version 1 without a `digest`. Requires: CanEncode(descriptor).
std::string EncodeNtacl(const SecurityDescriptor& descriptor,
                        const std::optional<PosixDigest>& digest);

}  // namespace godwit::access
