#pragma once

#include <map>
#include <string>

#include <absl/container/flat_hash_map.h>
#include <boost/unordered/unordered_flat_map.hpp>

#include "sessions/continuity/durable_table.h"

namespace godwit::sessions {

// The backups that other nodes keep here. When such a node dies, its handles become disconnected
// handles of this one, except those that a request has needed first.
class BackupStore {
 public:
  BackupStore(Environment environment, files::FileService& files, DurableTable& table)
      : environment_(environment), files_(files), table_(table) {}

  void ApplyChanges(NodeId origin, const proto::durable::Message::Backups& batch);
  bool HasBackup(const proto::durable::Message::Locate& query) const;
  // Returns the change that stores the same backup, if `origin` has one of the handle here.
  std::optional<BackupChange> FindBackup(NodeId origin, HandleId id) const;
  void DiscardBackups(HandleFilter filter);
  // See records::LeaseAdopter::ChangeHandler.
  void HandleDeadNodes(std::span<const NodeId> dead_nodes);

 private:
  struct Backup {
    HandleSet Decode() const;

    std::string encoding;
    std::string create_id;  // Empty unless its create can be replayed.
  };
  using Backups = boost::unordered_flat_map<HandleId, Backup>;

  void EndReplay(Backup& backup);
  Task<> RestoreHandles(HandleSet backup);
  Task<records::HandleClaim*> ImportHandles(const HandleSet& backup,
                                            std::vector<DurableHandlePointer>& handles);

  Environment environment_;
  files::FileService& files_;
  DurableTable& table_;
  // By origin, because a handle that moves has a backup from each of two nodes for a moment.
  std::map<NodeId, Backups> backups_;
  absl::flat_hash_map<std::string, int> create_counts_;  // Never iterated: its hash is seeded.
  TaskScope tasks_;
};

}  // namespace godwit::sessions
