#pragma once

// The calls of the server service (MS-SRVS) with which clients browse a server's shares, and with
// which Computer Management shows its shares, sessions and open files.

#include <cstdint>
#include <functional>
#include <string>
#include <string_view>
#include <vector>

#include "base/time.h"
#include "frontend/rpc/session_calls.h"
#include "identity/principal_lookup.h"

namespace godwit::frontend::rpc {

struct ServerView {
  std::vector<std::string> share_names;  // Those that the caller may use, without IPC$.
  AdminCall administer;
  identity::PrincipalLookup& principals;
  WallTime time;
  // Returns the setting of one of `share_names`. It can wait for that share's storage.
  std::function<Task<Result<bool>>(std::string)> hides_unreadable_entries;
};

Task<CallResult> CallServerService(std::uint16_t operation, std::string_view arguments,
                                   ServerView server);

}  // namespace godwit::frontend::rpc
