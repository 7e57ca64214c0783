#include <fmt/format.h>

#include "apps/godwit/admin_requests.h"
#include "apps/godwit/commands.h"
#include "apps/godwit/output.h"

namespace godwit::cli {
namespace {

using proto::AdminRequest;

struct GroupAddArguments {
  std::string name;
  std::string sid;
  std::optional<std::uint32_t> gid;
};

struct MemberArguments {
  std::string group;
  std::vector<std::string> users;
  bool is_member = false;
};

struct RoleArguments {
  std::string group;
  std::string role;
  bool is_granted = false;
};

constexpr std::pair<proto::GroupRole, std::string_view> kRoleNames[] = {
    {proto::GROUP_ROLE_ADMINISTRATOR, "administrator"},
    {proto::GROUP_ROLE_HELP_DESK, "help-desk"},
    {proto::GROUP_ROLE_BACKUP_OPERATOR, "backup-operator"}};
constexpr char kRoleChoices[] = "administrator, help-desk or backup-operator";

CommandTask AddGroup(Context& context, const GroupAddArguments& arguments) {
  AdminRequest request;
  proto::GroupEntry& group = *request.mutable_group_add();
  group.set_name(arguments.name);
  group.set_sid(arguments.sid);
  if (arguments.gid) group.set_gid(*arguments.gid);
  return SendChange(context, std::move(request));
}

CommandTask RemoveGroup(Context& context, const std::string& name) {
  AdminRequest request;
  request.mutable_group_remove()->set_name(name);
  return SendChange(context, std::move(request));
}

CommandTask SetMembers(Context& context, const MemberArguments& arguments) {
  AdminRequest request;
  proto::GroupMemberRequest& members = *request.mutable_group_member();
  members.set_group(arguments.group);
  members.mutable_users()->Assign(arguments.users.begin(), arguments.users.end());
  members.set_is_member(arguments.is_member);
  return SendChange(context, std::move(request));
}

CommandTask SetRole(Context& context, const RoleArguments& arguments) {
  for (const auto& [role, name] : kRoleNames) {
    if (name != arguments.role) continue;
    AdminRequest request;
    request.mutable_group_role()->set_group(arguments.group);
    request.mutable_group_role()->set_role(role);
    request.mutable_group_role()->set_is_granted(arguments.is_granted);
    co_return co_await SendChange(context, std::move(request));
  }
  co_return FailUsage(
      fmt::format("ROLE {:?} is invalid; expected {}", arguments.role, kRoleChoices));
}

std::vector<std::string> ListRoleNames(const proto::GroupEntry& group) {
  std::vector<std::string> names;
  for (const auto& [role, name] : kRoleNames) {
    if (std::ranges::count(group.roles(), role) > 0) names.emplace_back(name);
  }
  return names;
}

CommandTask ListGroups(Context& context) {
  const auto listing = co_await FetchGroups(context);
  if (!listing) co_return Fail(listing.error());
  boost::json::array groups;
  Table table = {{"NAME", "SID", "GID", "ROLES"}};
  for (const proto::GroupEntry& group : listing->group_list().groups()) {
    const std::vector<std::string> roles = ListRoleNames(group);
    groups.push_back({{"name", group.name()},
                      {"sid", group.sid()},
                      {"gid", group.gid()},
                      {"roles", boost::json::array(roles.begin(), roles.end())}});
    table.push_back({group.name(), group.sid(), fmt::to_string(group.gid()),
                     fmt::to_string(fmt::join(roles, ","))});
  }
  context.is_json ? PrintJson(groups) : PrintTable(std::move(table));
  co_return {};
}

void SetMemberAction(Command command, bool is_member) {
  MemberArguments& arguments = command.SetAction(SetMembers);
  arguments.is_member = is_member;
  command.AddRequired("GROUP", arguments.group, "The group");
  command.AddRequired("USER", arguments.users, "One or more users");
}

void SetRoleAction(Command command, bool is_granted) {
  RoleArguments& arguments = command.SetAction(SetRole);
  arguments.is_granted = is_granted;
  command.AddRequired("GROUP", arguments.group, "A local group, or one of the domain");
  command.AddRequired("ROLE", arguments.role, kRoleChoices);
}

}  // namespace

void AddGroupCommands(Command root) {
  Command group = root.AddCommand("group", "Administer groups");

  Command add = group.AddCommand("add", "Add a group", "godwit group add engineering --gid 2000");
  GroupAddArguments& arguments = add.SetAction(AddGroup);
  add.AddRequired("NAME", arguments.name, "Differs from the names of all users and groups");
  add.AddOption("--sid SID", arguments.sid, "The security identifier (default: generated)");
  add.AddOption("--gid GID", arguments.gid, "Its ID in POSIX permissions (default: allocated)");

  SetMemberAction(group.AddCommand("add-member", "Add users to a group",
                                   "godwit group add-member engineering alice bob"),
                  /*is_member=*/true);
  SetMemberAction(group.AddCommand("remove-member", "Remove users from a group",
                                   "godwit group remove-member engineering bob"),
                  /*is_member=*/false);
  SetRoleAction(group.AddCommand("grant", "Give a role to a group's members",
                                 "godwit group grant operations backup-operator"),
                /*is_granted=*/true);
  SetRoleAction(group.AddCommand("revoke", "Take a role from a group's members",
                                 "godwit group revoke operations backup-operator"),
                /*is_granted=*/false);
  group
      .AddCommand("list", "List the groups; `user list` shows their members",
                  "godwit group list --json")
      .SetAction(ListGroups);

  Command remove = group.AddCommand("remove", "Remove a group; its ID mapping remains",
                                    "godwit group remove engineering");
  remove.AddRequired("NAME", remove.SetAction(RemoveGroup), "The group");
}

}  // namespace godwit::cli
