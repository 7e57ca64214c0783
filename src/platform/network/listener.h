#pragma once

#include <memory>
#include <string>

#include "base/function.h"
#include "base/status.h"
#include "platform/network/endpoint.h"
#include "platform/network/socket.h"
#include "platform/runtime/event_loop.h"
#include "platform/runtime/unique_descriptor.h"

namespace godwit::platform {

// A listening TCP socket, closed by the destructor. While the process has no free descriptor, new
// connections wait in the kernel's backlog.
class Listener final : private EventLoop::Watcher {
 public:
  // Receives a socket for Connection::Accept. It must not destroy the listener.
  using AcceptHandler = Function<void(UniqueDescriptor socket)>;

  enum class Binding : std::uint8_t {
    kExclusive,
    // Gets all new connections, even if a paused process still has such a listener on the endpoint.
    // The host need not have the address yet. Connections wait in the backlog until StartAccepting.
    kTakeover,
  };

  // Port 0 selects a free port. The error names the endpoint and the cause.
  static Result<std::unique_ptr<Listener>, std::string> Listen(
      EventLoop& loop, const Endpoint& endpoint, AcceptHandler handler,
      Binding binding = Binding::kExclusive);
  ~Listener() override;

  Endpoint GetLocalEndpoint() const;
  void StartAccepting();
  // With kDropAll, it also accepts the connections that are in the backlog.
  void SetFilter(SegmentFilter filter);

 private:
  Listener(EventLoop& loop, UniqueDescriptor socket, AcceptHandler handler);

  // Returns false if there is none.
  bool AcceptConnection();
  void HandleEvents(std::uint32_t events) override;

  EventLoop& loop_;
  UniqueDescriptor socket_;
  AcceptHandler handler_;
  Timer retry_timer_;
};

}  // namespace godwit::platform
