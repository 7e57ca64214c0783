// The methods of Session whose changes of files the audit log records.

#include "audit/descriptions.h"
#include "sessions/continuity/durable_table.h"
#include "sessions/session.h"

namespace godwit::sessions {

using files::FileService;

Task<Status> Session::SetDeletePending(HandleId handle_id, bool is_delete_pending) {
  audit::Event event = MakeEvent(is_delete_pending ? "delete" : "cancel_delete", handle_id);
  const Status status = RecordChange(
      std::move(event),
      co_await CallOnHandle(handle_id, &FileService::SetDeletePending, is_delete_pending));
  // The deletion has withdrawn the backups.
  if (const files::Handle* handle = FindHandle(handle_id);
      handle != nullptr && !is_delete_pending && status == Status::kSuccess)
    co_await GetDurableTable().SynchronizeBackups(*handle->claim);
  co_return status;
}

Task<Status> Session::DeletePath(TreeId tree_id, std::string_view path) {
  co_await WaitForTreeConnect(tree_id);
  audit::Event event = MakeEvent("delete", tree_id, path);
  co_return RecordChange(std::move(event),
                         co_await CallOnTree(tree_id, &FileService::DeletePath, path, id_));
}

Task<Status> Session::AddName(HandleId handle_id, NewName name) {
  const auto tree_id = FindTreeId(handle_id);
  if (!tree_id) co_return Status::kFileClosed;
  const auto tree = co_await FindTree(*tree_id);
  if (!tree) co_return tree.error();
  audit::Event event = MakeEvent(name.is_link ? "link" : "rename", handle_id);
  event.new_path = name.path;
  auto method = name.is_link ? &FileService::CreateHardLink : &FileService::Rename;
  std::optional<audit::Event> cancellation;
  if (name.is_publication) {
    method = &FileService::PublishFile;
    cancellation = MakeEvent("cancel_delete", handle_id);
  }
  const Status status =
      co_await CallOnHandle(handle_id, method, name.path, name.can_replace, tree->get());
  if (cancellation) std::ignore = RecordChange(*std::move(cancellation), status);
  const Status reported_status = RecordChange(std::move(event), status);
  // Other handles of its lease can be durable, although this one is not.
  if (const files::Handle* handle = FindHandle(handle_id);
      handle != nullptr && !IsWithdrawn(status))
    co_await GetDurableTable().UpdateBackups(*handle->claim);
  co_return reported_status;
}

Task<Status> Session::AddName(TreeId tree_id, std::string_view path, NewName name) {
  co_await WaitForTreeConnect(tree_id);
  audit::Event event = MakeEvent(name.is_link ? "link" : "rename", tree_id, path);
  event.new_path = name.path;
  const auto method = name.is_link ? &FileService::LinkPath : &FileService::RenamePath;
  co_return RecordChange(std::move(event), co_await CallOnTree(tree_id, method, path, name.path,
                                                               name.can_replace, id_));
}

Task<Status> Session::SetDescriptor(HandleId handle_id, access::DescriptorUpdate update) {
  audit::Event event = MakeEvent("set_acl", handle_id);
  event.detail = audit::DescribeUpdate(update);
  co_return RecordChange(
      std::move(event),
      co_await CallOnHandle(handle_id, &FileService::SetDescriptor, std::move(update)));
}

Task<Status> Session::SetPathDescriptor(TreeId tree_id, std::string_view path,
                                        access::DescriptorUpdate update, bool inherits) {
  co_await WaitForTreeConnect(tree_id);
  audit::Event event = MakeEvent("set_acl", tree_id, path);
  event.detail = audit::DescribeUpdate(update);
  co_return RecordChange(std::move(event),
                         co_await CallOnTree(tree_id, &FileService::SetPathDescriptor, path,
                                             std::move(update), inherits, id_));
}

audit::Event Session::MakeEvent(std::string_view type) const {
  return {.type = type,
          .user = user_.name,
          .sid = user_.sid,
          .client_address = attachment_.client_address,
          .change_token = context_.policy.GetChangeToken()};
}

audit::Event Session::MakeEvent(std::string_view type, TreeId tree_id,
                                std::string_view path) const {
  audit::Event event = MakeEvent(type);
  if (const auto tree = trees_.find(tree_id); tree != trees_.end())
    event.share = tree->second.share;
  event.path = path;
  return event;
}

audit::Event Session::MakeEvent(std::string_view type, HandleId handle_id) const {
  const auto info = GetHandleInfo(handle_id);
  return info ? MakeEvent(type, *FindTreeId(handle_id), info->path) : MakeEvent(type);
}

// After an I/O error, the change may have taken effect.
Status Session::RecordChange(audit::Event&& event, Status status) {
  if (status == Status::kSuccess || status == Status::kUnexpectedIoError) {
    event.status = status;
    context_.policy.RecordEvent(std::move(event));
  }
  // Only InterruptBreakWaits cancels a change of a session that continues.
  return status == Status::kCancelled && !has_ended_ ? Status::kRetry : status;
}

}  // namespace godwit::sessions
