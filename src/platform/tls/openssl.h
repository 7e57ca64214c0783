#pragma once

#include <memory>
#include <string>

#include <openssl/err.h>

#include "platform/runtime/system_error.h"

namespace godwit::platform {

template <auto Free>
struct OpenSslDeleter {
  void operator()(auto* object) const { Free(object); }
};

template <typename Object, auto Free>
using OpenSslPointer = std::unique_ptr<Object, OpenSslDeleter<Free>>;

inline unsigned char* ToUnsigned(char* bytes) { return reinterpret_cast<unsigned char*>(bytes); }
inline const unsigned char* ToUnsigned(std::string_view bytes) {
  return reinterpret_cast<const unsigned char*>(bytes.data());
}

// Returns the root cause in this thread's OpenSSL error queue, and empties the queue.
inline std::string TakeOpenSslError() {
  const auto code = ERR_get_error();
  ERR_clear_error();
  if (ERR_SYSTEM_ERROR(code)) return DescribeErrno(ERR_GET_REASON(code));
  const char* const reason = ERR_reason_error_string(code);
  return reason == nullptr ? "unknown OpenSSL error" : reason;
}

}  // namespace godwit::platform
