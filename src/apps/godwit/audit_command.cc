#include <map>
#include <set>

#include <absl/strings/str_join.h>
#include <absl/strings/str_split.h>
#include <absl/time/clock.h>
#include <absl/time/time.h>
#include <boost/json/parse.hpp>
#include <boost/json/serialize.hpp>
#include <fmt/format.h>

#include "apps/godwit/admin_requests.h"
#include "apps/godwit/commands.h"
#include "apps/godwit/output.h"
#include "file_store/names.h"
#include "identity/names.h"

namespace godwit::cli {
namespace {

struct AuditArguments {
  std::string path;
  std::string user;
  std::string type;
  std::optional<std::string> since;
  std::optional<std::string> until;
  std::uint32_t max_count = 1000;
};

using EventMap = std::multimap<absl::Time, boost::json::object>;

Result<std::int64_t, Error> ParseTime(std::string_view option, const std::string& text) {
  absl::Duration age;
  if (absl::ParseDuration(text, &age)) return absl::ToUnixNanos(absl::Now() - age);
  for (const char* format :
       {absl::RFC3339_full, "%Y-%m-%d %H:%M:%E*S", "%Y-%m-%d %H:%M", "%Y-%m-%d"}) {
    absl::Time time;
    if (absl::ParseTime(format, text, absl::LocalTimeZone(), &time, nullptr)) {
      return absl::ToUnixNanos(time);
    }
  }
  return FailUsage(fmt::format(
      "{} {:?} is invalid; expected an age such as 90m or 48h, or YYYY-MM-DD [HH:MM[:SS]]", option,
      text));
}

std::string GetField(const boost::json::object& event, const char* key) {
  const boost::json::value* value = event.if_contains(key);
  if (value == nullptr) return "";
  return value->is_string() ? std::string(value->get_string()) : serialize(*value);
}

std::string DescribeEvent(const boost::json::object& event) {
  std::vector<std::string> parts;
  const std::string share = GetField(event, "share");
  if (!share.empty()) parts.push_back(share + '/' + GetField(event, "path"));
  if (event.contains("new_path"))
    parts.push_back("to " + share + '/' + GetField(event, "new_path"));
  for (const char* key : {"detail", "status"}) {
    if (event.contains(key)) parts.push_back(GetField(event, key));
  }
  return fmt::to_string(fmt::join(parts, " "));
}

void PrintEvents(const EventMap& events, bool is_json) {
  boost::json::array objects;
  Table table = {{"TIME", "NODE", "TYPE", "USER", "CLIENT", "DETAIL"}};
  for (const auto& [time, event] : events) {
    objects.push_back(event);
    table.push_back({absl::FormatTime("%Y-%m-%d %H:%M:%E3S", time, absl::LocalTimeZone()),
                     GetField(event, "node"), GetField(event, "type"), GetField(event, "user"),
                     GetField(event, "client"), DescribeEvent(event)});
  }
  is_json ? PrintJson(objects) : PrintTable(std::move(table));
}

Result<proto::AuditQueryRequest, Error> BuildQuery(const AuditArguments& arguments) {
  if (arguments.max_count == 0) return FailUsage("--limit 0 is invalid; expected at least 1");
  proto::AuditQueryRequest query;
  query.set_path(arguments.path);
  query.set_user(arguments.user);
  query.set_type(arguments.type);
  const auto since = arguments.since ? ParseTime("--since", *arguments.since) : 0;
  const auto until = arguments.until ? ParseTime("--until", *arguments.until) : 0;
  if (!since || !until) return Fail(since ? until.error() : since.error());
  query.set_since(*since);
  if (arguments.until) query.set_until(*until);
  return query;
}

std::vector<std::string> SplitPath(const std::string& path) {
  return absl::StrSplit(path, absl::ByAnyChar("/\\"), absl::SkipEmpty());
}

// Returns the query's path, and each SHARE/PATH by which another share reaches that file or one
// below it. Only the events of release 0.4.0 need those. It sets the query's share directory, by
// which the others match.
std::vector<std::string> ResolveQueryPath(const proto::ShareListResponse& listing,
                                          proto::AuditQueryRequest& query) {
  const std::string& path = query.path();
  std::vector<std::string> aliases = {path};
  const std::vector<std::string> names = SplitPath(path);
  if (names.empty()) return aliases;
  const auto share = std::ranges::find_if(listing.shares(), [&](const proto::ShareEntry& entry) {
    return identity::FoldName(entry.name()) == identity::FoldName(names.front());
  });
  const auto inner_path = files::NormalizePath(absl::StrJoin(names.begin() + 1, names.end(), "/"));
  if (share == listing.shares().end() || !inner_path) return aliases;
  query.set_share_directory(share->path());
  query.set_path_in_share(*inner_path);
  const std::ptrdiff_t root_depth = std::ssize(SplitPath(share->path()));
  const std::vector<std::string> target = SplitPath(share->path() + *inner_path);
  for (const proto::ShareEntry& other : listing.shares()) {
    const std::vector<std::string> root = SplitPath(other.path());
    auto [target_rest, root_rest] = std::ranges::mismatch(target, root);
    // Case matters only above the share's directory.
    if (target_rest - target.begin() >= root_depth) {
      std::tie(target_rest, root_rest) =
          std::mismatch(target_rest, target.end(), root_rest, root.end(),
                        [](const std::string& first, const std::string& second) {
                          return files::FoldName(first) == files::FoldName(second);
                        });
    }
    if (&other != &*share && (target_rest == target.end() || root_rest == root.end()))
      aliases.push_back(other.name() + '/' + absl::StrJoin(target_rest, target.end(), "/"));
  }
  return aliases;
}

struct Matches {
  void AddLine(const std::string& line) {
    if (earlier_lines.contains(line)) return;
    boost::json::object event = boost::json::parse(line).as_object();
    absl::Time time;
    absl::ParseTime(absl::RFC3339_full, GetField(event, "time"), &time, nullptr);
    const bool is_gap = GetField(event, "type") == "gap";
    if (is_gap) earlier_lines.insert(line);
    (is_gap ? gaps : events).emplace(time, std::move(event));
  }

