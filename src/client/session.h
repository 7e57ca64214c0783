#pragma once

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/task.h"
#include "client/call.h"
#include "client/configuration.h"
#include "client/connector.h"
#include "client/unsaved_writes.h"
#include "platform/runtime/event_loop.h"

namespace godwit::client {

enum class SessionEvent : std::uint8_t {
  kDisconnected,  // The connection ended. The handles may already be released.
  kResumed,       // The session continues on a new connection, with all of its handles.
  kLost,          // Every handle is lost, with its locks and waiting requests.
};

struct SessionOptions {
  // Starts on this node only. After a loss, and by default, any node is used.
  std::optional<NodeId> node;
  // How long to try to start or resume a session, after which calls fail with kSessionLost. It does
  // not end a session whose node is only slow: one that keeps its connection and accepts new ones.
  Duration connect_timeout = 60s;
  // How long a call repeats a request that gets kRetry. Zero gives kRetry to the caller.
  Duration retry_timeout = 60s;
  // Takes one TCP port per loop, through which a node can tell that this process still exists while
  // it is paused across a planned move. Without it, such a pause may last only 10 minutes.
  bool has_probe_port = true;
};

// A user's session with a cluster. It connects for the first call and resumes on a new connection
// when needed, applying each request once; see "Reconnection" in docs/protocol.md. If its node
// dies, its handles are lost, it reopens nothing, and later calls run on another node.
//
// It is used on its loop's thread only. The destructor releases everything without waiting, and
// unfinished calls then never finish.
class Session final : private Channel::Receiver, private Connector::Handler {
 public:
  // `configuration` outlives the session.
  Session(platform::EventLoop& loop, const Configuration& configuration,
          SessionOptions options = {});

  // `handler` must not destroy the session or start a call.
  void SetEventHandler(Function<void(SessionEvent)> handler) {
    event_handler_ = std::move(handler);
  }

  // While it is set, the session outlasts the end of this process by the node's resume timeout.
  void SetResetAtExit(bool should_reset);

  // Optional: reports a wrong password or an unreachable cluster before the first real call.
  Task<Result<void, Error>> Connect();
  // Returns when everything is released. Unfinished calls fail with kSessionLost. Fails if written
  // data was not saved: with the storage's error, or with kSessionLost for unflushed writes of a
  // lost handle on which no awaited call has failed so.
  Task<Result<void, Error>> LogOff();
  // Sends a request of admin.proto. A commit without a transaction ID gets a random one.
  Task<Result<proto::AdminResponse, Error>> SendAdminRequest(proto::AdminRequest request);

  // Returns the `tree_id` by which requests name `share`, in every epoch. Those requests fail with
  // kBadNetworkName or kAccessDenied if the share cannot be used.
  std::uint32_t GetTreeId(std::string_view share);

  // Increases whenever all handles end: with each loss and each LogOff.
  std::uint32_t GetEpoch() const { return epoch_; }
  std::uint32_t GetLossCount() const { return loss_count_; }
  // The node on which the session last started or resumed.
  std::optional<NodeId> GetNodeId() const { return node_id_; }
  platform::EventLoop& GetLoop() const { return loop_; }

 private:
  friend Call;

  struct Tree {
    std::string share;
    std::unique_ptr<Call> connect_call;  // The latest.
    bool needs_connect = true;
  };

  void StartCall(Call& call);
  void CancelCall(Call& call);
  void HandleAwaitedCall(Call& call);
  void SubmitCall(Call& call);
  void SubmitCalls(Call::List& calls);
  void ScheduleRetry(Call& call, Duration elapsed_time);

  Tree* FindTree(const proto::Request& request);
  void ConnectTree(const proto::Request& request);
  void ExplainTreeFailure(const proto::Request& request, proto::Response& response);

  void SendRequest(proto::Request& request, std::string_view data = {});
  // Nothing awaits the responses to these two.
  void SendCancel(const Call& call);
  void SendEcho();

  bool IsAwaitingResponse() const { return is_awaiting_echo_ || !sent_calls_.empty(); }
  void RecordSilence(Time now);
  Duration GetAnsweringHostTimeout() const;
  void CheckSilence();
  void StartConnector();
  void ResumeAfterDisconnect();
  void HandleLoss(const std::string& cause = "");
  Error GetLossError() const;
  void StartNextEpoch();
  void FailAllCalls(const Error& error);
  void ReportEvent(SessionEvent event);

  void HandleResponse(proto::Response& response) override;
  void HandleClosed(const platform::CloseReason& reason) override;
  bool IsSessionHostAnswering() const override { return channel_ && channel_->IsHostAnswering(); }
  void HandleResumeRefused(const std::string& cause) override { HandleLoss(cause); }
  bool HandleLoggedOff(std::uint32_t logoff_status) override;
  void HandleConnected(std::unique_ptr<Channel> channel,
                       const proto::SessionResponse& session) override;
  void HandleConnectFailure(Error error) override;

  platform::EventLoop& loop_;
  const Configuration& configuration_;
  SessionOptions options_;
  Function<void(SessionEvent)> event_handler_;

  std::uint32_t epoch_ = 0;
  std::uint32_t loss_count_ = 0;
  std::string loss_cause_;  // Of the latest loss, if the server has named one.
  std::optional<NodeId> node_id_;
  std::uint64_t session_id_ = 0;  // It outlasts the session's loss.
  std::optional<platform::Endpoint> address_;
  std::string resume_token_;  // Empty while the server has no session for this object.
  std::uint64_t next_request_id_ = Connector::kFirstSessionRequestId;
  std::uint64_t acknowledged_sequence_number_ = 0;

  // Both exist while the channel is silent.
  std::unique_ptr<Channel> channel_;
  std::unique_ptr<Connector> connector_;

  // Each call is in one of these until it is awaited.
  Call::List sent_calls_;      // In the order of their IDs.
  Call::List unsent_calls_;    // They wait for a channel.
  Call::List retrying_calls_;  // They wait for retry_timer_.
  Call::List finished_calls_;
  UnsavedWrites unsaved_writes_;
  std::vector<Tree> trees_;  // Indexed by tree ID - 1.

  bool is_reset_at_exit_ = false;
  bool is_awaiting_echo_ = false;  // Nothing has arrived since the last echo was sent.
  Time silence_start_time_;
  Time move_time_{};  // `retry_timeout` starts again on each node.
  Duration silence_timeout_;
  Duration answering_host_timeout_{};  // From the silence that ended at the next member's time.
  Time long_silence_end_time_{};
  // Expires once per second while there is a channel, so that no request has to start a timer.
  Timer silence_timer_;
  Timer retry_timer_;
};

}  // namespace godwit::client
