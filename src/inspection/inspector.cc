#include "inspection/inspector.h"

#include <set>

#include "file_store/names.h"
#include "inspection/absent_nodes.h"
#include "inspection/force_close.h"
#include "inspection/node_report.h"
#include "inspection/report_merge.h"
#include "inspection/session_report.h"
#include "inspection/share_access.h"

namespace godwit::inspection {
namespace {

using persistent::FailRequest;
using persistent::RequestResult;
using proto::InspectRequest;

constexpr std::uint32_t kMaxDurationMs = 10'000;

RequestResult<> CheckRequest(const InspectRequest& request) {
  if (!InspectRequest::Subject_IsValid(request.subject())) {
    return FailRequest(Status::kNotSupported, "subject={} is unknown",
                       ToInteger(request.subject()));
  }
  if (request.subject() == InspectRequest::RECORD && !request.has_file()) {
    return FailRequest(Status::kInvalidParameter, "subject=RECORD requires a file");
  }
  if (request.duration_ms() > kMaxDurationMs ||
      (request.subject() == InspectRequest::HOT_FILES && request.duration_ms() == 0)) {
    return FailRequest(Status::kInvalidParameter, "duration_ms={} is invalid; expected 1 to {}",
                       request.duration_ms(), kMaxDurationMs);
  }
  return {};
}

constexpr int kMaxSessionPollCount = 20;

// The node had the session, but only as the side of a move that has not kept it.
bool HasLostSession(const Message::Response& response) {
  const Status status{response.close_status()};
  return status == Status::kFileClosed || status == Status::kSessionLost;
}

bool HasClosed(const Message::Response& response) {
  return response.has_close_status() && !HasLostSession(response);
}

// Returns SHARE/PATH in the first share that contains the absolute `path`.
std::string ConvertToSharePath(std::span<const proto::ShareEntry> shares, const std::string& path) {
  for (const proto::ShareEntry& share : shares) {
    if (files::IsAtOrBelow(path, share.path())) {
      return share.name() + path.substr(share.path().size());
    }
  }
  return path;
}

}  // namespace

void Inspector::HandleMessage(NodeId sender, const Message& message) {
  if (!message.has_response()) return tasks_.Spawn(ServeRequest(sender, message));
  if (const std::int64_t wall_time = message.response().wall_time(); wall_time != 0) {
    doctor_.HandleClockReading(sender, WallTime(Duration(wall_time)));
  }
  poll_.HandleResponse(sender, message);
}

Task<> Inspector::ServeRequest(NodeId sender, Message message) {
  Message::Response response;
  if (message.has_query()) {
    *response.mutable_report() = co_await BuildNodeReport(message.query());
  } else if (message.has_force_close()) {
    const auto status = co_await ForceCloseLocally(environment_, sessions_, message.force_close());
    if (status) response.set_close_status(ToInteger(*status));
  } else if (message.has_diagnose()) {
    *response.mutable_diagnosis() = co_await doctor_.DiagnoseNode(message.diagnose());
  } else if (message.has_probe_volumes()) {
    *response.mutable_diagnosis() = co_await doctor_.ProbeVolumes(message.probe_volumes());
  } else if (message.has_node_action()) {
    const proto::NodeActionRequest& request = message.node_action();
    if (run_action_ &&
        (!request.has_node_id() || request.node_id() == ToInteger(environment_.self.id))) {
      *response.mutable_outcome() = co_await run_action_(request.action());
      response.mutable_outcome()->set_node_id(ToInteger(environment_.self.id));
    }
  } else if (message.has_discard_cached_entries()) {
    for (const std::uint32_t id : message.discard_cached_entries().file_system_ids())
      files_.DiscardCachedEntries(id);
  } else if (message.has_read_clock()) {
    response.set_wall_time(environment_.scheduler.GetWallTime().time_since_epoch().count());
  } else if (message.has_write_challenge()) {
    const auto written =
        co_await doctor_.WriteChallenge({sender, Incarnation{message.write_challenge()}});
    if (!written) response.set_challenge_error(written.error().message);
  }
  response.set_departure_count(sessions_.GetDepartureCount());
  poll_.SendResponse(sender, message.request_id(), std::move(response));
}

Task<Report> Inspector::BuildNodeReport(const Message::Query& query) {
  switch (query.request().subject()) {
    case InspectRequest::SESSIONS:
    case InspectRequest::HANDLES:
      co_return co_await session_reporter_.BuildPage(query);
    case InspectRequest::ADDRESSES:
      co_return ReportAddresses(environment_.self.id, addresses_, sessions_);
    case InspectRequest::HOT_FILES:
      co_return co_await ReportHotFiles(environment_, records_, files_, sessions_,
                                        query.request().duration_ms() * 1ms);
    case InspectRequest::RECORD:
      co_return ReportRecord(environment_.self.id, records_,
                             records::MakeFileKey(query.file_system_id(), query.inode()));
    case InspectRequest::RECOVERIES:
      co_return ReportRecoveries(environment_, recovery_);
    default:
      co_return {};
  }
}

void Inspector::AddAbsentNodes(proto::ClusterStatusResponse& status) {
  DescribeAbsentNodes(records_, status);
}

Task<sessions::AdminResult> Inspector::InspectCluster(const InspectRequest& request) {
  auto query = co_await PrepareQuery(request);
  if (!query) co_return Fail(query.error());
  proto::AdminResponse response;
  Report& report = *response.mutable_inspect();
  if (request.subject() == InspectRequest::PROBLEMS) {
    report = co_await doctor_.FindProblems();
  } else {
    const records::RecordKey key = records::MakeFileKey(query->file_system_id(), query->inode());
    auto collected = co_await CollectReports(std::move(*query));
    if (!collected) co_return FailRequest(collected.error(), "sessions are moving between nodes");
    report = *std::move(collected);
    if (request.subject() == InspectRequest::HANDLES && request.has_file() &&
        request.start_after() == 0) {
      DescribeBounds(records_, key, report);
    }
  }
  if (request.subject() == InspectRequest::RECORD && !report.has_record()) {
    co_return FailRequest(Status::kRetry, "no record exists during a recovery");
  }
  co_return response;
}

Task<RequestResult<Message::Query>> Inspector::PrepareQuery(InspectRequest request) {
  if (const auto checked = CheckRequest(request); !checked) co_return Fail(checked.error());
  Message::Query query;
  if (request.has_file()) {
    auto located = co_await LocateFile(request.file());
    if (!located) co_return Fail(sessions::AdminError{located.error()});
    query = std::move(*located);
  }
  if (request.has_user()) {  // A session has the stored form of its user's name.
    const auto principals = co_await identities_.GetPrincipalLookup().FindPrincipals(
        std::vector<std::string>(1, request.user()));
    const auto name = principals.front()
                          ? identities_.GetIdentityMap().FindName(principals.front()->sid)
                          : std::nullopt;
    if (name) request.set_user(*name);
  }
  *query.mutable_request() = std::move(request);
  co_return query;
}

Task<Result<Message::Query>> Inspector::LocateFile(const InspectRequest::File& file) {
  const auto share = co_await identities_.FindShare(file.share());
  if (!share) co_return Fail(Status::kBadNetworkName);
  files::TreeOptions options = MakePrivilegedOptions(*share);
  options.is_read_only = true;
  const auto tree = co_await files_.ConnectTree(std::move(options));
  if (!tree) co_return Fail(tree.error());
  const auto info = co_await files_.StatPath(**tree, file.path());
  if (!info) co_return Fail(info.error());
  const auto file_system_id = co_await files_.FindFileSystemId(**tree, file.path());
  if (!file_system_id) co_return Fail(file_system_id.error());
  Message::Query query;
  query.set_file_system_id(*file_system_id);
  query.set_inode(info->inode);
  if (info->is_directory) query.set_tree_path(GetFoldedPath(share->path(), file.path()));
  co_return query;
}

Task<Result<Report>> Inspector::CollectReports(Message::Query query) {
  const Duration timeout = kResponseTimeout + query.request().duration_ms() * 1ms;
  const InspectRequest::Subject subject = query.request().subject();
  Message message;
  *message.mutable_query() = std::move(query);
  Poll::Outcome outcome;
  if (subject == InspectRequest::SESSIONS || subject == InspectRequest::HANDLES) {
    auto complete = co_await owner_poll_.AskOwners(
        std::move(message), {.timeout = timeout, .max_poll_count = kMaxSessionPollCount});
    if (!complete) co_return Fail(Status::kRetry);
    outcome = *std::move(complete);
  } else {
    outcome = co_await AskAllMembers(poll_, std::move(message), timeout);
  }

  std::vector<Report> reports;
  reports.reserve(outcome.responses.size());
  for (auto& [node, response] : outcome.responses) {
    reports.push_back(std::move(*response.mutable_report()));
  }
  Report report = MergeReports(reports);
  for (const Member member : outcome.silent_members) {
    report.add_silent_node_ids(ToInteger(member.id));
  }
  if (report.hot_files().empty()) co_return report;
  const auto shares = co_await identities_.ListShares();
  for (Report::HotFile& file : *report.mutable_hot_files()) {
    file.set_path(ConvertToSharePath(shares, file.path()));
  }
  co_return report;
}

Task<sessions::AdminResult> Inspector::ForceClose(const sessions::User& administrator,
                                                  const proto::ForceCloseRequest& request) {
  Message message;
  *message.mutable_force_close()->mutable_request() = request;
  message.mutable_force_close()->set_administrator(administrator.name);
  // The close can wait for the end of a lease; see LeaseConfirmer::RecordUse.
  const std::vector<Member> members = poll_.GetView().members;
  const auto answers = co_await owner_poll_.AskOwners(
      std::move(message), {2 * kResponseTimeout, HasClosed, kMaxSessionPollCount});
  if (!answers) co_return FailRequest(Status::kRetry, "sessions are moving between nodes");
  const Poll::Outcome& outcome = *answers;

  proto::AdminResponse result;
  for (const auto& [node, response] : outcome.responses) {
    if (!HasClosed(response)) continue;
    const Status status{response.close_status()};
    if (status == Status::kSuccess) co_return result;
    co_return FailRequest(Status::kUnexpectedIoError,
                          "it is closed, but a storage operation failed: status={}",
                          GetStatusName(status));
  }
  // A node that has left meanwhile can have closed the target.
  std::set<NodeId> silent_nodes;
  for (const Member member : outcome.silent_members) silent_nodes.insert(member.id);
  for (const Member member : members) {
    if (!poll_.IsLive(member)) silent_nodes.insert(member.id);
  }
  if (silent_nodes.empty()) co_return Fail(sessions::AdminError{Status::kObjectNameNotFound});
  for (const NodeId node : silent_nodes)
    result.mutable_force_close()->add_silent_node_ids(ToInteger(node));
  co_return result;
}

Task<sessions::AdminResult> Inspector::RunNodeAction(const proto::NodeActionRequest& request) {
  if (request.action() != proto::NodeActionRequest::RELOAD &&
      (request.action() != proto::NodeActionRequest::RESTART || !request.has_node_id())) {
    co_return FailRequest(Status::kInvalidParameter,
                          "action={} is invalid; expected RELOAD, or RESTART with a node_id",
                          ToInteger(request.action()));
  }
  Message message;
  *message.mutable_node_action() = request;
  const Poll::Outcome outcome = co_await AskAllMembers(poll_, std::move(message));
  proto::AdminResponse result;
  proto::NodeActionResponse& body = *result.mutable_node_action();
  for (const auto& [node, response] : outcome.responses) {
    if (response.has_outcome()) *body.add_outcomes() = response.outcome();
  }
  for (const Member member : outcome.silent_members) {
    if (!request.has_node_id() || request.node_id() == ToInteger(member.id))
      body.add_silent_node_ids(ToInteger(member.id));
  }
  if (body.outcomes().empty() && body.silent_node_ids().empty()) {
    co_return FailRequest(Status::kInvalidParameter, "node {} is no member", request.node_id());
  }
  co_return result;
}

// During the first round, a node can cache a path again from a record that is not yet discarded.
Task<sessions::AdminResult> Inspector::RefreshShare(std::string name) {
  const auto share = co_await identities_.FindShare(name);
  if (!share) co_return FailRequest(Status::kObjectNameNotFound, "share={:?} does not exist", name);
  std::set<std::uint32_t> file_system_ids = {share->file_system_id()};
  for (const identity::VolumeRoot& root : identities_.GetVolumes().GetRoots()) {
    if (files::IsBelow(root.path, share->path())) file_system_ids.insert(root.file_system_id);
  }
  Message message;
  message.mutable_discard_cached_entries()->mutable_file_system_ids()->Add(file_system_ids.begin(),
                                                                           file_system_ids.end());
  std::set<std::uint32_t> silent_node_ids;
  for (int round = 0; round < 2; ++round) {
    const Poll::Outcome outcome = co_await AskAllMembers(poll_, message);
    for (const Member member : outcome.silent_members) silent_node_ids.insert(ToInteger(member.id));
  }
  proto::AdminResponse response;
  response.mutable_share_refresh()->mutable_silent_node_ids()->Assign(silent_node_ids.begin(),
                                                                      silent_node_ids.end());
  co_return response;
}

}  // namespace godwit::inspection
