// The commands that show and close sessions and handles.

#include <charconv>

#include <fmt/format.h>

#include "apps/godwit/commands.h"
#include "apps/godwit/session_output.h"
#include "base/parse_integer.h"

namespace godwit::cli {
namespace {

using proto::InspectRequest;

Result<std::uint64_t, Error> ParseSessionId(std::string_view text) {
  if (const auto id = ParseInteger<std::uint64_t>(text, 16)) return *id;
  return FailUsage(
      fmt::format("SESSION {:?} is invalid; expected an ID from `godwit session list`", text));
}

void ShowHandles(Context& context, const Report& report) {
  PrintHandles(report, context.is_json);
  for (const Report::Session& session : report.sessions()) {
    if (!session.is_truncated()) continue;
    PrintDiagnostic(
        "godwit: the result is incomplete: session {:016x} has too many entries to list "
        "(handle_count={} lock_count={})\n",
        session.id(), session.handle_count(), session.lock_count());
    context.exit_code = kIncompleteExitCode;
  }
}

CommandTask ShowFileHandles(Context& context, const std::string& path) {
  const auto report =
      co_await FetchReport(context, MakeInspectRequest(InspectRequest::HANDLES, path));
  if (!report) co_return Fail(report.error());
  ShowHandles(context, *report);
  co_return {};
}

CommandTask ListSessions(Context& context, const std::optional<std::string>& user) {
  InspectRequest request = MakeInspectRequest(InspectRequest::SESSIONS);
  if (user) request.set_user(*user);
  const auto report = co_await FetchReport(context, std::move(request));
  if (!report) co_return Fail(report.error());
  PrintSessions(*report, context.is_json);
  co_return {};
}

CommandTask ShowSession(Context& context, const std::string& text) {
  const auto session_id = ParseSessionId(text);
  if (!session_id) co_return Fail(session_id.error());
  InspectRequest request = MakeInspectRequest(InspectRequest::HANDLES);
  request.set_session_id(*session_id);
  const auto report = co_await FetchReport(context, std::move(request));
  if (!report) co_return Fail(report.error());
  if (report->sessions().empty() && report->silent_node_ids().empty()) {
    co_return FailOperation("show", text, {Status::kObjectNameNotFound});
  }
  ShowHandles(context, *report);
  co_return {};
}

CommandTask SendForceClose(Context& context, const std::string& text, std::uint64_t session_id,
                           std::optional<std::uint64_t> handle_id) {
  proto::AdminRequest request;
  request.mutable_force_close()->set_session_id(session_id);
  if (handle_id) request.mutable_force_close()->set_handle_id(*handle_id);
  const auto response = co_await context.session.SendAdminRequest(std::move(request));
  if (!response) co_return FailOperation("close", text, response.error());
  WarnOfSilentNodes(context, response->force_close().silent_node_ids());
  co_return {};
}

CommandTask CloseSession(Context& context, const std::string& text) {
  const auto session_id = ParseSessionId(text);
  if (!session_id) co_return Fail(session_id.error());
  co_return co_await SendForceClose(context, text, *session_id, std::nullopt);
}

CommandTask CloseHandle(Context& context, const std::string& text) {
  const std::size_t colon_index = text.find(':');
  const auto session_id = ParseSessionId(text.substr(0, colon_index));
  const auto handle_id = ParseInteger<std::uint64_t>(text.substr(colon_index + 1));
  if (colon_index == std::string::npos || !session_id || !handle_id) {
    co_return FailUsage(fmt::format(
        "HANDLE {:?} is invalid; expected SESSION:NUMBER, as `godwit who` prints it", text));
  }
  co_return co_await SendForceClose(context, text, *session_id, handle_id);
}

}  // namespace

void AddSessionCommands(Command root) {
  Command who = root.AddCommand("who", "Show who has a file open or locked, and who waits",
                                "godwit who data/cad/frame.asm\ngodwit who data/cad");
  who.AddRequired("PATH", who.SetAction(ShowFileHandles),
                  "SHARE/PATH; a directory includes everything below it");

  Command session = root.AddCommand("session", "Show or close client sessions");
  Command list = session.AddCommand("list", "List the sessions of all nodes",
                                    "godwit session list\ngodwit session list --user alice --json");
  list.AddOption("--user NAME", list.SetAction(ListSessions), "Only this user's sessions");
  Command show = session.AddCommand("show", "Show a session's handles, locks and waiters",
                                    "godwit session show 5f0c2a9e41d7b368");
  show.AddRequired("SESSION", show.SetAction(ShowSession), "An ID from `godwit session list`");
  Command close_session =
      session.AddCommand("close", "Disconnect a client, and release everything that it holds",
                         "godwit session close 5f0c2a9e41d7b368");
  close_session.AddRequired("SESSION", close_session.SetAction(CloseSession),
                            "An ID from `godwit session list`");

  Command close_handle =
      root.AddCommand("handle", "Close a client's open file")
          .AddCommand("close", "Close one handle, and release its share mode and locks",
                      "godwit handle close 5f0c2a9e41d7b368:3");
  close_handle.AddRequired("HANDLE", close_handle.SetAction(CloseHandle),
                           "An ID from `godwit who` or `godwit session show`");
}

}  // namespace godwit::cli
