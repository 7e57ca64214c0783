#pragma once

#include <string>

#include "platform/tls/tls_record_layer.h"

namespace godwit::platform {

// Fixed keys for a connection without a handshake, and a peer that can send any record under them.
class TlsRecordFixture {
 public:
  using Role = TlsRecordLayer::Role;

  static const SSL_CIPHER& GetSuite() {
    static const OpenSslPointer<SSL_CTX, SSL_CTX_free> context(SSL_CTX_new(TLS_method()));
    static const OpenSslPointer<SSL, SSL_free> ssl(SSL_new(context.get()));
    return *SSL_CIPHER_find(ssl.get(), ToUnsigned(std::string_view("\x13\x01")));
  }

  static TlsRecordLayer::Secrets MakeSecrets() { return {{{1}, 32}, {{2}, 32}}; }

  explicit TlsRecordFixture(Role role)
      : layer(role, GetSuite(), MakeSecrets(), wire_output),
        peer_cipher(GetSuite(),
                    role == Role::kClient ? MakeSecrets().server : MakeSecrets().client) {}

  // Returns the peer's next record.
  std::string MakeRecord(std::uint8_t content_type, std::string_view content) {
    const std::size_t size = content.size() + 1 + TlsCipher::kTagSize;
    std::string record = {23, 3, 3, static_cast<char>(size >> 8), static_cast<char>(size)};
    record.resize(TlsCipher::kHeaderSize + size);
    peer_cipher.EncryptRecord(content, content_type, record);
    return record;
  }

  ByteQueue wire_output;
  ByteQueue plaintext;
  TlsRecordLayer layer;
  TlsCipher peer_cipher;
};

}  // namespace godwit::platform
