#pragma once

#include <optional>
#include <string>
#include <string_view>

#include <openssl/ssl.h>

#include "base/ids.h"
#include "platform/runtime/byte_queue.h"
#include "platform/tls/openssl.h"
#include "platform/tls/tls_context.h"
#include "platform/tls/tls_record_layer.h"

namespace godwit::platform {

// The TLS state of one connection. It converts between memory buffers and makes no system call.
// OpenSSL runs the handshake, and a TlsRecordLayer continues with its traffic secrets.
// After an error, only the destructor may be called.
class TlsSession {
 public:
  using Role = TlsRecordLayer::Role;

  // The key log callback of every TlsContext: OpenSSL's only way to export the traffic secrets.
  static void StoreSecret(const SSL* ssl, const char* key_log_line);

  // Every method appends the ciphertext that it produces to `wire_output`.
  TlsSession(const TlsContext& context, Role role, ByteQueue& wire_output);
  TlsSession(const TlsSession&) = delete;
  TlsSession& operator=(const TlsSession&) = delete;

  // Consumes all of `ciphertext`: advances the handshake, then appends to `plaintext`. A client
  // starts its handshake with an empty `ciphertext`.
  Result<void, std::string> DecryptInput(std::string_view ciphertext, ByteQueue& plaintext);
  // These two require IsEstablished().
  void EncryptOutput(std::string_view plaintext) { records_->EncryptOutput(plaintext); }
  void SendCloseNotify() { records_->SendCloseNotify(); }

  bool IsEstablished() const { return handshake_ == nullptr; }
  bool HasReceivedCloseNotify() const {
    return IsEstablished() && records_->HasReceivedCloseNotify();
  }
  std::optional<NodeId> GetPeerNodeId() const { return peer_node_id_; }

 private:
  struct Handshake {
    OpenSslPointer<SSL, SSL_free> ssl;
    ByteQueue& wire_output;
    std::string_view wire_input;
    TlsRecordLayer::Secrets secrets;
  };

  static BIO* CreateBio(Handshake& handshake);

  // Removes the handshake's records from the start of `ciphertext`.
  Result<void, std::string> AdvanceHandshake(std::string_view& ciphertext);
  void FinishHandshake();

  // Exactly one of these two exists.
  std::unique_ptr<Handshake> handshake_;
  std::optional<TlsRecordLayer> records_;
  std::optional<NodeId> peer_node_id_;
};

}  // namespace godwit::platform