  void EndQuery() {
    for (const auto& [time, event] : events) earlier_lines.insert(serialize(event));
  }

  EventMap events;
  // No limit applies to these: one that starts before the oldest event shown can extend beyond it.
  EventMap gaps;
  std::set<std::string> earlier_lines;  // The query for each alias can return them.
  bool is_truncated = false;
};

CommandTask ReadMatches(Context& context, proto::AuditQueryRequest query, std::size_t max_count,
                        Matches& matches) {
  EventMap& events = matches.events;
  do {
    // The node can then skip what is older than all that will be shown.
    if (matches.is_truncated) query.set_since(absl::ToUnixNanos(events.begin()->first));
    proto::AdminRequest request;
    *request.mutable_audit_query() = query;
    const auto response = co_await context.session.SendAdminRequest(std::move(request));
    if (!response) co_return Fail(response.error());
    for (const std::string& line : response->audit_query().lines()) matches.AddLine(line);
    for (; events.size() > max_count; matches.is_truncated = true) events.erase(events.begin());
    *query.mutable_position() = response->audit_query().next();
  } while (!query.position().segment().empty());
  co_return {};
}

CommandTask QueryLog(Context& context, const AuditArguments& arguments) {
  auto query = BuildQuery(arguments);
  if (!query) co_return Fail(query.error());
  const auto listing = co_await FetchShares(context);
  if (!listing) co_return Fail(listing.error());
  Matches matches;
  for (const std::string& path : ResolveQueryPath(listing->share_list(), *query)) {
    query->set_path(path);
    const auto read = co_await ReadMatches(context, *query, arguments.max_count, matches);
    if (!read) co_return read;
    matches.EndQuery();
  }
  matches.events.merge(matches.gaps);
  PrintEvents(matches.events, context.is_json);
  if (matches.is_truncated) {
    PrintDiagnostic("These are the newest {} events; see --limit and --until.\n",
                    arguments.max_count);
  }
  co_return {};
}

}  // namespace

void AddAuditCommand(Command root) {
  Command audit =
      root.AddCommand("audit", "Show who has logged on, or changed files, permissions or settings",
                      "godwit audit data/hr/plan.txt\n"
                      "godwit audit --user 'CORP\\alice' --type delete --since 24h");
  AuditArguments& arguments = audit.SetAction(QueryLog);
  audit.AddOption("PATH", arguments.path, "SHARE/PATH, and everything below it");
  audit.AddOption("--user NAME", arguments.user, "A user's name or SID");
  audit.AddOption("--type TYPE", arguments.type, "Such as logon, write, delete, rename or set_acl");
  audit.AddOption("--since TIME", arguments.since, "An age such as 48h, or YYYY-MM-DD [HH:MM]");
  audit.AddOption("--until TIME", arguments.until, "Likewise");
  audit.AddOption("--limit COUNT", arguments.max_count, "Show the newest COUNT (default: 1000)");
}

}  // namespace godwit::cli
