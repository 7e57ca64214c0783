#pragma once

#include <optional>
#include <string>
#include <string_view>

#include <openssl/ssl.h>

#include "base/ids.h"
#include "platform/byte_queue.h"
#include "platform/openssl.h"
#include "platform/tls_context.h"

namespace godwit::platform {

// The TLS state of one connection. It converts between memory buffers and makes no system call.
// After an error, only the destructor may be called.
class TlsSession {
 public:
  enum class Role : std::uint8_t { kClient, kServer };

  // Every method appends the ciphertext that it produces to `wire_output`.
  TlsSession(const TlsContext& context, Role role, ByteQueue& wire_output);
  TlsSession(const TlsSession&) = delete;
  TlsSession& operator=(const TlsSession&) = delete;

  // Consumes all of `ciphertext`: advances the handshake, then appends to `plaintext`. A client
  // starts its handshake with an empty `ciphertext`.
  Result<void, std::string> DecryptInput(std::string_view ciphertext, ByteQueue& plaintext);
  // Requires: IsEstablished(), and `plaintext` is not empty.
  Result<void, std::string> EncryptOutput(std::string_view plaintext);
  // Requires: IsEstablished().
  void SendCloseNotify();

  bool IsEstablished() const { return is_established_; }
  bool HasReceivedCloseNotify() const { return has_received_close_notify_; }
  std::optional<NodeId> GetPeerNodeId() const;

 private:
  static BIO* CreateBio(TlsSession& session);

  // Interprets a call that returned `result` <= 0.
  Result<void, std::string> HandleIncompleteCall(int result);

  OpenSslPointer<SSL, SSL_free> ssl_;
  std::string_view wire_input_;
  ByteQueue& wire_output_;
  bool is_established_ = false;
  bool has_received_close_notify_ = false;
};

}  // namespace godwit::platform
