#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include <boost/container/small_vector.hpp>

#include "base/ids.h"

namespace godwit::locking {

// A hash of a directory entry's parent inode and upper-cased name. It only has to distinguish the
// hard links of one file.
enum class NameHash : std::uint64_t {};

// Identifies one hard link of a file, across renames, for as long as a handle is open through it.
enum class LinkId : std::uint64_t {};

// Marks the name under which the handles of a replaced link keep their file. No client can open
// it. It stays in the link's state, and the last handle removes it.
inline constexpr NameHash kHiddenNameHash{~std::uint64_t{0}};

// The inode numbers of the last directories on a path, from the highest down. They begin at or
// above a share's root, and are empty where no lookup has given them.
using Ancestors = boost::container::small_vector<std::uint64_t, 10>;

struct LinkName {
  bool IsHidden() const { return hash == kHiddenNameHash; }

  NameHash hash{};
  // These are opaque to the lock table.
  std::string path;
  std::uint64_t parent_inode = 0;
  Ancestors ancestors;  // They end with the parent.

  friend bool operator==(const LinkName&, const LinkName&) = default;
};

// State that all handles of one link share. It exists from the link's first update until its last
// handle closes.
struct LinkState {
  const LinkName* FindHiddenName() const {
    return !names.empty() && names.back().IsHidden() ? &names.back() : nullptr;
  }
  // Another file has taken the link's name, so only the hidden one remains.
  bool IsReplaced() const { return !names.empty() && names.front().IsHidden(); }
  // The last handle has a name to remove.
  bool NeedsUnlink() const { return is_delete_pending || FindHiddenName() != nullptr; }
  // Returns the names that a client may know. The original name has no path.
  std::vector<LinkName> ListVisibleNames() const {
    if (names.empty()) return {{original_name}};
    return {names.begin(), names.end() - (FindHiddenName() != nullptr ? 1 : 0)};
  }

  LinkId id{};
  NameHash original_name{};
  Version version;
  bool is_delete_pending = false;
  // Empty if the link still has the name through which it was opened. During a rename, and after
  // one whose node died, it lists every name that the link might have. A hidden name is the last.
  std::vector<LinkName> names;
  // While it is delete-pending: what a node without a handle needs to remove it. Opaque here.
  std::string removal_target;
  // The ID of its latest deletion: the version that made it delete-pending. It stays when that
  // deletion ends, and is zero if there was none.
  Version deletion_version;

  friend bool operator==(const LinkState&, const LinkState&) = default;
};

// Replaces the fields of a LinkState that are set here.
struct LinkUpdate {
  std::optional<bool> is_delete_pending;
  std::vector<LinkName> names;   // Empty leaves the names unchanged.
  std::string removal_target;    // Counts only with `is_delete_pending`.
  bool is_restoration = false;   // It is ignored if the link has had a deletion.
  bool is_withdrawable = false;  // It is its request's first effect; see Interruption.
  // It waits for the death of an evicted node that has the file open. Without this, an update that
  // cannot be withdrawn waits only for the end of that node's lease.
  bool awaits_fence = false;
};

}  // namespace godwit::locking
