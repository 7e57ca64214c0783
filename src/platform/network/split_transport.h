#pragma once

#include <deque>
#include <map>
#include <set>
#include <string>

#include "platform/network/tcp_reliable_transport.h"
#include "platform/runtime/io_loop.h"

namespace godwit::platform {

// A TcpReliableTransport that runs on an IoLoop, as the owner loop sees it. System calls, TLS and
// acknowledgements happen there, and the two loops exchange the messages of an iteration in one
// buffer. On the owner loop itself, the calls are direct. See journal/wake-ups.md.
//
// All calls and callbacks are on the owner loop, and take effect in their order. It is constructed
// and started before that loop runs, and destroyed after both loops' last iterations.
class SplitTransport final : public ReliableTransport, private EventLoop::Watcher {
 public:
  // One peer's messages yield to the owner's other work after this time in an iteration.
  static constexpr Duration kPeerTimeLimit = 5ms;

  // The other arguments are those of TcpReliableTransport.
  SplitTransport(Environment environment, IoLoop& loop, PeerMeshOptions options,
                 TcpReliableTransport::StallHandler stall_handler);

  Result<void, std::string> Start() { return io_.transport.Start(); }
  void AddPeer(NodeId peer, const Endpoint& endpoint);
  void SetRevokedPeers(const std::set<NodeId>& peers);

  void SetReceiver(PeerReceiver receiver) override;
  void Send(Member recipient, std::string_view payload) override;
  void Disconnect(Member recipient) override;
  void SetOverloaded(bool is_overloaded) override;

 private:
  // Belongs to the I/O loop.
  struct alignas(64) IoHalf final : EventLoop::Watcher {
    IoHalf(SplitTransport& split_transport, Environment environment, PeerMeshOptions options);
    void HandleFlush() override;

    SplitTransport& owner;
    Counters counters;
    TcpReliableTransport transport;
    std::string input;
  };

  struct Inbox {
    Duration delivery_time{};  // In this iteration.
    std::deque<std::pair<Member, std::string>> backlog;
  };

  void HandleFlush() override;
  void FlushOutput();
  void RunOnIoLoop(Callback callback);
  void HandleInput(std::string_view batch);
  void DeliverBacklogs();
  void DeliverMessage(Inbox& inbox, Member sender, std::string_view payload);

  IoLoop& loop_;
  const bool is_local_;
  TcpReliableTransport::StallHandler stall_handler_;
  PeerReceiver receiver_;
  std::string output_;
  std::map<NodeId, Inbox> inboxes_;
  Timer backlog_timer_;
  IoHalf io_;
};

}  // namespace godwit::platform
