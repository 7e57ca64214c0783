// godwit-slow-storage mounts an uncached FUSE passthrough that delays, counts, blocks and fails
// calls. It reads one JSON command per line from standard input, writes one answer per line, and
// exits at the end of its input. tests/storage/slow_storage.py is its interface.

#include <cstdlib>
#include <deque>
#include <iostream>

#include <CLI/CLI.hpp>
#include <boost/json.hpp>
#include <sys/mount.h>
#include <sys/resource.h>
#include <sys/stat.h>

#include "base/check.h"
#include "platform/runtime/system_error.h"
#include "storage/slow/server.h"

namespace godwit::slow_storage {
namespace {

namespace json = boost::json;
using platform::UniqueDescriptor;

// A reply costs less than reading and executing its request.
constexpr std::size_t kReadersPerDelayQueue = 2;

struct Options {
  std::string backing_directory;
  std::string mount_point;
  std::size_t thread_count = 4;
  bool checks_permissions = false;
  bool is_polling = false;
};

RuleDefinition ParseRule(const json::object& command) {
  RuleDefinition rule{.path_pattern = json::value_to<std::string>(command.at("path")),
                      .skip_count = command.at("skip_count").to_number<std::uint64_t>(),
                      .max_fault_count = command.at("max_count").to_number<std::uint64_t>(),
                      .probability = command.at("probability").to_number<double>(),
                      .fault = {.is_after_effect = command.at("after_effect").as_bool(),
                                .is_blocking = command.at("block").as_bool(),
                                .is_short = command.at("shorten").as_bool(),
                                .discards_write = command.at("discard").as_bool(),
                                .error_number = command.at("error").to_number<int>()}};
  for (const json::value& operation : command.at("operations").as_array()) {
    rule.operations.emplace(operation.as_string());
  }
  return rule;
}

json::object FormatStatus(const RuleStatus& status) {
  json::array calls;
  for (const auto& [operation, path] : status.calls) calls.push_back(json::array{operation, path});
  return {{"calls", std::move(calls)},
          {"fault_count", status.fault_count},
          {"blocked_count", status.blocked_count}};
}

json::object FormatStatistics(const Server::Statistics& statistics) {
  json::object call_counts;
  for (const auto& [operation, count] : statistics.call_counts) call_counts[operation] = count;
  return {{"call_counts", std::move(call_counts)},
          {"peak_concurrency", statistics.peak_concurrency}};
}

json::value ExecuteCommand(Server& server, const json::object& command) {
  const json::string& name = command.at("command").as_string();
  const auto get_number = [&](std::string_view key) {
    return command.at(key).to_number<std::uint64_t>();
  };
  if (name == "take_statistics") return FormatStatistics(server.TakeStatistics());
  if (name == "add_rule") return server.GetRules().AddRule(ParseRule(command));
  if (name == "get_rule_status") {
    return FormatStatus(server.GetRules().GetStatus(get_number("index")));
  }
  if (name == "disable_rule") {
    server.GetRules().DisableRule(get_number("index"));
  } else {
    GODWIT_CHECK(name == "set_delay", "command={} is unknown", name.c_str());
    server.SetDelay(std::chrono::microseconds(get_number("microseconds")));
  }
  return nullptr;
}

UniqueDescriptor OpenPath(const std::string& path, int flags) {
  UniqueDescriptor descriptor(open(path.c_str(), flags));
  GODWIT_CHECK(descriptor.IsOpen(), "cannot open {}: {}", path, platform::DescribeErrno());
  return descriptor;
}

// Returns the connection.
UniqueDescriptor MountFileSystem(const Options& options) {
  UniqueDescriptor device = OpenPath("/dev/fuse", O_RDWR | (options.is_polling ? O_NONBLOCK : 0));
  const std::string mount_options =
      fmt::format("fd={},rootmode={:o},user_id=0,group_id=0,allow_other{}", *device, S_IFDIR,
                  options.checks_permissions ? ",default_permissions" : "");
  GODWIT_CHECK(mount("slow-storage", options.mount_point.c_str(), "fuse", MS_NODEV | MS_NOSUID,
                     mount_options.c_str()) == 0,
               "cannot mount {}: {}", options.mount_point, platform::DescribeErrno());
  return device;
}

[[noreturn]] void RunServer(const Options& options) {
  umask(0);  // The kernel has applied the caller's mask.
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  limit.rlim_cur = limit.rlim_max;
  setrlimit(RLIMIT_NOFILE, &limit);

  UniqueDescriptor backing_directory = OpenPath(options.backing_directory, O_RDONLY | O_DIRECTORY);
  Server server(MountFileSystem(options), std::move(backing_directory));
  std::deque<DelayQueue> queues;
  for (std::size_t index = 0; index < options.thread_count; ++index) {
    // Polling threads share one queue, so that a preempted one withholds no replies.
    if (options.is_polling ? index == 0 : index % kReadersPerDelayQueue == 0)
      queues.emplace_back(options.is_polling);
    std::thread(&Server::ServeRequests, &server, std::ref(queues.back())).detach();
  }
  for (std::string line; std::getline(std::cin, line);) {
    std::cout << ExecuteCommand(server, json::parse(line).as_object()) << '\n' << std::flush;
  }
  // The exit aborts the connection, which fails every call that is still in progress.
  umount2(options.mount_point.c_str(), MNT_DETACH);
  std::_Exit(EXIT_SUCCESS);
}

}  // namespace
}  // namespace godwit::slow_storage

int main(int argument_count, char** arguments) {
  godwit::slow_storage::Options options;
  CLI::App app("Mounts an uncached passthrough file system that delays, counts and fails calls");
  app.add_option("backing-directory", options.backing_directory)->required();
  app.add_option("mount-point", options.mount_point)->required();
  app.add_option("--threads", options.thread_count, "Threads that execute calls")
      ->check(CLI::PositiveNumber);
  app.add_flag("--check-permissions", options.checks_permissions,
               "Let the kernel check modes and owners, at the cost of further getattr calls");
  app.add_flag("--poll", options.is_polling,
               "Keep each thread running, so that a call wakes no thread but its caller");
  CLI11_PARSE(app, argument_count, arguments);
  godwit::slow_storage::RunServer(options);
}
