#include "sessions/session_auditor.h"

#include <utility>

namespace godwit::sessions {

audit::Event SessionAuditor::MakeEvent(std::string_view type) const {
  return {.type = type,
          .user = session_.user.name,
          .sid = session_.user.sid,
          .client_address = session_.attachment.client_address,
          .change_token = policy_.GetChangeToken()};
}

audit::Event SessionAuditor::MakeEvent(std::string_view type, TreeId tree_id,
                                       std::string_view path) const {
  audit::Event event = MakeEvent(type);
  event.share = trees_.GetShareName(tree_id);
  event.path = path;
  return event;
}

audit::Event SessionAuditor::MakeEvent(std::string_view type, HandleId handle_id) const {
  const auto info = handles_.GetInfo(handle_id);
  return info ? MakeEvent(type, *handles_.FindTreeId(handle_id), info->path) : MakeEvent(type);
}

// After an I/O error, the change may have taken effect.
Status SessionAuditor::RecordChange(audit::Event&& event, Status status) {
  if (status == Status::kSuccess || status == Status::kUnexpectedIoError) {
    event.status = status;
    policy_.RecordEvent(std::move(event));
  }
  // Only InterruptBreakWaits cancels a change of a session that continues.
  return status == Status::kCancelled && !session_.has_ended ? Status::kRetry : status;
}

}  // namespace godwit::sessions
