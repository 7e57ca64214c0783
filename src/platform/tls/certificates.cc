#include "platform/tls/certificates.h"

#include <array>
#include <span>

#include <fcntl.h>
#include <openssl/pem.h>
#include <openssl/x509v3.h>

#include "base/check.h"
#include "base/parse_integer.h"
#include "platform/runtime/unique_descriptor.h"
#include "platform/tls/openssl.h"
#include "platform/tls/random.h"

namespace godwit::platform {
namespace {

using Bio = OpenSslPointer<BIO, BIO_free>;
using Certificate = OpenSslPointer<X509, X509_free>;
using Key = OpenSslPointer<EVP_PKEY, EVP_PKEY_free>;

struct Identity {
  Certificate certificate;
  Key key;
};

struct Extension {
  int id;
  std::string value;
};

constexpr std::string_view kNodeNamePrefix = "node-";
constexpr int kValidityDays = 3650;
// Validity starts in the past, for hosts whose clocks are behind.
constexpr int kBackdatingDays = 1;

void CheckSuccess(bool is_successful) {
  GODWIT_CHECK(is_successful, "cannot generate a certificate: {}", TakeOpenSslError());
}

void AddExtension(X509* certificate, X509* issuer, const Extension& extension) {
  X509V3_CTX context{};
  X509V3_set_ctx(&context, issuer, certificate, nullptr, nullptr, 0);
  const OpenSslPointer<X509_EXTENSION, X509_EXTENSION_free> encoded(
      X509V3_EXT_conf_nid(nullptr, &context, extension.id, extension.value.c_str()));
  CheckSuccess(encoded && X509_add_ext(certificate, encoded.get(), -1));
}

// The certificate is self-signed if `authority` is null.
Identity GenerateIdentity(const std::string& common_name, std::span<const Extension> extensions,
                          const Identity* authority) {
  Identity identity{Certificate(X509_new()),
                    Key(EVP_PKEY_Q_keygen(nullptr, nullptr, "EC", "P-256"))};
  const Identity& issuer = authority == nullptr ? identity : *authority;
  X509* const certificate = identity.certificate.get();
  CheckSuccess(identity.certificate && identity.key);
  CheckSuccess(X509_set_version(certificate, X509_VERSION_3));
  CheckSuccess(
      ASN1_INTEGER_set_uint64(X509_get_serialNumber(certificate), GenerateRandomInteger()));
  CheckSuccess(X509_time_adj_ex(X509_getm_notBefore(certificate), -kBackdatingDays, 0, nullptr));
  CheckSuccess(X509_time_adj_ex(X509_getm_notAfter(certificate), kValidityDays, 0, nullptr));
  CheckSuccess(X509_set_pubkey(certificate, identity.key.get()));
  CheckSuccess(X509_NAME_add_entry_by_NID(
      X509_get_subject_name(certificate), NID_commonName, MBSTRING_UTF8,
      reinterpret_cast<const unsigned char*>(common_name.c_str()), -1, -1, 0));
  CheckSuccess(X509_set_issuer_name(certificate, X509_get_subject_name(issuer.certificate.get())));
  AddExtension(certificate, issuer.certificate.get(), {NID_subject_key_identifier, "hash"});
  AddExtension(certificate, issuer.certificate.get(),
               {NID_authority_key_identifier, "keyid:always"});
  for (const Extension& extension : extensions) {
    AddExtension(certificate, issuer.certificate.get(), extension);
  }
  CheckSuccess(X509_sign(certificate, issuer.key.get(), EVP_sha256()) > 0);
  return identity;
}

// `encode` writes the content to a BIO and returns 1.
Result<void, std::string> WritePemFile(const std::filesystem::path& path, mode_t mode,
                                       auto encode) {
  const UniqueDescriptor file(open(path.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, mode));
  if (file.IsOpen() && encode(Bio(BIO_new_fd(*file, BIO_NOCLOSE)).get()) == 1 &&
      fsync(*file) == 0) {
    return {};
  }
  return Fail(fmt::format("cannot create {:?}: {}", path.native(), DescribeErrno()));
}

Result<void, std::string> WriteIdentity(const Identity& identity, const CertificateFiles& output) {
  const auto encode_key = [&](BIO* file) {
    return PEM_write_bio_PrivateKey(file, identity.key.get(), nullptr, nullptr, 0, nullptr,
                                    nullptr);
  };
  const auto encode_certificate = [&](BIO* file) {
    return PEM_write_bio_X509(file, identity.certificate.get());
  };
  if (auto written = WritePemFile(output.private_key, 0600, encode_key); !written) return written;
  return WritePemFile(output.certificate, 0644, encode_certificate);
}

template <typename Pointer>
Result<Pointer, std::string> ReadPemFile(const std::filesystem::path& path, auto decode) {
  const Bio file(BIO_new_file(path.c_str(), "re"));
  Pointer object(file ? decode(file.get(), nullptr, nullptr, nullptr) : nullptr);
  if (!object) return Fail(fmt::format("cannot read {:?}: {}", path.native(), TakeOpenSslError()));
  return object;
}

Result<Identity, std::string> ReadIdentity(const CertificateFiles& files) {
  auto certificate = ReadPemFile<Certificate>(files.certificate, PEM_read_bio_X509);
  if (!certificate) return Fail(certificate.error());
  auto key = ReadPemFile<Key>(files.private_key, PEM_read_bio_PrivateKey);
  if (!key) return Fail(key.error());
  if (X509_check_private_key(certificate->get(), key->get()) != 1) {
    return Fail(fmt::format("{:?} is not the key of {:?}: {}", files.private_key.native(),
                            files.certificate.native(), TakeOpenSslError()));
  }
  return Identity{std::move(*certificate), std::move(*key)};
}

}  // namespace

Result<void, std::string> CreateCertificateAuthority(const CertificateFiles& output) {
  const Extension extensions[] = {{NID_basic_constraints, "critical,CA:TRUE,pathlen:0"},
                                  {NID_key_usage, "critical,keyCertSign,cRLSign"}};
  // With a unique name, another cluster's certificate is reported as having an unknown issuer.
  const std::string name = fmt::format("Godwit cluster CA {:016x}", GenerateRandomInteger());
  return WriteIdentity(GenerateIdentity(name, extensions, nullptr), output);
}

Result<void, std::string> CreateNodeCertificate(const CertificateFiles& authority, NodeId node_id,
                                                const CertificateFiles& output) {
  const auto issuer = ReadIdentity(authority);
  if (!issuer) return Fail(issuer.error());
  const Extension extensions[] = {{NID_basic_constraints, "critical,CA:FALSE"},
                                  {NID_key_usage, "critical,digitalSignature"},
                                  {NID_ext_key_usage, "serverAuth,clientAuth"},
                                  {NID_subject_alt_name, fmt::format("DNS:{}", kClusterDnsName)}};
  const std::string name = fmt::format("{}{}", kNodeNamePrefix, node_id);
  return WriteIdentity(GenerateIdentity(name, extensions, &*issuer), output);
}

Result<CertificateInfo, std::string> ReadCertificateInfo(const std::filesystem::path& certificate) {
  const auto decoded = ReadPemFile<Certificate>(certificate, PEM_read_bio_X509);
  if (!decoded) return Fail(decoded.error());
  std::tm expiry{};
  ASN1_TIME_to_tm(X509_get0_notAfter(decoded->get()), &expiry);
  // "No expiry" is encoded as the year 9999, which WallTime cannot represent.
  const auto seconds = std::min(std::chrono::seconds(timegm(&expiry)),
                                std::chrono::floor<std::chrono::seconds>(Duration::max()));
  return CertificateInfo{GetCertificateNodeId(**decoded), WallTime(seconds)};
}

std::optional<NodeId> GetCertificateNodeId(const X509& certificate) {
  std::array<char, ub_common_name + 1> buffer{};
  X509_NAME_get_text_by_NID(X509_get_subject_name(&certificate), NID_commonName, buffer.data(),
                            buffer.size());
  const std::string_view name = buffer.data();
  if (!name.starts_with(kNodeNamePrefix)) return std::nullopt;
  const auto id = ParseInteger<std::uint16_t>(name.substr(kNodeNamePrefix.size()));
  return id ? std::optional(NodeId{*id}) : std::nullopt;
}

}  // namespace godwit::platform
