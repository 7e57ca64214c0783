#include "bench/driver/cluster_control.h"

#include <cstring>
#include <fstream>

#include <boost/json/value.hpp>
#include <fmt/format.h>
#include <sys/syscall.h>
#include <unistd.h>

#include "bench/driver/connect.h"
#include "bench/driver/workers.h"
#include "client/run_task.h"
#include "platform/runtime/unique_descriptor.h"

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

}  // namespace

proto::ClusterStatusResponse QueryClusterStatus(const client::Configuration& configuration) {
  proto::AdminRequest request;
  request.mutable_cluster_status();
  const auto response = SendAdminRequest(configuration, request);
  if (!response) ExitWithError(response.error());
  return response->cluster_status();
}

boost::json::array QueryRecoveries(const client::Configuration& configuration,
                                   std::uint64_t generation) {
  proto::AdminRequest request;
  request.mutable_inspect()->set_subject(proto::InspectRequest::RECOVERIES);
  const auto response = SendAdminRequest(configuration, request);
  if (!response) {
    PrintDiagnostic("the results lack the recoveries: " + response.error());
    return {};
  }
  const auto to_array = [](const auto& ids) { return boost::json::array(ids.begin(), ids.end()); };
  boost::json::array recoveries;
  for (const auto& recovery : response->inspect().recoveries()) {
    if (recovery.generation() <= generation) continue;
    recoveries.push_back({{"removed_nodes", to_array(recovery.removed_node_ids())},
                          {"added_nodes", to_array(recovery.added_node_ids())},
                          {"record_count", recovery.record_count()},
                          {"frozen_ms", ToMilliseconds(recovery.frozen_us() * 1us)}});
  }
  return recoveries;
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

}  // namespace godwit::bench
