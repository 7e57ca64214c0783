#include <algorithm>
#include <cmath>
#include <map>

#include <absl/strings/ascii.h>
#include <absl/strings/str_replace.h>
#include <fmt/format.h>
#include <unistd.h>

#include "apps/godwit/commands.h"
#include "apps/godwit/inspection.h"
#include "apps/godwit/node_actions.h"

namespace godwit::cli {
namespace {

using proto::InspectRequest;

constexpr std::size_t kMaxRowCount = 10;
constexpr char kClearScreen[] = "\033[H\033[2J";

struct TopArguments {
  std::uint32_t seconds = 2;
  std::optional<std::uint32_t> sample_count;
};

// One table of the display. Its column names are also the JSON keys.
struct Section {
  const char* name;
  std::vector<const char*> columns;
  std::vector<boost::json::array> rows;
};

double Round(double value) { return std::round(value * 100) / 100; }

struct Totals {
  void AddActivity(const Report::Activity& activity) {
    request_count += static_cast<double>(activity.request_count());
    total_ms += static_cast<double>(activity.total_latency_us()) / 1000;
    read_mib += static_cast<double>(activity.read_byte_count()) / (1 << 20);
    written_mib += static_cast<double>(activity.written_byte_count()) / (1 << 20);
    blocked_count += activity.blocked_count();
  }

  // See AddTotalColumns.
  boost::json::array ExtendRow(boost::json::array row, double seconds) const {
    row.insert(row.end(),
               {Round(request_count / seconds), Round(total_ms / std::max(request_count, 1.0)),
                Round(read_mib / seconds), Round(written_mib / seconds), blocked_count});
    return row;
  }

