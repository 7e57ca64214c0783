#include "platform/tls/tls_context.h"

#include <fstream>

#include <openssl/sha.h>
#include <openssl/ssl.h>

#include "base/check.h"
#include "platform/tls/openssl.h"
#include "platform/tls/tls_session.h"

namespace godwit::platform {
namespace {

// AES-128-GCM is the fastest suite on processors with AES instructions.
constexpr char kCipherSuites[] =
    "TLS_AES_128_GCM_SHA256:TLS_AES_256_GCM_SHA384:TLS_CHACHA20_POLY1305_SHA256";
// In order of preference. With P-384, a handshake in OpenSSL 3.0 takes several times as long.
constexpr char kKeyExchangeGroups[] = "X25519:P-256:P-384";

auto FailToLoad(std::string_view description, const std::filesystem::path& path) {
  return Fail(
      fmt::format("cannot load {} {:?}: {}", description, path.string(), TakeOpenSslError()));
}

// A node's calendar can be wrong, and its refusal would cost the peer its membership. A start of
// validity protects nothing within one authority. If the node's own certificate seems expired, too,
// the only time that has certainly passed is the start of that one's validity.
int VerifyCertificateOfNode(int is_valid, X509_STORE_CTX* verifier) {
  if (is_valid != 0) return is_valid;
  const X509* own = SSL_get_certificate(static_cast<SSL*>(
      X509_STORE_CTX_get_ex_data(verifier, SSL_get_ex_data_X509_STORE_CTX_idx())));
  const int error = X509_STORE_CTX_get_error(verifier);
  const bool is_excused =
      error == X509_V_ERR_CERT_NOT_YET_VALID ||
      (error == X509_V_ERR_CERT_HAS_EXPIRED && X509_cmp_current_time(X509_get0_notAfter(own)) < 0 &&
       ASN1_TIME_compare(X509_get0_notAfter(X509_STORE_CTX_get_current_cert(verifier)),
                         X509_get0_notBefore(own)) > 0);
  if (is_excused) X509_STORE_CTX_set_error(verifier, X509_V_OK);
  return is_excused ? 1 : 0;
}

Result<void, std::string> RequirePeerCertificate(SSL_CTX* context,
                                                 const std::filesystem::path& ca_certificate,
                                                 const std::string& server_name) {
  if (SSL_CTX_load_verify_file(context, ca_certificate.c_str()) != 1) {
    return FailToLoad("the CA certificate", ca_certificate);
  }
  X509_VERIFY_PARAM_set1_host(SSL_CTX_get0_param(context), server_name.c_str(), 0);
  SSL_CTX_set_verify(context, SSL_VERIFY_PEER | SSL_VERIFY_FAIL_IF_NO_PEER_CERT, nullptr);
  return {};
}

Result<void, std::string> LoadOwnCertificate(SSL_CTX* context, const TlsFiles& files) {
  if (SSL_CTX_use_certificate_chain_file(context, files.certificate.c_str()) != 1) {
    return FailToLoad("the certificate", files.certificate);
  }
  if (SSL_CTX_use_PrivateKey_file(context, files.private_key.c_str(), SSL_FILETYPE_PEM) != 1 ||
      SSL_CTX_check_private_key(context) != 1) {
    return FailToLoad("the private key", files.private_key);
  }
  return {};
}

}  // namespace

TlsContext::TlsContext()
    : context_(std::make_shared<decltype(context_)::element_type>(
          std::shared_ptr<SSL_CTX>(SSL_CTX_new(TLS_method()), SSL_CTX_free))) {
  SSL_CTX* const context = GetNativeHandle().get();
  GODWIT_CHECK(context != nullptr && SSL_CTX_set_min_proto_version(context, TLS1_3_VERSION) == 1 &&
                   SSL_CTX_set_ciphersuites(context, kCipherSuites) == 1 &&
                   SSL_CTX_set1_groups_list(context, kKeyExchangeGroups) == 1,
               "cannot create a TLS 1.3 context: {}", TakeOpenSslError());
  SSL_CTX_set_options(context, SSL_OP_CIPHER_SERVER_PREFERENCE);
  SSL_CTX_set_mode(context, SSL_MODE_NO_AUTO_CHAIN);  // The peer has the CA certificate.
  // A client reconnects to another node or incarnation, which could not decrypt its ticket.
  SSL_CTX_set_num_tickets(context, 0);
  SSL_CTX_set_session_cache_mode(context, SSL_SESS_CACHE_OFF);
  SSL_CTX_set_keylog_callback(context, TlsSession::StoreSecret);
}

Result<TlsContext, std::string> TlsContext::CreateForClient(
    const std::filesystem::path& ca_certificate, const std::string& server_name) {
  TlsContext context;
  return RequirePeerCertificate(context.GetNativeHandle().get(), ca_certificate, server_name)
      .map([&] { return context; });
}

Result<TlsContext, std::string> TlsContext::CreateForServer(const TlsFiles& files) {
  TlsContext context;
  return LoadOwnCertificate(context.GetNativeHandle().get(), files).map([&] { return context; });
}

Result<TlsContext, std::string> TlsContext::CreateForPeer(const TlsFiles& files) {
  auto context = CreateForClient(files.ca_certificate);
  if (!context) return context;
  SSL_CTX* const handle = context->GetNativeHandle().get();
  SSL_CTX_set_verify(handle, SSL_CTX_get_verify_mode(handle), VerifyCertificateOfNode);
  return LoadOwnCertificate(handle, files).map([&] { return *context; });
}

Result<void, std::string> TlsContext::VerifyOwnCertificate() const {
  const std::shared_ptr<SSL_CTX> context = GetNativeHandle();
  STACK_OF(X509)* chain = nullptr;
  SSL_CTX_get0_chain_certs(context.get(), static_cast<void*>(&chain));
  const OpenSslPointer<X509_STORE_CTX, X509_STORE_CTX_free> verifier(X509_STORE_CTX_new());
  GODWIT_CHECK(
      verifier && X509_STORE_CTX_init(verifier.get(), SSL_CTX_get_cert_store(context.get()),
                                      SSL_CTX_get0_certificate(context.get()), chain) == 1,
      "cannot verify a certificate: {}", TakeOpenSslError());
  if (X509_verify_cert(verifier.get()) == 1) return {};
  return Fail<std::string>(X509_verify_cert_error_string(X509_STORE_CTX_get_error(verifier.get())));
}

std::string ComputeTlsFingerprint(const TlsFiles& files) {
  std::string text;
  for (const std::filesystem::path& path : {files.ca_certificate, files.certificate}) {
    std::ifstream file(path);
    text.append(std::istreambuf_iterator(file), {});
  }
  std::string digest(SHA256_DIGEST_LENGTH, '\0');
  SHA256(reinterpret_cast<const unsigned char*>(text.data()), text.size(),
         reinterpret_cast<unsigned char*>(digest.data()));
  return digest;
}

}  // namespace godwit::platform
