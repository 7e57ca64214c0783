// The commands that show addresses, hot files, records and recoveries.

#include <algorithm>

#include <fmt/chrono.h>

#include "apps/godwit/commands.h"
#include "apps/godwit/inspection.h"
#include "apps/godwit/output.h"

namespace godwit::cli {
namespace {

using proto::InspectRequest;

constexpr std::array kStepNames = {"freeze", "select", "merge", "queue", "thaw"};

CommandTask ShowAddresses(Context& context) {
  const auto report = co_await FetchReport(context, MakeInspectRequest(InspectRequest::ADDRESSES));
  if (!report) co_return Fail(report.error());
  boost::json::array entries;
  Table table = {{"ADDRESS", "NODE", "HOME NODE", "SESSIONS"}};
  for (const Report::Address& entry : report->addresses()) {
    entries.push_back(
        {{"address", entry.address()},
         {"node", entry.has_node_id() ? boost::json::value(entry.node_id()) : nullptr},
         {"home_node", entry.home_node_id()},
         {"session_count", entry.session_count()}});
    table.push_back({entry.address(), entry.has_node_id() ? fmt::to_string(entry.node_id()) : "-",
                     fmt::to_string(entry.home_node_id()), fmt::to_string(entry.session_count())});
  }
  PrintReport(context, *report, {{"addresses", std::move(entries)}}, std::move(table));
  co_return {};
}

struct HotFileArguments {
  std::uint32_t seconds = 2;
  std::uint32_t max_count = 10;
};

CommandTask ShowHotFiles(Context& context, const HotFileArguments& arguments) {
  if (arguments.seconds < 1 || arguments.seconds > 10) {
    co_return FailUsage(
        fmt::format("--seconds {} is invalid; expected 1 to 10", arguments.seconds));
  }
  if (arguments.max_count < 1 || arguments.max_count > 100) {
    co_return FailUsage(
        fmt::format("--count {} is invalid; expected 1 to 100", arguments.max_count));
  }
  InspectRequest request = MakeInspectRequest(InspectRequest::HOT_FILES);
  request.set_duration_ms(arguments.seconds * 1000);
  const auto report = co_await FetchReport(context, std::move(request));
  if (!report) co_return Fail(report.error());
  boost::json::array entries;
  Table table = {{"OPENS", "LOCKS+UNLOCKS", "READS+WRITES", "NODES", "PATH"}};
  for (const Report::HotFile& file : report->hot_files()) {
    if (entries.size() == arguments.max_count) break;
    const NodeIds& nodes = file.node_ids();
    entries.push_back({{"path", file.path()},
                       {"open_count", file.open_count()},
                       {"lock_count", file.lock_count()},
                       {"io_count", file.io_count()},
                       {"nodes", boost::json::array(nodes.begin(), nodes.end())}});
    table.push_back({fmt::to_string(file.open_count()), fmt::to_string(file.lock_count()),
                     fmt::to_string(file.io_count()), fmt::to_string(fmt::join(nodes, ",")),
                     file.path()});
  }
  PrintReport(context, *report, {{"seconds", arguments.seconds}, {"files", std::move(entries)}},
              std::move(table));
  co_return {};
}

CommandTask ShowRecord(Context& context, const std::string& path) {
  const auto report =
      co_await FetchReport(context, MakeInspectRequest(InspectRequest::RECORD, path));
  if (!report) co_return Fail(report.error());
  const Report::Record& record = report->record();
  const bool exists = record.has_data_master();
  PrintReport(
      context, *report,
      {{"file_system_id", record.file_system_id()},
       {"inode", record.inode()},
       {"generation", record.generation()},
       {"location_master", record.location_master()},
       {"data_master", exists ? boost::json::value(record.data_master()) : nullptr},
       {"sequence_number", exists ? boost::json::value(record.sequence_number()) : nullptr}},
      {{"FILE SYSTEM", "INODE", "GENERATION", "LOCATION MASTER", "DATA MASTER", "SEQUENCE NUMBER"},
       {fmt::to_string(record.file_system_id()), fmt::to_string(record.inode()),
        fmt::to_string(record.generation()), fmt::to_string(record.location_master()),
        exists ? fmt::to_string(record.data_master()) : "-",
        exists ? fmt::to_string(record.sequence_number()) : "-"}});
  co_return {};
}

std::string DescribeCause(const Report::Recovery& recovery) {
  std::vector<std::string> changes;
  const auto add_change = [&](const NodeIds& ids, std::string_view verb) {
    if (ids.empty()) return;
    changes.push_back(
        fmt::format("{} {} {}", ids.size() > 1 ? "nodes" : "node", fmt::join(ids, ","), verb));
  };
  add_change(recovery.removed_node_ids(), "left");
  add_change(recovery.added_node_ids(), "joined");
  return changes.empty() ? "new view, same members" : fmt::to_string(fmt::join(changes, ", "));
}

CommandTask ShowRecoveries(Context& context) {
  const auto report = co_await FetchReport(context, MakeInspectRequest(InspectRequest::RECOVERIES));
  if (!report) co_return Fail(report.error());
  boost::json::array entries;
  Table table = {{"GENERATION", "ENDED", "CAUSE", "RECORDS", "FROZEN MS", "FREEZE", "SELECT",
                  "MERGE", "QUEUE", "THAW"}};
  for (const Report::Recovery& recovery : report->recoveries()) {
    const std::string end_time = fmt::format("{:%FT%TZ}", fmt::gmtime(recovery.end_time()));
    const double frozen_ms = ToMilliseconds(recovery.frozen_us() * 1us);
    table.push_back({fmt::to_string(recovery.generation()), end_time, DescribeCause(recovery),
                     fmt::to_string(recovery.record_count()), fmt::format("{:.1f}", frozen_ms)});
    boost::json::object steps;
    for (int index = 0; index < std::min<int>(recovery.step_us_size(), kStepNames.size());
         ++index) {
      steps[kStepNames[index]] = recovery.step_us(index);
      table.back().push_back(fmt::format("{:.1f}", ToMilliseconds(recovery.step_us(index) * 1us)));
    }
    entries.push_back({{"generation", recovery.generation()},
                       {"end_time", end_time},
                       {"cause", DescribeCause(recovery)},
                       {"record_count", recovery.record_count()},
                       {"frozen_us", recovery.frozen_us()},
                       {"phase_us", std::move(steps)}});
  }
  PrintReport(context, *report, {{"recoveries", std::move(entries)}}, std::move(table));
  co_return {};
}

}  // namespace

void AddDiagnosticCommands(Command root) {
  root.AddCommand("addresses", "Show the node and the sessions of each public address",
                  "godwit addresses --json")
      .SetAction(ShowAddresses);

  Command hot_files = root.AddCommand("hot-files", "Count requests, and show the most used files",
                                      "godwit hot-files\ngodwit hot-files --seconds 10 --count 50");
  auto& arguments = hot_files.SetAction(ShowHotFiles);
  hot_files.AddOption("--seconds N", arguments.seconds, "How long to count: 1 to 10 (default: 2)");
  hot_files.AddOption("--count N", arguments.max_count, "Files to show: 1 to 100 (default: 10)");

  Command record = root.AddCommand("record", "Show where a file's lock record is",
                                   "godwit record data/cad/frame.asm");
  record.AddRequired("PATH", record.SetAction(ShowRecord), "SHARE/PATH");

  root.AddCommand("recoveries", "Show recent recoveries, with their causes and phase times",
                  "godwit recoveries")
      .SetAction(ShowRecoveries);
}

}  // namespace godwit::cli
