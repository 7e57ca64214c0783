#include "platform/tls/random.h"

#include <openssl/rand.h>

#include "base/check.h"
#include "platform/tls/openssl.h"

namespace godwit::platform {
namespace {

void FillWithRandomBytes(void* output, std::size_t size) {
  GODWIT_CHECK(RAND_bytes_ex(nullptr, static_cast<unsigned char*>(output), size, 0) == 1,
               "cannot generate size={} random bytes: {}", size, TakeOpenSslError());
}

}  // namespace

std::string GenerateRandomBytes(std::size_t size) {
  std::string bytes(size, '\0');
  FillWithRandomBytes(bytes.data(), size);
  return bytes;
}

std::uint64_t GenerateRandomInteger() {
  std::uint64_t value = 0;
  FillWithRandomBytes(&value, sizeof(value));
  return value;
}

}  // namespace godwit::platform
