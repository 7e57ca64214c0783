#include "bench/driver/cluster_control.h"

#include <cstring>
#include <fstream>

#include <boost/algorithm/hex.hpp>
#include <boost/json/value.hpp>
#include <fmt/format.h>
#include <sys/syscall.h>
#include <unistd.h>

#include "bench/driver/tasks.h"
#include "bench/driver/workers.h"
#include "client/run_task.h"
#include "platform/runtime/unique_descriptor.h"
#include "platform/tls/random.h"

namespace godwit::bench {
namespace {

Result<proto::AdminResponse, std::string> SendAdminRequest(
    const client::Configuration& configuration, const proto::AdminRequest& request) {
  platform::EventLoop loop;
  const auto session = client::RunTask(loop, ConnectSession(loop, configuration));
  const auto response = client::RunTask(loop, session->SendAdminRequest(request));
  if (!response) {
    return Fail(fmt::format("cannot query the cluster: {} {}",
                            GetStatusName(response.error().status), response.error().message));
  }
  return *response;
}

proto::InspectResponse InspectRecoveries(const client::Configuration& configuration) {
  proto::AdminRequest request;
  request.mutable_inspect()->set_subject(proto::InspectRequest::RECOVERIES);
  const auto response = SendAdminRequest(configuration, request);
  if (response) return response->inspect();
  PrintDiagnostic("the results lack the recoveries: " + response.error());
  return {};
}

// Each node's own address, with the port of its SMB address, which may be a public one.
std::vector<platform::Endpoint> FindSmbServers(const client::Configuration& configuration) {
  std::vector<platform::Endpoint> servers;
  const proto::ClusterStatusResponse status = QueryClusterStatus(configuration);
  for (const auto& node : status.nodes()) {
    const auto address = configuration.node_addresses.find(static_cast<NodeId>(node.id()));
    if (address == configuration.node_addresses.end()) continue;
    const auto smb_address = platform::Endpoint::Parse(node.smb_address());
    if (!smb_address) ExitWithError(fmt::format("node {} does not serve SMB", node.id()));
    servers.push_back(
        *platform::Endpoint::Parse(address->second.GetAddress(), smb_address->GetPort()));
  }
  if (servers.empty()) ExitWithError("--protocol smb needs a --config that lists the nodes");
  return servers;
}

[[noreturn]] void ExitWithUserError(std::string_view user, const client::Error& error) {
  ExitWithError(fmt::format("cannot prepare user={}: {} {}", user, GetStatusName(error.status),
                            error.message));
}

Task<> PrepareUser(client::Session& session, std::string user, std::string password) {
  proto::AdminRequest request;
  request.mutable_user_set()->set_name(user);
  request.mutable_user_set()->set_password(std::move(password));
  request.mutable_user_set()->set_create(true);
  auto response = co_await session.SendAdminRequest(request);
  if (!response && response.error().status == Status::kObjectNameCollision) {
    request.mutable_user_set()->set_create(false);
    response = co_await session.SendAdminRequest(request);
  }
  if (!response) ExitWithUserError(user, response.error());
}

Task<> GrantWriteAccess(client::Session& session, std::string user) {
  proto::AdminRequest request;
  request.mutable_share_access()->set_share(std::string(kShareName));
  request.mutable_share_access()->set_user(user);
  request.mutable_share_access()->set_access(proto::ShareAccessRequest::WRITE);
  const auto response = co_await session.SendAdminRequest(request);
  if (!response) ExitWithUserError(user, response.error());
}

}  // namespace

proto::ClusterStatusResponse QueryClusterStatus(const client::Configuration& configuration) {
  proto::AdminRequest request;
  request.mutable_cluster_status();
  const auto response = SendAdminRequest(configuration, request);
  if (!response) ExitWithError(response.error());
  return response->cluster_status();
}

void RefreshShare(const client::Configuration& configuration) {
  proto::AdminRequest request;
  request.mutable_share_refresh()->set_name(std::string(kShareName));
  const auto response = SendAdminRequest(configuration, request);
  if (!response) PrintDiagnostic("new files can be absent for max_cache_age: " + response.error());
}

boost::json::array QueryRecoveries(const client::Configuration& configuration,
                                   std::uint64_t generation) {
  const proto::InspectResponse response = InspectRecoveries(configuration);
  const auto to_array = [](const auto& ids) { return boost::json::array(ids.begin(), ids.end()); };
  boost::json::array recoveries;
  for (const auto& recovery : response.recoveries()) {
    if (recovery.generation() <= generation) continue;
    recoveries.push_back({{"removed_nodes", to_array(recovery.removed_node_ids())},
                          {"added_nodes", to_array(recovery.added_node_ids())},
                          {"record_count", recovery.record_count()},
                          {"frozen_ms", ToMilliseconds(recovery.frozen_us() * 1us)}});
  }
  return recoveries;
}

std::vector<Timestamp> QueryRecoveryTimes(const client::Configuration& configuration,
                                          Timestamp start_time) {
  const proto::InspectResponse response = InspectRecoveries(configuration);
  const Timestamp unix_epoch = Clock::now() - std::chrono::system_clock::now().time_since_epoch();
  std::vector<Timestamp> times;
  for (const auto& recovery : response.recoveries()) {
    const Timestamp time = unix_epoch + (recovery.end_time() + 1) * 1s;  // It was rounded down.
    if (time >= start_time) times.push_back(time);
  }
  return times;
}

Callback MakeSignalSender(const client::Configuration& configuration,
                          const proto::ClusterStatusResponse::Node& node, int signal_number) {
  // The descriptor keeps referring to this process even if its ID is reused during the set-up.
  platform::UniqueDescriptor process(static_cast<int>(syscall(SYS_pidfd_open, node.pid(), 0)));
  std::string program;
  std::ifstream(fmt::format("/proc/{}/comm", node.pid())) >> program;
  const auto& address = configuration.node_addresses.at(static_cast<NodeId>(node.id()));
  if (!address.GetAddress().starts_with("127.") || !process.IsOpen() || program != "godwitd") {
    ExitWithError(fmt::format(
        "node {} (pid={}, address={}) is not a local godwitd on a loopback address; use --fault "
        "external",
        node.id(), node.pid(), address.ToString()));
  }
  return [process = std::move(process), signal_number] {
    if (syscall(SYS_pidfd_send_signal, *process, signal_number, nullptr, 0) != 0) {
      ExitWithError(fmt::format("cannot signal the node: {}", std::strerror(errno)));
    }
  };
}

std::vector<platform::Endpoint> FindPublicServers(const client::Configuration& configuration) {
  const std::uint16_t port = FindSmbServers(configuration).front().GetPort();
  std::vector<platform::Endpoint> servers;
  const proto::ClusterStatusResponse status = QueryClusterStatus(configuration);
  for (const auto& node : status.nodes()) {
    for (const std::string& address : node.public_addresses())
      servers.push_back(*platform::Endpoint::Parse(address, port));
  }
  if (servers.empty()) ExitWithError("no node holds a public address");
  return servers;
}

SmbAccess PrepareSmbAccess(const client::Configuration& configuration, std::uint32_t user_count,
                           const HostGroup& hosts) {
  constexpr std::size_t kPasswordByteCount = 16;
  SmbAccess access{.servers = FindSmbServers(configuration),
                   .password = hosts.Broadcast(
                       boost::algorithm::hex(platform::GenerateRandomBytes(kPasswordByteCount)))};
  for (std::uint32_t index = 0; index < user_count; ++index) {
    access.users.push_back(fmt::format("godwit-bench-{}", index));
  }
  if (!hosts.IsCoordinator()) return access;
  // A node hashes two passwords at a time.
  platform::EventLoop loop;
  const auto prepare_user = [&](std::size_t index) -> Task<> {
    const auto session = co_await ConnectSession(loop, configuration, index);
    co_await PrepareUser(*session, access.users[index], access.password);
  };
  RunTasks(loop, user_count, prepare_user, 2 * access.servers.size());
  // Concurrent changes of one share would conflict.
  const auto session = client::RunTask(loop, ConnectSession(loop, configuration));
  const auto grant_access = [&](std::size_t index) {
    return GrantWriteAccess(*session, access.users[index]);
  };
  RunTasks(loop, user_count, grant_access, 1);
  return access;
}

}  // namespace godwit::bench
