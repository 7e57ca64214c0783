#pragma once

#include <map>

#include "membership/node_lease.h"
#include "sessions/continuity/handle_mover.h"

namespace godwit::sessions {

// Durable handles across the cluster. A disconnected handle stays on one node until its client
// reconnects through any.
class DurableService {
 public:
  using Message = proto::durable::Message;

  DurableService(Environment environment, files::FileService& files,
                 const access::IdentityMap& identities, PeerSender<Message> send,
                 DurableTable::SessionFilter is_session_open);

  DurableTable& GetTable() { return table_; }
  HandleMover& GetMover() { return mover_; }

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

  // See HandleMover::HandOverHandles.
  Task<> HandOverHandles(std::vector<NodeId> peers, bool is_stopping);

  // Precedes this node's exit; see caching_end_files.h. Takes a limited time.
  Task<> StoreCachingEnds(const membership::NodeLease& lease);
  // Returns true from StoreCachingEnds on. A client's further write would outdate its stored tag.
  bool IsExiting() const { return is_exiting_; }

  // Ends the handles and the backups on this node that `filter` selects.
  void DiscardHandles(HandleFilter filter) {
    table_.DiscardHandles(filter);
    store_.DiscardBackups(filter);
  }

  void HandleView(const cluster_log::View& view) {
    poll_.HandleView(view);
    mover_.HandleView();
  }
  void HandleMessage(NodeId sender, const Message& message);

 private:
  Task<> RecordAndWriteCachingEnds(const membership::NodeLease& lease);
  Task<> LoadCachingEnds();

  Environment environment_;
  files::FileService& files_;
  DurablePoll poll_;
  DurableTable table_;
  BackupStore store_{environment_, files_, table_};
  HandleMover mover_;
  bool is_exiting_ = false;
  bool is_writing_ends_ = false;
  // What nodes had stored when this one first needed it.
  std::optional<std::multimap<HandleId, std::uint32_t>> stored_tags_;
  std::multimap<records::Guid, records::LeaseKey> stored_keys_;  // By client.
  TaskScope tasks_;
};

}  // namespace godwit::sessions
