#include "sessions/session_auditor.h"

#include <utility>

#include "file_store/blocked_names.h"
#include "file_store/client_paths.h"
#include "files/handles/handle.h"

namespace godwit::sessions {

audit::Event SessionAuditor::MakeEvent(std::string_view type) const {
  return {.type = type,
          .user = session_.user.name,
          .sid = session_.user.sid,
          .client_address = session_.attachment.client_address,
          .change_token = policy_.GetChangeToken()};
}

audit::Event SessionAuditor::MakeEvent(std::string_view type, TreeId tree_id,
                                       const files::Tree& tree, std::string_view path,
                                       std::string_view new_path) const {
  audit::Event event = MakeEvent(type);
  files::SharePath share_path = ToSharePath(tree.options, trees_.GetShareName(tree_id), path);
  event.share = std::move(share_path.share);
  const files::TreeOptions& options = tree.options;
  event.share_directory =
      options.root_path.substr(0, options.root_path.size() - options.path_in_share.size());
  event.path = std::move(share_path.path);
  if (!new_path.empty()) event.new_path = ToSharePath(tree.options, "", new_path).path;
  return event;
}

audit::Event SessionAuditor::MakeEvent(std::string_view type, HandleId handle_id,
                                       std::string_view new_path) const {
  const auto info = handles_.GetInfo(handle_id);
  if (!info) return MakeEvent(type);
  return MakeEvent(type, *handles_.FindTreeId(handle_id), *handles_.Find(handle_id)->tree,
                   info->path, new_path);
}

void SessionAuditor::ApplyResolvedPaths(const files::Tree& tree,
                                        const files::ResolvedPaths& resolved, audit::Event& event) {
  const auto apply_path = [&](const std::optional<std::string>& client_path, std::string& field) {
    if (!client_path) return;
    std::string path = ToSharePath(tree.options, "", *client_path).path;
    if (path == field) return;
    // Another spelling of the same path stays the client's.
    const auto requested = files::NormalizePath(field);
    if (!requested || files::FoldName(*requested) != files::FoldName("/" + path))
      field = std::move(path);
  };
  apply_path(resolved.path, event.path);
  apply_path(resolved.new_path, event.new_path);
}

void SessionAuditor::RecordRefusal(TreeId tree_id, const files::Tree& tree, std::string_view path,
                                   Status status) {
  if (status == Status::kAccessDenied &&
      IsBlockedName(tree.options, path.substr(path.find_last_of("/\\") + 1))) {
    RecordEvent(MakeEvent(audit::kBlockedType, tree_id, tree, path));
  }
}

// After an I/O error, the change may have taken effect.
Status SessionAuditor::RecordChange(audit::Event&& event, Status status) {
  if (!event.type.empty() && (status == Status::kSuccess || status == Status::kUnexpectedIoError)) {
    event.status = status;
    policy_.RecordEvent(std::move(event));
  }
  // Only InterruptBreakWaits cancels a change of a session that continues.
  return status == Status::kCancelled && !session_.has_ended ? Status::kRetry : status;
}

}  // namespace godwit::sessions
