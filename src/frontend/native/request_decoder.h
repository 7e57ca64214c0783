#pragma once

#include <cstddef>
#include <memory>
#include <string_view>

#include "base/status.h"
#include "frontend/native/exchange.h"

namespace godwit::frontend::native {

struct DecodedRequest {
  Exchange exchange;
  std::size_t payload_size = 0;
  // After a failure the request has no body, but still has its ID if that preceded the error. This
  // way a path that is not UTF-8 gets an answer.
  Status status = Status::kSuccess;
};

// Thread-safe.
std::unique_ptr<DecodedRequest> DecodeRequest(std::string_view payload);

}  // namespace godwit::frontend::native
