#pragma once

#include <optional>
#include <string>

#include <boost/json/object.hpp>

#include "apps/godwit/command.h"
#include "apps/godwit/output.h"
#include "godwit/proto/admin.pb.h"

// What the commands that inspect the cluster share.
namespace godwit::cli {

using Report = proto::InspectResponse;
using NodeIds = google::protobuf::RepeatedField<std::uint32_t>;

proto::InspectRequest MakeInspectRequest(proto::InspectRequest::Subject subject);
// `path` is SHARE/PATH.
proto::InspectRequest MakeInspectRequest(proto::InspectRequest::Subject subject,
                                         std::string_view path);

// Returns all pages of the answer, after calling WarnOfSilentNodes.
Task<Result<Report, Error>> FetchReport(Context& context, proto::InspectRequest request);

// If there are any, names them on standard error and sets the exit code.
void WarnOfSilentNodes(Context& context, const NodeIds& node_ids);

// Prints `members` and the report's `silent_nodes` as one JSON object.
void PrintReportJson(const Report& report, boost::json::object members);
// Prints that object with --json, and otherwise `table`.
void PrintReport(const Context& context, const Report& report, boost::json::object members,
                 Table table);

// Returns, for example, "45s", "12m05s", "3h07m" or "9d04h".
std::string FormatAge(std::uint64_t seconds);

}  // namespace godwit::cli
