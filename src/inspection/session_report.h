#pragma once

#include "inspection/context.h"

namespace godwit::inspection {

// Returns one page of this node's sessions, for the subject SESSIONS or HANDLES. A handle does not
// refer to its session, so this searches the sessions, in slices between which requests are served.
Task<Report> ReportSessions(Context& context, const proto::InspectRequest& request,
                            std::optional<records::RecordKey> key);

// Returns SHARE/PATH. Requires: the handle is open.
std::string GetHandlePath(const sessions::Session& session, sessions::HandleId handle_id);

}  // namespace godwit::inspection
