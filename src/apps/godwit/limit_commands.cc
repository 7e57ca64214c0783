#include <fmt/format.h>

#include "apps/godwit/admin_requests.h"
#include "apps/godwit/commands.h"
#include "apps/godwit/output.h"

namespace godwit::cli {
namespace {

struct LimitSetArguments {
  std::string user;
  std::optional<std::uint64_t> bytes_per_second;
  std::optional<std::uint32_t> requests_per_second;
  std::optional<std::uint32_t> concurrent_request_count;
};

CommandTask SetLimit(Context& context, const LimitSetArguments& arguments) {
  proto::AdminRequest request;
  request.mutable_user_set()->set_name(arguments.user);
  proto::UserLimit& limit = *request.mutable_user_set()->mutable_limit();
  if (arguments.bytes_per_second) limit.set_bytes_per_second(*arguments.bytes_per_second);
  if (arguments.requests_per_second) limit.set_requests_per_second(*arguments.requests_per_second);
  if (arguments.concurrent_request_count)
    limit.set_concurrent_request_count(*arguments.concurrent_request_count);
  if (limit.ByteSizeLong() == 0) {
    co_return FailUsage(
        "expected --bytes-per-second, --requests-per-second or --concurrent-requests");
  }
  co_return co_await SendChange(context, std::move(request));
}

CommandTask RemoveLimit(Context& context, const std::string& user) {
  co_return co_await SetLimit(context, {user, 0, 0, 0});
}

CommandTask ListLimits(Context& context) {
  const auto listing = co_await FetchUsers(context);
  if (!listing) co_return Fail(listing.error());
  const auto format_limit = [](std::uint64_t value) {
    return value == 0 ? "-" : fmt::to_string(value);
  };
  boost::json::array limits;
  Table table = {{"USER", "BYTES/S", "REQUESTS/S", "CONCURRENT REQUESTS"}};
  for (const auto& user : listing->user_list().users()) {
    const std::uint64_t byte_rate = user.limit().bytes_per_second();
    const std::uint32_t request_rate = user.limit().requests_per_second();
    const std::uint32_t request_count = user.limit().concurrent_request_count();
    if (byte_rate == 0 && request_rate == 0 && request_count == 0) continue;
    limits.push_back({{"user", user.name()},
                      {"bytes_per_second", byte_rate},
                      {"requests_per_second", request_rate},
                      {"concurrent_requests", request_count}});
    table.push_back({user.name(), format_limit(byte_rate), format_limit(request_rate),
                     format_limit(request_count)});
  }
  context.is_json ? PrintJson(limits) : PrintTable(std::move(table));
  co_return {};
}

}  // namespace

void AddLimitCommands(Command root) {
  Command limit = root.AddCommand("limit", "Limit what a user may ask of each node");

  Command set = limit.AddCommand(
      "set", "Set a user's limits; 0 selects the default, and the others are kept",
      "godwit limit set backup --bytes-per-second 50000000 --requests-per-second 2000");
  LimitSetArguments& arguments = set.SetAction(SetLimit);
  set.AddRequired("USER", arguments.user, "The user");
  set.AddOption("--bytes-per-second N", arguments.bytes_per_second,
                "Read and written together (default: unlimited)");
  set.AddOption("--requests-per-second N", arguments.requests_per_second,
                "An SMB compound counts once (default: unlimited)");
  set.AddOption("--concurrent-requests N", arguments.concurrent_request_count,
                "While other users are active (default: 8, and 1 for every 16 sessions)");

  limit.AddCommand("list", "List the users who have a limit", "godwit limit list --json")
      .SetAction(ListLimits);
  Command remove =
      limit.AddCommand("remove", "Restore a user's defaults", "godwit limit remove backup");
  remove.AddRequired("USER", remove.SetAction(RemoveLimit), "The user");
}

}  // namespace godwit::cli
