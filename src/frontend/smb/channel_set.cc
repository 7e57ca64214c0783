#include "frontend/smb/channel_set.h"

#include <algorithm>

#include "frontend/smb/client_connection.h"

namespace godwit::frontend::smb {
namespace {

// The time for which the client's host may leave a break unacknowledged while another channel could
// carry it. Several channels can fail in turn within the 35 s of a break.
constexpr std::chrono::seconds kBreakDeliveryTimeout = 5s;

}  // namespace

SmbSession* ChannelSet::FindSession(sessions::ClientLink* link) {
  auto* const channels = dynamic_cast<ChannelSet*>(link);
  return channels != nullptr ? &channels->session_ : nullptr;
}

sessions::Attachment ChannelSet::MakeAttachment() {
  sessions::Attachment attachment = GetOldest().connection->GetAttachment();
  attachment.link = this;
  return attachment;
}

const ChannelSet::Channel& ChannelSet::GetChannel(const ClientConnection& connection) const {
  return *std::ranges::find(channels_, &connection, &Channel::connection);
}

std::optional<std::uint16_t> ChannelSet::AllocateIndex() {
  if (channels_.size() >= kMaxChannelCount || last_index_ == UINT16_MAX ||
      !GetCharge().CheckAvailable(sessions::Resource::kSessions, 1)) {
    return std::nullopt;
  }
  return ++last_index_;
}

void ChannelSet::Add(Channel channel) {
  if (!channels_.empty()) GetCharge().Adjust(sessions::Resource::kSessions, 1);
  const auto position = std::ranges::upper_bound(channels_, channel.index, {}, &Channel::index);
  channels_.insert(position, std::move(channel));
}

void ChannelSet::Remove(const ClientConnection& connection) {
  channels_.erase(std::ranges::find(channels_, &connection, &Channel::connection));
  if (!channels_.empty()) GetCharge().Adjust(sessions::Resource::kSessions, -1);
}

// Linux repeats no request safely, but it reconnects its handles after the loss of a session.
bool ChannelSet::HasSpareChannel() const {
  return channels_.size() > 1 && session_.IsAttached() && !session_.negotiation.IsLinuxClient();
}

bool ChannelSet::SurvivesLossOf(const ClientConnection& connection) const {
  return HasSpareChannel() && connection.CanDropFrames();
}

void ChannelSet::HandleLoss(const ClientConnection& connection) {
  ServerContext& server = connection.GetServer();
  const bool survives = SurvivesLossOf(connection);
  Remove(connection);
  if (survives) {
    server.environment.counters.Increment("smb.lost_channels");
    session_.core->GetClientCaches().RepeatBreaks();
    for (const auto& [id, entry] : session_.core->GetHandles().GetEntries()) {
      const auto* const open = static_cast<const OpenState*>(entry.extension.get());
      if (open != nullptr && open->watch) open->watch->watch->ForceOverflow();
    }
  } else if (session_.IsAttached()) {  // Otherwise the session manager is ending or moving it.
    server.sessions.AbandonSession(*session_.core);
    HandleDetached();
  }
}

void ChannelSet::SendLeaseBreak(SessionId session_id, sessions::HandleId handle_id,
                                const records::LeaseBreak& notification) {
  for (const Channel& channel : channels_) {
    channel.connection->SendUnsentGrants();
    if (notification.previous.is_breaking) channel.connection->AwaitBreak(session_id, handle_id);
  }
  ClientConnection& connection = *GetOldest().connection;
  connection.SendLeaseBreak(session_id, handle_id, notification);
  if (connection.IsRedundant()) connection.ExpectAcknowledgement(kBreakDeliveryTimeout);
}

// A write can be waiting for a rename that breaks only handle caching.
bool ChannelSet::IsBreakDelayed(sessions::HandleId handle_id,
                                const records::LeaseBreak& notification) const {
  const CachedWrites& writes = GetOldest().connection->GetServer().cached_writes;
  return std::ranges::any_of(
             channels_,
             [](const Channel& channel) { return channel.connection->DelaysFrames(); }) ||
         (!HasAny(notification.retained, records::Caching::kWrite) &&
          writes.HasWrite(CachedWrites::GetOwner(notification.previous, handle_id)));
}

void ChannelSet::HandleDetached() {
  const SmbSessionPointer self(&session_);
  std::vector<ClientConnectionPointer> connections;
  connections.reserve(channels_.size());
  for (const Channel& channel : channels_) connections.emplace_back(channel.connection);
  for (const ClientConnectionPointer& connection : connections) connection->Reset();
}

void ChannelSet::HandleDrained(Callback on_closed) {
  struct Closing {
    std::size_t open_count;
    Callback on_closed;
  };
  const auto closing = std::make_shared<Closing>(Closing{channels_.size(), std::move(on_closed)});
  for (const Channel& channel : channels_) {
    channel.connection->CloseAfterResponses([closing] {
      if (--closing->open_count == 0) closing->on_closed();
    });
  }
}

void ChannelSet::HandleEnded() {
  for (const Channel& channel : channels_) channel.connection->HandleSessionEnd();
}

void ChannelSet::UpdateFlowControl() {
  for (const Channel& channel : channels_) channel.connection->UpdateFlowControl();
}

sessions::ResourceCharge& ChannelSet::GetCharge() {
  if (!charge_) {
    charge_.emplace(GetOldest().connection->GetServer().sessions.GetBudget(),
                    session_.core->GetUser());
  }
  return *charge_;
}

}  // namespace godwit::frontend::smb
