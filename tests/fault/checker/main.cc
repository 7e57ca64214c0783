// Checks recorded histories and prints a JSON report; see docs/fault-tests.md.

#include <CLI/CLI.hpp>
#include <boost/json.hpp>
#include <fmt/format.h>

#include "fault/checker/checker.h"

namespace godwit::fault {
namespace {

constexpr int kExitViolation = 1;
constexpr int kExitInvalidInput = 2;

boost::json::object ConvertToJson(const Report& report, std::size_t operation_count) {
  boost::json::object violations;
  for (const auto& [rule, entry] : report.violations) {
    violations[rule] = {{"count", entry.count},
                        {"examples", boost::json::value_from(entry.examples)}};
  }
  boost::json::object answer_counts;
  for (const auto& [answer, count] : report.answer_counts) {
    const auto [protocol, kind, status] = answer;
    answer_counts[fmt::format("{} {} {}", GetProtocolName(protocol), GetKindName(kind),
                              GetStatusName(status))] = count;
  }
  return {{"violations", violations},
          {"operation_count", operation_count},
          {"queued_lock_count", report.queued_lock_count},
          {"lost_session_count", report.lost_session_count},
          {"max_latency_ms", report.max_latency / 1ms},
          {"answer_counts", answer_counts}};
}

int RejectInput(std::string_view message) {
  fmt::print(stderr, "{}\n", message);
  return kExitInvalidInput;
}

int CheckFiles(const std::filesystem::path& fault_path,
               std::span<const std::filesystem::path> history_paths, bool should_print) {
  const auto faults = ReadFaultSchedule(fault_path);
  if (!faults) return RejectInput(faults.error());
  const auto history = ReadHistory(history_paths);
  if (!history) return RejectInput(history.error());
  if (history->operations.empty()) return RejectInput("the histories contain no operation");
  if (should_print) {
    for (const Operation& operation : history->operations) {
      fmt::print("{} {}\n", FormatTime(operation.send_time), DescribeOperation(operation));
    }
  }
  const Report report = CheckHistory(*history, *faults);
  fmt::print("{}\n", serialize(ConvertToJson(report, history->operations.size())));
  return report.violations.empty() ? EXIT_SUCCESS : kExitViolation;
}

}  // namespace
}  // namespace godwit::fault

int main(int argc, char** argv) {
  CLI::App app("Checks recorded histories against Godwit's guarantees");
  std::filesystem::path fault_path;
  std::vector<std::filesystem::path> history_paths;
  app.add_option("--faults", fault_path, "The fault intervals, as JSON Lines")->required();
  app.add_option("HISTORY", history_paths, "The files of all recorders of one run")
      ->required()
      ->check(CLI::ExistingFile);
  bool should_print = false;
  app.add_flag("--print", should_print, "Print each operation, for grep and sort -n");
  CLI11_PARSE(app, argc, argv);
  return godwit::fault::CheckFiles(fault_path, history_paths, should_print);
}
