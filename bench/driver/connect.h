#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "bench/sessions/protocol_session.h"
#include "bench/sessions/smb_session.h"
#include "client/session.h"

namespace godwit::bench {

// What SMB clients need to log on.
struct SmbAccess {
  std::vector<platform::Endpoint> servers;  // In the order of the configuration's nodes.
  std::vector<std::string> users;
  std::string separate_user;  // See Workload::HasOwnUser.
  std::string password;       // Of every user.
  SmbOpenOptions open_options;
  // `servers` move to other nodes, so a client reconnects to the one that it has lost.
  bool has_public_addresses = false;
};

// The cluster under load.
struct Target {
  // The set-up uses it, with the native protocol. Absent if the server is not Godwit.
  std::optional<client::Configuration> configuration;
  std::optional<SmbAccess> smb;  // If present, the workload's clients use it.
};

struct ClientOptions {
  bool has_separate_user = false;
  bool is_logon_deferred = false;  // Until its first request.
  bool allows_durability = true;
};

// Both start a session on node `client_id` modulo the node count, and exit the program on failure.
// The first uses any node without `client_id`, or if the configuration lists none.
Task<std::unique_ptr<client::Session>> ConnectSession(platform::EventLoop& loop,
                                                      const client::Configuration& configuration,
                                                      std::optional<std::uint32_t> client_id = {});
Task<std::unique_ptr<ProtocolSession>> ConnectClient(platform::EventLoop& loop,
                                                     const Target& target, std::uint32_t client_id,
                                                     ClientOptions options = {});

}  // namespace godwit::bench
