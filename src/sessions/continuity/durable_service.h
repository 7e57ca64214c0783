#pragma once

#include <map>
#include <set>

#include "membership/node_lease.h"
#include "sessions/continuity/backup_store.h"

namespace godwit::sessions {

// Durable handles across the cluster. A disconnected handle stays on one node, its *holder*, until
// its client reconnects through any:
//
// 1. Locate: the holder closes the handle, which syncs its writes, and keeps only its lease.
// 2. The new node adds that lease to its caching entry; see records::LeaseAdopter.
// 3. Commit: the holder gives the lease up if it is still unbroken. It does so only once.
//
// The new node then opens the file and takes the locks again, which no client can notice.
class DurableService {
 public:
  using Message = proto::durable::Message;
  using SessionFilter = Function<bool(SessionId)>;
  // See RetainedHandles::LocateHandle.
  using RetainedHandleLocator = Function<Status(NodeId requester, const Message::Locate&)>;

  DurableService(Environment environment, files::FileService& files, PeerSender<Message> send,
                 SessionFilter is_session_open, RetainedHandleLocator locate_retained_handle);

  DurableTable& GetTable() { return table_; }

  // Returns the handle, busy and on this node. Fails with kObjectNameNotFound, with kAccessDenied
  // if it is another user's, and with kHandleConnected or kHandleRetained.
  Task<Result<DurableHandlePointer>> AcquireHandle(Message::Locate query);

  // Calls DurableTable::ExpectReconnections on all members. A silent one delays it only briefly.
  Task<> AnnounceClient(records::Guid client, std::string user_sid);

  // For a handle whose reconnection has failed. Returns the tags of the file's states in which its
  // client's cached writes are valid, or none if it has no such writes. See cache_tag.h.
  Task<std::vector<std::uint32_t>> CollectCacheTags(HandleId id, std::uint32_t client_tag);
  // Returns the keys of the leases under which `client` may have cached writes, as far as any node
  // knows. They can include those of files that it has closed.
  Task<std::vector<records::LeaseKey>> CollectCachingKeys(records::Guid client);
  // Precedes a client's close.
  void HandleClose(HandleId id);

  // Has `peers` adopt the disconnected handles of this node, which is about to exit. A restoration
  // from their backups would race with other requests. Takes a limited time. This node adopts
  // no handle afterwards.
  Task<> HandOverHandles(std::vector<NodeId> peers);

  // Precedes this node's exit; see caching_end_files.h. Takes a limited time.
  Task<> StoreCachingEnds(const membership::NodeLease& lease);
  // Returns true from StoreCachingEnds on. A client's further write would outdate its stored tag.
  bool IsExiting() const { return is_exiting_; }

  // Ends the handles and the backups on this node that `filter` selects.
  void DiscardHandles(HandleFilter filter) {
    table_.DiscardHandles(filter);
    store_.DiscardBackups(filter);
  }

  void HandleView(const cluster_log::View& view) { poll_.HandleView(view); }
  void HandleMessage(NodeId sender, const Message& message);

 private:
  struct Adopter {
    std::set<HandleId> offered_ids;
    int request_count = 0;  // In progress.
    Time progress_time;
  };

  Task<> RecordAndWriteCachingEnds(const membership::NodeLease& lease);
  Task<> LoadCachingEnds();
  DurableHandlePointer FindHandle(const Message::Locate& query) const;
  // Returns kSuccess if the handle may be here now, and kPending if the attempt must be repeated.
  Task<Status> FetchHandle(const Message::Locate& query);
  Task<Status> AdoptLease(NodeId holder, proto::durable::Lease lease);
  Message::Response ServeLocate(NodeId sender, const Message::Locate& query);
  // Returns kSuccess once all handles of the lease are disconnected placeholders.
  Status PrepareTransfer(const DurableHandle& handle, std::vector<DurableHandlePointer>& handles);
  Task<> ServeCommit(NodeId sender, Message request);
  // Returns true if no handle remains that one of `peers` could still adopt.
  bool OfferHandles(std::vector<NodeId> peers);
  Task<> RequestAdoption(NodeId peer, Message request);
  Task<> ServeAdoption(NodeId sender, Message request);

  Environment environment_;
  files::FileService& files_;
  SessionFilter is_session_open_;
  RetainedHandleLocator locate_retained_handle_;
  DurablePoll poll_;
  DurableTable table_{environment_, files_, poll_};
  BackupStore store_{environment_, files_, table_};
  std::map<NodeId, Adopter> adopters_;
  int served_adoption_count_ = 0;  // In progress.
  bool is_stopping_ = false;
  bool is_exiting_ = false;
  bool is_writing_ends_ = false;
  // What nodes had stored when this one first needed it.
  std::optional<std::multimap<HandleId, std::uint32_t>> stored_tags_;
  std::multimap<records::Guid, records::LeaseKey> stored_keys_;  // By client.
  TaskScope tasks_;
};

// Never sent to clients.
inline constexpr Status kHandleConnected{0xE0000102};

}  // namespace godwit::sessions
