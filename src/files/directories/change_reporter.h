#pragma once

#include "base/task.h"
#include "files/handles/handle.h"
#include "notification/notifier.h"

namespace godwit::files {

class AliasNotifier;
class HandleTable;
class NameLookup;
class PathResolver;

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

// Tells the watches of all nodes about a change that the storage has applied. The caller still
// holds the path, so that the directories above the name cannot have been replaced. No method waits
// for a watch.
class ChangeReporter {
 public:
  ChangeReporter(notification::Notifier& notifier, AliasNotifier& alias_notifier,
                 HandleTable& handles, NameLookup& lookup, PathResolver& resolver)
      : notifier_(notifier),
        alias_notifier_(alias_notifier),
        handles_(handles),
        lookup_(lookup),
        resolver_(resolver) {}

  // Returns the descriptor of the file at `path` if a watch hides unreadable entries there, and
  // otherwise null.
  Task<access::DescriptorPointer> ReadWatchedDescriptor(const Tree& tree, std::string_view path);

  // `status` is that of the storage call. kUnexpectedIoError states no outcome, so it overflows the
  // watches; any other error reports nothing.
  Task<> ReportNameChange(const Tree& tree, NameChange change, Status status = Status::kSuccess);

  Task<> ReportModification(const Handle& handle, notification::Filter filter);
  Task<> ReportAttributeUpdate(const Handle& handle, const AttributeUpdate& update);
  // `stream` is a name without its colon.
  Task<> ReportStreamChange(const Handle& handle, std::string_view stream,
                            notification::Action action);

  // Ends the requests that wait for changes in a directory, so that their clients close it.
  void ReportDeletePending(const Handle& handle);
  // Sends a modification that is being delayed, while the handle still holds its path.
  void ReportClose(const Handle& handle);

 private:
  Task<notification::Descriptors> ReadAncestors(const Tree& tree, std::string_view path,
                                                std::size_t count);
  Task<> ReportChange(const Tree& tree, std::string_view path, notification::Change change);
  void OverflowDirectory(const Tree& tree, std::string_view path);
  bool NeedsDescriptor(std::string_view path);
  Task<access::DescriptorPointer> FindDescriptor(const Tree& tree, const NameChange& change);

  notification::Notifier& notifier_;
  AliasNotifier& alias_notifier_;
  HandleTable& handles_;
  NameLookup& lookup_;
  PathResolver& resolver_;
};

}  // namespace godwit::files
