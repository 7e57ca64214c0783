#include "frontend/smb/message_protection.h"

#include <openssl/core_names.h>

#include "base/check.h"
#include "base/ids.h"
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

// Encrypts or decrypts `input`. The caller finishes the operation.
void RunCipher(EVP_CIPHER_CTX* state, const TransformHeader& header, std::string_view input,
               char* output) {
  // The associated data begins with the nonce.
  const std::string_view associated = GetBytes(header).substr(offsetof(TransformHeader, nonce));
  const unsigned char* const nonce = ToUnsigned(associated);
  int size = 0;
  CheckSuccess(EVP_CipherInit_ex2(state, nullptr, nullptr, nonce, /*enc=*/-1, nullptr));
  CheckSuccess(EVP_CipherUpdate(state, nullptr, &size, nonce, static_cast<int>(associated.size())));
  CheckSuccess(EVP_CipherUpdate(state, ToUnsigned(output), &size, ToUnsigned(input),
                                static_cast<int>(input.size())));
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
                             std::string_view decryption_key)
    : session_id_(session_id) {
  const EVP_CIPHER* cipher = encryption_key.size() == 16 ? EVP_aes_128_gcm() : EVP_aes_256_gcm();
  CheckSuccess(EVP_EncryptInit(encryption_.get(), cipher, ToUnsigned(encryption_key), nullptr));
  CheckSuccess(EVP_DecryptInit(decryption_.get(), cipher, ToUnsigned(decryption_key), nullptr));
}

void MessageCipher::EncryptFrame(std::string_view plaintext, char* frame) {
  TransformHeader header{.nonce = {++last_nonce_, 0},
                         .message_size = ToLe32(plaintext.size()),
                         .session_id = session_id_};
  RunCipher(encryption_.get(), header, plaintext, frame + sizeof(header));
  int size = 0;
  CheckSuccess(EVP_EncryptFinal_ex(encryption_.get(), nullptr, &size));
  CheckSuccess(EVP_CIPHER_CTX_ctrl(encryption_.get(), EVP_CTRL_AEAD_GET_TAG, sizeof(Signature),
                                   header.signature.data()));
  std::memcpy(frame, &header, sizeof(header));
}

bool MessageCipher::DecryptFrame(std::string_view frame, Buffer& plaintext) {
  auto header = ReadStructure<TransformHeader>(frame);
  if (!header || header->message_size != frame.size() - sizeof(*header)) return false;
  plaintext.resize(header->message_size);
  RunCipher(decryption_.get(), *header, frame.substr(sizeof(*header)), plaintext.data());
  CheckSuccess(EVP_CIPHER_CTX_ctrl(decryption_.get(), EVP_CTRL_AEAD_SET_TAG, sizeof(Signature),
                                   header->signature.data()));
  int size = 0;
  return EVP_DecryptFinal_ex(decryption_.get(), nullptr, &size) == 1;
}

}  // namespace godwit::frontend::smb
