#include <openssl/evp.h>

#include "base/check.h"
#include "platform/tls/aead.h"
#include "platform/tls/openssl.h"

#ifdef __x86_64__

#include <intel-ipsec-mb.h>

namespace godwit::platform {
namespace {

// Returns the library's functions for this processor, or null. Its GCM functions are thread-safe.
const IMB_MGR* CreateFunctionTable() {
  // Version 1.3 of the library does not check that the kernel has enabled the AVX registers.
  if (!__builtin_cpu_supports("avx2")) return nullptr;
  if ((imb_get_feature_flags() & IMB_CPUFLAGS_AVX2) != IMB_CPUFLAGS_AVX2) return nullptr;
  IMB_MGR* const functions = alloc_mb_mgr(0);
  GODWIT_CHECK(functions != nullptr, "alloc_mb_mgr failed");
  init_mb_mgr_auto(functions, nullptr);
  const int error = imb_get_errno(functions);
  GODWIT_CHECK(error == 0, "init_mb_mgr_auto failed: {}", imb_get_strerror(error));
  return functions;
}

class Aes128Gcm final : public Aead {
 public:
  Aes128Gcm(const IMB_MGR& functions, const unsigned char* key) : functions_(functions) {
    IMB_AES128_GCM_PRE(&functions_, key, &key_);
  }
  ~Aes128Gcm() override { OPENSSL_cleanse(&key_, sizeof(key_)); }

  void Encrypt(const Nonce& nonce, std::string_view associated_data, std::string_view plaintext,
               char* ciphertext, char* tag) override {
    gcm_context_data context;
    IMB_AES128_GCM_ENC(&functions_, &key_, &context, ToUnsigned(ciphertext), ToUnsigned(plaintext),
                       plaintext.size(), nonce.data(), ToUnsigned(associated_data),
                       associated_data.size(), ToUnsigned(tag), kTagSize);
  }

  bool Decrypt(const Nonce& nonce, std::string_view associated_data, std::string_view ciphertext,
               const char* tag, char* plaintext) override {
    gcm_context_data context;
    std::array<unsigned char, kTagSize> expected_tag{};
    IMB_AES128_GCM_DEC(&functions_, &key_, &context, ToUnsigned(plaintext), ToUnsigned(ciphertext),
                       ciphertext.size(), nonce.data(), ToUnsigned(associated_data),
                       associated_data.size(), expected_tag.data(), kTagSize);
    return CRYPTO_memcmp(tag, expected_tag.data(), kTagSize) == 0;
  }

 private:
  const IMB_MGR& functions_;
  alignas(64) gcm_key_data key_{};
};

}  // namespace

std::unique_ptr<Aead> CreateVectorizedAead(const EVP_CIPHER& cipher, const unsigned char* key) {
  static const IMB_MGR* const functions = CreateFunctionTable();
  if (functions == nullptr || EVP_CIPHER_get_nid(&cipher) != NID_aes_128_gcm) return nullptr;
  return std::make_unique<Aes128Gcm>(*functions, key);
}

}  // namespace godwit::platform

#else

namespace godwit::platform {

std::unique_ptr<Aead> CreateVectorizedAead(const EVP_CIPHER&, const unsigned char*) { return {}; }

}  // namespace godwit::platform

#endif
