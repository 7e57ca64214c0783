#pragma once

// The create contexts of a CREATE request and its response (MS-SMB2 2.2.13.2, 2.2.14.2).

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "access/security_descriptor.h"
#include "base/status.h"
#include "file_store/types.h"
#include "frontend/smb/wire/durable_contexts.h"

namespace godwit::frontend::smb {

struct CreateContexts {
  std::optional<access::DescriptorUpdate> descriptor;  // For a file that the request creates.
  bool queries_maximal_access = false;
  bool queries_file_id = false;
  std::optional<files::VersionTime> version_time;
  std::vector<files::ClientAttribute> attributes;  // For a file that it creates or truncates.
  std::string_view lease;                          // The data of RqLs.
  DurableContexts durability;
};

// Refuses the unsupported contexts that would change the open's result. Omitting the response to
// any other one declines its feature.
Status ParseCreateContexts(std::string_view bytes, CreateContexts& contexts);

// Builds the contexts of a response.
class CreateContextWriter {
 public:
  // Requires: `name` has 4 characters.
  void AppendContext(std::string_view name, std::string_view data);
  void AppendMaximalAccess(access::AccessMask access);
  const std::string& GetBytes() const { return bytes_; }

 private:
  std::string bytes_;
  std::size_t last_offset_ = 0;
};

}  // namespace godwit::frontend::smb
