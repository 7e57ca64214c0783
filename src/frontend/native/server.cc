#include "frontend/native/server.h"

#include <utility>

#include "frontend/native/client_probe.h"
#include "platform/network/connection_registry.h"

namespace godwit::frontend::native {
namespace {

Task<> AwaitInputBacklog(platform::IoThreadPool& io_threads,
                         sessions::RequestScheduler& scheduler) {
  constexpr int kSmbLogonFrameCount = 4;
  co_await io_threads.AwaitInputBacklog();
  for (int index = 0; index < kSmbLogonFrameCount; ++index) co_await scheduler.AwaitLogonTurn();
}

}  // namespace

Server::Server(platform::EventLoop& loop, platform::IoThreadPool& io_threads,
               const platform::TlsContext& tls, sessions::SessionManager& sessions,
               platform::ConnectionRegistry& registry, const ConnectionLimits& limits)
    : context_{.loop = loop,
               .io_threads = io_threads,
               .tls = tls,
               .sessions = sessions,
               .registry = registry,
               .limits = limits} {
  sessions.GetResumeTimeouts().SetClientProbe(
      std::bind_front(ProbeClient, std::ref(loop), std::ref(registry)));
  sessions.SetInputBarrier(
      [&] { return AwaitInputBacklog(io_threads, sessions.GetBudget()->GetScheduler()); });
  // The rest is for administrators, and for the clients that connect while moved ones resume.
  sessions.SetFreeConnectionCounter([this] {
    const std::size_t max_count = context_.limits.max_connection_count / 16 * 15;
    return max_count - std::min(max_count, context_.registry.GetDescriptorCount());
  });
}

Result<void, std::string> Server::Listen(const platform::Endpoint& endpoint) {
  auto listener = platform::Listener::Listen(
      context_.loop, endpoint,
      [this](platform::UniqueDescriptor socket) { AcceptConnection(std::move(socket)); });
  if (!listener) return Fail(std::move(listener.error()));
  listeners_.push_back(std::move(*listener));
  return {};
}

void Server::AcceptConnection(platform::UniqueDescriptor socket) {
  if (context_.registry.GetDescriptorCount() >= context_.limits.max_connection_count) {
    context_.sessions.GetEnvironment().counters.Increment("native.connection_overflows");
    if (context_.unauthenticated_ids.empty()) return;
    context_.connections.at(*context_.unauthenticated_ids.begin())->Reset();
  }
  const ConnectionId id{++last_connection_id_};
  context_.connections.emplace(id, new ClientConnection(context_, id, std::move(socket)));
}

}  // namespace godwit::frontend::native
