#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <tuple>

#include <boost/smart_ptr/intrusive_ptr.hpp>
#include <boost/smart_ptr/intrusive_ref_counter.hpp>

#include "access/identity_map.h"
#include "access/token.h"
#include "base/time.h"
#include "effects/volume_id.h"

namespace godwit::files {

// The root of which a previous version is a snapshot.
struct LiveRoot {
  std::string path;
  std::uint32_t file_system_id = 0;
  VolumeIdentity volume;
  std::chrono::sys_seconds version_time;
};

// A handle takes these along when it moves; see sessions::EncodeTreeOptions.
struct TreeOptions {
  // Absolute, without symbolic links, and equal on every node. Shares may overlap.
  std::string root_path;
  std::uint32_t file_system_id = 0;
  bool is_read_only = false;               // Modifications fail with kAccessDenied.
  std::optional<Credentials> credentials;  // nullopt selects the daemon's own.
  VolumeIdentity volume;
  access::TokenPointer token;  // If null, the user has only the SIDs of `credentials`.
  const access::IdentityMap* identities = nullptr;  // If null, only those SIDs have Unix IDs.
  // For how long a direct change of a name can go unnoticed. FileService::LimitCacheAges lowers it,
  // and clears `is_storage_exclusive`, in a connected tree.
  mutable Duration max_cache_age = 10s;
  // For a volume that is mounted inside a share: the end of `root_path` that is below that share.
  std::string path_in_share;
  // Since when a directory's stored descriptor need not allow its traversal. Earlier snapshots can
  // rely on that check. If absent, it always applies.
  std::optional<std::chrono::sys_seconds> traverse_bypass_time;
  bool hides_unreadable_entries = false;  // Access-based enumeration.
  bool is_dfs_root = false;  // A path that enters a DFS link fails with kPathNotCovered.
  // Only the cluster changes the files, so no call looks for a direct change. That saves about a
  // third of an office's storage calls. It is off because a client could then write into a
  // directory that was moved out of the share. Turn it on if no other program writes to the
  // storage. See journal/validation-and-data-cache.md.
  mutable bool is_storage_exclusive = false;
  // In a share of home directories: '/' and the name of the one to which client paths are relative.
  std::string home_path;
  std::string home_share;               // That share's own name, where a client can use the user's.
  bool requires_existing_home = false;  // Only a connect uses it, so trees can be equal without it.
  std::shared_ptr<const std::string> blocked_names;  // Patterns, separated by commas. Can be null.
  std::uint32_t recycle_days = 0;                    // Zero without a recycle bin.
  std::string user_name;                             // For the directory in a recycle bin.
  // SMB clients get persistent handles, which a crash does not release for 12 s. It is off because
  // those sync each write, and outlast a sleeping laptop. Turn it on for servers' data, such as
  // virtual disks and databases. See journal/durable-handles.md.
  bool is_continuously_available = false;
  // Only in a previous version, whose `file_system_id` follows from it.
  std::shared_ptr<const LiveRoot> live_root;

  friend bool operator==(const TreeOptions& left, const TreeOptions& right) {
    const auto get_values = [](const TreeOptions& options) {
      return std::tie(options.root_path, options.file_system_id, options.is_read_only,
                      options.credentials, options.volume, options.identities,
                      options.max_cache_age, options.path_in_share, options.traverse_bypass_time,
                      options.is_dfs_root, options.hides_unreadable_entries,
                      options.is_storage_exclusive, options.home_path, options.home_share,
                      options.recycle_days, options.user_name, options.is_continuously_available);
    };
    const auto have_equal_values = [](const auto& first, const auto& second) {
      return first == second || (first && second && *first == *second);
    };
    return get_values(left) == get_values(right) && have_equal_values(left.token, right.token) &&
           have_equal_values(left.blocked_names, right.blocked_names);
  }
};

struct ShareRoot;

// One caller's access to one share. Handles keep it alive. References are copied and released on
// the event loop only, and do not outlive the FileService.
struct Tree : boost::intrusive_ref_counter<Tree, boost::thread_unsafe_counter> {
  TreeOptions options;
  std::shared_ptr<const ShareRoot> root;
  access::TokenPointer token;  // Never null.
  // By root path; see NestedVolumes.
  mutable std::map<std::string, boost::intrusive_ptr<const Tree>> nested_trees;
  mutable boost::intrusive_ptr<const Tree> backup_tree;  // See SelectTree.
};

using TreePointer = boost::intrusive_ptr<const Tree>;

}  // namespace godwit::files
