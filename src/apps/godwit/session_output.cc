#include "apps/godwit/session_output.h"

#include <algorithm>
#include <tuple>

#include <fmt/format.h>

#include "apps/godwit/client_names.h"
#include "apps/godwit/output.h"

namespace godwit::cli {
namespace {

// A handle, or one of its locks or waiters.
struct Row {
  const Report::Session* session = nullptr;
  const Report::Handle* handle = nullptr;
  std::string client_name;  // Empty if unknown.
  const Report::Lock* lock = nullptr;
};

struct Listing {
  std::vector<Row> handles;
  std::vector<Row> locks;
  std::vector<Row> waiters;
};

Listing BuildListing(const Report& report) {
  std::set<std::string> addresses;
  for (const Report::Session& session : report.sessions())
    addresses.insert(session.client_address());
  std::map<std::string, std::string> client_names = FindClientNames(addresses);
  Listing listing;
  for (const Report::Session& session : report.sessions()) {
    for (const Report::Handle& handle : session.handles()) {
      listing.handles.push_back({&session, &handle, client_names[session.client_address()]});
      for (const Report::Lock& lock : handle.locks()) {
        auto& rows = lock.ticket().empty() ? listing.locks : listing.waiters;
        rows.push_back({&session, &handle, listing.handles.back().client_name, &lock});
      }
    }
  }
  std::ranges::sort(listing.locks, {}, [](const Row& row) {
    return std::tuple(std::string_view(row.handle->path()), row.lock->offset(), row.session->id());
  });
  std::ranges::sort(listing.waiters, [](const Row& left, const Row& right) {
    return std::ranges::lexicographical_compare(left.lock->ticket(), right.lock->ticket());
  });
  return listing;
}

std::string FormatSessionId(const Report::Session& session) {
  return fmt::format("{:016x}", session.id());
}

std::string FormatHandleId(const Row& row) {
  return fmt::format("{}:{}", FormatSessionId(*row.session), row.handle->id());
}

std::string FormatUser(const Report::Session& session) {
  return session.user().empty() ? "(guest)" : session.user();
}

std::string FormatAccess(std::uint32_t access, const char* if_none) {
  constexpr std::string_view kLetters = "rwd";
  std::string text;
  for (std::size_t index = 0; index < kLetters.size(); ++index) {
    if ((access >> index & 1U) != 0) text += kLetters[index];
  }
  return text.empty() ? if_none : text;
}

const char* GetLockMode(const Report::Lock& lock) {
  return lock.is_exclusive() ? "exclusive" : "shared";
}

boost::json::array ConvertToJson(const std::vector<Row>& rows) {
  boost::json::array entries;
  for (const Row& row : rows) {
    boost::json::object entry{
        {"handle", FormatHandleId(row)},  {"session", FormatSessionId(*row.session)},
        {"user", row.session->user()},    {"client_address", row.session->client_address()},
        {"node", row.session->node_id()}, {"path", row.handle->path()},
        {"client_name", row.client_name}};
    if (row.lock == nullptr) {
      entry.insert({{"access", FormatAccess(row.handle->access(), "")},
                    {"share_mode", FormatAccess(row.handle->share_mode(), "")},
                    {"age_seconds", row.handle->age_seconds()}});
    } else {
      entry.insert({{"mode", GetLockMode(*row.lock)},
                    {"offset", row.lock->offset()},
                    {"length", row.lock->length()},
                    {"age_seconds", row.lock->age_seconds()}});
    }
    entries.push_back(std::move(entry));
  }
  return entries;
}

std::vector<std::string> FormatCells(const Row& row) {
  std::vector<std::string> cells = {FormatHandleId(row), FormatUser(*row.session),
                                    row.session->client_address(),
                                    fmt::to_string(row.session->node_id())};
  if (row.lock == nullptr) {
    cells.insert(cells.end(), {FormatAccess(row.handle->access(), "-"),
                               FormatAccess(row.handle->share_mode(), "-"),
                               FormatAge(row.handle->age_seconds()), row.handle->path()});
  } else {
    cells.insert(cells.end(),
                 {GetLockMode(*row.lock), fmt::to_string(row.lock->offset()),
                  fmt::to_string(row.lock->length()), FormatAge(row.lock->age_seconds())});
  }
  return cells;
}

void PrintRows(std::vector<std::string> header, const std::vector<Row>& rows) {
  Table table{std::move(header)};
  std::ranges::transform(rows, std::back_inserter(table), FormatCells);
  PrintTable(std::move(table));
}

void PrintLockTable(std::string_view title, const std::vector<Row>& rows) {
  if (rows.empty()) return;
  fmt::print("\n{}:\n", title);
  PrintRows({"HANDLE", "USER", "CLIENT", "NODE", "MODE", "OFFSET", "LENGTH", "AGE"}, rows);
}

void PrintClientNames(const std::vector<Row>& rows) {
  std::set<std::vector<std::string>> clients;
  for (const Row& row : rows) {
    if (!row.client_name.empty()) clients.insert({row.session->client_address(), row.client_name});
  }
  if (clients.empty()) return;
  fmt::print("\nClients:\n");
  Table table(1, {"CLIENT", "NAME"});
  table.insert(table.end(), clients.begin(), clients.end());
  PrintTable(std::move(table));
}

void PrintSessionJson(const Report& report) {
  boost::json::array sessions;
  for (const Report::Session& session : report.sessions()) {
    sessions.push_back({{"session", FormatSessionId(session)},
                        {"user", session.user()},
                        {"client_address", session.client_address()},
                        {"server_address", session.server_address()},
                        {"node", session.node_id()},
                        {"is_connected", session.is_connected()},
                        {"handle_count", session.handle_count()},
                        {"lock_count", session.lock_count()},
                        {"age_seconds", session.age_seconds()}});
  }
  PrintReportJson(report, {{"sessions", std::move(sessions)}});
}

boost::json::array ConvertBoundsToJson(const Report& report) {
  boost::json::array bounds;
  for (const Report::Bound& bound : report.bounds()) {
    bounds.push_back({{"node", bound.node_id()},
                      {"is_complete", bound.is_complete()},
                      {"access", FormatAccess(bound.access(), "")},
                      {"share_mode", FormatAccess(bound.share_mode(), "")},
                      {"has_exclusive_locks", bound.has_exclusive_locks()}});
  }
  return bounds;
}

void PrintBounds(const Report& report) {
  for (const Report::Bound& bound : report.bounds()) {
    const std::string use =
        bound.is_complete()
            ? fmt::format("access {}, share mode {}{}", FormatAccess(bound.access(), "-"),
                          FormatAccess(bound.share_mode(), "-"),
                          bound.has_exclusive_locks() ? " and exclusive locks" : "")
            : "any access";
    fmt::print(
        "Node {} does not answer, and may have this file open with {}.\n"
        "Conflicting requests wait until it answers or is declared dead.\n\n",
        bound.node_id(), use);
  }
}

}  // namespace

void PrintSessions(const Report& report, bool is_json) {
  if (is_json) return PrintSessionJson(report);
  Table table = {
      {"SESSION", "USER", "CLIENT", "SERVER", "NODE", "STATE", "HANDLES", "LOCKS", "AGE"}};
  for (const Report::Session& session : report.sessions()) {
    table.push_back({FormatSessionId(session), FormatUser(session), session.client_address(),
                     session.server_address(), fmt::to_string(session.node_id()),
                     session.is_connected() ? "connected" : "disconnected",
                     fmt::to_string(session.handle_count()), fmt::to_string(session.lock_count()),
                     FormatAge(session.age_seconds())});
  }
  PrintTable(std::move(table));
}

void PrintHandles(const Report& report, bool is_json) {
  const Listing listing = BuildListing(report);
  if (is_json) {
    return PrintReportJson(
        report,
        {{"handles", ConvertToJson(listing.handles)},
         {"locks", ConvertToJson(listing.locks)},
         {"waiters", ConvertToJson(listing.waiters)},
         {"bounds", ConvertBoundsToJson(report)},
         {"is_truncated", std::ranges::any_of(report.sessions(), &Report::Session::is_truncated)}});
  }
  PrintBounds(report);
  if (listing.handles.empty()) return fmt::print("No open handle was found.\n");
  PrintRows({"HANDLE", "USER", "CLIENT", "NODE", "ACCESS", "SHARE MODE", "AGE", "PATH"},
            listing.handles);
  PrintClientNames(listing.handles);
  PrintLockTable("Locks", listing.locks);
  PrintLockTable("Waiters, in queue order", listing.waiters);
}

}  // namespace godwit::cli
