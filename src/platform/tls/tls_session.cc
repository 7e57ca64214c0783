#include "platform/tls/tls_session.h"

#include "base/check.h"
#include "platform/tls/certificates.h"

namespace godwit::platform {
namespace {

// OpenSSL always accepts a client's max_fragment_length extension (RFC 6066, section 4).
TlsSendLimits GetSendLimits(const SSL& ssl) {
  const int code = SSL_SESSION_get_max_fragment_length(SSL_get_session(&ssl));
  if (code < TLSEXT_max_fragment_length_512 || code > TLSEXT_max_fragment_length_4096) return {};
  return {.max_content_size = std::size_t{512} << (code - TLSEXT_max_fragment_length_512)};
}

}  // namespace

TlsSession::TlsSession(const TlsContext& context, Role role, ByteQueue& wire_output)
    : handshake_(new Handshake{{SSL_new(context.GetNativeHandle().get()), {}}, wire_output}) {
  SSL* const ssl = handshake_->ssl.get();
  GODWIT_CHECK(ssl != nullptr, "cannot create a TLS session: {}", TakeOpenSslError());
  BIO* const bio = CreateBio(*handshake_);
  SSL_set_bio(ssl, bio, bio);
  (role == Role::kClient ? SSL_set_connect_state : SSL_set_accept_state)(ssl);
}

// A line is a label, the client's random value and the secret; the last two are hexadecimal.
void TlsSession::StoreSecret(const SSL* ssl, const char* key_log_line) {
  const std::string_view line = key_log_line;
  const bool is_client_secret = line.starts_with("CLIENT_TRAFFIC_SECRET_0 ");
  if (!is_client_secret && !line.starts_with("SERVER_TRAFFIC_SECRET_0 ")) return;
  auto& secrets = static_cast<Handshake*>(BIO_get_data(SSL_get_rbio(ssl)))->secrets;
  TrafficSecret& secret = is_client_secret ? secrets.client : secrets.server;
  GODWIT_CHECK(OPENSSL_hexstr2buf_ex(secret.bytes.data(), secret.bytes.size(), &secret.size,
                                     key_log_line + line.rfind(' ') + 1, '\0') == 1,
               "cannot decode a TLS traffic secret: {}", TakeOpenSslError());
}

// Unlike OpenSSL's memory BIOs, this one has no buffer to copy through and to keep while idle.
BIO* TlsSession::CreateBio(Handshake& handshake) {
  static const BIO_METHOD* const method = [] {
    BIO_METHOD* const result = BIO_meth_new(BIO_get_new_index() | BIO_TYPE_SOURCE_SINK, "godwit");
    BIO_meth_set_read_ex(result, [](BIO* bio, char* data, std::size_t size, std::size_t* count) {
      std::string_view& input = static_cast<Handshake*>(BIO_get_data(bio))->wire_input;
      *count = input.copy(data, size);
      input.remove_prefix(*count);
      BIO_clear_retry_flags(bio);
      if (*count == 0) BIO_set_retry_read(bio);
      return *count == 0 ? 0 : 1;
    });
    BIO_meth_set_write_ex(
        result, [](BIO* bio, const char* data, std::size_t size, std::size_t* count) {
          static_cast<Handshake*>(BIO_get_data(bio))->wire_output.AppendBytes({data, size});
          *count = size;
          return 1;
        });
    BIO_meth_set_ctrl(result, [](BIO*, int command, long, void*) -> long {
      return command == BIO_CTRL_FLUSH ? 1 : 0;
    });
    return result;
  }();
  BIO* const bio = BIO_new(method);
  GODWIT_CHECK(bio != nullptr, "cannot create a BIO: {}", TakeOpenSslError());
  BIO_set_data(bio, &handshake);
  return bio;
}

Result<void, std::string> TlsSession::DecryptInput(std::string_view ciphertext,
                                                   ByteQueue& plaintext) {
  if (!IsEstablished()) {
    if (auto result = AdvanceHandshake(ciphertext); !IsEstablished()) return result;
  }
  return records_->DecryptInput(ciphertext, plaintext);
}

Result<void, std::string> TlsSession::AdvanceHandshake(std::string_view& ciphertext) {
  SSL* const ssl = handshake_->ssl.get();
  // SSL_get_error would attribute an error that other code left on this thread to this session.
  ERR_clear_error();
  handshake_->wire_input = ciphertext;
  const int result = SSL_do_handshake(ssl);
  ciphertext = std::exchange(handshake_->wire_input, {});
  if (result == 1) FinishHandshake();
  if (result == 1 || SSL_get_error(ssl, result) == SSL_ERROR_WANT_READ) return {};
  std::string message = "TLS: " + TakeOpenSslError();
  if (const auto verification = SSL_get_verify_result(ssl); verification != X509_V_OK) {
    message += fmt::format(": {}", X509_verify_cert_error_string(verification));
  }
  return Fail(std::move(message));
}

void TlsSession::FinishHandshake() {
  const SSL* const ssl = handshake_->ssl.get();
  // A session ticket would have used the first nonce of the server's traffic key.
  GODWIT_CHECK(SSL_get_num_tickets(ssl) == 0 && SSL_has_pending(ssl) == 0,
               "OpenSSL has sent or buffered a record that follows the handshake");
  records_.emplace(SSL_is_server(ssl) == 1 ? Role::kServer : Role::kClient,
                   *SSL_get_current_cipher(ssl), handshake_->secrets, handshake_->wire_output,
                   GetSendLimits(*ssl));
  if (const X509* const certificate = SSL_get0_peer_certificate(ssl)) {
    peer_node_id_ = GetCertificateNodeId(*certificate);
  }
  handshake_.reset();
}

}  // namespace godwit::platform
