#include "platform/tls/certificates.h"

#include <gmock/gmock.h>

#include "unit/platform/fixtures.h"

namespace godwit::platform {
namespace {

using testing::HasSubstr;

TEST(CertificatesTest, NamesTheNodeAndKeepsTheKeyPrivate) {
  const TestAuthority authority;
  const TlsFiles files = authority.GetNodeFiles(NodeId{17});
  const CertificateInfo info = ReadCertificateInfo(files.certificate).value();
  EXPECT_EQ(info.node_id, NodeId{17});
  EXPECT_GT(info.expiry_time, std::chrono::system_clock::now() + std::chrono::years(9));
  EXPECT_EQ(ReadCertificateInfo(files.ca_certificate).value().node_id, std::nullopt);
  for (const auto& key : {files.private_key, authority.GetFiles().private_key}) {
    EXPECT_EQ(status(key).permissions(), std::filesystem::perms{0600});
  }
}

TEST(CertificatesTest, NeverReplacesAnAuthority) {
  const TestAuthority authority;
  const auto created = CreateCertificateAuthority(authority.GetFiles());
  ASSERT_FALSE(created);
  EXPECT_THAT(created.error(), HasSubstr("ca.key\": File exists"));
}

TEST(TlsContextTest, NamesAMissingFile) {
  const auto context = TlsContext::CreateForClient(TemporaryDirectory().GetPath() / "ca.pem");
  ASSERT_FALSE(context);
  EXPECT_THAT(context.error(), HasSubstr("ca.pem\": No such file or directory"));
}

TEST(TlsContextTest, RejectsTheKeyOfAnotherCertificate) {
  const TestAuthority authority;
  TlsFiles files = authority.GetNodeFiles(NodeId{0});
  files.private_key = authority.GetNodeFiles(NodeId{1}).private_key;
  const auto context = TlsContext::CreateForServer(files);
  ASSERT_FALSE(context);
  EXPECT_THAT(context.error(), HasSubstr("1.key\": key values mismatch"));
}

}  // namespace
}  // namespace godwit::platform
