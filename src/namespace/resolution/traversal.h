#pragma once

#include "file_store/entry_value.h"
#include "file_store/location.h"
#include "file_store/tree.h"

namespace godwit::files {

// Decides, from a tree's root downwards, which directories of one path its user may pass; see
// docs/internals/permissions.md.
class Traversal {
 public:
  // `outer_limit` is that of the directories above the root.
  Traversal(const Tree& tree, const PathLimit& outer_limit) : tree_(&tree), limit_(outer_limit) {}

  // Returns true if the user may enter the next directory.
  bool EnterDirectory(const FilePermissions& directory);

  // POSIX permissions rely on those of the directories above, so only chosen entries can grant
  // what is below a bypassed directory. These concern the last directory that was entered.
  bool IsEntryProtected(const EntryValue& entry) const;
  bool IsAbsentNameProtected() const { return limit_.is_bypassing && !is_directory_stored_; }

  // True if the user may not traverse the last directory with a stored descriptor.
  bool IsBypassing() const { return is_bypassing_; }
  const PathLimit& GetLimit() const { return limit_; }

 private:
  const Tree* tree_;
  PathLimit limit_;
  bool is_bypassing_ = false;
  bool is_directory_stored_ = false;
};

}  // namespace godwit::files
