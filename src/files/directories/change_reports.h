#pragma once

// Tells the watches of all nodes about a change that the storage has applied. The caller still
// holds the path, so that the directories above the name cannot have been replaced. These functions
// wait for no watch.

#include <string>
#include <string_view>

#include "base/status.h"
#include "base/task.h"
#include "file_store/tree.h"
#include "file_store/types.h"
#include "notification/change.h"

namespace godwit::files {

struct Context;

// What a write or a change of size modifies.
inline constexpr notification::Filter kDataFilter =
    notification::Filter::kSize | notification::Filter::kLastWrite;

// The paths are absolute and as stored.
struct NameChange {
  std::string_view old_path;  // Empty for a new file or hard link.
  std::string_view new_path;  // Empty for a removal.
  bool is_directory = false;
  // For the watches that hide unreadable entries: that of the file before the change, or the one
  // that a new file is going to get. Without it, a removal overflows them.
  access::DescriptorPointer descriptor;
};

// Returns the descriptor of the file at `path` if it has such a watch, and otherwise null.
Task<access::DescriptorPointer> ReadWatchedDescriptor(Context& context, const Tree& tree,
                                                      std::string_view path);

// `status` is that of the storage call. kUnexpectedIoError states no outcome, so it overflows the
// watches; any other error reports nothing.
Task<> ReportNameChange(Context& context, const Tree& tree, NameChange change,
                        Status status = Status::kSuccess);

Task<> ReportModification(Context& context, const Handle& handle, notification::Filter filter);
Task<> ReportAttributeUpdate(Context& context, const Handle& handle, const AttributeUpdate& update);
// `stream` is a name without its colon.
Task<> ReportStreamChange(Context& context, const Handle& handle, std::string_view stream,
                          notification::Action action);

// Ends the requests that wait for changes in a directory, so that their clients close it.
void ReportDeletePending(Context& context, const Handle& handle);
// Sends a modification that is being delayed, while the handle still holds its path.
void ReportClose(Context& context, const Handle& handle);

// Returns the handle's absolute path as stored, or its old one during a rename.
std::string GetStoredPath(const Context& context, const Handle& handle);

}  // namespace godwit::files
