#include <fmt/format.h>

#include "apps/godwit/commands.h"
#include "apps/godwit/output.h"
#include "godwit/proto/admin.pb.h"

namespace godwit::cli {
namespace {

CommandTask FinalizeUpgrade(Context& context, const bool& is_forced) {
  proto::AdminRequest request;
  request.mutable_finalize_upgrade()->set_is_forced(is_forced);
  const auto response = co_await context.session.SendAdminRequest(std::move(request));
  if (!response) co_return Fail(response.error());
  const std::uint32_t version = response->cluster_status().cluster_version();
  if (context.is_json) {
    PrintJson({{"cluster_version", version}});
  } else {
    fmt::print("The cluster has version {}, the latest that its nodes support.\n", version);
  }
  co_return {};
}

}  // namespace

void AddUpgradeCommand(Command cluster) {
  Command finalize = cluster.AddCommand(
      "finalize-upgrade", "Turn on what the nodes' new release adds; there is no way back after it",
      "godwit cluster finalize-upgrade");
  finalize.AddFlag("--force", finalize.SetAction(FinalizeUpgrade),
                   "Proceed although a node is down; it can then return only after its upgrade");
}

}  // namespace godwit::cli
