#include "frontend/smb/authentication/hashes.h"

#include <openssl/core_names.h>
#include <openssl/evp.h>
#include <openssl/hmac.h>
#include <openssl/kdf.h>
#include <openssl/rc4.h>

#include "base/check.h"
#include "platform/tls/openssl.h"

namespace godwit::frontend::smb {
namespace {

using platform::TakeOpenSslError;
using platform::ToUnsigned;

std::string ComputeDigest(const EVP_MD* algorithm, std::string_view data) {
  std::string digest(EVP_MD_get_size(algorithm), '\0');
  GODWIT_CHECK(EVP_Digest(data.data(), data.size(), ToUnsigned(digest.data()), nullptr, algorithm,
                          nullptr) == 1,
               "EVP_Digest failed: {}", TakeOpenSslError());
  return digest;
}

}  // namespace

std::string ComputeMd5(std::string_view data) { return ComputeDigest(EVP_md5(), data); }

std::string ComputeSha512(std::string_view data) { return ComputeDigest(EVP_sha512(), data); }

std::string ComputeHmacMd5(std::string_view key, std::string_view data) {
  std::string digest(EVP_MD_get_size(EVP_md5()), '\0');
  GODWIT_CHECK(HMAC(EVP_md5(), key.data(), static_cast<int>(key.size()), ToUnsigned(data),
                    data.size(), ToUnsigned(digest.data()), nullptr) != nullptr,
               "HMAC failed: {}", TakeOpenSslError());
  return digest;
}

std::string ApplyRc4(std::string_view key, std::string_view data) {
  RC4_KEY state;
  RC4_set_key(&state, static_cast<int>(key.size()), ToUnsigned(key));
  std::string output(data.size(), '\0');
  RC4(&state, data.size(), ToUnsigned(data), ToUnsigned(output.data()));
  return output;
}

std::string DeriveKey(std::string key, std::string label, std::string context, std::size_t size) {
  const platform::OpenSslPointer<EVP_KDF, EVP_KDF_free> algorithm(
      EVP_KDF_fetch(nullptr, "KBKDF", nullptr));
  const platform::OpenSslPointer<EVP_KDF_CTX, EVP_KDF_CTX_free> state(
      EVP_KDF_CTX_new(algorithm.get()));
  char mac_name[] = "HMAC";
  char digest_name[] = "SHA256";
  const OSSL_PARAM parameters[] = {
      OSSL_PARAM_construct_utf8_string(OSSL_KDF_PARAM_MAC, mac_name, 0),
      OSSL_PARAM_construct_utf8_string(OSSL_KDF_PARAM_DIGEST, digest_name, 0),
      OSSL_PARAM_construct_octet_string(OSSL_KDF_PARAM_KEY, key.data(), key.size()),
      OSSL_PARAM_construct_octet_string(OSSL_KDF_PARAM_SALT, label.data(), label.size()),
      OSSL_PARAM_construct_octet_string(OSSL_KDF_PARAM_INFO, context.data(), context.size()),
      OSSL_PARAM_construct_end()};
  std::string derived_key(size, '\0');
  GODWIT_CHECK(EVP_KDF_derive(state.get(), ToUnsigned(derived_key.data()), size, parameters) == 1,
               "EVP_KDF_derive failed: {}", TakeOpenSslError());
  return derived_key;
}

}  // namespace godwit::frontend::smb
