#include "frontend/smb/wire/message_protection.h"

#include <openssl/core_names.h>

#include "base/check.h"
#include "base/ids.h"
#include "frontend/smb/wire/aes_ccm.h"
#include "identity/constant_time.h"

namespace godwit::frontend::smb {
namespace {

using platform::ToUnsigned;

constexpr std::size_t kSignatureOffset = offsetof(Header, signature);

struct MacDefinition {
  const char* name;
  const char* parameter_name;
  const char* parameter_value;
};

// Indexed by SigningAlgorithm.
constexpr MacDefinition kMacDefinitions[] = {{"HMAC", OSSL_MAC_PARAM_DIGEST, "SHA256"},
                                             {"CMAC", OSSL_MAC_PARAM_CIPHER, "AES-128-CBC"}};

void CheckSuccess(int result) {
  GODWIT_CHECK(result == 1, "OpenSSL failed: {}", platform::TakeOpenSslError());
}

std::unique_ptr<platform::Aead> CreateAead(CipherAlgorithm algorithm, std::string_view key) {
  if (algorithm == CipherAlgorithm::kAes128Ccm || algorithm == CipherAlgorithm::kAes256Ccm) {
    return CreateAesCcm(key);
  }
  return platform::CreateAead(key.size() == 16 ? *EVP_aes_128_gcm() : *EVP_aes_256_gcm(),
                              ToUnsigned(key));
}

std::string_view GetAssociatedData(const TransformHeader& header) {
  return GetBytes(header).substr(offsetof(TransformHeader, nonce));
}

platform::Aead::Nonce GetNonce(const TransformHeader& header) {
  return ReadStructure<platform::Aead::Nonce>(GetBytes(header.nonce)).value();
}

}  // namespace

MessageSigner::MessageSigner(SigningAlgorithm algorithm, std::string_view key) {
  const MacDefinition& definition = kMacDefinitions[ToInteger(algorithm)];
  const platform::OpenSslPointer<EVP_MAC, EVP_MAC_free> mac(
      EVP_MAC_fetch(nullptr, definition.name, nullptr));
  state_.reset(EVP_MAC_CTX_new(mac.get()));
  std::string value = definition.parameter_value;
  const OSSL_PARAM parameters[] = {
      OSSL_PARAM_construct_utf8_string(definition.parameter_name, value.data(), 0), OSSL_PARAM_END};
  CheckSuccess(EVP_MAC_init(state_.get(), ToUnsigned(key), key.size(), parameters));
}

void MessageSigner::SignMessage(std::span<char> message) {
  StoreStructure(message, kSignatureOffset, ComputeSignature({message.data(), message.size()}));
}

bool MessageSigner::VerifyMessage(std::string_view message) {
  return identity::AreEqualInConstantTime(GetBytes(ComputeSignature(message)),
                                          message.substr(kSignatureOffset, sizeof(Signature)));
}

Signature MessageSigner::ComputeSignature(std::string_view message) {
  Header header = ReadStructure<Header>(message).value();
  header.signature = {};
  CheckSuccess(EVP_MAC_init(state_.get(), nullptr, 0, nullptr));
  for (const std::string_view part : {GetBytes(header), message.substr(sizeof(Header))}) {
    CheckSuccess(EVP_MAC_update(state_.get(), ToUnsigned(part), part.size()));
  }
  std::array<char, EVP_MAX_MD_SIZE> mac{};
  std::size_t size = 0;
  CheckSuccess(EVP_MAC_final(state_.get(), ToUnsigned(mac.data()), &size, mac.size()));
  return ReadStructure<Signature>({mac.data(), size}).value();
}

MessageCipher::MessageCipher(std::uint64_t session_id, std::string_view encryption_key,
                             std::string_view decryption_key, CipherAlgorithm algorithm,
                             NonceRange nonces)
    : session_id_(session_id),
      nonce_prefix_(nonces.move_count),
      last_nonce_(std::uint64_t{nonces.channel_index} << 48),
      encryption_(CreateAead(algorithm, encryption_key)),
      decryption_(CreateAead(algorithm, decryption_key)) {}

void MessageCipher::EncryptFrame(std::string_view plaintext, char* frame) {
  TransformHeader header{.nonce = {++last_nonce_, nonce_prefix_},
                         .message_size = ToLe32(plaintext.size()),
                         .session_id = session_id_};
  encryption_->Encrypt(GetNonce(header), GetAssociatedData(header), plaintext,
                       frame + sizeof(header), header.signature.data());
  std::memcpy(frame, &header, sizeof(header));
}

bool MessageCipher::DecryptFrame(std::string_view frame, Buffer& plaintext) {
  const auto header = ReadStructure<TransformHeader>(frame);
  if (!header || header->message_size != frame.size() - sizeof(*header)) return false;
  plaintext.resize(header->message_size);
  return decryption_->Decrypt(GetNonce(*header), GetAssociatedData(*header),
                              frame.substr(sizeof(*header)), header->signature.data(),
                              plaintext.data());
}

}  // namespace godwit::frontend::smb
