#pragma once

#include "godwit/proto/admin.pb.h"

namespace godwit::platform {

// Returns the option with which admin.proto declares the request's body.
inline proto::Idempotency GetIdempotency(const proto::AdminRequest& request) {
  if (request.body_case() == proto::AdminRequest::BODY_NOT_SET) return proto::NOT_IDEMPOTENT;
  const auto* body = proto::AdminRequest::descriptor()->FindFieldByNumber(request.body_case());
  return body->options().GetExtension(proto::idempotency);
}

}  // namespace godwit::platform
