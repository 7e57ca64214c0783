#include "platform/tls/openssl_cryptography.h"

#include <boost/endian/conversion.hpp>
#include <boost/locale/encoding_utf.hpp>
#include <openssl/evp.h>
#include <openssl/hmac.h>
#include <openssl/md4.h>
#include <sys/resource.h>
#include <unistd.h>

#include "base/check.h"
#include "platform/runtime/helper_threads.h"
#include "platform/tls/openssl.h"
#include "platform/tls/random.h"

namespace godwit::platform {
namespace {

constexpr std::size_t kKeySize = 32;
constexpr std::uint64_t kScryptCost = 1 << 15;
constexpr std::uint64_t kScryptBlockSize = 8;
constexpr std::uint64_t kScryptMemoryLimit = 64 << 20;  // It uses 32 MiB.
constexpr int kHashThreadNiceValue = 10;
constexpr std::size_t kNonceSize = 16;        // Key wrap by itself is deterministic.
constexpr std::size_t kKeyWrapOverhead = 16;  // With padding.

std::string ComputeHmac(std::string_view key, std::string_view data) {
  std::string hash(kKeySize, '\0');
  GODWIT_CHECK(HMAC(EVP_sha256(), key.data(), static_cast<int>(key.size()), ToUnsigned(data),
                    data.size(), ToUnsigned(hash.data()), nullptr) != nullptr,
               "HMAC failed: {}", TakeOpenSslError());
  return hash;
}

std::optional<std::string> RunKeyWrap(const EVP_CIPHER* cipher, std::string_view key,
                                      std::string_view input, bool is_encryption) {
  const OpenSslPointer<EVP_CIPHER_CTX, EVP_CIPHER_CTX_free> context(EVP_CIPHER_CTX_new());
  std::string output(input.size() + kKeyWrapOverhead, '\0');
  int size = 0;
  if (EVP_CipherInit(context.get(), cipher, ToUnsigned(key), nullptr, is_encryption) != 1 ||
      EVP_CipherUpdate(context.get(), ToUnsigned(output.data()), &size, ToUnsigned(input),
                       static_cast<int>(input.size())) != 1) {
    ERR_clear_error();
    return std::nullopt;
  }
  output.resize(size);
  return output;
}

}  // namespace

std::string ComputeNtHash(std::string_view password) {
  std::u16string text = boost::locale::conv::utf_to_utf<char16_t>(std::string(password));
  for (char16_t& code_unit : text) boost::endian::native_to_little_inplace(code_unit);
  std::string hash(MD4_DIGEST_LENGTH, '\0');
  MD4(reinterpret_cast<const unsigned char*>(text.data()), text.size() * sizeof(char16_t),
      ToUnsigned(hash.data()));
  return hash;
}

OpenSslCryptography::OpenSslCryptography(const std::vector<std::string>& cluster_secrets) {
  for (const std::string& secret : cluster_secrets) {
    hash_keys_.push_back(ComputeHmac(secret, "keyed_hash"));
    wrap_keys_.push_back(ComputeHmac(secret, "sealed_nt_hash"));
    secret_wrap_keys_.push_back(ComputeHmac(secret, "sealed_secret"));
  }
}

std::string OpenSslCryptography::GenerateRandomBytes(std::size_t size) {
  return platform::GenerateRandomBytes(size);
}

std::string OpenSslCryptography::DeriveKey(std::string_view password, std::string_view salt) {
  std::string key(kKeySize, '\0');
  // A new thread, because an unprivileged one cannot restore its priority.
  RunOnHelperThreads(1, 1, [&, caller_id = gettid()](std::size_t /*index*/) {
    if (gettid() != caller_id) setpriority(PRIO_PROCESS, gettid(), kHashThreadNiceValue);
    GODWIT_CHECK(EVP_PBE_scrypt(password.data(), password.size(), ToUnsigned(salt), salt.size(),
                                kScryptCost, kScryptBlockSize, /*p=*/1, kScryptMemoryLimit,
                                ToUnsigned(key.data()), key.size()) == 1,
                 "scrypt failed: {}", TakeOpenSslError());
  });
  return key;
}

std::vector<std::string> OpenSslCryptography::ComputeKeyedHashes(std::string_view data) {
  std::vector<std::string> hashes;
  hashes.reserve(hash_keys_.size());
  for (const std::string& key : hash_keys_) hashes.push_back(ComputeHmac(key, data));
  return hashes;
}

std::string OpenSslCryptography::SealNtHash(std::string_view nt_hash) {
  const std::string plaintext = std::string(nt_hash) + GenerateRandomBytes(kNonceSize);
  return RunKeyWrap(EVP_aes_256_wrap(), wrap_keys_.front(), plaintext, /*is_encryption=*/true)
      .value();
}

std::optional<std::string> OpenSslCryptography::UnsealNtHash(std::string_view sealed) {
  for (const std::string& key : wrap_keys_) {
    const auto plaintext = RunKeyWrap(EVP_aes_256_wrap(), key, sealed, /*is_encryption=*/false);
    if (plaintext && plaintext->size() == MD4_DIGEST_LENGTH + kNonceSize) {
      return plaintext->substr(0, MD4_DIGEST_LENGTH);
    }
  }
  return std::nullopt;
}

std::string OpenSslCryptography::SealSecret(std::string_view secret) {
  return RunKeyWrap(EVP_aes_256_wrap_pad(), secret_wrap_keys_.front(), secret,
                    /*is_encryption=*/true)
      .value();
}

std::optional<std::string> OpenSslCryptography::UnsealSecret(std::string_view sealed) {
  for (const std::string& key : secret_wrap_keys_) {
    if (auto secret = RunKeyWrap(EVP_aes_256_wrap_pad(), key, sealed, /*is_encryption=*/false)) {
      return secret;
    }
  }
  return std::nullopt;
}

}  // namespace godwit::platform
