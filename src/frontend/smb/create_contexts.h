#pragma once

// The create contexts of a CREATE request and its response (MS-SMB2 2.2.13.2, 2.2.14.2).

#include <optional>
#include <string>
#include <string_view>

#include "access/security_descriptor.h"
#include "base/status.h"

namespace godwit::frontend::smb {

struct CreateContexts {
  std::optional<access::DescriptorUpdate> descriptor;  // For a file that the request creates.
  bool queries_maximal_access = false;
};

// Refuses the unsupported contexts that would change the open's result. Omitting the response to
// any other one declines its feature.
Status ParseCreateContexts(std::string_view bytes, CreateContexts& contexts);

std::string EncodeMaximalAccessContext(access::AccessMask access);

}  // namespace godwit::frontend::smb
