#pragma once

#include <memory>
#include <string>
#include <string_view>

#include "sessions/continuity/durable_request.h"
#include "sessions/handle_opener.h"

namespace godwit::proto::handover {
class Durability;
}  // namespace godwit::proto::handover

namespace godwit::proto::durable {
class Message_Locate;  // NOLINT(readability-identifier-naming): protoc generates the name.
}  // namespace godwit::proto::durable

namespace godwit::sessions {

class DurableService;

// Opens, replays and reconnects the durable handles of one session.
class DurableOpener {
 public:
  DurableOpener(SessionState& session, membership::NodeLease& lease, files::FileService& files,
                DurableService& durable_service, TreeTable& trees, HandleTable& handles,
                FileOperations& operations, HandleOpener& opener, HandleCloser& closer)
      : session_(session),
        lease_(lease),
        files_(files),
        durable_service_(durable_service),
        trees_(trees),
        handles_(handles),
        operations_(operations),
        opener_(opener),
        closer_(closer) {}

  // A replay returns the handle of the first execution, on whichever node that is, and kRetry while
  // that runs. Any other use of its create ID fails with kDuplicateObjectId.
  Task<Result<OpenedFile>> Open(TreeId tree_id, std::string_view path, files::OpenOptions options,
                                DurableRequest request);
  // Restores a disconnected handle with its ID, lease and locks, or fails. After a storage error
  // the handle stays disconnected, and the status is not kObjectNameNotFound.
  Task<Result<OpenedFile>> Reconnect(TreeId tree_id, std::string_view path,
                                     ReconnectRequest request);
  // For a client that reconnects all its handles at once; see DurableService::AnnounceClient.
  Task<> AnnounceReconnections(records::Guid client);
  // Makes an open handle durable. Fails with kNotSupported for a guest or a stream.
  Task<Status> MakeResilient(HandleId handle_id, Duration timeout);
  // For each use of a handle, which proves that its client has the answer to the create.
  void EndReplay(HandleId handle_id);
  // These two tell a reconnection whether the client may continue a listing of the directory.
  void MarkListed(HandleId handle_id);
  bool MayHaveListing(HandleId handle_id) const;  // Requires: the handle is durable.

 private:
  struct AcquiredHandle {
    std::shared_ptr<DurableHandle> handle;  // It is busy.
    // See FileService::CheckHandleAccess. It holds only for `tree`.
    files::AccessMask path_access = files::AccessMask::kNone;
    files::TreePointer tree;
  };

  DurableTable& GetDurableTable() const;
  Task<Result<AcquiredHandle>> AcquireHandle(TreeId tree_id, proto::durable::Message_Locate query,
                                             std::optional<std::string> path = {});
  Task<> AwaitBackup(std::shared_ptr<DurableHandle> handle);
  void AddDurableHandle(HandleId handle_id, proto::handover::Durability durability);
  Task<Result<OpenedFile>> ReplayCreate(TreeId tree_id, const files::OpenOptions& options,
                                        const std::string& create_id, bool awaits_create);
  Task<Result<OpenedFile>> ExecuteOpen(TreeId tree_id, std::string_view path,
                                       files::OpenOptions options, DurableRequest request);
  Task<Result<OpenedFile>> ExecuteReconnection(TreeId tree_id, std::string_view path,
                                               const ReconnectRequest& request);
  // Gives the handle back, and fails, unless `status` is kSuccess.
  Task<Result<OpenedFile>> ConnectHandle(TreeId tree_id, AcquiredHandle acquired, Status status);

  SessionState& session_;
  membership::NodeLease& lease_;
  files::FileService& files_;
  DurableService& durable_service_;
  TreeTable& trees_;
  HandleTable& handles_;
  FileOperations& operations_;
  HandleOpener& opener_;
  HandleCloser& closer_;
};

}  // namespace godwit::sessions
