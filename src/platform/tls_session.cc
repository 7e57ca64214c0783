#include "platform/tls_session.h"

#include "base/check.h"
#include "platform/certificates.h"

namespace godwit::platform {

TlsSession::TlsSession(const TlsContext& context, Role role, ByteQueue& wire_output)
    : ssl_(SSL_new(context.GetNativeHandle())), wire_output_(wire_output) {
  GODWIT_CHECK(ssl_ != nullptr, "cannot create a TLS session: {}", TakeOpenSslError());
  BIO* const bio = CreateBio(*this);
  SSL_set_bio(ssl_.get(), bio, bio);
  (role == Role::kClient ? SSL_set_connect_state : SSL_set_accept_state)(ssl_.get());
}

// Unlike OpenSSL's memory BIOs, this one has no buffer to copy through and to keep while idle.
BIO* TlsSession::CreateBio(TlsSession& session) {
  static const BIO_METHOD* const method = [] {
    BIO_METHOD* const result = BIO_meth_new(BIO_get_new_index() | BIO_TYPE_SOURCE_SINK, "godwit");
    BIO_meth_set_read_ex(result, [](BIO* bio, char* data, std::size_t size, std::size_t* count) {
      std::string_view& input = static_cast<TlsSession*>(BIO_get_data(bio))->wire_input_;
      *count = input.copy(data, size);
      input.remove_prefix(*count);
      BIO_clear_retry_flags(bio);
      if (*count == 0) BIO_set_retry_read(bio);
      return *count == 0 ? 0 : 1;
    });
    BIO_meth_set_write_ex(
        result, [](BIO* bio, const char* data, std::size_t size, std::size_t* count) {
          static_cast<TlsSession*>(BIO_get_data(bio))->wire_output_.AppendBytes({data, size});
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
  BIO_set_data(bio, &session);
  return bio;
}

Result<void, std::string> TlsSession::DecryptInput(std::string_view ciphertext,
                                                   ByteQueue& plaintext) {
  wire_input_ = ciphertext;
  // SSL_get_error would attribute an error that other code left on this thread to this session.
  if (ERR_peek_error() != 0) ERR_clear_error();
  if (!is_established_) {
    const int result = SSL_do_handshake(ssl_.get());
    if (result <= 0) return HandleIncompleteCall(result);
    is_established_ = true;
  }
  while (const std::size_t available_size = wire_input_.size() + SSL_pending(ssl_.get())) {
    const std::span<char> buffer = plaintext.ReserveBytes(available_size);
    std::size_t size = 0;
    const int result = SSL_read_ex(ssl_.get(), buffer.data(), buffer.size(), &size);
    if (result <= 0) return HandleIncompleteCall(result);
    plaintext.CommitBytes(size);
  }
  return {};
}

Result<void, std::string> TlsSession::EncryptOutput(std::string_view plaintext) {
  const std::size_t record_count = plaintext.size() / SSL3_RT_MAX_PLAIN_LENGTH + 1;
  wire_output_.ReserveBytes(plaintext.size() + record_count * SSL3_RT_SEND_MAX_ENCRYPTED_OVERHEAD);
  std::size_t size = 0;
  if (SSL_write_ex(ssl_.get(), plaintext.data(), plaintext.size(), &size) == 1) return {};
  return Fail("TLS: " + TakeOpenSslError());
}

void TlsSession::SendCloseNotify() {
  if (SSL_shutdown(ssl_.get()) < 0) ERR_clear_error();
}

std::optional<NodeId> TlsSession::GetPeerNodeId() const {
  const X509* const certificate = SSL_get0_peer_certificate(ssl_.get());
  return certificate == nullptr ? std::nullopt : GetCertificateNodeId(*certificate);
}

Result<void, std::string> TlsSession::HandleIncompleteCall(int result) {
  wire_input_ = {};
  const int error = SSL_get_error(ssl_.get(), result);
  has_received_close_notify_ = error == SSL_ERROR_ZERO_RETURN;
  if (error == SSL_ERROR_WANT_READ || error == SSL_ERROR_ZERO_RETURN) return {};
  std::string message = "TLS: " + TakeOpenSslError();
  if (const auto verification = SSL_get_verify_result(ssl_.get()); verification != X509_V_OK) {
    message += fmt::format(": {}", X509_verify_cert_error_string(verification));
  }
  return Fail(std::move(message));
}

}  // namespace godwit::platform
