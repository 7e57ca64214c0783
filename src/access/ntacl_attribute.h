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

// Version 1 has no field for a digest, but one of its pointers can have any value except zero. That
// holds a fingerprint of the POSIX permissions, which Samba ignores.
enum class PosixFingerprint : std::uint32_t {};

// Returns one that matches `permissions`.
PosixFingerprint ComputeFingerprint(const PosixPermissions& permissions);

// Returns one that matches each state of a change from `previous_mode` to `next_mode`.
PosixFingerprint MakeTransitionFingerprint(std::uint32_t previous_mode, bool had_posix_acl,
                                           std::uint32_t next_mode);

// In version 4, these bytes are part of a digest that Samba compares only if the POSIX permissions
// have changed. EncodeNtacl leaves them zero.
inline constexpr std::size_t kNtaclSignatureOffset = 14;
inline constexpr std::size_t kNtaclSignatureSize = 32;

struct NtaclHeader {
  bool IsVerifiable() const { return digest || fingerprint; }
  // Returns true if the descriptor was stored for `permissions`. Requires: IsVerifiable().
  bool MatchesPosix(const PosixPermissions& permissions) const;

  std::size_t descriptor_offset = 0;  // For DecodeDescriptor.
  std::optional<PosixDigest> digest;  // Only version 4 has it.
  // Versions 2 and 3, and 4 without `digest`, have only one that depends on Samba's settings.
  bool has_unverifiable_digest = false;
  std::optional<PosixFingerprint> fingerprint;  // Only version 1 can have it.
};

std::optional<NtaclHeader> DecodeNtaclHeader(std::string_view bytes);

// Returns version 4, or version 1 without a `digest`. Requires: CanEncode(descriptor).
std::string EncodeNtacl(const SecurityDescriptor& descriptor,
                        const std::optional<PosixDigest>& digest,
                        std::optional<PosixFingerprint> fingerprint = std::nullopt);

}  // namespace godwit::access
