#include "sessions/file_operations.h"

#include "audit/descriptions.h"
#include "file_store/access_rules.h"
#include "files/handles/handle.h"
#include "sessions/continuity/durable_table.h"

namespace godwit::sessions {

namespace {

bool IsDeleteOnClose(const files::Handle& handle) {
  return handle.stream ? handle.stream->is_delete_on_close : handle.is_delete_on_close;
}

}  // namespace

using files::FileService;

Task<Status> FileOperations::SetDeletePending(HandleId handle_id, bool is_delete_pending) {
  if (!handles_.Contains(handle_id)) co_return Status::kFileClosed;
  files::TreePointer tree;
  if (is_delete_pending) {
    // A handle keeps its rights after its user has lost access to the share.
    tree = (co_await FindTreeOfHandle(handle_id)).value_or(nullptr);
  } else {
    while (handles_.HasTreeLookup(handle_id)) co_await session_.tree_lookup_end.Wait();
  }
  audit::Event event =
      auditor_.MakeEvent(is_delete_pending ? "delete" : "cancel_delete", handle_id);
  // Nothing revokes a deletion on close.
  const files::Handle* const caller = handles_.Find(handle_id);
  if (!is_delete_pending && caller != nullptr && IsDeleteOnClose(*caller)) event.type = {};
  const Status status = auditor_.RecordChange(
      std::move(event), co_await CallOnHandle(handle_id, &FileService::SetDeletePending,
                                              is_delete_pending, tree.get()));
  // The deletion has withdrawn the backups.
  if (const files::Handle* handle = handles_.Find(handle_id);
      handle != nullptr && !is_delete_pending && status == Status::kSuccess)
    co_await durable_table_.SynchronizeBackups(*handle->claim, handles_.FindDurable(handle_id));
  co_return status;
}

Task<Status> FileOperations::CreateDirectory(TreeId tree_id, std::string_view path) {
  const auto tree = co_await trees_.Find(tree_id);
  if (!tree) co_return tree.error();
  audit::Event event = auditor_.MakeEvent(audit::kCreateType, tree_id, **tree, path);
  event.detail = "directory";
  files::ResolvedPaths resolved;
  const Status status =
      co_await CallOnTree(tree_id, &FileService::CreateDirectory, path, &resolved);
  SessionAuditor::ApplyResolvedPaths(**tree, resolved, event);
  auditor_.RecordRefusal(tree_id, **tree, path, status);
  co_return auditor_.RecordChange(std::move(event), status);
}

Task<Status> FileOperations::DeletePath(TreeId tree_id, std::string_view path) {
  const auto tree = co_await trees_.Find(tree_id);
  if (!tree) co_return tree.error();
  audit::Event event = auditor_.MakeEvent("delete", tree_id, **tree, path);
  files::ResolvedPaths resolved;
  const Status status =
      co_await CallOnTree(tree_id, &FileService::DeletePath, path, session_.id, &resolved);
  SessionAuditor::ApplyResolvedPaths(**tree, resolved, event);
  co_return auditor_.RecordChange(std::move(event), status);
}

Task<Result<files::ListPage>> FileOperations::ListDirectory(HandleId handle_id,
                                                            files::ListOptions options) {
  if (const auto tree_id = handles_.FindTreeId(handle_id)) {
    // A handle keeps its rights if its user has lost the share, whose last settings then apply.
    std::ignore = co_await trees_.Find(*tree_id);
    options.hides_unreadable_entries = trees_.HidesUnreadableEntries(*tree_id);
  }
  co_return co_await CallOnHandle(handle_id, &FileService::List, options);
}

Task<Result<files::TreePointer>> FileOperations::FindTreeOfHandle(HandleId handle_id) {
  HandleTable::Entry* entry = &handles_.GetEntry(handle_id);
  ++entry->tree_lookup_count;
  const TreeId tree_id = entry->tree_id;
  auto tree = co_await trees_.Find(tree_id);
  entry = handles_.FindEntry(handle_id);
  if (entry != nullptr) --entry->tree_lookup_count;
  session_.tree_lookup_end.NotifyAll();
  co_return tree;
}

Task<Status> FileOperations::AddName(HandleId handle_id, NewName name) {
  const auto tree_id = handles_.FindTreeId(handle_id);
  if (!tree_id) co_return Status::kFileClosed;
  const auto tree = co_await FindTreeOfHandle(handle_id);
  if (!tree) co_return tree.error();
  audit::Event event = auditor_.MakeEvent(name.is_link ? "link" : "rename", handle_id, name.path);
  auto method = name.is_link ? &FileService::CreateHardLink : &FileService::Rename;
  std::optional<audit::Event> cancellation;
  if (name.is_publication) {
    method = &FileService::PublishFile;
    cancellation = auditor_.MakeEvent("cancel_delete", handle_id);
  }
  const files::Handle* const source = handles_.Find(handle_id);
  if (source == nullptr) co_return Status::kFileClosed;
  // Its open has had no event if it accesses only attributes, or has preceded the user's role.
  const bool has_backup_intent =
      files::SelectTree(**tree, source->access).token->GetOptions().has_backup_intent;
  const bool is_deleted_on_close = IsDeleteOnClose(*source);
  files::ResolvedPaths resolved;
  const Status status =
      co_await CallOnHandle(handle_id, method, name.path, name.can_replace, tree->get(), &resolved);
  SessionAuditor::ApplyResolvedPaths(**tree, resolved, event);
  auditor_.RecordRefusal(*tree_id, **tree, name.path, status);
  if (cancellation && !is_deleted_on_close)
    std::ignore = auditor_.RecordChange(*std::move(cancellation), status);
  const auto describe_new_name = [&](std::string_view type, std::string_view detail) {
    audit::Event description = event;
    description.type = type;
    description.path = std::exchange(description.new_path, {});
    description.detail = detail;
    return description;
  };
  if (has_backup_intent)
    std::ignore = auditor_.RecordChange(describe_new_name("backup_open", event.type), status);
  std::optional<audit::Event> deletion;
  if (is_deleted_on_close && !name.is_link) deletion = describe_new_name("delete", "on close");
  const Status reported_status = auditor_.RecordChange(std::move(event), status);
  if (deletion) std::ignore = auditor_.RecordChange(*std::move(deletion), status);
  co_return reported_status;
}

Task<Status> FileOperations::AddName(TreeId tree_id, std::string_view path, NewName name) {
  const auto tree = co_await trees_.Find(tree_id);
  if (!tree) co_return tree.error();
  audit::Event event =
      auditor_.MakeEvent(name.is_link ? "link" : "rename", tree_id, **tree, path, name.path);
  const auto method = name.is_link ? &FileService::LinkPath : &FileService::RenamePath;
  files::ResolvedPaths resolved;
  const Status status = co_await CallOnTree(tree_id, method, path, name.path, name.can_replace,
                                            session_.id, &resolved);
  SessionAuditor::ApplyResolvedPaths(**tree, resolved, event);
  auditor_.RecordRefusal(tree_id, **tree, name.path, status);
  co_return auditor_.RecordChange(std::move(event), status);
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
  const auto tree = co_await trees_.Find(tree_id);
  if (!tree) co_return tree.error();
  audit::Event event = auditor_.MakeEvent("set_acl", tree_id, **tree, path);
  event.detail = audit::DescribeUpdate(update);
  files::ResolvedPaths resolved;
  const Status status = co_await CallOnTree(tree_id, &FileService::SetPathDescriptor, path,
                                            std::move(update), inherits, session_.id, &resolved);
  SessionAuditor::ApplyResolvedPaths(**tree, resolved, event);
  co_return auditor_.RecordChange(std::move(event), status);
}

Task<Status> FileOperations::RunAuditedChange(HandleId handle_id, Change kind,
                                              bool may_change_nothing, Task<Status> change) {
  // A close can remove the handle from the table before the change returns.
  audit::Event event = auditor_.MakeEvent(
      kind == Change::kData ? audit::kWriteType : audit::kAttributesType, handle_id);
  const Status status = co_await std::move(change);
  // A write that fills the volume may have been applied in part.
  if (status != Status::kSuccess && status != Status::kUnexpectedIoError &&
      status != Status::kDiskFull)
    co_return status;
  if (HandleTable::Entry* const entry = handles_.FindEntry(handle_id)) {
    const files::Handle& handle = *entry->handle;
    if (entry->audited_change >= kind ||
        (may_change_nothing && !handle.stream && !handle.is_modified))
      co_return status;
    entry->audited_change = kind;
  }
  event.status = status;
  auditor_.RecordEvent(std::move(event));
  co_return status;
}

Task<Status> FileOperations::RunDurableChange(DurableHandlePointer handle, Task<Status> change) {
  BackupSender& backups = durable_table_.GetBackups();
  const bool can_lose_writes = CanLoseWrites(*handle->handle);
  const auto record_event = [&] {
    handle->has_volatile_writes |= can_lose_writes;
    ++handle->change_event_count;
  };
  record_event();
  // The backup may exist until the change is acknowledged, since the client would repeat that.
  const Status status = co_await std::move(change);
  record_event();
  if (handle->claim != nullptr && handle->HasBackup() && !handle->IsRestorable())
    co_await backups.Withdraw(handle);
  if (handle->claim != nullptr) co_await durable_table_.UpdateBackups(*handle->claim, handle);
  co_return status;
}

Task<Status> FileOperations::RunDurableFlush(DurableHandlePointer handle, Task<Status> flush) {
  const std::uint32_t event_count = handle->change_event_count;
  const Status status = co_await std::move(flush);
  if (handle->claim == nullptr) co_return status;
  const bool is_synced = status == Status::kSuccess && handle->change_event_count == event_count;
  if ((is_synced && std::exchange(handle->has_volatile_writes, false)) ||
      (handle->HasBackup() && !handle->IsRestorable())) {
    co_await durable_table_.GetBackups().Synchronize(handle);
  }
  co_return status;
}

}  // namespace godwit::sessions
