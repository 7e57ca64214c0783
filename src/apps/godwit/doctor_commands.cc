#include <algorithm>

#include <boost/algorithm/string/case_conv.hpp>
#include <fmt/format.h>

#include "apps/godwit/commands.h"
#include "apps/godwit/inspection.h"
#include "apps/godwit/node_actions.h"
#include "inspection/report.h"

namespace godwit::cli {
namespace {

using inspection::MakeProblem;
using inspection::Problem;

// A node that the other checks could not examine fails this one.
void CheckNodes(const proto::ClusterStatusResponse& status, Report& report) {
  for (const auto& node : status.nodes()) {
    const auto add_problem = [&](std::string description, std::string remedy) {
      *report.add_problems() = MakeProblem(Problem::NODES, static_cast<NodeId>(node.id()),
                                           std::move(description), std::move(remedy));
    };
    if (!node.fencing_error().empty()) {
      add_problem(
          fmt::format("it keeps its locks, because fencing fails: {}", node.fencing_error()),
          fmt::format("power it off, then run `godwit node confirm-dead {}`", node.id()));
    } else if (node.state() == "banned") {
      add_problem("it is banned", "run `godwit node enable`, or `godwit node remove`");
    } else if (node.state() == "unreachable") {
      add_problem("its heartbeats are missing", "check its host and its control_address");
    } else if (std::ranges::count(report.silent_node_ids(), node.id()) > 0) {
      add_problem("it did not answer", "check its load, its storage mounts and its peer_address");
    } else if (std::ranges::count(report.examined_node_ids(), node.id()) == 0) {
      add_problem(fmt::format("it was not a member; its state is {:?}", node.state()),
                  "start its daemon; if it does not join, its log names the cause");
    }
  }
}

std::string GetCheckName(int check) { return boost::to_lower_copy(Problem::Check_Name(check)); }

using Problems = google::protobuf::RepeatedPtrField<Problem>;

boost::json::array BuildJsonProblems(const Problems& problems) {
  boost::json::array entries;
  for (const Problem& problem : problems) {
    entries.push_back({{"check", GetCheckName(problem.check())},
                       {"node", problem.node_id()},
                       {"description", problem.description()},
                       {"remedy", problem.remedy()}});
  }
  return entries;
}

void PrintProblemJson(const Report& report) {
  PrintReportJson(report, {{"problems", BuildJsonProblems(report.problems())},
                           {"warnings", BuildJsonProblems(report.warnings())}});
}

void PrintChecks(const Report& report) {
  for (int check = Problem::Check_MIN; check <= Problem::Check_MAX; ++check) {
    const char* verdict = "ok";
    if (std::ranges::count(report.warnings(), check, &Problem::check) > 0) verdict = "warn";
    if (std::ranges::count(report.problems(), check, &Problem::check) > 0) verdict = "FAIL";
    fmt::print("{:6}{}\n", verdict, GetCheckName(check));
    for (const Problems* problems : {&report.problems(), &report.warnings()}) {
      for (const Problem& problem : *problems) {
        if (problem.check() != check) continue;
        fmt::print("        node {}: {}\n        fix: {}\n", problem.node_id(),
                   problem.description(), problem.remedy());
      }
    }
  }
}

CommandTask RunDoctor(Context& context) {
  auto report = co_await FetchReport(context, MakeInspectRequest(proto::InspectRequest::PROBLEMS));
  if (!report) co_return Fail(report.error());
  const auto status = co_await FetchClusterStatus(context);
  if (!status) co_return Fail(status.error());
  CheckNodes(*status, *report);

  (context.is_json ? PrintProblemJson : PrintChecks)(*report);
  if (!report->problems().empty()) context.exit_code = kProblemExitCode;
  co_return {};
}

}  // namespace

void AddDoctorCommands(Command root) {
  root.AddCommand("doctor",
                  "Check storage, fencing, clocks, certificates, limits and configuration",
                  "godwit doctor\ngodwit doctor --node 2 --json")
      .SetAction(RunDoctor);
}

}  // namespace godwit::cli
