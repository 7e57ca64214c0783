#pragma once

#include <cstdint>
#include <string>

#include <boost/container/flat_map.hpp>
#include <boost/unordered/unordered_flat_set.hpp>

#include "files/file_service.h"
#include "membership/node_lease.h"
#include "sessions/session_state.h"
#include "sessions/share_statistics.h"

namespace godwit::sessions {

// The shares that one session has connected. A share's access lists are checked for each use of its
// tree, and an unknown tree gives kNetworkNameDeleted.
class TreeTable {
 public:
  struct Entry {
    std::string share;
    files::TreePointer tree;
    std::uint64_t policy_version = 0;       // At which the access was authorized.
    ShareStatistics* statistics = nullptr;  // Set by its first operation.
    // The home directory that the connect has selected. No new share or user name changes it.
    std::string home_share;
    std::string home_path;
    std::string checked_root_path;  // Below which that directory was found to be the user's.
  };
  // Most sessions have one share. A hash table would cost each request two more cache misses.
  using Entries = boost::container::small_flat_map<TreeId, Entry, 1>;

  TreeTable(SessionState& session, membership::NodeLease& lease, files::FileService& files,
            AccessPolicy& policy, ShareStatisticsMap& statistics)
      : session_(session), lease_(lease), files_(files), policy_(policy), statistics_(statistics) {}

  // Fails with kInvalidParameter if `tree_id` refers to another share. Later calls that name
  // `tree_id` wait for it.
  Task<Status> Connect(TreeId tree_id, std::string share);
  Task<> WaitForConnect(TreeId tree_id);
  // Adds a tree of a session that has moved here. Its first use checks the access and connects it.
  void Import(TreeId tree_id, Entry entry);
  // Returns false for an unknown tree. The caller closes its handles.
  bool Remove(TreeId tree_id) { return trees_.erase(tree_id) > 0; }
  void Clear() { trees_.clear(); }
  // A removed share's directory must be free to be renamed or unmounted.
  void ReleaseRemovedRoots();

  // Returns the tree with the access that the user has now.
  Task<Result<files::TreePointer>> Find(TreeId tree_id);
  bool Contains(TreeId tree_id) const { return trees_.contains(tree_id); }
  const Entries& GetEntries() const { return trees_; }
  // Returns "" for an unknown tree. A handle outlives its tree while a disconnect is closing it.
  const std::string& GetShareName(TreeId tree_id) const;
  // As of the tree's last use. False for an unknown tree.
  bool IsWritable(TreeId tree_id) const;
  bool IsDfsRoot(TreeId tree_id) const;
  bool IsContinuouslyAvailable(TreeId tree_id) const;
  bool HidesUnreadableEntries(TreeId tree_id) const;

  ShareStatistics::Operation StartOperation(TreeId tree_id,
                                            const records::BreakWait* break_wait = nullptr);

 private:
  // Changes whenever a result of Authorize may have changed.
  std::uint64_t GetPolicyVersion() const { return policy_.GetVersion() + session_.logon_count; }
  // Reuses `entry.tree` if the user's access has not changed.
  Task<Result<Entry>> Authorize(Entry entry);

  SessionState& session_;
  membership::NodeLease& lease_;
  files::FileService& files_;
  AccessPolicy& policy_;
  ShareStatisticsMap& statistics_;
  Entries trees_;
  boost::unordered_flat_set<TreeId> connecting_tree_ids_;
  std::size_t charged_tree_count_ = 0;  // The most that `trees_` has had.
  WaitQueue tree_connect_completion_{session_.environment.scheduler};
};

}  // namespace godwit::sessions
