#pragma once

#include <map>
#include <set>
#include <string>

#include <absl/container/flat_hash_map.h>
#include <boost/unordered/unordered_flat_map.hpp>

#include "records/master/orphan_guards.h"
#include "sessions/continuity/durable_handle.h"

namespace godwit::sessions {

// The backups that other nodes keep here. When such a node dies, those whose records are guarded
// become *orphans*, which the node of a reconnection fetches and restores. An orphan follows its
// guard to other nodes.
class BackupStore {
 public:
  using Locate = proto::durable::Message::Locate;

  BackupStore(Environment environment, records::OrphanGuards& guards);

  void ApplyChanges(NodeId origin, const proto::durable::Message::Backups& batch);
  // Returns true if a node that is not declared dead has such a backup here.
  bool HasBackup(const Locate& query) const;
  bool HasBackupFrom(NodeId origin, absl::FunctionRef<bool(const HandleState&)> is_selected) const;
  bool HasBackups(NodeId origin) const {
    return origins_.contains(origin) && !origins_.at(origin).backups.empty();
  }
  // Also discards the orphans that `filter` selects.
  void DiscardBackups(HandleFilter filter);
  // Extends the enforcement for a node whose heartbeats have stopped only on its link to this one.
  void HandleEvictions(std::span<const Member> evicted_members);
  // See records::OrphanGuards::ChangeHandler.
  void HandleDeadNodes(std::span<const NodeId> dead_nodes);

  // Includes those whose guards have ended, until they expire.
  bool HasOrphans() const { return !orphans_.empty(); }
  // Returns the orphan, followed by the others of its lease, user and share.
  std::optional<HandleSet> FindOrphans(const Locate& query);
  // `cause` is absent if the handle continues, or has been counted.
  void RemoveOrphan(HandleId id, std::optional<HandleEnd> cause = std::nullopt);
  void RemoveOrphans(absl::FunctionRef<bool(const HandleState&)> is_selected, HandleEnd cause);
  // Returns true while the client of a persistent orphan is awaited that only this node has.
  bool IsEnforcingOrphans() const;
  // Counts the orphans of application instances that have ended or were restored; see OwnerPoll.
  std::uint64_t GetRemovedInstanceCount() const { return removed_instance_count_; }

  // `client` is as in Message::returning_client. Its write caching is not broken for 5 s, or until
  // it has reconnected the handle.
  void ExpectReconnections(const std::string& client);
  // Returns the end of that time, which can be in the past.
  Time GetReconnectionDeadline(const records::LeaseKey& key, const std::string& user_sid) const;

 private:
  using BackupLinks = records::OrphanGuards::BackupLinks;

  struct Backup {
    HandleSet Decode() const;
    void UpdateLinks(const proto::durable::Message::Backups::Change& change);

    std::string encoding;
    std::string create_id;               // Empty unless its create can be replayed.
    std::unique_ptr<BackupLinks> links;  // Null if it is the only copy.
  };

  struct Move {
    NodeId destination{};
    Time start_time;
  };

  struct Origin {
    boost::unordered_flat_map<HandleId, Backup> backups;
    Time message_time;  // Of its latest batch, or of the earlier failure of its lease renewal.
    bool can_extend_enforcement = false;  // That batch was not overdue, and precedes its eviction.
    // The backups that also count for the node to which their handles move.
    std::map<HandleId, Move> moves;
  };

  struct Orphan {
    HandleSet set;  // With one handle.
    Time enforcement_end;
    Time expiry_time;              // On Environment::serving_clock.
    std::optional<NodeId> source;  // Of a move whose destination has died.
  };

  void EndReplay(Backup& backup);
  void AddOrphan(const Backup& backup, Time message_time, std::optional<NodeId> source);
  void InsertOrphan(Orphan orphan);
  void EraseOrphan(std::map<HandleId, Orphan>::iterator orphan);  // Leaves its guard.
  // Returns null, and removes the orphan, if its guard has ended.
  const Orphan* FindOrphan(HandleId id);
  void AwaitReconnection(const HandleSet& set);
  void ExpireOrphans();

  Environment environment_;
  records::OrphanGuards& guards_;
  // A handle that moves has a backup from each of two nodes for a moment.
  std::map<NodeId, Origin> origins_;
  absl::flat_hash_map<std::string, int> create_counts_;  // Never iterated: its hash is seeded.
  std::map<HandleId, Orphan> orphans_;
  std::map<std::string, HandleId> orphans_by_create_;
  std::set<std::pair<std::string, HandleId>> orphans_by_lease_;
  std::map<std::string, Time> reconnection_deadlines_;  // By client.
  std::uint64_t removed_instance_count_ = 0;
  Timer expiry_timer_{environment_.scheduler};
};

}  // namespace godwit::sessions
