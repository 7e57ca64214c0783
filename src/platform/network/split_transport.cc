#include "platform/network/split_transport.h"

#include <utility>

namespace godwit::platform {
namespace {

constexpr std::size_t kInitialBatchCapacity = 1000;
// A larger batch leaves at once, so that the other loop works on it meanwhile.
constexpr std::size_t kMaxBatchSize = std::size_t{64} << 10;

// Precedes each payload in a batch.
struct MessageHeader {
  Member peer;
  std::size_t payload_size = 0;
};

void AppendMessage(std::string& batch, Member peer, std::string_view payload) {
  const MessageHeader header{peer, payload.size()};
  if (batch.empty())
    batch.reserve(std::max(kInitialBatchCapacity, sizeof(header) + payload.size()));
  batch.append(reinterpret_cast<const char*>(&header), sizeof(header)).append(payload);
}

void VisitMessages(std::string_view batch, auto visit) {
  while (!batch.empty()) {
    MessageHeader header;
    batch.remove_prefix(batch.copy(reinterpret_cast<char*>(&header), sizeof(header)));
    visit(header.peer, batch.substr(0, header.payload_size));
    batch.remove_prefix(header.payload_size);
  }
}

}  // namespace

SplitTransport::IoHalf::IoHalf(SplitTransport& split_transport, Environment environment,
                               PeerMeshOptions options)
    : owner(split_transport),
      transport({environment.self, owner.loop_.GetEventLoop(), counters, environment.logger},
                owner.loop_.GetEventLoop(), std::move(options),
                [this](NodeId peer, bool is_stalled) {
                  owner.loop_.PostToOwner([=, this] { owner.stall_handler_(peer, is_stalled); });
                }) {
  counters.SetObserver([this, &owner_counters = environment.counters](std::string_view name) {
    owner.loop_.PostToOwner([&owner_counters, name] { owner_counters.Increment(name); });
  });
}

void SplitTransport::IoHalf::HandleFlush() {
  if (input.empty()) return;
  owner.loop_.PostToOwner([this, batch = std::exchange(input, {})] { owner.HandleInput(batch); });
  owner.loop_.FlushPostsToOwner();
}

SplitTransport::SplitTransport(Environment environment, IoLoop& loop, PeerMeshOptions options,
                               TcpReliableTransport::StallHandler stall_handler)
    : loop_(loop),
      is_local_(&loop.GetEventLoop() == &loop.GetOwnerLoop()),
      stall_handler_(std::move(stall_handler)),
      backlog_timer_(loop.GetOwnerLoop()),
      io_(*this, environment, std::move(options)) {}

void SplitTransport::AddPeer(NodeId peer, const Endpoint& endpoint) {
  RunOnIoLoop([=, this] { io_.transport.AddPeer(peer, endpoint); });
}

void SplitTransport::SetRevokedPeers(const std::set<NodeId>& peers) {
  RunOnIoLoop([=, this] { io_.transport.SetRevokedPeers(peers); });
}

void SplitTransport::SetReceiver(PeerReceiver receiver) {
  if (is_local_) return io_.transport.SetReceiver(std::move(receiver));
  receiver_ = std::move(receiver);
  io_.transport.SetReceiver(
      [this, &io_loop = loop_.GetEventLoop()](Member sender, std::string_view payload) {
        AppendMessage(io_.input, sender, payload);
        if (io_.input.size() >= kMaxBatchSize) io_.HandleFlush();
        io_loop.ScheduleFlush(io_);
      });
}

void SplitTransport::Send(Member recipient, std::string_view payload) {
  if (is_local_) return io_.transport.Send(recipient, payload);
  AppendMessage(output_, recipient, payload);
  if (output_.size() >= kMaxBatchSize) FlushOutput();
  loop_.GetOwnerLoop().ScheduleFlush(*this);
}

void SplitTransport::Disconnect(Member recipient) {
  RunOnIoLoop([=, this] { io_.transport.Disconnect(recipient); });
}

void SplitTransport::SetOverloaded(bool is_overloaded) {
  RunOnIoLoop([=, this] { io_.transport.SetOverloaded(is_overloaded); });
}

void SplitTransport::HandleFlush() {
  FlushOutput();
  for (auto& [peer, inbox] : inboxes_) inbox.delivery_time = {};
}

void SplitTransport::FlushOutput() {
  if (output_.empty()) return;
  loop_.Post([&transport = io_.transport, batch = std::exchange(output_, {})] {
    VisitMessages(batch, std::bind_front(&TcpReliableTransport::Send, &transport));
  });
  loop_.FlushPosts();
}

void SplitTransport::RunOnIoLoop(Callback callback) {
  if (is_local_) return callback();
  FlushOutput();
  loop_.Post(std::move(callback));
}

void SplitTransport::HandleInput(std::string_view batch) {
  loop_.GetOwnerLoop().ScheduleFlush(*this);
  VisitMessages(batch, [this](Member sender, std::string_view payload) {
    Inbox& inbox = inboxes_[sender.id];
    if (inbox.backlog.empty() && inbox.delivery_time < kPeerTimeLimit)
      return DeliverMessage(inbox, sender, payload);
    inbox.backlog.emplace_back(sender, payload);
    if (!backlog_timer_.IsPending()) backlog_timer_.Start(0s, [this] { DeliverBacklogs(); });
  });
}

void SplitTransport::DeliverBacklogs() {
  loop_.GetOwnerLoop().ScheduleFlush(*this);
  for (auto& [peer, inbox] : inboxes_) {
    for (; !inbox.backlog.empty() && inbox.delivery_time < kPeerTimeLimit;
         inbox.backlog.pop_front())
      DeliverMessage(inbox, inbox.backlog.front().first, inbox.backlog.front().second);
    if (!inbox.backlog.empty()) backlog_timer_.Start(0s, [this] { DeliverBacklogs(); });
  }
}

void SplitTransport::DeliverMessage(Inbox& inbox, Member sender, std::string_view payload) {
  EventLoop& owner_loop = loop_.GetOwnerLoop();
  const Time start_time = owner_loop.GetTime();
  receiver_(sender, payload);
  owner_loop.CountStep();
  inbox.delivery_time += owner_loop.GetTime() - start_time;
}

}  // namespace godwit::platform
