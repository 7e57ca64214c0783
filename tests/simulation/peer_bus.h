#pragma once

#include <map>

#include "effects/transport.h"
#include "simulation/process.h"

namespace godwit::simulation {

// Connects the instances of one module on several processes, without `node` and its envelope.
// Messages cross the Network, so its latency, cuts and holds apply. They go to the incarnation
// that is running when they are sent, and no generation is checked.
//
//   PeerBus<FilesMessage> bus(simulation);
//   Service service(process.GetEnvironment(), bus.CreateSender(process));
//   bus.Attach(process, service);
template <typename Message>
class PeerBus {
 public:
  using Handler = Function<void(NodeId sender, const Message& message)>;
  using Observer = Function<void(NodeId sender, NodeId recipient, const Message& message)>;

  explicit PeerBus(Simulation& simulation) : network_(simulation.GetNetwork()) {}

  PeerSender<Message> CreateSender(Process& process) {
    return [this, &process](NodeId recipient, Message message) {
      Send(process, recipient, std::move(message));
    };
  }

  void SetHandler(const Process& process, Handler handler) {
    handlers_[process.GetMember()] = std::move(handler);
  }

  // Delivers the messages for `process` to `module.HandleMessage`.
  template <typename Module>
  void Attach(const Process& process, Module& module) {
    SetHandler(process, [&module](NodeId sender, const Message& message) {
      module.HandleMessage(sender, message);
    });
  }

  // `observer` runs before each message is queued, so it can hold the link or crash the sender.
  void SetObserver(Observer observer) { observer_ = std::move(observer); }

 private:
  void Send(Process& process, NodeId recipient, Message message) {
    const NodeId sender = process.GetMember().id;
    if (observer_) observer_(sender, recipient, message);
    const Endpoint* endpoint = network_.FindEndpoint(recipient);
    if (endpoint == nullptr) return;
    process.GetEndpoint().Send(endpoint->GetMember(),
                               [this, sender, content = std::move(message)](const Endpoint& peer) {
                                 handlers_.at(peer.GetMember())(sender, content);
                               });
  }

  Network& network_;
  std::map<Member, Handler> handlers_;
  Observer observer_;
};

}  // namespace godwit::simulation
