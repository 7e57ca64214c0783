#include "platform/tls_cipher.h"

#include <boost/endian/conversion.hpp>
#include <openssl/core_names.h>
#include <openssl/kdf.h>

#include "base/check.h"

namespace godwit::platform {
namespace {

OSSL_PARAM MakeInputParameter(const char* name, unsigned int type, std::string_view value) {
  return {name, type, const_cast<char*>(value.data()), value.size(), OSSL_PARAM_UNMODIFIED};
}

// HKDF-Expand-Label with an empty context (RFC 8446, section 7.1).
void ExpandSecret(const SSL_CIPHER& suite, const TrafficSecret& secret, std::string_view label,
                  std::span<unsigned char> output) {
  static EVP_KDF* const function = EVP_KDF_fetch(nullptr, OSSL_KDF_NAME_TLS1_3_KDF, nullptr);
  const OpenSslPointer<EVP_KDF_CTX, EVP_KDF_CTX_free> context(EVP_KDF_CTX_new(function));
  const std::string_view key(reinterpret_cast<const char*>(secret.bytes.data()), secret.size);
  const EVP_MD* const hash = SSL_CIPHER_get_handshake_digest(&suite);
  GODWIT_CHECK(std::ssize(key) == EVP_MD_get_size(hash),
               "TLS secret size={} is invalid; expected {}", key.size(), EVP_MD_get_size(hash));
  const OSSL_PARAM parameters[] = {
      MakeInputParameter(OSSL_KDF_PARAM_MODE, OSSL_PARAM_UTF8_STRING, "EXPAND_ONLY"),
      MakeInputParameter(OSSL_KDF_PARAM_DIGEST, OSSL_PARAM_UTF8_STRING, EVP_MD_get0_name(hash)),
      MakeInputParameter(OSSL_KDF_PARAM_KEY, OSSL_PARAM_OCTET_STRING, key),
      MakeInputParameter(OSSL_KDF_PARAM_PREFIX, OSSL_PARAM_OCTET_STRING, "tls13 "),
      MakeInputParameter(OSSL_KDF_PARAM_LABEL, OSSL_PARAM_OCTET_STRING, label),
      OSSL_PARAM_END};
  GODWIT_CHECK(EVP_KDF_derive(context.get(), output.data(), output.size(), parameters) == 1,
               "cannot derive the TLS secret with label={:?}: {}", label, TakeOpenSslError());
}

// A null `output` makes `input` the associated data.
bool TransformBytes(EVP_CIPHER_CTX* context, std::string_view input, char* output) {
  int size = 0;
  return EVP_CipherUpdate(context, ToUnsigned(output), &size, ToUnsigned(input),
                          static_cast<int>(input.size())) == 1;
}

bool FinishRecord(EVP_CIPHER_CTX* context) {
  unsigned char unused_output = 0;
  int size = 0;
  return EVP_CipherFinal_ex(context, &unused_output, &size) == 1;
}

}  // namespace

TlsCipher::TlsCipher(const SSL_CIPHER& suite, const TrafficSecret& secret)
    : context_(EVP_CIPHER_CTX_new()), suite_(suite), secret_(secret) {
  DeriveKey();
}

void TlsCipher::EncryptRecord(std::string_view content, std::uint8_t content_type,
                              std::span<char> record) {
  EVP_CIPHER_CTX* const context = context_.get();
  const auto type = static_cast<char>(content_type);
  OSSL_PARAM tag[] = {
      OSSL_PARAM_octet_string(OSSL_CIPHER_PARAM_AEAD_TAG, record.last(kTagSize).data(), kTagSize),
      OSSL_PARAM_END};
  GODWIT_CHECK(EVP_EncryptInit_ex2(context, nullptr, nullptr, TakeNonce().data(), nullptr) == 1 &&
                   TransformBytes(context, {record.data(), kHeaderSize}, nullptr) &&
                   TransformBytes(context, content, &record[kHeaderSize]) &&
                   TransformBytes(context, {&type, 1}, &record[kHeaderSize + content.size()]) &&
                   FinishRecord(context) && EVP_CIPHER_CTX_get_params(context, tag) == 1,
               "cannot encrypt a TLS record: {}", TakeOpenSslError());
}

bool TlsCipher::DecryptRecord(std::string_view record, char* plaintext) {
  EVP_CIPHER_CTX* const context = context_.get();
  const std::size_t size = record.size() - kHeaderSize - kTagSize;
  const OSSL_PARAM tag[] = {MakeInputParameter(OSSL_CIPHER_PARAM_AEAD_TAG, OSSL_PARAM_OCTET_STRING,
                                               record.substr(kHeaderSize + size)),
                            OSSL_PARAM_END};
  return EVP_DecryptInit_ex2(context, nullptr, nullptr, TakeNonce().data(), tag) == 1 &&
         TransformBytes(context, record.substr(0, kHeaderSize), nullptr) &&
         TransformBytes(context, record.substr(kHeaderSize, size), plaintext) &&
         FinishRecord(context);
}

void TlsCipher::UpdateKey() {
  const TrafficSecret previous = secret_;
  ExpandSecret(suite_, previous, "traffic upd", std::span(secret_.bytes).first(secret_.size));
  DeriveKey();
}

void TlsCipher::DeriveKey() {
  const EVP_CIPHER* const aead = EVP_get_cipherbynid(SSL_CIPHER_get_cipher_nid(&suite_));
  std::array<unsigned char, EVP_MAX_KEY_LENGTH> key{};
  ExpandSecret(suite_, secret_, "key", std::span(key).first(EVP_CIPHER_get_key_length(aead)));
  ExpandSecret(suite_, secret_, "iv", initialization_vector_);
  GODWIT_CHECK(context_ != nullptr &&
                   EVP_EncryptInit_ex2(context_.get(), aead, key.data(), nullptr, nullptr) == 1,
               "cannot set a TLS key: {}", TakeOpenSslError());
  OPENSSL_cleanse(key.data(), key.size());
  record_count_ = 0;
}

TlsCipher::Nonce TlsCipher::TakeNonce() {
  Nonce nonce = initialization_vector_;
  unsigned char* const suffix = std::span(nonce).last(sizeof(record_count_)).data();
  boost::endian::store_big_u64(suffix, boost::endian::load_big_u64(suffix) ^ record_count_++);
  return nonce;
}

}  // namespace godwit::platform
