#include <absl/strings/match.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <boost/algorithm/string/case_conv.hpp>
#include <fmt/format.h>

#include "apps/godwit/admin_requests.h"
#include "apps/godwit/cluster_status.h"
#include "apps/godwit/commands.h"
#include "apps/godwit/inspection.h"
#include "apps/godwit/output.h"
#include "identity/shares.h"

namespace godwit::cli {
namespace {

using proto::AdminRequest;
using proto::ShareAccessRequest;

struct ShareSetArguments {
  bool should_create = false;
  bool should_adopt_directory = false;
  bool has_home_directories = false;
  std::string name;
  std::string path;
  std::optional<std::uint32_t> file_system_id;
  std::vector<std::string> read_list;
  std::vector<std::string> write_list;
  std::optional<std::uint32_t> gid;
  std::optional<std::string> guests;
  std::optional<std::uint32_t> max_cache_age_seconds;
  std::optional<std::string> storage_access;
  std::optional<std::string> traverse_check;
  std::optional<std::string> access_based_enumeration;
  std::optional<std::string> dfs_root;
  std::optional<std::string> continuously_available;
  std::optional<std::string> blocked_names;
  std::optional<std::uint32_t> recycle_days;
  std::optional<std::uint32_t> hourly_snapshots;
  std::optional<std::uint32_t> daily_snapshots;
};

struct AccessArguments {
  std::string share;
  std::string user;
  std::string access;
};

// The node that executes the request stores the volume ID in what it sees at the share's path. If
// the hosts' mounts differ, a random node would make that a random directory.
CommandTask SendThroughFirstActiveNode(Context& context, AdminRequest request) {
  const auto status = QueryClusterStatus(context.configuration, std::nullopt, context.timeout);
  if (!status) co_return Fail(status.error());
  const auto& nodes = context.configuration.node_addresses;
  const auto first = std::ranges::find_if(nodes, [&](const auto& node) {
    return GetNodeState(*status, ToInteger(node.first)) == "active";
  });
  if (first == nodes.end()) co_return co_await SendChange(context, std::move(request));
  client::Session session(
      context.session.GetLoop(), context.configuration,
      {.node = first->first, .connect_timeout = context.timeout, .retry_timeout = context.timeout});
  const auto response = co_await session.SendAdminRequest(std::move(request));
  if (!response) co_return Fail(response.error());
  std::ignore = co_await session.LogOff();
  co_return {};
}

Result<bool, Error> ParseYesOrNo(std::string_view option, const std::string& text) {
  bool value = false;
  if (absl::SimpleAtob(text, &value)) return value;
  return FailUsage(fmt::format("{} {:?} is invalid; expected yes or no", option, text));
}

CommandTask SetShare(Context& context, const ShareSetArguments& arguments) {
  AdminRequest request;
  proto::ShareSetRequest& share = *request.mutable_share_set();
  share.set_create(arguments.should_create);
  share.set_adopt_directory(arguments.should_adopt_directory);
  share.set_name(arguments.name);
  share.set_path(arguments.path);
  if (arguments.file_system_id) share.set_file_system_id(*arguments.file_system_id);
  share.mutable_read_list()->Assign(arguments.read_list.begin(), arguments.read_list.end());
  share.mutable_write_list()->Assign(arguments.write_list.begin(), arguments.write_list.end());
  share.set_has_home_directories(arguments.has_home_directories);
  if (share.has_home_directories() && share.read_list().empty() && share.write_list().empty())
    share.add_write_list(std::string(identity::kEveryUser));
  if (arguments.gid) share.set_gid(*arguments.gid);
  if (arguments.max_cache_age_seconds) {
    share.set_max_cache_age_seconds(*arguments.max_cache_age_seconds);
  }
  if (arguments.blocked_names) share.set_blocked_names(*arguments.blocked_names);
  if (arguments.recycle_days) share.set_recycle_days(*arguments.recycle_days);
  if (arguments.hourly_snapshots) share.set_hourly_snapshots(*arguments.hourly_snapshots);
  if (arguments.daily_snapshots) share.set_daily_snapshots(*arguments.daily_snapshots);
  if (arguments.guests) {
    share.set_allows_guest_writes(absl::EqualsIgnoreCase(*arguments.guests, "write"));
    bool allows_guests = true;
    if (!share.allows_guest_writes() && !absl::SimpleAtob(*arguments.guests, &allows_guests)) {
      co_return FailUsage(
          fmt::format("--guests {:?} is invalid; expected yes or no, or write", *arguments.guests));
    }
    share.set_allows_guests(allows_guests);
  }
  if (const auto& access = arguments.storage_access) {
    if (access != "shared" && access != "exclusive") {
      co_return FailUsage(
          fmt::format("--storage-access {:?} is invalid; expected shared or exclusive", *access));
    }
    share.set_is_storage_exclusive(access == "exclusive");
  }
  if (arguments.traverse_check) {
    const auto value = ParseYesOrNo("--traverse-check", *arguments.traverse_check);
    if (!value) co_return Fail(value.error());
    share.set_checks_traversal(*value);
  }
  if (arguments.access_based_enumeration) {
    const auto value =
        ParseYesOrNo("--access-based-enumeration", *arguments.access_based_enumeration);
    if (!value) co_return Fail(value.error());
    share.set_hides_unreadable_entries(*value);
  }
  if (arguments.continuously_available) {
    const auto value = ParseYesOrNo("--continuously-available", *arguments.continuously_available);
    if (!value) co_return Fail(value.error());
    share.set_is_continuously_available(*value);
  }
  if (arguments.dfs_root) {
    const auto value = ParseYesOrNo("--dfs-root", *arguments.dfs_root);
    if (!value) co_return Fail(value.error());
    share.set_is_dfs_root(*value);
  }
  if (!context.node && (share.create() || share.adopt_directory())) {
    co_return co_await SendThroughFirstActiveNode(context, std::move(request));
  }
  co_return co_await SendChange(context, std::move(request));
}

CommandTask SetAccess(Context& context, const AccessArguments& arguments) {
  ShareAccessRequest::Access access{};
  if (!ShareAccessRequest::Access_Parse(boost::to_upper_copy(arguments.access), &access)) {
    co_return FailUsage(
        fmt::format("ACCESS {:?} is invalid; expected write, read or none", arguments.access));
  }
  AdminRequest request;
  request.mutable_share_access()->set_share(arguments.share);
  request.mutable_share_access()->set_user(arguments.user);
  request.mutable_share_access()->set_access(access);
  co_return co_await SendChange(context, std::move(request));
}

CommandTask RemoveShare(Context& context, const std::string& name) {
  AdminRequest request;
  request.mutable_share_remove()->set_name(name);
  return SendChange(context, std::move(request));
}

CommandTask RefreshShare(Context& context, const std::string& name) {
  AdminRequest request;
  request.mutable_share_refresh()->set_name(name);
  const auto response = co_await context.session.SendAdminRequest(std::move(request));
  if (!response) co_return Fail(response.error());
  WarnOfSilentNodes(context, response->share_refresh().silent_node_ids());
  co_return {};
}

const char* DescribeGuestAccess(const proto::ShareEntry& share) {
  if (!share.allows_guests()) return "no";
  return share.allows_guest_writes() ? "write" : "yes";
}

CommandTask ListShares(Context& context) {
  const auto listing = co_await FetchShares(context);
  if (!listing) co_return Fail(listing.error());
  boost::json::array shares;
  Table table = {{"NAME", "PATH", "FILE SYSTEM", "GID", "GUESTS", "WRITE", "READ"}};
  for (const proto::ShareEntry& share : listing->share_list().shares()) {
    const auto& writers = share.write_list();
    const auto& readers = share.read_list();
    const std::vector<std::string> patterns =
        absl::StrSplit(share.blocked_names(), ',', absl::SkipEmpty());
    shares.push_back({{"name", share.name()},
                      {"path", share.path()},
                      {"file_system_id", share.file_system_id()},
                      {"gid", share.gid()},
                      {"allows_guests", share.allows_guests()},
                      {"allows_guest_writes", share.allows_guest_writes()},
                      {"max_cache_age_seconds", identity::GetMaxCacheAge(share).count()},
                      {"storage_access", share.is_storage_exclusive() ? "exclusive" : "shared"},
                      {"traverse_check", !share.has_traverse_bypass_time()},
                      {"access_based_enumeration", share.hides_unreadable_entries()},
                      {"dfs_root", share.is_dfs_root()},
                      {"continuously_available", share.is_continuously_available()},
                      {"home_directories", share.has_home_directories()},
                      {"block_names", boost::json::array(patterns.begin(), patterns.end())},
                      {"recycle_days", share.recycle_days()},
                      {"hourly_snapshots", share.hourly_snapshots()},
                      {"daily_snapshots", share.daily_snapshots()},
                      {"write_list", boost::json::array(writers.begin(), writers.end())},
                      {"read_list", boost::json::array(readers.begin(), readers.end())}});
    table.push_back({share.name(), share.path(), fmt::to_string(share.file_system_id()),
                     fmt::to_string(share.gid()), DescribeGuestAccess(share),
                     fmt::to_string(fmt::join(writers, ",")),
                     fmt::to_string(fmt::join(readers, ","))});
  }
  context.is_json ? PrintJson(shares) : PrintTable(std::move(table));
  co_return {};
}

ShareSetArguments& SetShareAction(Command command) {
  ShareSetArguments& arguments = command.SetAction(SetShare);
  command.AddRequired("NAME", arguments.name, "The share");
  command.AddOption("--gid GID", arguments.gid,
                    "The group with which all users access its files (initially the directory's)");
  command.AddOption("--guests no|yes|write", arguments.guests,
                    "Whether guests can read, or also write (initially no)");
  command.AddOption("--max-cache-age SECONDS", arguments.max_cache_age_seconds,
                    "How long a name that changes directly on the storage can go unnoticed "
                    "(initially 10)");
  command.AddOption("--storage-access shared|exclusive", arguments.storage_access,
                    "With exclusive, only the cluster changes the files, and a direct change needs "
                    "`share refresh` (initially shared)");
  command.AddOption("--traverse-check yes|no", arguments.traverse_check,
                    "Whether a path needs the right to traverse each directory (initially no)");
  command.AddOption("--access-based-enumeration yes|no", arguments.access_based_enumeration,
                    "Whether listings omit what the user cannot read (initially no)");
  command.AddOption("--dfs-root yes|no", arguments.dfs_root,
                    "Whether SMB clients follow its DFS links (initially no; see `godwit dfs`)");
  command.AddOption("--continuously-available yes|no", arguments.continuously_available,
                    "Whether SMB clients get persistent handles (initially no)");
  command.AddOption("--block-names PATTERN,...", arguments.blocked_names,
                    "Names that clients cannot create, with * and ? (initially '')");
  command.AddOption("--recycle-days N", arguments.recycle_days,
                    "For how long a deleted file stays in the recycle bin (initially 0)");
  return arguments;
}

}  // namespace

void AddShareCommands(Command root) {
  Command share = root.AddCommand("share", "Administer shares");

  Command add = share.AddCommand(
      "add", "Export a directory to the listed users",
      "godwit share add cad /mnt/storage/cad --write alice --write bob --read '*'");
  ShareSetArguments& arguments = SetShareAction(add);
  arguments.should_create = true;
  add.AddRequired("PATH", arguments.path, "An absolute path that is the same on every node");
  add.AddOption("--write NAME", arguments.write_list,
                "A user or group that can read and write; '*' is every user");
  add.AddOption("--read NAME", arguments.read_list,
                "A user or group that can read; '*' is every user");
  add.AddFlag("--home-directories", arguments.has_home_directories,
              "Give each listed user, by default every user, a private directory below PATH");
  add.AddOption("--file-system-id ID", arguments.file_system_id,
                "The ID of the shares that reach the same files through another mount");

  Command set =
      share.AddCommand("set", "Change a share's options", "godwit share set cad --gid 2000");
  ShareSetArguments& set_arguments = SetShareAction(set);
  set.AddOption("--hourly-snapshots N", set_arguments.hourly_snapshots,
                "On CephFS: take a snapshot each hour, and keep the latest N (initially 0)");
  set.AddOption("--daily-snapshots N", set_arguments.daily_snapshots, "Likewise each day");
  set.AddFlag("--adopt-directory", set_arguments.should_adopt_directory,
              "Accept the directory that is now at its path, and the volumes mounted inside it");
  set.AddOption("--file-system-id ID", set_arguments.file_system_id,
                "With --adopt-directory: as for `share add`");

  Command access =
      share.AddCommand("access", "Change the access of a user or group to a share",
                       "godwit share access data alice write\ngodwit share access data '*' none");
  AccessArguments& access_arguments = access.SetAction(SetAccess);
  access.AddRequired("NAME", access_arguments.share, "The share");
  access.AddRequired("USER", access_arguments.user, "A user, a group, or '*' for every user");
  access.AddRequired("ACCESS", access_arguments.access, "write, read or none");

  share.AddCommand("list", "List the shares", "godwit share list --json").SetAction(ListShares);

  Command refresh =
      share.AddCommand("refresh", "Make all nodes see the changes made directly on the storage",
                       "godwit share refresh cad");
  refresh.AddRequired("NAME", refresh.SetAction(RefreshShare), "The share");

  Command remove = share.AddCommand("remove", "Stop exporting a directory; its files remain",
                                    "godwit share remove cad");
  remove.AddRequired("NAME", remove.SetAction(RemoveShare), "The share");
}

}  // namespace godwit::cli
