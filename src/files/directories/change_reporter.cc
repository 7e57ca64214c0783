#include "files/directories/change_reporter.h"

#include "file_store/access_rules.h"
#include "files/directories/alias_notifier.h"
#include "files/handles/handle_table.h"
#include "namespace/resolution/name_lookup.h"
#include "namespace/resolution/path_resolver.h"

namespace godwit::files {
namespace {

using notification::Action;
using notification::Filter;

}  // namespace

// Stops at the first directory whose permissions cannot be read.
Task<notification::Descriptors> ChangeReporter::ReadAncestors(const Tree& tree,
                                                              std::string_view path,
                                                              std::size_t count) {
  notification::Descriptors descriptors;
  while (descriptors.size() < count) {
    path = GetParentPath(path);
    const auto directory = co_await resolver_.FindDirectory(tree, std::string(path));
    if (!directory || !directory->permissions) break;
    descriptors.push_back(GetLimitedDescriptor(tree, *directory->permissions));
  }
  co_return descriptors;
}

// `change.path` is what follows the escaped form of `path`.
Task<> ChangeReporter::ReportChange(const Tree& tree, std::string_view path,
                                    notification::Change change) {
  if (IsInternalName(GetLastName(GetParentPath(path)))) co_return;
  alias_notifier_.AddChange(tree.options.file_system_id, path, change.filter);
  change.path.insert(0, EscapeName(path));
  const auto read_ancestors = [&](std::size_t count) { return ReadAncestors(tree, path, count); };
  const bool is_name_change = HasAny(change.filter, Filter::kFileName | Filter::kDirectoryName);
  if (!is_name_change && !change.descriptor && !notifier_.IsDelayed(change))
    change.descriptor = co_await ReadWatchedDescriptor(tree, path);
  co_await notifier_.ReportChange(std::move(change), read_ancestors);
}

void ChangeReporter::OverflowDirectory(const Tree& tree, std::string_view path) {
  notifier_.OverflowDirectory(EscapeName(path));
  alias_notifier_.AddChange(tree.options.file_system_id, path, Filter::kNone,
                            /*is_directory_removed=*/true);
}

bool ChangeReporter::NeedsDescriptor(std::string_view path) {
  return notifier_.HasSubscribers() && notifier_.NeedsDescriptor(EscapeName(path));
}

// A save can have changed the permissions of a renamed file. A watch that sees it under only one
// of its names then overflows.
Task<access::DescriptorPointer> ChangeReporter::FindDescriptor(const Tree& tree,
                                                               const NameChange& change) {
  if (!NeedsDescriptor(change.new_path))
    co_return NeedsDescriptor(change.old_path) ? change.descriptor : nullptr;
  if (change.old_path.empty() && change.descriptor) co_return change.descriptor;
  const auto current = co_await ReadWatchedDescriptor(tree, change.new_path);
  co_return current&& change.descriptor && *current != *change.descriptor ? nullptr : current;
}

Task<access::DescriptorPointer> ChangeReporter::ReadWatchedDescriptor(const Tree& tree,
                                                                      std::string_view path) {
  if (!NeedsDescriptor(path)) co_return nullptr;
  const auto parent = co_await resolver_.FindDirectory(tree, std::string(GetParentPath(path)));
  if (!parent) co_return nullptr;
  const auto found = co_await lookup_.LookUpName(tree, *parent, std::string(GetLastName(path)),
                                                 {.max_age = tree.options.max_cache_age});
  if (!found || !found->entry) co_return nullptr;
  const EntryValue& file = found->entry->value;
  // A symbolic link is as visible as its target, and an incomplete file is private only meanwhile.
  if (file.metadata.type == FileType::kSymbolicLink ||
      (IsIncomplete(file.metadata) && parent->permissions.value().is_stored))
    co_return nullptr;
  co_return GetLimitedDescriptor(tree, *file.permissions);
}

Task<> ChangeReporter::ReportNameChange(const Tree& tree, NameChange change, Status status) {
  if (!notifier_.HasSubscribers() ||
      (status != Status::kSuccess && status != Status::kUnexpectedIoError)) {
    co_return;
  }
  const std::string_view old_path = change.old_path;
  const std::string_view new_path = change.new_path;
  const bool is_directory = change.is_directory;
  const Filter filter = is_directory ? Filter::kDirectoryName : Filter::kFileName;
  // The directory's own watches find its new path when they overflow.
  if (is_directory && !old_path.empty()) OverflowDirectory(tree, old_path);

  if (status != Status::kSuccess) {
    for (const std::string_view path : {old_path, new_path}) {
      notifier_.ReportUncertainChange({.filter = filter, .path = EscapeName(path)});
      alias_notifier_.AddChange(tree.options.file_system_id, path, filter);
    }
    co_return;
  }
  const access::DescriptorPointer descriptor = co_await FindDescriptor(tree, change);
  const auto report = [&](std::string_view path, notification::Change event) {
    event.descriptor = descriptor;
    return ReportChange(tree, path, std::move(event));
  };
  const bool is_rename = !old_path.empty() && !new_path.empty();
  if (is_rename && GetParentPath(old_path) == GetParentPath(new_path)) {
    notification::Change rename{.action = Action::kRenamedFrom,
                                .filter = filter,
                                .new_name = EscapeName(GetLastName(new_path))};
    co_await report(old_path, std::move(rename));
  } else {
    if (!old_path.empty()) co_await report(old_path, {Action::kRemoved, filter});
    if (!new_path.empty()) co_await report(new_path, {Action::kAdded, filter});
  }
  // As on NTFS, where a rename can change the file's archive attribute and creation time.
  if (is_rename && !is_directory) {
    co_await report(new_path, {Action::kModified, Filter::kAttributes | Filter::kCreation});
  }
}

Task<> ChangeReporter::ReportModification(const Handle& handle, Filter filter) {
  if (!notifier_.HasSubscribers()) co_return;
  const std::string path = handles_.GetStoredPath(handle);
  co_await ReportChange(*handle.tree, path, {Action::kModified, filter});
}

Task<> ChangeReporter::ReportAttributeUpdate(const Handle& handle, const AttributeUpdate& update) {
  const auto select = [](bool is_set, Filter filter) { return is_set ? filter : Filter::kNone; };
  return ReportModification(handle,
                            select(update.access_time.has_value(), Filter::kLastAccess) |
                                select(update.modification_time.has_value(), Filter::kLastWrite) |
                                select(update.creation_time.has_value(), Filter::kCreation) |
                                select(update.is_read_only.has_value() || update.dos_attributes ||
                                           update.is_sparse.has_value(),
                                       Filter::kAttributes));
}

Task<> ChangeReporter::ReportStreamChange(const Handle& handle, std::string_view stream,
                                          Action action) {
  if (!notifier_.HasSubscribers()) co_return;
  const std::string path = handles_.GetStoredPath(handle);
  const Filter filter = action == Action::kStreamModified
                            ? Filter::kStreamSize | Filter::kStreamWrite
                            : Filter::kStreamName;
  notification::Change change{action, filter, ":" + std::string(stream)};
  co_await ReportChange(*handle.tree, path, std::move(change));
}

void ChangeReporter::ReportDeletePending(const Handle& handle) {
  if (!handle.is_directory || !notifier_.HasSubscribers()) return;
  OverflowDirectory(*handle.tree, handles_.GetStoredPath(handle));
}

void ChangeReporter::ReportClose(const Handle& handle) {
  if (!notifier_.HasDelayedModifications()) return;
  notifier_.FlushModification(EscapeName(handles_.GetStoredPath(handle)));
}

}  // namespace godwit::files
