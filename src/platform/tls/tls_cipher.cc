#include "platform/tls/tls_cipher.h"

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

}  // namespace

TlsCipher::TlsCipher(const SSL_CIPHER& suite, const TrafficSecret& secret)
    : suite_(suite), secret_(secret) {
  DeriveKey();
}

void TlsCipher::EncryptRecord(std::string_view content, std::uint8_t content_type,
                              std::span<char> record) {
  const std::span<char> text = record.subspan(kHeaderSize, content.size() + 1);
  content.copy(text.data(), content.size());
  text.back() = static_cast<char>(content_type);
  aead_->Encrypt(TakeNonce(), {record.data(), kHeaderSize}, {text.data(), text.size()}, text.data(),
                 record.last(kTagSize).data());
}

bool TlsCipher::DecryptRecord(std::string_view record, char* plaintext) {
  const std::size_t size = record.size() - kHeaderSize - kTagSize;
  return aead_->Decrypt(TakeNonce(), record.substr(0, kHeaderSize),
                        record.substr(kHeaderSize, size), &record[kHeaderSize + size], plaintext);
}

void TlsCipher::UpdateKey() {
  const TrafficSecret previous = secret_;
  ExpandSecret(suite_, previous, "traffic upd", std::span(secret_.bytes).first(secret_.size));
  DeriveKey();
}

void TlsCipher::DeriveKey() {
  const EVP_CIPHER& cipher = *EVP_get_cipherbynid(SSL_CIPHER_get_cipher_nid(&suite_));
  std::array<unsigned char, EVP_MAX_KEY_LENGTH> key{};
  ExpandSecret(suite_, secret_, "key", std::span(key).first(EVP_CIPHER_get_key_length(&cipher)));
  ExpandSecret(suite_, secret_, "iv", initialization_vector_);
  aead_ = CreateAead(cipher, key.data());
  OPENSSL_cleanse(key.data(), key.size());
  record_count_ = 0;
}

Aead::Nonce TlsCipher::TakeNonce() {
  Aead::Nonce nonce = initialization_vector_;
  unsigned char* const suffix = std::span(nonce).last(sizeof(record_count_)).data();
  boost::endian::store_big_u64(suffix, boost::endian::load_big_u64(suffix) ^ record_count_++);
  return nonce;
}

}  // namespace godwit::platform
