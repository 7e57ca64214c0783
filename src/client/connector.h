#pragma once

#include <memory>
#include <optional>
#include <string>

#include "client/channel.h"
#include "client/configuration.h"
#include "client/error.h"

namespace godwit::client {

// Finds a node that starts or resumes one session: rule 3 of "Reconnection" in docs/protocol.md.
// Internal to the library.
class Connector {
 public:
  // Lower request IDs are the connector's.
  static constexpr std::uint64_t kFirstSessionRequestId = 3;

  class Handler {
   public:
    virtual ~Handler() = default;

    // Returns true if the session to resume still has a connection, whose host answers.
    virtual bool IsSessionHostAnswering() const = 0;
    // The session to resume has ended. The connector goes on to start a new one, on the node that
    // said so, because that node already knows that the old handles are released. `cause` can be
    // empty.
    virtual void HandleResumeRefused(const std::string& cause) = 0;
    // The session to resume has ended by its logoff. Destroys the connector and returns true if
    // that request is unanswered.
    virtual bool HandleLoggedOff(std::uint32_t logoff_status) = 0;
    // These two must destroy the connector.
    virtual void HandleConnected(std::unique_ptr<Channel> channel,
                                 const proto::SessionResponse& session) = 0;
    virtual void HandleConnectFailure(Error error) = 0;
  };

  struct Options {
    std::optional<platform::Endpoint> preferred_address;  // By default a random one.
    bool can_use_other_addresses = true;
    std::string resume_token;               // Empty starts a new session.
    std::uint64_t previous_session_id = 0;  // The session that a new one replaces.
    std::uint64_t acknowledged_sequence_number = 0;
    Duration timeout{};
    bool has_probe_port = true;
  };

  Connector(platform::EventLoop& loop, const Configuration& configuration, Options options,
            Handler& handler);

 private:
  // Makes one attempt after another, at the preferred address or at the others in turn.
  class AttemptSequence final : private Channel::Receiver {
   public:
    explicit AttemptSequence(Connector& connector);

    void ScheduleAttempt(Duration delay);

   private:
    bool IsPreferred() const { return this == &connector_.preferred_attempts_; }
    void StartAttempt();
    void HandleTimeout();
    void SendSessionRequest();
    // Returns false, and soon fails the connector, if the user has no ticket.
    bool CreateKerberosToken(std::string& token);
    void FailAttempt(std::string_view cause);
    void HandleResponse(proto::Response& response) override;
    void HandleClosed(const platform::CloseReason& reason) override;

    Connector& connector_;
    bool has_started_ = false;
    Duration attempt_timeout_;
    Duration extension_;  // Of the next attempt at the preferred address that reaches its host.
    std::unique_ptr<Channel> channel_;
    Timer delay_timer_;
    Timer attempt_timer_;

    friend Connector;
  };

  // Of the latest attempt at the preferred address.
  enum class Progress : std::uint8_t { kUnknown, kAcceptedButUnanswered, kRefused };

  void StartTimeoutTimer();
  // Returns true if the process that has the session evidently exists, and is still a member.
  bool IsSessionNodeSlow() const;
  std::size_t GetAddressCount() const;
  platform::Endpoint GetAddress(std::size_t index) const;
  platform::Endpoint SelectOtherAddress();
  // Returns false if `address` is empty or already is the preferred one.
  bool FollowRedirect(const std::string& address);
  // After a failure at a redirect's target, makes the only permitted address the preferred one
  // again, whose node may name another target. Returns false if that changes nothing.
  bool RevertRedirect();
  void SwitchToNewSession(AttemptSequence& refused_attempts, const std::string& cause);

  platform::EventLoop& loop_;
  const Configuration& configuration_;
  Options options_;
  Handler& handler_;
  std::size_t next_address_index_;
  std::size_t skipped_address_count_ = 0;  // Of nodes that were joining.
  std::size_t protocol_error_count_ = 0;
  std::optional<platform::Endpoint> redirecting_address_;  // The first preferred one.
  bool is_redirected_ = false;
  Progress preferred_progress_ = Progress::kUnknown;
  bool is_session_node_evicted_ = false;
  bool has_reset_other_attempts_ = false;
  bool has_ticket_expired_ = false;  // Of the session to resume.
  std::string last_failure_ = "no answer";
  Timer timeout_timer_;
  AttemptSequence preferred_attempts_;
  AttemptSequence other_attempts_;
};

}  // namespace godwit::client
