#pragma once

// The signing and encryption of one session's messages (MS-SMB2 3.1.4).

#include <cstdint>
#include <optional>
#include <span>
#include <string_view>

#include <openssl/evp.h>

#include "frontend/smb/wire/messages.h"
#include "platform/tls/aead.h"
#include "platform/tls/openssl.h"

namespace godwit::frontend::smb {

// The values of both appear in negotiate contexts.
enum class SigningAlgorithm : std::uint16_t { kHmacSha256, kAesCmac };
enum class CipherAlgorithm : std::uint16_t {
  kNone,
  kAes128Ccm,
  kAes128Gcm,
  kAes256Ccm,
  kAes256Gcm
};

// A `message` begins with a Header and includes its padding.
class MessageSigner {
 public:
  MessageSigner(SigningAlgorithm algorithm, std::string_view key);

  void SignMessage(std::span<char> message);
  bool VerifyMessage(std::string_view message);

 private:
  Signature ComputeSignature(std::string_view message);

  platform::OpenSslPointer<EVP_MAC_CTX, EVP_MAC_CTX_free> state_;
};

// Ciphers with one key need different ranges. Each has 2^48 nonces.
struct NonceRange {
  std::uint32_t move_count = 0;  // Of the connection. It is below 2^24.
  std::uint16_t channel_index = 0;
};

// A `frame` is a TransformHeader and the ciphertext.
class MessageCipher {
 public:
  MessageCipher(std::uint64_t session_id, std::string_view encryption_key,
                std::string_view decryption_key,
                CipherAlgorithm algorithm = CipherAlgorithm::kAes128Gcm, NonceRange nonces = {});

  // Writes sizeof(TransformHeader) + plaintext.size() bytes.
  void EncryptFrame(std::string_view plaintext, char* frame);
  // Returns false unless `frame` is authentic.
  bool DecryptFrame(std::string_view frame, Buffer& plaintext);

 private:
  std::uint64_t session_id_;
  std::uint32_t nonce_prefix_;
  std::uint64_t last_nonce_;
  std::unique_ptr<platform::Aead> encryption_;
  std::unique_ptr<platform::Aead> decryption_;
};

struct SessionKeys {
  MessageSigner signer;
  std::optional<MessageCipher> cipher;  // Absent if the connection has negotiated none.
};

}  // namespace godwit::frontend::smb
