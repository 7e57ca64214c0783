#include "apps/godwitd/hooks.h"

namespace godwit::daemon {

void Hooks::StartMonitor(Function<void(bool)> set_healthy) {
  monitor_task_.Spawn(MonitorHealth(std::move(set_healthy)));
}

void Hooks::HandleAddressChange(const std::string& address, bool is_held) {
  platform::InterfaceAddress details{.prefix_length = 8};
  details.interface_name = "lo";
  const auto& addresses = configuration_.interface_addresses;
  if (addresses.contains(address)) details = addresses.at(address);
  QueueEvent({is_held ? "takeip" : "releaseip", details.interface_name, address,
              std::to_string(details.prefix_length)});
}

void Hooks::HandleRecovery() {
  if (!std::exchange(has_joined_, true)) QueueEvent({"startup"});
  QueueEvent({"recovered"});
}

void Hooks::HandleChangeRate(const audit::Event& change) {
  QueueEvent({"change_rate", change.user, change.client_address, change.share});
}

Task<> Hooks::MonitorHealth(Function<void(bool)> set_healthy) {
  const Arguments arguments = {"monitor"};
  while (true) {
    const Result<void, std::string> result =
        co_await RunHook(configuration_.hooks.monitor_command, arguments);
    const bool was_healthy = !monitor_error_;
    monitor_error_ = result ? std::nullopt : std::optional(result.error());
    if (result.has_value() != was_healthy) {
      if (result) {
        environment_.logger.info("this node is healthy");
      } else {
        environment_.logger.warn("this node is unhealthy: {}", result.error());
      }
      QueueEvent({result ? "healthy" : "unhealthy"});
      set_healthy(result.has_value());
    }
    co_await monitor_timer_.WaitFor(configuration_.hooks.monitor_interval);
  }
}

void Hooks::QueueEvent(Arguments arguments) {
  if (configuration_.hooks.event_command.empty()) return;
  events_.push_back(std::move(arguments));
  if (event_task_.IsEmpty()) event_task_.Spawn(RunQueuedEvents());
}

Task<> Hooks::RunQueuedEvents() {
  for (; !events_.empty(); events_.pop_front()) {
    const auto result = co_await RunHook(configuration_.hooks.event_command, events_.front());
    if (result) continue;
    environment_.counters.Increment("hooks.event_failures");
    environment_.logger.warn("the hook for event={} failed: {}", events_.front().front(),
                             result.error());
  }
}

Task<Result<void, std::string>> Hooks::RunHook(Arguments command, const Arguments& arguments) {
  if (command.empty()) co_return {};
  command.insert(command.end(), arguments.begin(), arguments.end());
  co_return co_await launcher_.RunCommand(
      {.arguments = std::move(command), .timeout = configuration_.hooks.timeout});
}

}  // namespace godwit::daemon
