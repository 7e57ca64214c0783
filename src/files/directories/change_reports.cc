#include "files/directories/change_reports.h"

#include "file_store/access_rules.h"
#include "files/context.h"

namespace godwit::files {
namespace {

using notification::Action;
using notification::Filter;

// Stops at the first directory whose permissions cannot be read.
Task<notification::Descriptors> ReadAncestors(Context& context, const Tree& tree,
                                              std::string_view path, std::size_t count) {
  notification::Descriptors descriptors;
  while (descriptors.size() < count) {
    path = GetParentPath(path);
    const auto directory = co_await context.resolver.FindDirectory(tree, std::string(path));
    if (!directory || !directory->permissions) break;
    descriptors.push_back(GetLimitedDescriptor(tree, *directory->permissions));
  }
  co_return descriptors;
}

// `change.path` is what follows the escaped form of `path`.
Task<> ReportChange(Context& context, const Tree& tree, std::string_view path,
                    notification::Change change) {
  if (IsInternalName(GetLastName(GetParentPath(path)))) co_return;
  context.alias_notifier.AddChange(tree.options.file_system_id, path, change.filter);
  change.path.insert(0, EscapeName(path));
  const auto read_ancestors = [&](std::size_t count) {
    return ReadAncestors(context, tree, path, count);
  };
  const bool is_name_change = HasAny(change.filter, Filter::kFileName | Filter::kDirectoryName);
  if (!is_name_change && !change.descriptor && !context.notifier.IsDelayed(change))
    change.descriptor = co_await ReadWatchedDescriptor(context, tree, path);
  co_await context.notifier.ReportChange(std::move(change), read_ancestors);
}

void OverflowDirectory(Context& context, const Tree& tree, std::string_view path) {
  context.notifier.OverflowDirectory(EscapeName(path));
  context.alias_notifier.AddChange(tree.options.file_system_id, path, Filter::kNone,
                                   /*is_directory_removed=*/true);
}

bool NeedsDescriptor(const Context& context, std::string_view path) {
  return context.notifier.HasSubscribers() && context.notifier.NeedsDescriptor(EscapeName(path));
}

// A save can have changed the permissions of a renamed file. A watch that sees it under only one
// of its names then overflows.
Task<access::DescriptorPointer> FindDescriptor(Context& context, const Tree& tree,
                                               const NameChange& change) {
  if (!NeedsDescriptor(context, change.new_path))
    co_return NeedsDescriptor(context, change.old_path) ? change.descriptor : nullptr;
  if (change.old_path.empty() && change.descriptor) co_return change.descriptor;
  const auto current = co_await ReadWatchedDescriptor(context, tree, change.new_path);
  co_return current&& change.descriptor && *current != *change.descriptor ? nullptr : current;
}

}  // namespace

Task<access::DescriptorPointer> ReadWatchedDescriptor(Context& context, const Tree& tree,
                                                      std::string_view path) {
  if (!NeedsDescriptor(context, path)) co_return nullptr;
  const auto parent =
      co_await context.resolver.FindDirectory(tree, std::string(GetParentPath(path)));
  if (!parent) co_return nullptr;
  const auto found = co_await context.lookup.LookUpName(
      tree, *parent, std::string(GetLastName(path)), {.max_age = tree.options.max_cache_age});
  if (!found || !found->entry) co_return nullptr;
  const EntryValue& file = found->entry->value;
  // A symbolic link is as visible as its target, and an incomplete file is private only meanwhile.
  if (file.metadata.type == FileType::kSymbolicLink ||
      (IsIncomplete(file.metadata) && parent->permissions.value().is_stored))
    co_return nullptr;
  co_return GetLimitedDescriptor(tree, *file.permissions);
}

Task<> ReportNameChange(Context& context, const Tree& tree, NameChange change, Status status) {
  if (!context.notifier.HasSubscribers() ||
      (status != Status::kSuccess && status != Status::kUnexpectedIoError)) {
    co_return;
  }
  const std::string_view old_path = change.old_path;
  const std::string_view new_path = change.new_path;
  const bool is_directory = change.is_directory;
  const Filter filter = is_directory ? Filter::kDirectoryName : Filter::kFileName;
  // The directory's own watches find its new path when they overflow.
  if (is_directory && !old_path.empty()) OverflowDirectory(context, tree, old_path);

  if (status != Status::kSuccess) {
    for (const std::string_view path : {old_path, new_path}) {
      context.notifier.ReportUncertainChange({.filter = filter, .path = EscapeName(path)});
      context.alias_notifier.AddChange(tree.options.file_system_id, path, filter);
    }
    co_return;
  }
  const access::DescriptorPointer descriptor = co_await FindDescriptor(context, tree, change);
  const auto report = [&](std::string_view path, notification::Change event) {
    event.descriptor = descriptor;
    return ReportChange(context, tree, path, std::move(event));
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

Task<> ReportModification(Context& context, const Handle& handle, Filter filter) {
  if (!context.notifier.HasSubscribers()) co_return;
  const std::string path = GetStoredPath(context, handle);
  co_await ReportChange(context, *handle.tree, path, {Action::kModified, filter});
}

Task<> ReportAttributeUpdate(Context& context, const Handle& handle,
                             const AttributeUpdate& update) {
  const auto select = [](bool is_set, Filter filter) { return is_set ? filter : Filter::kNone; };
  return ReportModification(context, handle,
                            select(update.access_time.has_value(), Filter::kLastAccess) |
                                select(update.modification_time.has_value(), Filter::kLastWrite) |
                                select(update.creation_time.has_value(), Filter::kCreation) |
                                select(update.is_read_only.has_value() || update.dos_attributes ||
                                           update.is_sparse.has_value(),
                                       Filter::kAttributes));
}

Task<> ReportStreamChange(Context& context, const Handle& handle, std::string_view stream,
                          Action action) {
  if (!context.notifier.HasSubscribers()) co_return;
  const std::string path = GetStoredPath(context, handle);
  const Filter filter = action == Action::kStreamModified
                            ? Filter::kStreamSize | Filter::kStreamWrite
                            : Filter::kStreamName;
  notification::Change change{action, filter, ":" + std::string(stream)};
  co_await ReportChange(context, *handle.tree, path, std::move(change));
}

void ReportDeletePending(Context& context, const Handle& handle) {
  if (!handle.is_directory || !context.notifier.HasSubscribers()) return;
  OverflowDirectory(context, *handle.tree, GetStoredPath(context, handle));
}

void ReportClose(Context& context, const Handle& handle) {
  if (!context.notifier.HasDelayedModifications()) return;
  context.notifier.FlushModification(EscapeName(GetStoredPath(context, handle)));
}

std::string GetStoredPath(const Context& context, const Handle& handle) {
  return std::move(GetCandidatePaths(handle, context.locks.FindLinkState(*handle.claim)).front());
}

}  // namespace godwit::files
