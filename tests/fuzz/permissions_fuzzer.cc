// Decodes the input as each stored or transmitted form of permissions and attributes. What a
// decoder accepts must survive encoding, and every use of it.

#include "access/access_check.h"
#include "access/dos_attribute.h"
#include "access/inheritance.h"
#include "access/membership_condition.h"
#include "access/ntacl_attribute.h"
#include "access/posix_mapping.h"
#include "base/check.h"

namespace godwit::access {
namespace {

void CheckPosixAcl(const PosixAcl& acl) {
  GODWIT_CHECK(DecodePosixAcl(EncodePosixAcl(acl)) == acl, "encoding changes a POSIX ACL");
  std::ignore = DeriveDescriptor({.is_directory = true, .acl = acl, .default_acl = acl});
}

void CheckDescriptor(const DescriptorUpdate& update) {
  const SecurityDescriptor& descriptor = update.values;
  GODWIT_CHECK(CanEncode(descriptor), "a decoded descriptor is too large");
  const PosixPermissions posix = ProjectDescriptor(descriptor, nullptr, {.is_directory = true});
  CheckPosixAcl(posix.acl);

  const PosixDigest digest = ComputePosixDigest(posix);
  const std::string encoded = EncodeNtacl(descriptor, digest);
  const NtaclHeader header = DecodeNtaclHeader(encoded).value();
  const SecurityDescriptor copy =
      DecodeDescriptor(encoded, header.descriptor_offset).value().values;
  GODWIT_CHECK(header.digest == digest && copy.owner == descriptor.owner &&
                   copy.dacl == descriptor.dacl && copy.sacl == descriptor.sacl,
               "encoding changes a descriptor");

  const Token token({.uid = 1});
  const auto child = BuildNewDescriptor(token, descriptor, {.is_directory = true}, update);
  if (child) std::ignore = GetGrantedAccess(token, *child);
}

void CheckCondition(std::string_view input) {
  const auto sids =
      GetRequiredSids({.type = AceType::kConditionalAllow, .condition = std::string(input)});
  GODWIT_CHECK(!sids || (!sids->empty() && GetRequiredSids(MakeGrant({}, *sids, {})) == sids),
               "a condition requires no SID, or encoding changes it");
}

void CheckInput(std::string_view input) {
  CheckCondition(input);
  const auto header = DecodeNtaclHeader(input);
  if (const auto update = DecodeDescriptor(input, header ? header->descriptor_offset : 0)) {
    CheckDescriptor(*update);
  }
  if (const auto acl = DecodePosixAcl(input)) CheckPosixAcl(*acl);
  if (const auto attribute = DecodeDosAttribute(input)) {
    GODWIT_CHECK(DecodeDosAttribute(EncodeDosAttribute(*attribute)) == attribute,
                 "encoding changes DOS attributes");
  }
  if (const auto sid = ParseSid(input)) {
    GODWIT_CHECK(ParseSid(FormatSid(*sid)) == sid, "formatting changes sid={:?}", input);
  }
}

}  // namespace
}  // namespace godwit::access

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  godwit::access::CheckInput({reinterpret_cast<const char*>(data), size});
  return 0;
}
