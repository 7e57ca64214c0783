#include "inspection/force_close.h"

#include "inspection/session_report.h"

namespace godwit::inspection {
namespace {

void WriteAuditLine(const Environment& environment, const Message::ForceClose& message,
                    const sessions::Session& session, std::string_view target) {
  environment.counters.Increment("inspection.forced_closes");
  // No log_level suppresses the line.
  environment.logger.log(
      std::max(spdlog::level::warn, environment.logger.level()),
      "audit: action=force_close administrator={:?} session={:016x} user={:?} client={} {}",
      message.administrator(), ToInteger(session.GetId()), session.GetUser().name,
      session.GetAttachment().client_address, target);
}

}  // namespace

Task<std::optional<Status>> ForceCloseLocally(const Environment& environment,
                                              sessions::SessionManager& sessions,
                                              const Message::ForceClose& message) {
  const proto::ForceCloseRequest& request = message.request();
  const auto session = sessions.FindSession(sessions::SessionId{request.session_id()});
  if (!session) co_return std::nullopt;
  if (!request.has_handle_id()) {
    WriteAuditLine(environment, message, *session,
                   fmt::format("handle_count={}", session->GetHandleCount()));
    co_return co_await sessions.ForceCloseSession(session->GetId());
  }
  const sessions::HandleId handle_id{request.handle_id()};
  if (session->GetHandles().Find(handle_id) == nullptr) co_return std::nullopt;
  WriteAuditLine(
      environment, message, *session,
      fmt::format("handle={} path={:?}", request.handle_id(), GetHandlePath(*session, handle_id)));
  co_return co_await session->GetCloser().ForceClose(handle_id);
}

}  // namespace godwit::inspection
