#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/function.h"
#include "file_store/entry_jobs.h"
#include "file_store/entry_value.h"
#include "file_store/location.h"
#include "file_store/tree.h"

namespace godwit::files {

// The storage calls of a rename or hard link. The caller holds both entry locks, and has checked
// the user's permissions.
struct NamingJob {
  // Fails with file_exists or a removal error only if nothing has changed. That happens if a
  // program that bypasses the cluster has changed either entry. `value` is the source's, which
  // it resets if the storage contradicts it.
  SystemResult<> Run(FileSystem& file_system, std::optional<EntryValue>& value);
  // Follows each successful Run, unless it has neither `value` nor `creation_time`. Stores that
  // time, and makes `value` that of the new entry, or resets it.
  void CompleteEntry(FileSystem& file_system, std::optional<EntryValue>& value);

  bool CanRemoveTargetFirst() const {
    return unlinks_target_first || (is_replacing && IsNfs(tree.root->mount.info));
  }

  // Returns true if the node can fail between two calls. `splits_renames` says that the storage
  // lacks RenameMode::kNoReplace.
  bool NeedsIntent(bool splits_renames) const;

  // Returns the hidden link that keeps the target if CanRemoveTargetFirst.
  std::string GetUnlinkedTargetPath() const;

  const Tree& tree;
  Location& source;
  Location& target;
  std::string new_name;  // Equivalent to the target's.
  bool is_hard_link = false;
  bool is_replacing = false;
  // Also an entry that appears after the lookup. That rename is one atomic call on any storage.
  bool can_replace = false;
  bool unlinks_target_first = false;  // See HidesOtherLinksOfReplacedFiles.
  // Where the target's handles will find its content, if it has any.
  std::optional<std::string> hidden_path;
  std::optional<FilePermissions> source_permissions;  // From AuthorizeNaming.
  std::optional<FileTime> creation_time;  // From the TunnelCache. Its errors are ignored.
  bool has_intent = false;       // Once the job has ended, NameRecovery must then complete it.
  bool can_keep_source = false;  // The descriptor budget has room for `source_file`.
  std::vector<std::string> quota_share_paths;  // See RenameInQuotaIndexes.
  // Runs on the loop as soon as the names have their final state, so that their sync can start.
  Callback on_change;

  // Set by Run if it changed nothing because the storage cannot give the target that path.
  bool is_hidden_link_refused = false;
  // Set by Run if it changed nothing because the storage needs two calls, and so an intent. The
  // next Run makes those.
  bool lacks_intent = false;
  // Set by Run; see WriteDurablePermissions.
  SystemResult<> sync_result;
  std::optional<Descriptor> source_file;  // From Run until CompleteEntry.
};

}  // namespace godwit::files
