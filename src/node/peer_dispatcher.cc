#include "node/peer_dispatcher.h"

#include <functional>

#include "base/check.h"

namespace godwit::node {
namespace {

constexpr std::size_t kArenaBlockSize = std::size_t{64} << 10;
constexpr std::size_t kMaxRetainedCapacity = std::size_t{1} << 20;

void ReleaseIfLarge(std::string& buffer) {
  if (buffer.capacity() > kMaxRetainedCapacity) std::string().swap(buffer);
}

}  // namespace

PeerDispatcher::PeerDispatcher(Environment environment, ReliableTransport& transport)
    : environment_(environment),
      transport_(transport),
      arena_block_(kArenaBlockSize),
      arena_(arena_block_.data(), arena_block_.size()) {
  transport_.SetReceiver(std::bind_front(&PeerDispatcher::HandlePayload, this));
}

void PeerDispatcher::SetView(const cluster_log::View& view) {
  generation_ = view.generation;
  const auto previous_peers = std::exchange(peers_, {});
  for (const Member& member : view.members) peers_.emplace(member.id, member.incarnation);
  for (const Member& member : view.evicted) peers_.emplace(member.id, member.incarnation);
  for (const auto& [id, incarnation] : previous_peers) {
    if (!IsPeer({id, incarnation})) transport_.Disconnect({id, incarnation});
  }
}

// A sender's generation never decreases, so once one of its messages is held, so are the later
// ones.
void PeerDispatcher::DeliverHeldMessages() {
  for (const auto& [sender, payload] : std::exchange(held_payloads_, {})) {
    HandlePayload(sender, payload);
  }
}

// Peers are authenticated and their frames have integrity, so a malformed message is a defect.
// Skipping it would break the modules' assumption of reliable delivery.
void PeerDispatcher::ParseMessage(NodeId sender, std::string_view bytes,
                                  google::protobuf::MessageLite& message) {
  const bool is_valid = message.ParseFromArray(bytes.data(), static_cast<int>(bytes.size()));
  GODWIT_CHECK(is_valid, "node {} sent a malformed {}", sender, message.GetTypeName());
}

void PeerDispatcher::SendMessage(NodeId recipient, Module module,
                                 const google::protobuf::MessageLite& message) {
  const auto peer = peers_.find(recipient);
  if (peer == peers_.end()) return;
  outgoing_envelope_.set_generation(ToInteger(generation_));
  outgoing_envelope_.set_module(module);
  message.SerializeToString(outgoing_envelope_.mutable_body());
  outgoing_envelope_.SerializeToString(&outgoing_payload_);
  transport_.Send({recipient, peer->second}, outgoing_payload_);
  environment_.counters.Increment("node.message_sent");
  ReleaseIfLarge(*outgoing_envelope_.mutable_body());
  ReleaseIfLarge(outgoing_payload_);
}

void PeerDispatcher::HandlePayload(Member sender, std::string_view payload) {
  ParseMessage(sender.id, payload, incoming_envelope_);
  if (Generation{incoming_envelope_.generation()} > generation_) {
    held_payloads_.emplace_back(sender, payload);
    environment_.counters.Increment("node.message_held");
    return;
  }
  if (!IsPeer(sender)) {
    environment_.counters.Increment("node.dead_sender_message_dropped");
    return;
  }
  const Module module = incoming_envelope_.module();
  GODWIT_CHECK(proto::PeerEnvelope::Module_IsValid(module) && receivers_[module],
               "node {} sent a message for the unknown module {}", sender.id, ToInteger(module));
  receivers_[module](sender.id, incoming_envelope_.body());
  arena_.Reset();
  ReleaseIfLarge(*incoming_envelope_.mutable_body());
}

bool PeerDispatcher::IsPeer(Member member) const {
  const auto peer = peers_.find(member.id);
  return peer != peers_.end() && peer->second == member.incarnation;
}

}  // namespace godwit::node
