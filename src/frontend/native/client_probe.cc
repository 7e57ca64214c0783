#include "frontend/native/client_probe.h"

#include "effects/wait_queue.h"
#include "platform/network/connection.h"

namespace godwit::frontend::native {
namespace {

constexpr Duration kSilentHostTimeout = 70s;
constexpr Duration kAttemptInterval = 1s;
// Behind a firewall, the kernel would repeat a connection request for minutes.
constexpr Duration kConnectTimeout = 5s;

struct ProbeHandler final : platform::Connection::Handler {
  ProbeHandler(Scheduler& scheduler, bool should_await_end)
      : end(scheduler), awaits_end(should_await_end) {}

  void HandleTcpConnected() override {
    was_connected = true;
    if (!awaits_end) end.NotifyAll();
  }
  void HandleFrame(std::string_view /*payload*/) override { end.NotifyAll(); }
  void HandleClosed(const platform::CloseReason& reason) override {
    was_refused = reason.is_refused;
    end.NotifyAll();
  }

  WaitQueue end;
  bool awaits_end;
  bool was_connected = false;
  bool was_refused = false;
};

}  // namespace

Task<bool> ProbeClient(platform::EventLoop& loop, platform::ConnectionRegistry& registry,
                       std::string host, std::uint16_t port, bool awaits_end) {
  const auto endpoint = platform::Endpoint::Parse(host, port);
  if (!endpoint) co_return false;
  platform::ConnectionRegistry::Reservation reservation;
  while (!(reservation =
               registry.ReserveDescriptor(platform::ConnectionRegistry::Purpose::kClientProbe))) {
    // With `awaits_end`, a failure could end the session of a client that is only paused.
    if (!awaits_end) co_return false;
    co_await SleepFor(loop, kAttemptInterval);
  }
  // Only a refusal shows the client's end. A silent host gets the time that a connected one has.
  for (const Time deadline = loop.GetTime() + kSilentHostTimeout;;
       co_await SleepFor(loop, kAttemptInterval)) {
    ProbeHandler handler(loop, awaits_end);
    const auto connection =
        platform::Connection::Connect(loop, *endpoint, {.max_frame_size = 0}, handler);
    Timer timer(loop);
    timer.Start(kConnectTimeout, [&handler] {
      if (!handler.was_connected) handler.end.NotifyAll();
    });
    co_await handler.end.Wait();
    if (handler.was_connected || handler.was_refused || !awaits_end || loop.GetTime() >= deadline)
      co_return handler.was_connected;
  }
}

}  // namespace godwit::frontend::native
