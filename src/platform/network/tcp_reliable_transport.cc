#include "platform/network/tcp_reliable_transport.h"

#include <boost/endian/arithmetic.hpp>

#include "base/check.h"
#include "effects/overload.h"

namespace godwit::platform {
namespace {

// Precedes the message in every frame.
struct Header {
  boost::endian::big_uint64_t sequence_number;
  boost::endian::big_uint64_t acknowledged_number;  // Cumulative.
};

// The sequence number of a frame that has no message.
constexpr std::uint64_t kAcknowledgementOnly = 0;
// An acknowledgement only frees memory, so it waits this long for a message to carry it.
constexpr Duration kAcknowledgementDelay = 100ms;
constexpr int kReconnectCheckCount = 6;
constexpr int kStallCheckCount = 12;

}  // namespace

TcpReliableTransport::TcpReliableTransport(Environment environment, EventLoop& loop,
                                           PeerMeshOptions options, StallHandler stall_handler,
                                           LinkLimits limits)
    : environment_(environment),
      stall_handler_(std::move(stall_handler)),
      limits_(limits),
      acknowledgement_timer_(loop),
      check_timer_(loop),
      mesh_(environment, loop, std::move(options), proto::PeerHello::CHANNEL_RELIABLE, *this) {
  check_timer_.Start(limits_.check_interval, [this] { CheckLinks(); });
}

void TcpReliableTransport::Send(Member recipient, std::string_view payload) {
  GODWIT_CHECK(payload.size() <= kMaxPeerMessageSize,
               "peer message size={} exceeds the maximum of {}", payload.size(),
               kMaxPeerMessageSize);
  Stream& stream = streams_[recipient];
  if (stream.has_overflowed) return;
  stream.unacknowledged_byte_count += payload.size();
  if (stream.unacknowledged_messages.empty()) stream.idle_check_count = 0;
  stream.unacknowledged_messages.emplace_back(payload);
  ++stream.last_sent_number;
  if (Connection* const connection = mesh_.FindConnection(recipient)) {
    SendFrame(*connection, stream, stream.last_sent_number, payload);
  }
}

// The stream's numbers remain: a paused incarnation can resume after it was declared dead.
void TcpReliableTransport::Disconnect(Member recipient) {
  Stream& stream = streams_[recipient];
  stream.unacknowledged_messages = std::deque<std::string>();
  stream.unacknowledged_byte_count = 0;
}

std::size_t TcpReliableTransport::GetUnacknowledgedMessageCount() const {
  std::size_t count = 0;
  for (const auto& [peer, stream] : streams_) count += stream.unacknowledged_messages.size();
  return count;
}

void TcpReliableTransport::HandleConnected(Member peer, Connection& connection) {
  Stream& stream = streams_[peer];
  std::uint64_t sequence_number = stream.last_sent_number - stream.unacknowledged_messages.size();
  for (const std::string& message : stream.unacknowledged_messages) {
    SendFrame(connection, stream, ++sequence_number, message);
  }
  LinkHealth& link = links_[peer.id];
  link.peer = peer;
  link.unsent_byte_count = 0;
  if (CheckProgress(link)) SetStalled(peer.id, false);
}

bool TcpReliableTransport::HandleFrame(Member peer, std::string_view frame) {
  Header header;
  if (frame.copy(reinterpret_cast<char*>(&header), sizeof(header)) != sizeof(header)) return false;
  Stream& stream = streams_[peer];
  if (header.acknowledged_number > stream.last_sent_number ||
      header.sequence_number > stream.last_received_number + 1) {
    return false;
  }
  const std::uint64_t unacknowledged_count = stream.last_sent_number - header.acknowledged_number;
  while (stream.unacknowledged_messages.size() > unacknowledged_count) {
    stream.unacknowledged_byte_count -= stream.unacknowledged_messages.front().size();
    stream.unacknowledged_messages.pop_front();
    stream.has_progressed = true;
  }
  if (header.sequence_number == kAcknowledgementOnly) return true;

  stream.is_acknowledgement_due = true;
  if (!acknowledgement_timer_.IsPending()) {
    acknowledgement_timer_.Start(kAcknowledgementDelay, [this] { SendDueAcknowledgements(); });
  }
  if (header.sequence_number <= stream.last_received_number) {
    environment_.counters.Increment("transport.duplicate_dropped");
    return true;
  }
  ++stream.last_received_number;
  receiver_(peer, frame.substr(sizeof(header)));
  return true;
}

// Counting checks, instead of reading the clock, excludes a pause of this process.
void TcpReliableTransport::CheckLinks() {
  for (const auto& [id, endpoint] : mesh_.GetEndpoints()) {
    if (id == environment_.self.id) continue;
    LinkHealth& link = links_[id];
    if (CheckProgress(link)) {
      SetStalled(id, false);
      continue;
    }
    if (++link.failed_check_count % kReconnectCheckCount == 0) mesh_.ResetConnection(id);
    if (link.failed_check_count == kStallCheckCount) SetStalled(id, true);
  }
  DiscardOverflowedQueues();
  check_timer_.Start(limits_.check_interval * (is_overloaded_ ? kOverloadTimeoutFactor : 1),
                     [this] { CheckLinks(); });
}

// A recovery queues all of its reports at once, so the size alone is no sign of a failure.
void TcpReliableTransport::DiscardOverflowedQueues() {
  for (auto& [peer, stream] : streams_) {
    if (stream.unacknowledged_messages.empty() || ++stream.idle_check_count <= kStallCheckCount ||
        stream.unacknowledged_byte_count <= limits_.max_queued_byte_count) {
      continue;
    }
    environment_.logger.warn("node={} has not acknowledged more than {} bytes, and gets no more",
                             peer.id, limits_.max_queued_byte_count);
    environment_.counters.Increment("transport.queue_overflow");
    stream.has_overflowed = true;
    Disconnect(peer);
  }
}

bool TcpReliableTransport::CheckProgress(LinkHealth& link) {
  const Connection* const connection = link.peer ? mesh_.FindConnection(*link.peer) : nullptr;
  if (connection == nullptr) return false;
  Stream& stream = streams_[*link.peer];
  // A large message on a slow network is acknowledged only at its end.
  const bool is_draining = connection->GetUnsentByteCount() < link.unsent_byte_count;
  link.unsent_byte_count = connection->GetUnsentByteCount();
  // The acknowledgements can be behind messages that this node has yet to handle.
  const bool has_progressed =
      !stream.has_overflowed &&
      (std::exchange(stream.has_progressed, false) || is_draining ||
       connection->HasInputBacklog() || stream.unacknowledged_messages.empty());
  if (has_progressed) stream.idle_check_count = 0;
  return has_progressed;
}

void TcpReliableTransport::SetStalled(NodeId peer, bool is_stalled) {
  LinkHealth& link = links_[peer];
  if (!is_stalled) link.failed_check_count = 0;
  if (std::exchange(link.is_stalled, is_stalled) == is_stalled) return;
  if (is_stalled) environment_.counters.Increment("transport.link_stalled");
  environment_.logger.info("the link to the peer_address of node={} {}", peer,
                           is_stalled ? "is stalled" : "has recovered");
  stall_handler_(peer, is_stalled);
}

void TcpReliableTransport::SendDueAcknowledgements() {
  for (auto& [peer, stream] : streams_) {
    if (!stream.is_acknowledgement_due) continue;
    if (Connection* const connection = mesh_.FindConnection(peer)) {
      SendFrame(*connection, stream, kAcknowledgementOnly, {});
    }
  }
}

void TcpReliableTransport::SendFrame(Connection& connection, Stream& stream,
                                     std::uint64_t sequence_number, std::string_view payload) {
  const Header header{sequence_number, stream.last_received_number};
  connection.SendFrame({reinterpret_cast<const char*>(&header), sizeof(header)}, payload);
  stream.is_acknowledgement_due = false;
}

}  // namespace godwit::platform
