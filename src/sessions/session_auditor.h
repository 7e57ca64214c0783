#pragma once

#include <string_view>

#include "file_store/client_paths.h"
#include "sessions/handle_table.h"
#include "sessions/session_state.h"
#include "sessions/tree_table.h"

namespace godwit::sessions {

// Creates and records the audit events of one session.
class SessionAuditor {
 public:
  SessionAuditor(const SessionState& session, AccessPolicy& policy, const TreeTable& trees,
                 const HandleTable& handles)
      : session_(session), policy_(policy), trees_(trees), handles_(handles) {}

  audit::Event MakeEvent(std::string_view type) const;
  audit::Event MakeEvent(std::string_view type, TreeId tree_id, const files::Tree& tree,
                         std::string_view path, std::string_view new_path = {}) const;
  audit::Event MakeEvent(std::string_view type, HandleId handle_id,
                         std::string_view new_path = {}) const;
  // Replaces the paths in `event` that have led through a symbolic link. `tree` is its own.
  static void ApplyResolvedPaths(const files::Tree& tree, const files::ResolvedPaths& resolved,
                                 audit::Event& event);
  void RecordEvent(audit::Event event) { policy_.RecordEvent(std::move(event)); }
  // Records `event` if it has a type, and the change may have taken effect. Returns the status for
  // the client.
  Status RecordChange(audit::Event&& event, Status status);
  // Records a refusal with `status` to add `path`, if the share blocks its name.
  void RecordRefusal(TreeId tree_id, const files::Tree& tree, std::string_view path, Status status);

 private:
  const SessionState& session_;
  AccessPolicy& policy_;
  const TreeTable& trees_;
  const HandleTable& handles_;
};

}  // namespace godwit::sessions
