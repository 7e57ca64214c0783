#pragma once

#include <map>
#include <set>

#include "sessions/continuity/backup_store.h"
#include "sessions/continuity/durable_table.h"

namespace godwit::sessions {

// Moves a disconnected handle, with the others of its lease, from its *holder* to this node. Its
// open and locks stay in the record throughout. tests/model/adoption.pml has the rules.
//
// 1. Locate: the holder syncs the handles, and sends their states.
// 2. Import: this node adds the lease to its caching entry, so that each later conflict finds it.
//    If the record refuses that, a lease without write caching loses its caching.
// 3. Commit: the holder yields the handles, unless they or their lease have changed. From now
//    on, its backups also count for this node's death.
// 4. Adopt: one operation per handle makes its entries in the record this node's. Its own backups
//    follow.
// 5. Release: the holder withdraws its backups, and discards the handles. Only then
//    can they be used here.
//
// The holder of an orphan is the node that had its backup. Step 3 is then omitted, since the
// record's master lets only one node adopt it (see records::OrphanGuards). Step 1 asks all members,
// unless that master has an orphan that no live node can have, because it was not in a move.
class HandleMover {
 public:
  using Message = proto::durable::Message;

  // The tree connect of a reconnection, without which no orphan is restored.
  struct Target {
    files::TreePointer tree;
    std::string share;
    std::optional<std::string> path;  // As the client names the file. It is only a hint.
    // Set by a restoration, for FileService::CheckHandleAccess.
    files::AccessMask path_access = files::AccessMask::kNone;
  };

  HandleMover(Environment environment, files::FileService& files,
              const access::IdentityMap& identities, DurableTable& table, BackupStore& backups,
              DurablePoll& poll)
      : environment_(environment),
        files_(files),
        identities_(identities),
        table_(table),
        backups_(backups),
        poll_(poll) {}

  // `check` returns false if the handle's user is removed or disabled.
  using OwnerCheck = Function<Task<bool>(const Durability&)>;
  void SetOwnerCheck(OwnerCheck check) { is_owner_active_ = std::move(check); }

  // Returns the handle, busy and on this node. Fails with kObjectNameNotFound, with kAccessDenied
  // if it is another user's, with kHandleAttached, or as FileService::ConnectTree does.
  Task<Result<DurableHandlePointer>> AcquireHandle(Message::Locate query, Target& target);

  // Has `peers` adopt the disconnected handles of this node, which is drained. It waits for a busy
  // handle for a limited time, or until the end of that one's grace period. With `is_stopping`,
  // this node adopts no handle afterwards.
  Task<> HandOverHandles(std::vector<NodeId> peers, bool is_stopping);

  // These two are for the survivor of a move whose other node has died after the yield. The first
  // is for its source, and marks the handles as discarded that the record no longer has.
  Task<> ReclaimClaims(std::span<const DurableHandlePointer> handles);
  // For its destination: ends the orphans that the source has left of `handles`.
  Task<> RemoveOrphans(std::span<const DurableHandlePointer> handles);

  // Returns false if `request` is none of a move.
  bool HandleRequest(NodeId sender, const Message& request);
  // Reclaims the handles that were yielded to a node that is now dead.
  void HandleView();

 private:
  struct Yield {
    Member destination;
    std::vector<DurableHandlePointer> handles;
  };

  struct Adopter {
    std::set<HandleId> offered_ids;
    int request_count = 0;  // In progress.
    Time progress_time;
  };

  DurableHandlePointer FindHandle(const Message::Locate& query) const;

  // The new node's steps. The first six return kSuccess if the handle may be here now, and
  // kPending if the attempt must be repeated.
  Task<Status> FetchHandle(const Message::Locate& query, Target& target);
  // Returns nullopt unless the master of the file at the target's path has the handle's sole copy.
  Task<std::optional<Status>> FetchFromMaster(const Message& request, Target& target);
  Task<Status> MoveHandles(NodeId holder, HandleSet set);
  // `named_file` is an open of the target's path, or null. It stays open.
  Task<Status> RestoreOrphans(NodeId holder, HandleSet set, Target& target,
                              const files::OpenResult* named_file);
  Task<Status> AdoptOrphans(NodeId holder, const HandleSet& set,
                            std::span<const files::TreePointer> trees);
  Task<Status> AdoptHandles(NodeId holder, HandleSet set,
                            std::vector<DurableHandlePointer> handles);
  // Returns false if the lease has write caching that the record refuses.
  Task<bool> AdoptLease(const HandleSet& set, records::HandleClaim& claim);
  Task<std::vector<Status>> AdoptClaims(std::span<const DurableHandlePointer> handles);

  // The holder's steps.
  Message::Response ServeLocate(NodeId sender, const Message::Locate& query);
  // Fails with kPending until all handles of the lease are disconnected and synced.
  Result<std::vector<DurableHandlePointer>> PrepareExport(const DurableHandlePointer& handle);
  Task<> ServeCommit(NodeId sender, Message request);
  Task<> ServeRelease(NodeId sender, Message request);
  Task<> ReclaimHandles(std::vector<DurableHandlePointer> handles);
  // Returns true if `set` has the present state of `handles`.
  static bool IsUnchanged(const HandleSet& set, std::span<const DurableHandlePointer> handles);

  // For a stop. Completes when each node with backups here has answered, and so can store them
  // elsewhere, or has died, and their guards have copies. Takes a limited time.
  Task<> WaitForBackupOrigins();
  // Returns true if no handle remains that one of `peers` could still adopt.
  bool OfferHandles(std::vector<NodeId> peers);
  Task<> RequestAdoption(NodeId peer, Message request);
  Task<> ServeAdoption(NodeId sender, Message request);

  Environment environment_;
  files::FileService& files_;
  const access::IdentityMap& identities_;
  DurableTable& table_;
  BackupStore& backups_;
  DurablePoll& poll_;
  OwnerCheck is_owner_active_;
  std::map<HandleId, Yield> yields_;  // By the first handle.
  std::map<NodeId, Adopter> adopters_;
  int served_adoption_count_ = 0;  // In progress.
  bool is_stopping_ = false;
  TaskScope tasks_;
};

// Never sent to clients.
inline constexpr Status kHandleAttached{0xE0000102};

}  // namespace godwit::sessions
