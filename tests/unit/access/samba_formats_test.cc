// The hexadecimal values were written by Samba 4.17.

#include <gtest/gtest.h>

#include "access/descriptor_table.h"
#include "access/dos_attribute.h"
#include "access/ntacl_attribute.h"
#include "unit/access/fixtures.h"

namespace godwit::access {
namespace {

const SecurityDescriptor kDescriptor{
    .owner = Sid(22, {1, 7}),
    .group = Sid(22, {2, 8}),
    .dacl = Acl{MakeAllowEntry(kEveryoneSid, AccessMask::kFileAll, Ace::kInheritable)}};

// Returns `prefix`, followed by kDescriptor with the given encoded offsets.
std::string BuildNtacl(const std::string& prefix, const std::string& offsets) {
  return DecodeHex(prefix + "01000480" + offsets +
                   "0102000000000016010000000700000001020000000000160200000008000000"
                   "02001c000100000000031400ff011f00010100000000000100000000");
}

TEST(SambaFormatsTest, DecodesEveryNtaclVersionAndNoTruncatedValue) {
  const std::string digest(128, 'a');
  const std::string values[] = {BuildNtacl("0100010000000200", "1c0000002c000000000000003c000000"),
                                BuildNtacl("020002000000020004000200" + digest.substr(96),
                                           "30000000400000000000000050000000"),
                                BuildNtacl("0300030000000200040002000100" + digest + "0000",
                                           "64000000740000000000000084000000"),
                                BuildNtacl("0400040000000200040002000100" + digest +
                                               "706f7369785f61636c008877665544332211" + digest,
                                           "b4000000c400000000000000d4000000")};
  for (const std::string& value : values) {
    SCOPED_TRACE(+value[0]);
    const NtaclHeader header = DecodeNtaclHeader(value).value();
    EXPECT_EQ(header.digest.has_value(), value[0] == 4);
    EXPECT_EQ(DecodeDescriptor(value, header.descriptor_offset).value().values, kDescriptor);
    for (std::size_t size = 0; size < value.size(); ++size) {
      EXPECT_FALSE(DecodeDescriptor(value.substr(0, size), header.descriptor_offset)) << size;
    }
  }
  EXPECT_EQ(EncodeNtacl(kDescriptor, std::nullopt), values[0]);
  EXPECT_FALSE(DecodeNtaclHeader(DecodeHex("0500050000000200")));
}

TEST(SambaFormatsTest, ComputesSambasDigestOfPosixPermissions) {
  const auto acl = DecodePosixAcl(
      DecodeHex("0200000001000700ffffffff020007000100000004000500ffffffff0800050001000000"
                "10000700ffffffff20000500ffffffff"));
  const auto compute_digest = [](const PosixPermissions& permissions) {
    const PosixDigest digest = ComputePosixDigest(permissions);
    return std::string(digest.begin(), digest.end());
  };
  EXPECT_EQ(compute_digest({false, 1, 1, 0, acl.value()}),
            DecodeHex("283dabc7d65bce14b340e468805f622819ab53bc590be485d0bb1293f3ebbcca"));
  EXPECT_EQ(compute_digest({true, 1, 1, 0, acl.value(), acl}),
            DecodeHex("37e2159b2a8649f46b086da02c029f69f09637d94af8cd3c5622baff722e37c2"));
}

TEST(SambaFormatsTest, DecodesEveryDosAttributeVersion) {
  const DosAttribute expected{0x23, 0x1122334455667788};
  const std::string sizes(40, '0');
  const std::string times = "88776655443322110000000000000000";
  const std::string version_3 = "3078323300000300030000001100000023000000" + sizes + times;
  const std::string values[] = {
      "30783233000001000100000023000000" + sizes + times,
      "3078323300000200020000000000000023000000" + sizes + times + "00000000000000007800",
      version_3, "0000040004000000110000002300000000000000000000008877665544332211",
      "000005000500000011000000230000008877665544332211"};
  for (const std::string& value : values) {
    EXPECT_EQ(DecodeDosAttribute(DecodeHex(value)), expected) << value;
  }
  EXPECT_EQ(DecodeDosAttribute("0x23"), DosAttribute{0x23});
  EXPECT_EQ(DecodeDosAttribute(DecodeHex("3078323300")), DosAttribute{0x23});
  EXPECT_EQ(DecodeDosAttribute(DecodeHex("000005000500000001000000230000008877665544332211")),
            DosAttribute{0x23});
  EXPECT_EQ(DecodeDosAttribute(DecodeHex("00000500050000001100000023000000")), std::nullopt);
  EXPECT_EQ(EncodeDosAttribute(expected), DecodeHex(version_3));
}

TEST(DescriptorTableTest, SharesEqualDescriptorsUntilItIsFull) {
  DescriptorTable table(/*max_byte_count=*/300);
  const auto intern_descriptor = [&](const SecurityDescriptor& descriptor, unsigned char digest) {
    const std::string value = EncodeNtacl(descriptor, PosixDigest{digest});
    return table.InternDescriptor(value, DecodeNtaclHeader(value).value().descriptor_offset);
  };
  const DescriptorPointer first = intern_descriptor(kDescriptor, 1);
  EXPECT_EQ(*first, kDescriptor);
  EXPECT_EQ(intern_descriptor(kDescriptor, 2), first);
  EXPECT_EQ(intern_descriptor({.owner = kAlice}, 1)->owner, kAlice);
  EXPECT_NE(intern_descriptor(kDescriptor, 1), first);
  EXPECT_EQ(table.InternDescriptor("malformed", 0), nullptr);
}

}  // namespace
}  // namespace godwit::access
