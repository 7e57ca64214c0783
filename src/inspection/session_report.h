#pragma once

#include "identity/identity_service.h"
#include "inspection/claim_ages.h"
#include "inspection/poll.h"
#include "inspection/report.h"
#include "records/record_manager.h"
#include "sessions/continuity/durable_service.h"
#include "sessions/session_manager.h"

namespace godwit::inspection {

// Lists this node's sessions with their handles and locks. A disconnected durable handle has no
// session, so HANDLES reports it in an entry of its own, which has the handle's ID.
class SessionReporter {
 public:
  SessionReporter(Environment environment, records::RecordManager& records,
                  identity::IdentityService& identities, files::FileService& files,
                  sessions::SessionManager& sessions)
      : environment_(environment),
        records_(records),
        identities_(identities),
        files_(files),
        sessions_(sessions),
        ages_(environment.scheduler, records.GetClaims()) {}

  // Returns one page, for the subject SESSIONS or HANDLES. A handle does not refer to its session,
  // so this searches the sessions, in slices between which requests are served.
  Task<Report> BuildPage(const Message::Query& query);

 private:
  class Search;

  Environment environment_;
  records::RecordManager& records_;
  identity::IdentityService& identities_;
  files::FileService& files_;
  sessions::SessionManager& sessions_;
  ClaimAges ages_;
};

// Returns the absolute path in a form that ignores letter case.
std::string GetFoldedPath(const std::string& share_path, const std::string& path);

// Returns SHARE/PATH. Requires: the handle is open.
std::string GetHandlePath(const sessions::Session& session, sessions::HandleId handle_id);

// Returns null unless this node keeps the durable handle `id` for its client's reconnection.
sessions::DurableHandlePointer FindDisconnectedHandle(sessions::SessionManager& sessions,
                                                      sessions::HandleId id);

}  // namespace godwit::inspection
