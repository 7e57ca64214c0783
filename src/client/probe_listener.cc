#include "client/probe_listener.h"

#include <map>

namespace godwit::client {

std::shared_ptr<platform::Listener> AcquireProbeListener(platform::EventLoop& loop,
                                                         const std::string& local_address) {
  using Key = std::pair<const platform::EventLoop*, std::string>;
  thread_local std::map<Key, std::weak_ptr<platform::Listener>> listeners;
  std::erase_if(listeners, [](const auto& entry) { return entry.second.expired(); });
  std::weak_ptr<platform::Listener>& entry = listeners[{&loop, local_address}];
  if (!entry.expired()) return entry.lock();
  auto created =
      platform::Listener::Listen(loop, platform::Endpoint::Parse(local_address, 0).value(),
                                 [](platform::UniqueDescriptor /*probe*/) {});
  if (!created) return nullptr;
  std::shared_ptr<platform::Listener> listener = std::move(*created);
  entry = listener;
  return listener;
}

}  // namespace godwit::client
