#pragma once

#include "inspection/context.h"

namespace godwit::inspection {

// Returns one page of this node's sessions, for the subject SESSIONS or HANDLES. A handle does not
// refer to its session, so this searches the sessions, in slices between which requests are served.
Task<Report> ReportSessions(Context& context, const Message::Query& query);

// Returns the absolute path in a form that ignores letter case.
std::string GetFoldedPath(const std::string& share_path, const std::string& path);

// Returns SHARE/PATH. Requires: the handle is open.
std::string GetHandlePath(const sessions::Session& session, sessions::HandleId handle_id);

}  // namespace godwit::inspection
