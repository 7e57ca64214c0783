#include <openssl/evp.h>

#include "base/check.h"
#include "platform/tls/aead.h"
#include "platform/tls/openssl.h"

namespace godwit::platform {
namespace {

class OpenSslAead final : public Aead {
 public:
  OpenSslAead(const EVP_CIPHER& cipher, const unsigned char* key) {
    GODWIT_CHECK(context_ != nullptr &&
                     EVP_EncryptInit_ex2(context_.get(), &cipher, key, nullptr, nullptr) == 1,
                 "cannot set an AEAD key: {}", TakeOpenSslError());
  }

  void Encrypt(const Nonce& nonce, std::string_view associated_data, std::string_view plaintext,
               char* ciphertext, char* tag) override {
    GODWIT_CHECK(
        EVP_EncryptInit_ex2(context_.get(), nullptr, nullptr, nonce.data(), nullptr) == 1 &&
            TransformMessage(associated_data, plaintext, ciphertext) &&
            EVP_CIPHER_CTX_ctrl(context_.get(), EVP_CTRL_AEAD_GET_TAG, kTagSize, tag) == 1,
        "cannot encrypt {} bytes: {}", plaintext.size(), TakeOpenSslError());
  }

  bool Decrypt(const Nonce& nonce, std::string_view associated_data, std::string_view ciphertext,
               const char* tag, char* plaintext) override {
    return EVP_DecryptInit_ex2(context_.get(), nullptr, nullptr, nonce.data(), nullptr) == 1 &&
           EVP_CIPHER_CTX_ctrl(context_.get(), EVP_CTRL_AEAD_SET_TAG, kTagSize,
                               const_cast<char*>(tag)) == 1 &&
           TransformMessage(associated_data, ciphertext, plaintext);
  }

 private:
  bool TransformMessage(std::string_view associated_data, std::string_view input, char* output) {
    int size = 0;
    return EVP_CipherUpdate(context_.get(), nullptr, &size, ToUnsigned(associated_data),
                            static_cast<int>(associated_data.size())) == 1 &&
           EVP_CipherUpdate(context_.get(), ToUnsigned(output), &size, ToUnsigned(input),
                            static_cast<int>(input.size())) == 1 &&
           EVP_CipherFinal_ex(context_.get(), ToUnsigned(output) + size, &size) == 1;
  }

  OpenSslPointer<EVP_CIPHER_CTX, EVP_CIPHER_CTX_free> context_{EVP_CIPHER_CTX_new()};
};

}  // namespace

std::unique_ptr<Aead> CreateOpenSslAead(const EVP_CIPHER& cipher, const unsigned char* key) {
  return std::make_unique<OpenSslAead>(cipher, key);
}

}  // namespace godwit::platform
