#include "sessions/file_operations.h"

#include "audit/descriptions.h"
#include "sessions/continuity/durable_table.h"

namespace godwit::sessions {

using files::FileService;

Task<Status> FileOperations::SetDeletePending(HandleId handle_id, bool is_delete_pending) {
  audit::Event event =
      auditor_.MakeEvent(is_delete_pending ? "delete" : "cancel_delete", handle_id);
  const Status status = auditor_.RecordChange(
      std::move(event),
      co_await CallOnHandle(handle_id, &FileService::SetDeletePending, is_delete_pending));
  // The deletion has withdrawn the backups.
  if (const files::Handle* handle = handles_.Find(handle_id);
      handle != nullptr && !is_delete_pending && status == Status::kSuccess)
    co_await durable_table_.SynchronizeBackups(*handle->claim);
  co_return status;
}

Task<Status> FileOperations::DeletePath(TreeId tree_id, std::string_view path) {
  co_await trees_.WaitForConnect(tree_id);
  audit::Event event = auditor_.MakeEvent("delete", tree_id, path);
  co_return auditor_.RecordChange(
      std::move(event), co_await CallOnTree(tree_id, &FileService::DeletePath, path, session_.id));
}

Task<Status> FileOperations::AddName(HandleId handle_id, NewName name) {
  const auto tree_id = handles_.FindTreeId(handle_id);
  if (!tree_id) co_return Status::kFileClosed;
  const auto tree = co_await trees_.Find(*tree_id);
  if (!tree) co_return tree.error();
  audit::Event event = auditor_.MakeEvent(name.is_link ? "link" : "rename", handle_id);
  event.new_path = name.path;
  auto method = name.is_link ? &FileService::CreateHardLink : &FileService::Rename;
  std::optional<audit::Event> cancellation;
  if (name.is_publication) {
    method = &FileService::PublishFile;
    cancellation = auditor_.MakeEvent("cancel_delete", handle_id);
  }
  const Status status =
      co_await CallOnHandle(handle_id, method, name.path, name.can_replace, tree->get());
  if (cancellation) std::ignore = auditor_.RecordChange(*std::move(cancellation), status);
  const Status reported_status = auditor_.RecordChange(std::move(event), status);
  // Other handles of its lease can be durable, although this one is not.
  if (const files::Handle* handle = handles_.Find(handle_id);
      handle != nullptr && !IsWithdrawn(status))
    co_await durable_table_.UpdateBackups(*handle->claim);
  co_return reported_status;
}

Task<Status> FileOperations::AddName(TreeId tree_id, std::string_view path, NewName name) {
  co_await trees_.WaitForConnect(tree_id);
  audit::Event event = auditor_.MakeEvent(name.is_link ? "link" : "rename", tree_id, path);
  event.new_path = name.path;
  const auto method = name.is_link ? &FileService::LinkPath : &FileService::RenamePath;
  co_return auditor_.RecordChange(
      std::move(event),
      co_await CallOnTree(tree_id, method, path, name.path, name.can_replace, session_.id));
}

Task<Status> FileOperations::SetDescriptor(HandleId handle_id, access::DescriptorUpdate update) {
  audit::Event event = auditor_.MakeEvent("set_acl", handle_id);
  event.detail = audit::DescribeUpdate(update);
  co_return auditor_.RecordChange(
      std::move(event),
      co_await CallOnHandle(handle_id, &FileService::SetDescriptor, std::move(update)));
}

Task<Status> FileOperations::SetPathDescriptor(TreeId tree_id, std::string_view path,
                                               access::DescriptorUpdate update, bool inherits) {
  co_await trees_.WaitForConnect(tree_id);
  audit::Event event = auditor_.MakeEvent("set_acl", tree_id, path);
  event.detail = audit::DescribeUpdate(update);
  co_return auditor_.RecordChange(
      std::move(event), co_await CallOnTree(tree_id, &FileService::SetPathDescriptor, path,
                                            std::move(update), inherits, session_.id));
}

Task<Status> FileOperations::RunDurableChange(DurableHandlePointer handle, Task<Status> change) {
  BackupSender& backups = durable_table_.GetBackups();
  if (CanLoseWrites(*handle->handle)) handle->has_volatile_writes = true;
  // The backup may exist until the change is acknowledged, since the client would repeat that.
  const Status status = co_await std::move(change);
  const bool is_outdated = handle->claim != nullptr && !handle->backup_nodes.empty() &&
                           (handle->has_volatile_writes || !handle->IsRestorable());
  if (is_outdated) co_await backups.Withdraw(handle);
  if (handle->claim != nullptr) co_await durable_table_.UpdateBackups(*handle->claim);
  co_return status;
}

}  // namespace godwit::sessions
