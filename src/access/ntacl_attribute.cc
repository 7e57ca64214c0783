#include "access/ntacl_attribute.h"

#include <openssl/evp.h>

#include "base/check.h"
#include "base/wire_structure.h"

namespace godwit::access {
namespace {

// Both formats are NDR, in which a pointer is zero or the next of these numbers.
constexpr std::uint32_t kFirstPointer = 0x20000;
constexpr std::uint32_t kSecondPointer = 0x20004;

// A PosixFingerprint has kDigestFlag and 31 bits of the digest, or kTransitionFlag and two modes.
constexpr std::uint32_t kDigestFlag = 1U << 31;
constexpr std::uint32_t kTransitionFlag = 1U << 30;
constexpr std::uint32_t kPreviousAclFlag = 1U << 29;
constexpr std::uint32_t kPermissionBits = 0777;
constexpr int kPreviousModeShift = 9;

// The descriptor follows it in version 1.
struct CommonPrefix {
  Le16 version;
  Le16 repeated_version;
  Le32 pointer = kFirstPointer;
};

// Version 2 continues with a pointer and an MD5 digest, and versions 3 and 4 with this. Both digest
// Samba's own translation of the POSIX permissions, which depends on its settings.
constexpr std::size_t kVersion2FieldsSize = 20;
struct Version3Fields {
  Le32 pointer = kSecondPointer;
  Le16 digest_type = 1;  // SHA-256
  std::array<char, 64> translation_digest{};
};

static_assert(sizeof(CommonPrefix) + offsetof(Version3Fields, translation_digest) ==
              kNtaclSignatureOffset);

// Version 4 continues with a null-terminated name of what `digest` covers, and then with this.
constexpr std::string_view kPosixAclDescription{"posix_acl\0", 10};
struct Version4Fields {
  Le64 time = 0;
  PosixDigest digest{};
  std::array<char, 32> padding{};
};

constexpr std::size_t AlignTo4(std::size_t size) { return (size + 3) & ~std::size_t{3}; }

void PadTo8(std::string& bytes) { bytes.resize((bytes.size() + 7) & ~std::size_t{7}); }

std::uint16_t ToSambaTag(PosixTag tag) {
  constexpr std::array kTags = {PosixTag::kUser,        PosixTag::kOwner, PosixTag::kGroup,
                                PosixTag::kOwningGroup, PosixTag::kOther, PosixTag::kMask};
  return static_cast<std::uint16_t>(std::ranges::find(kTags, tag) - kTags.begin() + 1);
}

void AppendDigestInput(std::string& bytes, const std::vector<PosixAclEntry>& entries) {
  AppendStructure(bytes, ToLe32(entries.size()));
  PadTo8(bytes);
  AppendStructure(bytes, Le64(entries.size()));
  for (const PosixAclEntry& entry : entries) {
    const Le16 tag = ToSambaTag(entry.tag);
    AppendStructure(bytes, std::array{tag, tag});
    if (entry.id) {
      PadTo8(bytes);
      AppendStructure(bytes, Le64(*entry.id));
    }
    AppendStructure(bytes, Le32(entry.rights));
    PadTo8(bytes);
  }
}

}  // namespace

PosixDigest ComputePosixDigest(const PosixPermissions& permissions) {
  constexpr std::uint32_t kDirectoryType = 0040000;
  constexpr std::uint32_t kRegularFileType = 0100000;
  const bool is_directory = permissions.is_directory;
  std::string bytes;
  AppendStructure(bytes, std::array<Le32, 2>{kFirstPointer, is_directory ? kSecondPointer : 0});
  AppendStructure(bytes, std::array<Le64, 2>{permissions.uid, permissions.gid});
  AppendStructure(bytes, Le32((is_directory ? kDirectoryType : kRegularFileType) |
                              permissions.special_bits | permissions.acl.GetMode()));
  AppendDigestInput(bytes, ListEntries(permissions.acl));
  if (is_directory) {
    AppendDigestInput(bytes, permissions.default_acl ? ListEntries(*permissions.default_acl)
                                                     : std::vector<PosixAclEntry>());
  }
  PosixDigest digest;
  // SHA256() looks the algorithm up in each call, under a lock, which takes longer than the digest.
  static const EVP_MD* const algorithm = EVP_MD_fetch(nullptr, "SHA256", nullptr);
  GODWIT_CHECK(
      EVP_Digest(bytes.data(), bytes.size(), digest.data(), nullptr, algorithm, nullptr) == 1,
      "OpenSSL cannot compute SHA-256");
  return digest;
}

PosixFingerprint ComputeFingerprint(const PosixPermissions& permissions) {
  const PosixDigest digest = ComputePosixDigest(permissions);
  return PosixFingerprint{kDigestFlag | ReadStructure<Le32>(GetBytes(digest)).value()};
}

PosixFingerprint MakeTransitionFingerprint(std::uint32_t previous_mode, bool had_posix_acl,
                                           std::uint32_t next_mode) {
  return PosixFingerprint{kTransitionFlag | (had_posix_acl ? kPreviousAclFlag : 0) |
                          (previous_mode & kPermissionBits) << kPreviousModeShift |
                          (next_mode & kPermissionBits)};
}

bool NtaclHeader::MatchesPosix(const PosixPermissions& permissions) const {
  if (digest) return *digest == ComputePosixDigest(permissions);
  const std::uint32_t bits = ToInteger(fingerprint.value());
  if ((bits & kDigestFlag) != 0) return fingerprint == ComputeFingerprint(permissions);
  const std::uint32_t mode = permissions.acl.GetMode();
  // A chmod back to the previous mode keeps the POSIX ACL that the change has added.
  const bool has_new_acl = permissions.acl.mask && (bits & kPreviousAclFlag) == 0;
  return mode == (bits & kPermissionBits) ||
         (mode == (bits >> kPreviousModeShift & kPermissionBits) && !has_new_acl);
}

std::optional<NtaclHeader> DecodeNtaclHeader(std::string_view bytes) {
  const auto prefix = ReadStructure<CommonPrefix>(bytes);
  if (!prefix || prefix->version != prefix->repeated_version || prefix->pointer == 0) {
    return std::nullopt;
  }
  constexpr std::size_t kVersion3Size = sizeof(CommonPrefix) + sizeof(Version3Fields);
  switch (prefix->version) {
    case 1:
      if ((prefix->pointer & (kDigestFlag | kTransitionFlag)) == 0)
        return NtaclHeader{sizeof(CommonPrefix)};
      return NtaclHeader{.descriptor_offset = sizeof(CommonPrefix),
                         .fingerprint = PosixFingerprint{prefix->pointer.value()}};
    case 2:
      return NtaclHeader{.descriptor_offset = sizeof(CommonPrefix) + kVersion2FieldsSize,
                         .has_unverifiable_digest = true};
    case 3:
      return NtaclHeader{.descriptor_offset = AlignTo4(kVersion3Size),
                         .has_unverifiable_digest = true};
    case 4:
      break;
    default:
      return std::nullopt;
  }
  const std::size_t terminator_offset = bytes.find('\0', kVersion3Size);
  if (terminator_offset == std::string_view::npos) return std::nullopt;
  const std::size_t fields_offset = AlignTo4(terminator_offset + 1);
  const auto fields = ReadStructure<Version4Fields>(bytes, fields_offset);
  if (!fields) return std::nullopt;
  NtaclHeader header{fields_offset + sizeof(Version4Fields)};
  if (bytes.substr(kVersion3Size).starts_with(kPosixAclDescription) &&
      fields->digest != PosixDigest{}) {
    header.digest = fields->digest;
  }
  header.has_unverifiable_digest = !header.digest;
  return header;
}

std::string EncodeNtacl(const SecurityDescriptor& descriptor,
                        const std::optional<PosixDigest>& digest,
                        std::optional<PosixFingerprint> fingerprint) {
  const Le16 version = ToLe16(digest ? 4 : 1);
  const Le32 pointer = fingerprint && !digest ? ToInteger(*fingerprint) : kFirstPointer;
  std::string prefix(GetBytes(CommonPrefix{version, version, pointer}));
  if (digest) {
    AppendStructure(prefix, Version3Fields{});
    prefix += kPosixAclDescription;
    AppendStructure(prefix, Version4Fields{.digest = *digest});
  }
  return EncodeDescriptor(descriptor, DescriptorParts::kAll, std::move(prefix));
}

}  // namespace godwit::access
