#pragma once

#include <optional>
#include <set>
#include <string>

#include "sessions/continuity/handover/address_mover.h"

namespace godwit::handover {

// Ends what cannot move, when this node stops or is drained by force. It disconnects such SMB
// sessions, hands their durable handles over, and closes the handles that every node refuses.
class NodeDrainer {
 public:
  NodeDrainer(sessions::SessionManager& sessions, const addresses::AddressService& addresses,
              const records::BucketMap& buckets, const cluster_log::View& view,
              const Placement& placement, Source& source, AddressMover& address_mover)
      : sessions_(sessions),
        addresses_(addresses),
        buckets_(buckets),
        view_(view),
        placement_(placement),
        source_(source),
        address_mover_(address_mover) {}

  void HandleView();
  // See HandoverService::PrepareToStop.
  void StartStop(Callback completion);
  void SetRestart(bool is_restart) { is_restart_ = is_restart; }
  bool IsRestart() const { return is_restart_ && !CanReleaseLocks(); }
  bool IsStopping() const { return is_stopping_; }
  bool IsForced() const;

  // Takes the next steps. Returns true while the disconnections must not wait for a long round.
  bool AdvanceDrain();
  // Starts to complete a stop if it can. Returns true if nothing remains to be done.
  bool CheckCompletion();
  // Returns true if this node has no session, address or disconnected handle.
  bool IsVacant() const;
  // Returns how many sessions it has ended, or closed handles of, since this process's start.
  std::uint64_t GetDisconnectionCount() const { return disconnection_count_; }

  // Returns true if the session's public address leaves this node without waiting for it.
  bool MustYieldAddress(const sessions::Session& session) const;
  // These two are for a session that has stayed in the latest round.
  void HandleOversizedSession(const sessions::SessionPointer& session);
  void HandleRefusedSession(const sessions::SessionPointer& session);

 private:
  Time GetTime() const { return environment_.serving_clock.GetTime(); }
  cluster_log::NodeMode GetMode() const { return view_.GetMode(environment_.self.id); }
  bool CanReleaseLocks() const;
  // For a session that is not transferable.
  bool MustDisconnect(const sessions::Session& session) const;
  bool HasDisconnectedHandles() const;
  // Returns true if it may close handles of a session that cannot move.
  bool CanClose(const sessions::Session& session) const;
  // Returns true if this node stops, and the view lets it serve only if no other member can.
  bool IsStopInView() const;
  // Returns true if this node is the last to stop, so that its exit ends all of its handles.
  bool PrepareLastExit();
  void DisconnectSessions();
  Task<> HandOverHandles();
  Task<> CloseHandle(sessions::SessionPointer session, sessions::HandleId handle_id);
  Task<> CloseSession(sessions::SessionPointer session);
  void CountDisconnection();
  // Counts the sessions, and their handles that are being synced.
  std::size_t CountRemainingWork() const;
  // Returns a session for which CanClose is false, or null.
  sessions::SessionPointer FindAwaitedSession() const;
  void LogAwaitedSession(const sessions::Session& session) const;
  // Returns at the stop's completion too. There is no timeout while a session is awaited.
  Task<> WaitForStopTimeout();
  Task<> EnforceStopTimeout();
  // Calls `completion` once the sessions that have already ended have closed their handles, and so
  // made their deletions on close, or after a timeout.
  Task<> CompleteStop(Callback completion);

  sessions::SessionManager& sessions_;
  const addresses::AddressService& addresses_;
  const records::BucketMap& buckets_;
  const cluster_log::View& view_;
  const Placement& placement_;
  Source& source_;
  AddressMover& address_mover_;
  const Environment& environment_ = sessions_.GetEnvironment();

  std::optional<Time> force_start_time_;          // While IsForced.
  std::set<std::string> disconnected_addresses_;  // Of the SMB sessions that must leave since.
  bool has_handed_over_handles_ = false;
  Time next_offer_time_ = Time::min();  // Of the handles, in a drain that is not forced.
  bool has_close_timed_out_ = false;
  std::size_t close_count_ = 0;  // Of sessions and handles, in progress.
  std::uint64_t disconnection_count_ = 0;
  Time report_end_time_ = Time::min();  // Of the latest disconnection.

  bool is_stopping_ = false;
  bool is_restart_ = false;
  bool is_cluster_stop_ = false;   // All members were stopping at once, which ends every lock.
  bool is_exit_prepared_ = false;  // See SessionDrainer::PrepareExit.
  Time address_deadline_;          // Of the last node's stop.
  Callback stop_completion_;
  TaskScope tasks_;
};

}  // namespace godwit::handover
