#include "inspection/force_close.h"

#include "inspection/session_report.h"

namespace godwit::inspection {
namespace {

void WriteAuditLine(const Environment& environment, const Message::ForceClose& message,
                    std::string_view user, std::string_view client_address,
                    std::string_view target) {
  environment.counters.Increment("inspection.forced_closes");
  // No log_level suppresses the line.
  environment.logger.log(
      std::max(spdlog::level::warn, environment.logger.level()),
      "audit: action=force_close administrator={:?} session={:016x} user={:?} client={} {}",
      message.administrator(), message.request().session_id(), user, client_address, target);
}

// The request names it as `who` shows it now, or with the session that it has had.
Task<std::optional<Status>> CloseDisconnectedHandle(const Environment& environment,
                                                    sessions::SessionManager& sessions,
                                                    const Message::ForceClose& message) {
  const proto::ForceCloseRequest& request = message.request();
  const sessions::HandleId id{request.has_handle_id() ? request.handle_id() : request.session_id()};
  const auto handle = FindDisconnectedHandle(sessions, id);
  if (!handle || (request.session_id() != ToInteger(id) &&
                  handle->claim->session != sessions::SessionId{request.session_id()})) {
    co_return std::nullopt;
  }
  const sessions::Durability& durability = handle->durability;
  WriteAuditLine(environment, message, durability.user_name(), "none",
                 fmt::format("handle={} path={:?}", ToInteger(id),
                             durability.share() + "/" + durability.path()));
  sessions.GetDurableService().GetTable().Discard(id, records::HandleEnd::kAdministrator);
  while (handle->handle != nullptr) co_await SleepFor(environment.scheduler, 10ms);
  co_return Status::kSuccess;
}

}  // namespace

Task<std::optional<Status>> ForceCloseLocally(const Environment& environment,
                                              sessions::SessionManager& sessions,
                                              const Message::ForceClose& message) {
  const proto::ForceCloseRequest& request = message.request();
  const auto session = sessions.FindSession(sessions::SessionId{request.session_id()});
  if (!session) co_return co_await CloseDisconnectedHandle(environment, sessions, message);
  const std::string& user = session->GetUser().name;
  const std::string& client_address = session->GetAttachment().client_address;
  if (!request.has_handle_id()) {
    WriteAuditLine(environment, message, user, client_address,
                   fmt::format("handle_count={}", session->GetHandleCount()));
    co_return co_await sessions.ForceCloseSession(session->GetId());
  }
  const sessions::HandleId handle_id{request.handle_id()};
  if (session->GetHandles().Find(handle_id) == nullptr) co_return std::nullopt;
  WriteAuditLine(
      environment, message, user, client_address,
      fmt::format("handle={} path={:?}", request.handle_id(), GetHandlePath(*session, handle_id)));
  co_return co_await session->GetCloser().ForceClose(handle_id);
}

}  // namespace godwit::inspection