  double request_count = 0;
  double total_ms = 0;
  double read_mib = 0;
  double written_mib = 0;
  std::uint64_t blocked_count = 0;
};

std::vector<const char*> AddTotalColumns(std::vector<const char*> columns) {
  columns.insert(columns.end(),
                 {"requests/s", "mean_ms", "read_mib/s", "written_mib/s", "blocked"});
  return columns;
}

Section BuildNodeSection(const proto::ClusterStatusResponse& status, const Report& report,
                         double seconds) {
  Section section{
      "nodes", AddTotalColumns({"node", "state", "sessions", "handles", "waiters", "backlog_ms"})};
  std::map<std::uint32_t, Report::Load> loads;
  for (const Report::Load& load : report.loads()) loads[load.node_id()] = load;
  for (const auto& node : status.nodes()) {
    const Report::Load& load = loads[node.id()];
    Totals totals;
    for (const Report::Activity& activity : load.activities()) totals.AddActivity(activity);
    section.rows.push_back(totals.ExtendRow(
        {node.id(), node.state(), load.session_count(), load.handle_count(), load.waiter_count(),
         Round(static_cast<double>(load.backlog_us()) / 1000)},
        seconds));
  }
  return section;
}

// The shares that block or delay their clients most come first.
Section BuildShareSection(const Report& report, double seconds) {
  std::map<std::string, Totals> totals;
  for (const Report::Load& load : report.loads()) {
    for (const auto& activity : load.activities()) totals[activity.share()].AddActivity(activity);
  }
  std::vector<std::pair<std::string, Totals>> shares(totals.begin(), totals.end());
  std::ranges::sort(shares, std::greater(), [](const auto& share) {
    return std::pair(share.second.blocked_count, share.second.total_ms);
  });
  Section section{"shares", AddTotalColumns({"share"})};
  for (const auto& [name, share] : shares) {
    if (section.rows.size() < kMaxRowCount)
      section.rows.push_back(share.ExtendRow({name}, seconds));
  }
  return section;
}

// Groups by user or by host. A request counts like a transfer of 64 KiB in the order.
Section BuildTrafficSection(Section section, const Report& report, double seconds,
                            const std::string& (Report::ClientTraffic::*get_key)() const) {
  struct Traffic {
    double request_count = 0;
    double mib = 0;
    double queue_ms = 0;
  };
  constexpr double kRequestsPerMebibyte = 16;
  std::map<std::string, Traffic> totals;
  for (const Report::Load& load : report.loads()) {
    for (const Report::ClientTraffic& client : load.clients()) {
      Traffic& total = totals[(client.*get_key)()];
      total.request_count += static_cast<double>(client.request_count());
      total.mib += static_cast<double>(client.transfer_byte_count()) / (1 << 20);
      total.queue_ms += static_cast<double>(client.total_queue_us()) / 1000;
    }
  }
  std::vector<std::pair<std::string, Traffic>> entries(totals.begin(), totals.end());
  std::ranges::sort(entries, std::greater(), [](const auto& entry) {
    return entry.second.request_count + entry.second.mib * kRequestsPerMebibyte;
  });
  entries.resize(std::min(entries.size(), kMaxRowCount));
  section.columns.insert(section.columns.begin(), {"requests/s", "mib/s", "mean_queue_ms"});
  for (const auto& [key, total] : entries) {
    section.rows.push_back({Round(total.request_count / seconds), Round(total.mib / seconds),
                            Round(total.queue_ms / total.request_count), key});
  }
  return section;
}

Section BuildFileSection(const Report& report, double seconds) {
  Section section{"hot_files", {"opens/s", "locks/s", "transfers/s", "hot_file"}};
  const auto get_rate = [=](std::uint64_t count) {
    return Round(static_cast<double>(count) / seconds);
  };
  for (const Report::HotFile& file : report.hot_files()) {
    if (section.rows.size() == kMaxRowCount) break;
    section.rows.push_back({get_rate(file.open_count()), get_rate(file.lock_count()),
                            get_rate(file.io_count()), file.path()});
  }
  return section;
}

Section BuildWaiterSection(const Report& report) {
  Section section{"waiters", {"waited_seconds", "user", "client", "node", "path"}};
  for (const Report::Session& session : report.sessions()) {
    for (const Report::Handle& handle : session.handles()) {
      for (const Report::Lock& lock : handle.locks()) {
        if (lock.ticket().empty()) continue;
        section.rows.push_back({lock.age_seconds(), session.user(), session.client_address(),
                                session.node_id(), handle.path()});
      }
    }
  }
  std::ranges::sort(section.rows, std::greater(),
                    [](const boost::json::array& row) { return row[0].as_uint64(); });
  section.rows.resize(std::min(section.rows.size(), kMaxRowCount));
  return section;
}

std::string FormatCell(const boost::json::value& cell) {
  if (cell.is_string()) return std::string(cell.as_string());
  return cell.is_double() ? fmt::format("{:.2f}", cell.as_double())
                          : fmt::to_string(cell.as_uint64());
}

void PrintSections(const std::vector<Section>& sections) {
  if (isatty(STDOUT_FILENO) != 0) fmt::print(kClearScreen);
  for (const Section& section : sections) {
    if (section.rows.empty()) continue;
    Table table(1);
    for (const std::string column : section.columns) {
      table.front().push_back(absl::StrReplaceAll(absl::AsciiStrToUpper(column), {{"_", " "}}));
    }
    for (const boost::json::array& row : section.rows) {
      std::ranges::transform(row, std::back_inserter(table.emplace_back()), FormatCell);
    }
    PrintTable(std::move(table));
    fmt::print("\n");
  }
}

void PrintJsonSections(const Report& report, const std::vector<Section>& sections) {
  boost::json::object members;
  for (const Section& section : sections) {
    boost::json::array& entries = members[section.name].emplace_array();
    for (const boost::json::array& row : section.rows) {
      boost::json::object& entry = entries.emplace_back(boost::json::object()).as_object();
      for (std::size_t index = 0; index < row.size(); ++index) {
        entry[section.columns[index]] = row[index];
      }
    }
  }
  PrintReportJson(report, std::move(members));
}

CommandTask ShowSample(Context& context, std::uint32_t seconds) {
  InspectRequest request = MakeInspectRequest(InspectRequest::HOT_FILES);
  request.set_duration_ms(seconds * 1000);
  const auto report = co_await FetchReport(context, std::move(request));
  if (!report) co_return Fail(report.error());
  const auto status = co_await FetchClusterStatus(context);
  if (!status) co_return Fail(status.error());
  Result<Report, Error> waiters;
  if (std::ranges::any_of(report->loads(), &Report::Load::waiter_count)) {
    request = MakeInspectRequest(InspectRequest::HANDLES);
    request.set_selects_waiters(true);
    waiters = co_await FetchReport(context, std::move(request));
    if (!waiters) co_return Fail(waiters.error());
  }
  const std::vector<Section> sections = {
      BuildNodeSection(*status, *report, seconds),
      BuildShareSection(*report, seconds),
      BuildTrafficSection({"users", {"user"}}, *report, seconds, &Report::ClientTraffic::user),
      BuildTrafficSection({"clients", {"client"}}, *report, seconds, &Report::ClientTraffic::host),
      BuildFileSection(*report, seconds),
      BuildWaiterSection(*waiters)};
  context.is_json ? PrintJsonSections(*report, sections) : PrintSections(sections);
  if (std::fflush(stdout) != 0) co_return FailSystemCall("write", "standard output");
  co_return {};
}

CommandTask RunTop(Context& context, const TopArguments& arguments) {
  if (arguments.seconds < 1 || arguments.seconds > 10) {
    co_return FailUsage(
        fmt::format("--seconds {} is invalid; expected 1 to 10", arguments.seconds));
  }
  for (std::uint64_t count = 0; count != arguments.sample_count; ++count) {
    if (auto shown = co_await ShowSample(context, arguments.seconds); !shown) co_return shown;
  }
  co_return {};
}

}  // namespace

void AddTopCommand(Command root) {
  Command top =
      root.AddCommand("top", "Show the load of nodes, shares, users and files, and the waiters",
                      "godwit top\ngodwit top --samples 1 --json");
  TopArguments& arguments = top.SetAction(RunTop);
  top.AddOption("--seconds N", arguments.seconds, "The length of a sample: 1 to 10 (default: 2)");
  top.AddOption("--samples N", arguments.sample_count, "Exit after this many (default: never)");
}

}  // namespace godwit::cli
