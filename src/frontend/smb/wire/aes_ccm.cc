#include "frontend/smb/wire/aes_ccm.h"

#include <string>

#include <openssl/err.h>
#include <openssl/evp.h>

#include "base/check.h"
#include "platform/tls/openssl.h"

namespace godwit::frontend::smb {
namespace {

using platform::ToUnsigned;

constexpr int kNonceSize = 11;

class AesCcm final : public platform::Aead {
 public:
  explicit AesCcm(std::string_view key) : key_(key) {
    const EVP_CIPHER* const cipher = key.size() == 16 ? EVP_aes_128_ccm() : EVP_aes_256_ccm();
    GODWIT_CHECK(
        context_ != nullptr &&
            EVP_EncryptInit_ex2(context_.get(), cipher, nullptr, nullptr, nullptr) == 1 &&
            EVP_CIPHER_CTX_ctrl(context_.get(), EVP_CTRL_AEAD_SET_IVLEN, kNonceSize, nullptr) ==
                1 &&
            EVP_CIPHER_CTX_ctrl(context_.get(), EVP_CTRL_AEAD_SET_TAG, kTagSize, nullptr) == 1,
        "cannot set up AES-CCM: {}", platform::TakeOpenSslError());
  }

  void Encrypt(const Nonce& nonce, std::string_view associated_data, std::string_view plaintext,
               char* ciphertext, char* tag) override {
    GODWIT_CHECK(EVP_EncryptInit_ex2(context_.get(), nullptr, ToUnsigned(key_), nonce.data(),
                                     nullptr) == 1 &&
                     TransformMessage(associated_data, plaintext, ciphertext) &&
                     EVP_CIPHER_CTX_ctrl(context_.get(), EVP_CTRL_AEAD_GET_TAG, kTagSize, tag) == 1,
                 "cannot encrypt {} bytes: {}", plaintext.size(), platform::TakeOpenSslError());
  }

  bool Decrypt(const Nonce& nonce, std::string_view associated_data, std::string_view ciphertext,
               const char* tag, char* plaintext) override {
    const bool is_authentic = EVP_DecryptInit_ex2(context_.get(), nullptr, ToUnsigned(key_),
                                                  nonce.data(), nullptr) == 1 &&
                              EVP_CIPHER_CTX_ctrl(context_.get(), EVP_CTRL_AEAD_SET_TAG, kTagSize,
                                                  const_cast<char*>(tag)) == 1 &&
                              TransformMessage(associated_data, ciphertext, plaintext);
    if (!is_authentic) ERR_clear_error();
    return is_authentic;
  }

 private:
  // CCM needs the size first. Its last update computes or verifies the tag.
  bool TransformMessage(std::string_view associated_data, std::string_view input, char* output) {
    int size = 0;
    const int input_size = static_cast<int>(input.size());
    return EVP_CipherUpdate(context_.get(), nullptr, &size, nullptr, input_size) == 1 &&
           EVP_CipherUpdate(context_.get(), nullptr, &size, ToUnsigned(associated_data),
                            static_cast<int>(associated_data.size())) == 1 &&
           EVP_CipherUpdate(context_.get(), ToUnsigned(output), &size, ToUnsigned(input),
                            input_size) == 1;
  }

  // Set for each message, because OpenSSL selects the routine of one direction with the key.
  std::string key_;
  platform::OpenSslPointer<EVP_CIPHER_CTX, EVP_CIPHER_CTX_free> context_{EVP_CIPHER_CTX_new()};
};

}  // namespace

std::unique_ptr<platform::Aead> CreateAesCcm(std::string_view key) {
  return std::make_unique<AesCcm>(key);
}

}  // namespace godwit::frontend::smb
