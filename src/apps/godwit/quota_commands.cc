#include <map>

#include <absl/strings/ascii.h>
#include <fmt/format.h>

#include "apps/godwit/admin_requests.h"
#include "apps/godwit/commands.h"
#include "apps/godwit/output.h"
#include "apps/godwit/remote_path.h"
#include "base/parse_integer.h"
#include "file_store/names.h"

namespace godwit::cli {
namespace {

constexpr std::string_view kUnits = "KMGTP";

struct QuotaSetArguments {
  std::string path;
  std::string size;
};

// As in Explorer, a unit is a power of 1024.
std::optional<std::uint64_t> ParseSize(const std::string& argument) {
  const std::string text = absl::AsciiStrToUpper(argument);
  if (text == "NONE") return 0;
  const std::size_t end = std::min(text.find_first_not_of("0123456789"), text.size());
  const auto count = ParseInteger<std::uint64_t>(text.substr(0, end));
  std::string_view unit = std::string_view(text).substr(end);
  std::size_t shift = 0;
  if (!unit.empty() && kUnits.find(unit.front()) != std::string_view::npos) {
    shift = 10 * (kUnits.find(unit.front()) + 1);
    unit.remove_prefix(unit.substr(1) == "IB" ? 2 : 1);
  }
  if (!count || (!unit.empty() && unit != "B") || *count > (UINT64_MAX >> shift))
    return std::nullopt;
  return *count << shift;
}

std::string FormatSize(std::uint64_t byte_count) {
  auto value = static_cast<double>(byte_count);
  std::size_t index = 0;
  for (; value >= 1024 && index < kUnits.size(); ++index) value /= 1024;
  return index == 0 ? fmt::to_string(byte_count)
                    : fmt::format("{:.1f}{}", value, kUnits[index - 1]);
}

CommandTask SetQuota(Context& context, const QuotaSetArguments& arguments) {
  const auto limit_bytes = ParseSize(arguments.size);
  if (!limit_bytes) {
    co_return FailUsage(fmt::format(
        "SIZE {:?} is invalid; expected none, or an integer with an optional K, M, G, T or P",
        arguments.size));
  }
  const RemotePath path = RemotePath::Parse(arguments.path);
  proto::AdminRequest request;
  request.mutable_quota_set()->set_share(path.share);
  request.mutable_quota_set()->set_path(path.path);
  request.mutable_quota_set()->set_limit_bytes(*limit_bytes);
  co_return co_await SendChange(context, std::move(request));
}

CommandTask ListQuotas(Context& context, const std::optional<std::string>& path) {
  std::vector<RemotePath> roots;
  if (path) {
    roots.push_back(RemotePath::Parse(*path));
  } else {
    const auto shares = co_await FetchShares(context);
    if (!shares) co_return Fail(shares.error());
    for (const proto::ShareEntry& share : shares->share_list().shares())
      roots.push_back({share.name()});
  }
  std::map<std::pair<std::string, std::string>, proto::QuotaListResponse::Quota> quotas;
  for (const RemotePath& root : roots) {
    proto::AdminRequest request;
    request.mutable_quota_list()->set_share(root.share);
    do {
      const auto response = co_await context.session.SendAdminRequest(request);
      if (!response) co_return Fail(response.error());
      for (const auto& quota : response->quota_list().quotas()) {
        if (root.path.empty() ||
            files::IsAtOrBelow(files::FoldName(quota.path()), files::FoldName(root.path)))
          quotas[{root.share, quota.path()}] = quota;
      }
      request.mutable_quota_list()->set_start_after(response->quota_list().next());
    } while (!request.quota_list().start_after().empty());
  }
  boost::json::array objects;
  Table table = {{"DIRECTORY", "USED", "LIMIT"}};
  for (const auto& [key, quota] : quotas) {
    objects.push_back({{"share", key.first},
                       {"path", quota.path()},
                       {"used_bytes", quota.used_bytes()},
                       {"limit_bytes", quota.limit_bytes()}});
    table.push_back({RemotePath{key.first, quota.path()}.ToString(), FormatSize(quota.used_bytes()),
                     FormatSize(quota.limit_bytes())});
  }
  context.is_json ? PrintJson(objects) : PrintTable(std::move(table));
  co_return {};
}

}  // namespace

void AddQuotaCommands(Command root) {
  Command quota = root.AddCommand("quota", "Limit the size of directories");
  Command set =
      quota.AddCommand("set", "Set or remove a directory's quota, which the storage enforces",
                       "godwit quota set homes/alice 20G\ngodwit quota set homes/alice none");
  QuotaSetArguments& arguments = set.SetAction(SetQuota);
  set.AddRequired("SHARE/PATH", arguments.path, "The directory");
  set.AddRequired("SIZE", arguments.size,
                  "In bytes, or with K, M, G, T or P; none or 0 removes it");

  Command list =
      quota.AddCommand("list", "List the quotas and their usage", "godwit quota list --json");
  list.AddOption("SHARE[/PATH]", list.SetAction(ListQuotas),
                 "Only those at or below this directory");
}

}  // namespace godwit::cli
