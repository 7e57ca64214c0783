#pragma once

// The create contexts of durable handles
// (MS-SMB2 2.2.13.2.3, 2.2.13.2.4, 2.2.13.2.11 to 2.2.13.2.13, 2.2.13.2.15).

#include <optional>
#include <string_view>
#include <variant>

#include "base/status.h"
#include "frontend/smb/wire/messages.h"
#include "sessions/continuity/durable_request.h"

namespace godwit::frontend::smb {

class CreateContextWriter;

// The data of each context that a CREATE has.
struct DurableContexts {
  // Does nothing for another `name`.
  void AddContext(std::string_view name, std::string_view data);

  std::optional<std::string_view> request_v1;
  std::optional<std::string_view> reconnect_v1;
  std::optional<std::string_view> request_v2;
  std::optional<std::string_view> reconnect_v2;
  std::optional<std::string_view> application_instance;
  std::optional<std::string_view> instance_version;
};

using Durability =
    std::variant<std::monostate, sessions::DurableRequest, sessions::ReconnectRequest>;

// Leaves ReconnectRequest::lease_key unset. Fails with kInvalidParameter.
Result<Durability> ParseDurability(DurableContexts contexts, const Header& header, Dialect dialect,
                                   const Guid& client_guid);

void AppendDurableContext(const sessions::DurableRequest& request, Duration timeout,
                          bool is_persistent, CreateContextWriter& writer);

}  // namespace godwit::frontend::smb
