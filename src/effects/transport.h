#pragma once

#include <cstddef>
#include <string_view>

#include "base/function.h"
#include "base/ids.h"

namespace godwit {

// The most that protobuf encodes, less the headers. The senders' limits keep messages far smaller.
inline constexpr std::size_t kMaxPeerMessageSize = std::size_t{2047} << 20;

// Receives one message from an authenticated peer. `payload` is valid during the call.
using PeerReceiver = Function<void(Member sender, std::string_view payload)>;

// Delivers messages between two incarnations exactly once and in order, across lost connections,
// with unbounded delay. If the sender dies, the recipient gets a prefix of them.
class ReliableTransport {
 public:
  virtual ~ReliableTransport() = default;

  virtual void SetReceiver(PeerReceiver receiver) = 0;

  // Never blocks. Requires: `recipient` is another node, and was not passed to Disconnect.
  virtual void Send(Member recipient, std::string_view payload) = 0;

  // Discards the undelivered messages for an incarnation that was declared dead.
  virtual void Disconnect(Member recipient) = 0;

  // For a transport that times out links; see effects/overload.h.
  virtual void SetOverloaded(bool /*is_overloaded*/) {}
};

// Delivers messages to whichever incarnation of a node is running. It may lose or delay them, and
// they never queue behind those of the ReliableTransport.
class DatagramTransport {
 public:
  virtual ~DatagramTransport() = default;

  virtual void SetReceiver(PeerReceiver receiver) = 0;

  // Never blocks. Requires: `recipient` is another node.
  virtual void Send(NodeId recipient, std::string_view payload) = 0;
};

// Sends one module's messages to the same module on another node, with the guarantees of
// ReliableTransport. The recipient is the incarnation in the sender's latest view, as a member or
// as evicted; the message is dropped if there is none. A message to the sender's own node is
// delivered too, after the call returns.
template <typename Message>
using PeerSender = Function<void(NodeId recipient, Message message)>;

}  // namespace godwit
