#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <vector>

#include "frontend/smb/authentication/negotiation.h"
#include "sessions/attachment.h"
#include "sessions/requests/node_budget.h"

namespace godwit::frontend::smb {

class ClientConnection;
struct SmbSession;

// The connections of one session. All have one local address, so they move together. Breaks use the
// oldest. See journal/multichannel.md.
class ChannelSet final : public sessions::ClientLink {
 public:
  static constexpr std::size_t kMaxChannelCount = 32;

  struct Channel {
    ClientConnection* connection = nullptr;
    // Selects the nonces, because all channels encrypt with the session's key. It is never reused.
    std::uint16_t index = 0;
    std::optional<KeyMaterial> signing_material;  // Absent for the connection of the logon.
  };

  explicit ChannelSet(SmbSession& session) : session_(session) {}

  // Returns the SMB session that `link` belongs to, or null.
  static SmbSession* FindSession(sessions::ClientLink* link);

  std::size_t GetCount() const { return channels_.size(); }
  // These two require a channel.
  const Channel& GetOldest() const { return channels_.front(); }
  sessions::Attachment MakeAttachment();
  // Requires: `connection` is a channel.
  const Channel& GetChannel(const ClientConnection& connection) const;

  // Returns nullopt if the session or its user can have no further channel.
  std::optional<std::uint16_t> AllocateIndex();
  // These two are for a move.
  std::uint16_t GetLastIndex() const { return last_index_; }
  void SetLastIndex(std::uint16_t index) { last_index_ = index; }

  void Add(Channel channel);
  void Remove(const ClientConnection& connection);

  // Returns true if the session can outlive one of its channels.
  bool HasSpareChannel() const;
  // Returns true if the session would continue on another channel without `connection`.
  bool SurvivesLossOf(const ClientConnection& connection) const;
  // Removes `connection`, and ends the session or repeats what its client may have missed.
  void HandleLoss(const ClientConnection& connection);

 private:
  void SendResponse(std::string_view /*head*/, std::string_view /*tail*/) override {}
  void SendLeaseBreak(SessionId session_id, sessions::HandleId handle_id,
                      const records::LeaseBreak& notification) override;
  bool IsBreakDelayed(sessions::HandleId handle_id,
                      const records::LeaseBreak& notification) const override;
  void HandleDetached() override;
  void HandleDrained(Callback on_closed) override;
  void HandleEnded() override;
  void UpdateFlowControl() override;

  sessions::ResourceCharge& GetCharge();

  SmbSession& session_;
  std::vector<Channel> channels_;  // In the order of their indexes.
  std::uint16_t last_index_ = 0;
  // Each channel after the first counts as a session of its user.
  std::optional<sessions::ResourceCharge> charge_;
};

}  // namespace godwit::frontend::smb
