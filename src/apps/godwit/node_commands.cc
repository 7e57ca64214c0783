#include <fmt/format.h>

#include "apps/godwit/admin_requests.h"
#include "apps/godwit/cluster_status.h"
#include "apps/godwit/commands.h"
#include "apps/godwit/output.h"

namespace godwit::cli {
namespace {

void PrintStatusJson(const proto::ClusterStatusResponse& status) {
  boost::json::array nodes;
  for (const auto& node : status.nodes()) {
    const auto& addresses = node.public_addresses();
    boost::json::object entry{
        {"id", node.id()},
        {"pid", node.pid() != 0 ? boost::json::value(node.pid()) : nullptr},
        {"state", node.state()},
        {"public_addresses", boost::json::array(addresses.begin(), addresses.end())},
        {"smb_address", node.smb_address()}};
    if (node.max_cluster_version() > status.cluster_version()) entry["has_later_release"] = true;
    if (!node.fencing_error().empty()) entry["fencing_error"] = node.fencing_error();
    if (!node.degradation_cause().empty()) entry["degradation_cause"] = node.degradation_cause();
    if (!node.storage_error().empty()) entry["storage_error"] = node.storage_error();
    if (node.has_absence()) {
      entry["blocked"] = {{"record_count", node.absence().record_count()},
                          {"is_complete", node.absence().is_complete()}};
    }
    nodes.push_back(std::move(entry));
  }
  PrintJson({{"generation", status.generation()},
             {"recovery_master", status.recovery_master()},
             {"nodes", std::move(nodes)}});
}

void PrintAbsence(std::uint32_t node_id, const proto::ClusterStatusResponse::Absence& absence) {
  fmt::print(
      "\nNode {} does not answer. Requests wait if they conflict with its use of {} files and "
      "names; `godwit who PATH` shows that use.\n",
      node_id, absence.record_count());
  if (absence.is_complete()) return;
  fmt::print(
      "It failed together with another node, so the files of which it was the master wait "
      "too.\n");
}

void PrintUpgradeProgress(const proto::ClusterStatusResponse& status) {
  std::vector<std::uint32_t> upgraded_ids;
  for (const auto& node : status.nodes()) {
    if (node.max_cluster_version() > status.cluster_version()) upgraded_ids.push_back(node.id());
  }
  if (upgraded_ids.empty()) return;
  fmt::print(
      "\nNodes [{}] have a later release. Once all do, run: godwit cluster finalize-upgrade\n",
      fmt::join(upgraded_ids, ","));
}

void PrintStatusTable(const proto::ClusterStatusResponse& status) {
  fmt::print("Generation {}, recovery master {}\n\n", status.generation(),
             status.recovery_master());
  Table table = {{"NODE", "STATE", "PID", "PUBLIC ADDRESSES", "SMB ADDRESS"}};
  for (const auto& node : status.nodes()) {
    table.push_back({fmt::to_string(node.id()), node.state(),
                     node.pid() != 0 ? fmt::to_string(node.pid()) : "",
                     fmt::to_string(fmt::join(node.public_addresses(), ",")), node.smb_address()});
  }
  PrintTable(std::move(table));
  PrintUpgradeProgress(status);
  for (const auto& node : status.nodes()) {
    if (!node.storage_error().empty())
      fmt::print("\nNode {} {}\n", node.id(), EscapeText(node.storage_error()));
    if (node.has_absence()) PrintAbsence(node.id(), node.absence());
    if (!node.degradation_cause().empty())
      fmt::print("\nNode {} is degraded: {}.\n", node.id(), EscapeText(node.degradation_cause()));
    if (node.fencing_error().empty()) continue;
    fmt::print(
        "\nNode {0} keeps its locks because fencing failed: {1}\n"
        "Once it can no longer write to the storage, run: godwit node confirm-dead {0}\n",
        node.id(), EscapeText(node.fencing_error()));
  }
}

CommandTask ShowStatus(Context& context) {
  co_return QueryClusterStatus(context.configuration, context.node, context.timeout)
      .map(context.is_json ? PrintStatusJson : PrintStatusTable);
}

CommandTask ConfirmDeath(Context& context, const std::uint32_t& node_id) {
  proto::AdminRequest request;
  request.mutable_confirm_dead()->set_node_id(node_id);
  return SendChange(context, std::move(request));
}

}  // namespace

void AddNodeCommands(Command root) {
  root.AddCommand("status", "Show the nodes and their states", "godwit status --json")
      .SetAction(ShowStatus);

  Command node = root.AddCommand("node", "Administer a node");
  AddMaintenanceCommands(node);
  AddReloadCommands(node);
  Command confirm = node.AddCommand("confirm-dead",
                                    "Release the locks of a node that could not be fenced; it must "
                                    "be off or cut off from storage",
                                    "godwit node confirm-dead 3");
  confirm.AddRequired("ID", confirm.SetAction(ConfirmDeath), "A node in the state \"fencing\"");
}

}  // namespace godwit::cli
