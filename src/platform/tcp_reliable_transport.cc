#include "platform/tcp_reliable_transport.h"

#include <boost/endian/arithmetic.hpp>

#include "base/check.h"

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

}  // namespace

TcpReliableTransport::TcpReliableTransport(Environment environment, EventLoop& loop,
                                           PeerMeshOptions options)
    : counters_(environment.counters),
      acknowledgement_timer_(loop),
      mesh_(environment, loop, std::move(options), proto::PeerHello::CHANNEL_RELIABLE, *this) {}

void TcpReliableTransport::Send(Member recipient, std::string_view payload) {
  GODWIT_CHECK(payload.size() <= kMaxPeerMessageSize,
               "peer message size={} exceeds the maximum of {}", payload.size(),
               kMaxPeerMessageSize);
  Stream& stream = streams_[recipient];
  stream.unacknowledged_messages.emplace_back(payload);
  ++stream.last_sent_number;
  if (Connection* const connection = mesh_.FindConnection(recipient)) {
    SendFrame(*connection, stream, stream.last_sent_number, payload);
  }
}

// The stream's numbers remain: a paused incarnation can resume after it was declared dead.
void TcpReliableTransport::Disconnect(Member recipient) {
  streams_[recipient].unacknowledged_messages = std::deque<std::string>();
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
    stream.unacknowledged_messages.pop_front();
  }
  if (header.sequence_number == kAcknowledgementOnly) return true;

  stream.is_acknowledgement_due = true;
  if (!acknowledgement_timer_.IsPending()) {
    acknowledgement_timer_.Start(kAcknowledgementDelay, [this] { SendDueAcknowledgements(); });
  }
  if (header.sequence_number <= stream.last_received_number) {
    counters_.Increment("transport.duplicate_dropped");
    return true;
  }
  ++stream.last_received_number;
  receiver_(peer, frame.substr(sizeof(header)));
  return true;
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
