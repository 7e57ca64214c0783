#pragma once

#include <map>

#include "membership/node_lease.h"
#include "sessions/continuity/durable_request.h"
#include "sessions/continuity/handle_mover.h"
#include "sessions/owner_poll.h"

namespace godwit::sessions {

// Durable handles across the cluster. A disconnected handle stays on one node until its client
// reconnects through any.
class DurableService {
 public:
  using Message = proto::durable::Message;
  // Does nothing if the session has ended.
  using HandleCloser = Function<Task<>(SessionId, HandleId)>;

  DurableService(Environment environment, const membership::NodeLease& lease,
                 files::FileService& files, const access::IdentityMap& identities,
                 PeerSender<Message> send, DurableTable::SessionFilter is_session_open,
                 HandleCloser close_handle);

  DurableTable& GetTable() { return table_; }
  HandleMover& GetMover() { return mover_; }

  // Completes when no other client has a handle of `file` with the request's application instance.
  // Fails with kLaterInstanceExists.
  Task<Status> CloseInstance(const DurableRequest& request, std::string share,
                             const files::FileInfo& file);

  // Calls BackupStore::ExpectReconnections on all members. A silent one delays it only briefly.
  Task<> AnnounceClient(records::Guid client, std::string user_sid);

  // See HandleMover::HandOverHandles.
  Task<> HandOverHandles(std::vector<NodeId> peers, bool is_stopping) {
    return mover_.HandOverHandles(std::move(peers), is_stopping);
  }

  // Calls files::CacheOwners::RecordLoss for the remaining handles. Takes a limited time.
  Task<> PrepareExit();
  // Returns true from PrepareExit on. A client's further write would outdate what that records.
  bool IsExiting() const { return is_exiting_; }

  // Ends the handles and the backups on this node that `filter` selects.
  void DiscardHandles(HandleFilter filter) {
    table_.DiscardHandles(filter);
    store_.DiscardBackups(filter);
  }

  void HandleView(const cluster_log::View& view) {
    poll_.HandleView(view);
    store_.HandleEvictions(view.evicted);
    mover_.HandleView();
  }
  void HandleMessage(NodeId sender, const Message& message);

 private:
  Task<> ServeCloseInstance(NodeId sender, Message request);
  Task<> RecordLossAtExit(DurableHandlePointer handle);

  Environment environment_;
  files::FileService& files_;
  HandleCloser close_handle_;
  DurablePoll poll_;
  OwnerPoll<Message> owner_poll_{poll_};
  DurableTable table_;
  BackupStore store_{environment_, files_.GetLockService().GetOrphanGuards()};
  HandleMover mover_;
  bool is_exiting_ = false;
  int recording_count_ = 0;  // Of RecordLossAtExit, in progress.
  TaskScope tasks_;
};

inline constexpr Status kLaterInstanceExists{0xC00000B6};  // FILE_FORCED_CLOSED

}  // namespace godwit::sessions
