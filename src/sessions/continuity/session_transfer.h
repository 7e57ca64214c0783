#pragma once

#include <map>
#include <optional>
#include <string>
#include <tuple>
#include <vector>

#include "files/handles/handle_transfer.h"
#include "sessions/continuity/durable_handle.h"
#include "sessions/session_manager.h"

namespace godwit::sessions {

// The path, file system ID and volume ID of a share root.
using RootKey = std::tuple<std::string, std::uint32_t, std::uint64_t>;
RootKey GetRootKey(const files::TreeOptions& options);
RootKey GetRootKey(const proto::handover::TreeOptions& message);

bool IsWithinCapacity(const proto::handover::Load& load, const proto::handover::Load& capacity);

// Another node's session, ready to be imported. It holds no claim, so destroying it is an abort.
struct SessionCopy {
  proto::handover::Session state;
  std::vector<files::TreePointer> trees;  // For each of `state.tree_options`.
};

// Moves sessions out of and into one node. handover/ decides when.
class SessionTransfer {
 public:
  explicit SessionTransfer(SessionManager& manager)
      : manager_(manager), handles_(manager.context_.files) {}

  files::TunnelCache& GetTunnelCache() { return handles_.GetTunnelCache(); }

  // The source's steps, in order.

  // Returns the roots of the session's handles, which a destination must be able to open.
  static std::map<RootKey, proto::handover::TreeOptions> ExportRoots(const Session& session);
  // Adds what it needs of a destination, with one connection if it is transferable.
  static void AddLoad(const Session& session, proto::handover::Load& load);
  // Starts to sync the handle's file if it has written that. Returns IsSyncing.
  bool StartSync(Session& session, HandleId handle_id);
  static bool IsSyncing(const Session& session, HandleId handle_id);
  // A quiesced session starts no request, answers no lock request that waited, and does not end.
  void SetQuiesced(Session& session, bool is_quiesced);
  // Returns true once the quiesced session's requests have ended or are queued for a lock, and its
  // writes are durable. Its durable handles are then moving until StoreBackups.
  bool PrepareExport(Session& session);
  // Returns an upper bound on the bytes that its handles, locks and responses take in the results
  // of ExportSession or ExportUpdate.
  std::size_t EstimateExportSize(const Session& session) const;
  std::size_t GetMaxTransferSize() const { return manager_.GetLimits().max_transfer_bytes; }
  // Returns the state in parts of bounded size.
  std::vector<proto::handover::Session> ExportSession(const Session& session) const;
  void ExportUpdate(const Session& session, proto::handover::SessionUpdate& update) const;
  // After this, the session can only be discarded.
  void YieldSession(Session& session, NodeId destination);
  // For a session whose connection has left this node.
  static void DetachSession(Session& session) { session.state_.attachment.link = nullptr; }
  // Also for a destination that does not keep the session.
  void DiscardSession(Session& session, const std::string& new_server_address);

  // The destination's steps, in order.

  // `reserved_connection_count` connections are about to arrive with their sessions.
  proto::handover::Load GetCapacity(std::size_t reserved_connection_count) const;
  // Returns null if this node cannot open it.
  Task<files::TreePointer> OpenRoot(const proto::handover::TreeOptions& root);
  // `roots` has the results of OpenRoot. Returns nullopt if one that the session needs is null.
  Task<std::optional<SessionCopy>> PrepareImport(
      proto::handover::Session state, const std::map<RootKey, files::TreePointer>& roots);
  static void ApplyUpdate(SessionCopy& copy, const proto::handover::SessionUpdate& update);
  // Returns true if this node still has a copy of one of the session's durable handles, from a move
  // of that handle while it was disconnected.
  bool HasHandleCopy(const SessionCopy& copy) const;
  // Requires: not HasHandleCopy. Returns the session, quiesced. It holds nothing yet.
  SessionPointer ImportSession(const SessionCopy& copy,
                               const proto::handover::SessionUpdate& update);
  // Requires: the source has yielded it. Returns false if that node was declared dead first.
  Task<bool> AdoptSession(SessionPointer session);
  // Requires: the source has discarded it, or is dead.
  void StartSession(Session& session);
  // Ends a started session that has no connection. With `is_drained`, the move has dropped that,
  // and the session ends as in a forced drain.
  void DisconnectSession(Session& session, bool is_drained);

  static std::vector<DurableHandlePointer> ListDurableHandles(
      std::span<const SessionPointer> sessions);
  // For sessions that were moving with their connections when the other node died. The durable
  // handles that the record has as this node's stay here, and that node has left orphans of the
  // rest.
  Task<> DisconnectInterruptedSessions(std::vector<SessionPointer> sessions, bool is_source);

  // Ends a move on the node that keeps the session.
  void StoreBackups(Session& session);

 private:
  DurableTable& GetDurableTable() const;
  records::LeaseTable& GetLeases() const;
  // Uses `state` until its first suspension.
  Task<> ContinueWaiter(SessionPointer session, const proto::handover::Waiter& state);

  SessionManager& manager_;
  files::HandleTransfer handles_;
};

}  // namespace godwit::sessions
