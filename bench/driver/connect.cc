#include "bench/driver/connect.h"

#include <fmt/format.h>

#include "bench/driver/workers.h"
#include "bench/sessions/native_session.h"

namespace godwit::bench {

Task<std::unique_ptr<client::Session>> ConnectSession(platform::EventLoop& loop,
                                                      const client::Configuration& configuration,
                                                      std::optional<std::uint32_t> client_id) {
  // One host has too few ports to give 30,000 clients two each.
  client::SessionOptions options{.has_probe_port = false};
  if (const auto& nodes = configuration.node_addresses; client_id && !nodes.empty()) {
    options.node = std::next(nodes.begin(), *client_id % std::ssize(nodes))->first;
  }
  auto session = std::make_unique<client::Session>(loop, configuration, options);
  if (const auto result = co_await session->Connect(); !result) {
    ExitWithError(fmt::format("cannot start a session: {} {}", GetStatusName(result.error().status),
                              result.error().message));
  }
  co_return session;
}

Task<std::unique_ptr<ProtocolSession>> ConnectClient(platform::EventLoop& loop,
                                                     const Target& target, std::uint32_t client_id,
                                                     ClientOptions options) {
  if (!target.smb) {
    co_return MakeNativeSession(
        co_await ConnectSession(loop, target.configuration.value(), client_id));
  }
  const auto& [all_servers, users, separate_user, password, open_options, has_public_addresses] =
      *target.smb;
  std::span servers(all_servers);
  if (has_public_addresses) servers = servers.subspan(client_id % servers.size(), 1);
  // The sum spreads each user's clients over the servers even if the counts have a common factor.
  const std::string& user = options.has_separate_user
                                ? separate_user
                                : users[(client_id + client_id / users.size()) % users.size()];
  const auto create_channel = [&loop, servers](std::size_t index) {
    return std::make_shared<SmbChannel>(loop, servers[index]);
  };
  auto connector = std::make_unique<SmbConnector>(loop, servers.size(), create_channel, client_id,
                                                  SmbCredentials{user, password});
  const Status status =
      options.is_logon_deferred ? Status::kSuccess : co_await connector->Connect();
  if (status != Status::kSuccess) {
    ExitWithError(fmt::format("cannot start an SMB session of user={} on {}: {}", user,
                              servers[client_id % servers.size()].ToString(),
                              GetStatusName(status)));
  }
  co_return MakeSmbSession(
      loop, std::move(connector),
      {open_options.requests_lease, open_options.requests_durability && options.allows_durability});
}

}  // namespace godwit::bench
