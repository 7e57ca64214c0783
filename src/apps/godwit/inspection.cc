#include "apps/godwit/inspection.h"

#include <set>

#include <fmt/format.h>

#include "apps/godwit/admin_requests.h"
#include "apps/godwit/output.h"
#include "apps/godwit/remote_path.h"

namespace godwit::cli {
namespace {

bool PrepareNextPage(proto::AdminRequest& request, const proto::AdminResponse& response) {
  if (!response.inspect().has_more()) return false;
  request.mutable_inspect()->set_start_after(response.inspect().sessions().rbegin()->id());
  return true;
}

}  // namespace

proto::InspectRequest MakeInspectRequest(proto::InspectRequest::Subject subject) {
  proto::InspectRequest request;
  request.set_subject(subject);
  return request;
}

proto::InspectRequest MakeInspectRequest(proto::InspectRequest::Subject subject,
                                         std::string_view path) {
  proto::InspectRequest request = MakeInspectRequest(subject);
  const RemotePath remote_path = RemotePath::Parse(path);
  request.mutable_file()->set_share(remote_path.share);
  request.mutable_file()->set_path(remote_path.path);
  return request;
}

Task<Result<Report, Error>> FetchReport(Context& context, proto::InspectRequest request) {
  proto::AdminRequest admin_request;
  *admin_request.mutable_inspect() = request;
  auto response = co_await FetchAllPages(context, std::move(admin_request), PrepareNextPage);
  if (!response && request.has_file()) {
    const RemotePath path{request.file().share(), request.file().path()};
    co_return FailOperation("inspect", path.ToString(), response.error());
  }
  if (!response) co_return Fail(response.error());

  NodeIds& silent_node_ids = *response->mutable_inspect()->mutable_silent_node_ids();
  const std::set unique_ids(silent_node_ids.begin(), silent_node_ids.end());
  silent_node_ids.Assign(unique_ids.begin(), unique_ids.end());
  WarnOfSilentNodes(context, silent_node_ids);
  co_return std::move(*response->mutable_inspect());
}

void WarnOfSilentNodes(Context& context, const NodeIds& node_ids) {
  if (node_ids.empty()) return;
  PrintDiagnostic("godwit: the result is incomplete: no answer from node {}\n",
                  fmt::join(node_ids, ", "));
  context.exit_code = kIncompleteExitCode;
}

void PrintReportJson(const Report& report, boost::json::object members) {
  const NodeIds& ids = report.silent_node_ids();
  members["silent_nodes"] = boost::json::array(ids.begin(), ids.end());
  PrintJson(std::move(members));
}

void PrintReport(const Context& context, const Report& report, boost::json::object members,
                 Table table) {
  if (context.is_json) return PrintReportJson(report, std::move(members));
  PrintTable(std::move(table));
}

std::string FormatAge(std::uint64_t seconds) {
  const std::uint64_t minutes = seconds / 60;
  const std::uint64_t hours = minutes / 60;
  if (hours >= 24) return fmt::format("{}d{:02}h", hours / 24, hours % 24);
  if (hours > 0) return fmt::format("{}h{:02}m", hours, minutes % 60);
  if (minutes > 0) return fmt::format("{}m{:02}s", minutes, seconds % 60);
  return fmt::format("{}s", seconds);
}

}  // namespace godwit::cli
