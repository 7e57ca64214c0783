#include <set>

#include <absl/strings/ascii.h>
#include <fmt/format.h>
#include <unistd.h>

#include "apps/godwit/admin_requests.h"
#include "apps/godwit/commands.h"
#include "apps/godwit/computer_account.h"
#include "apps/godwit/output.h"
#include "apps/godwit/text_input.h"
#include "domain/keytab.h"

namespace godwit::cli {
namespace {

using proto::AdminRequest;

struct JoinArguments {
  std::string keytab_path;
  ComputerAccountOptions account{.server_name = "godwit"};
  std::vector<std::string> controllers;
  bool discards_old_keys = false;
};

Task<Result<proto::Keytab, Error>> CreateAccount(Context& context, const JoinArguments& arguments) {
  ComputerAccountOptions options = arguments.account;
  auto password = isatty(STDIN_FILENO) ? PromptForPassword("Password: ") : ReadPasswordLine();
  if (!password) co_return Fail(password.error());
  options.password = *std::move(password);
  if (options.server_name.find('.') == std::string::npos)
    options.server_name += '.' + options.realm;
  absl::AsciiStrToLower(&options.server_name);
  if (!arguments.controllers.empty()) options.controller = arguments.controllers.front();
  // The domain must not be changed for a cluster that would refuse the keys.
  AdminRequest request;
  request.mutable_domain_status();
  const auto response = co_await context.session.SendAdminRequest(std::move(request));
  if (!response) co_return Fail(response.error());
  const std::string& realm = response->domain_status().realm();
  if (!realm.empty() && realm != absl::AsciiStrToUpper(options.realm))
    co_return FailUsage(fmt::format("the cluster is in realm={}; leave that domain first", realm));
  co_return CreateComputerAccount(options);
}

Result<proto::Keytab, Error> ReadKeytabFile(const std::string& path) {
  auto keytab = domain::ReadKeytab(path);
  if (!keytab) return FailUsage(fmt::format("cannot read --keytab {:?}: {}", path, keytab.error()));
  return *std::move(keytab);
}

CommandTask JoinDomain(Context& context, const JoinArguments& arguments) {
  if (arguments.keytab_path.empty() == arguments.account.user.empty())
    co_return FailUsage("expected either --user or --keytab");
  auto keytab = arguments.keytab_path.empty() ? co_await CreateAccount(context, arguments)
                                              : ReadKeytabFile(arguments.keytab_path);
  if (!keytab) co_return Fail(keytab.error());
  AdminRequest request;
  proto::DomainJoinRequest& join = *request.mutable_domain_join();
  join.set_realm(arguments.account.realm);
  *join.mutable_keytab() = *std::move(keytab);
  join.mutable_controllers()->Assign(arguments.controllers.begin(), arguments.controllers.end());
  join.set_discards_old_keys(arguments.discards_old_keys);
  co_return co_await SendChange(context, std::move(request));
}

CommandTask LeaveDomain(Context& context) {
  AdminRequest request;
  request.mutable_domain_leave();
  return SendChange(context, std::move(request));
}

CommandTask RotatePassword(Context& context) {
  AdminRequest request;
  request.mutable_domain_rotate_password();
  return SendChange(context, std::move(request));
}

void PrintStatus(const proto::DomainStatusResponse& status, bool is_json) {
  std::set<std::uint32_t> key_versions;
  for (const proto::KerberosKey& key : status.keys()) key_versions.insert(key.version());
  if (is_json) {
    return PrintJson(
        {{"is_joined", !status.realm().empty()},
         {"realm", status.realm()},
         {"name", status.name()},
         {"sid", status.sid()},
         {"account", status.principal()},
         {"key_versions", boost::json::array(key_versions.begin(), key_versions.end())},
         {"controller", status.controller()},
         {"problem", status.problem()}});
  }
  if (status.realm().empty()) return fmt::print("The cluster has not joined a domain.\n");
  Table table = {{"Realm:", status.realm()},
                 {"Name:", status.name()},
                 {"SID:", status.sid()},
                 {"Account:", status.principal()},
                 {"Key versions:", fmt::to_string(fmt::join(key_versions, ", "))}};
  table.push_back(status.problem().empty() ? Table::value_type{"Controller:", status.controller()}
                                           : Table::value_type{"Problem:", status.problem()});
  PrintTable(std::move(table));
}

CommandTask ShowDomainStatus(Context& context) {
  AdminRequest request;
  request.mutable_domain_status();
  const auto response = co_await context.session.SendAdminRequest(std::move(request));
  if (!response) co_return Fail(response.error());
  PrintStatus(response->domain_status(), context.is_json);
  if (!response->domain_status().problem().empty()) context.exit_code = kProblemExitCode;
  co_return {};
}

}  // namespace

void AddDomainCommands(Command root) {
  Command domain = root.AddCommand("domain", "Let the users of an Active Directory domain log on");

  Command join = domain.AddCommand(
      "join", "Join the whole cluster as one computer account, or replace its keys",
      "godwit domain join --realm CORP.EXAMPLE.COM --user Administrator --name files\n"
      "godwit domain join --realm CORP.EXAMPLE.COM --keytab files.keytab");
  JoinArguments& arguments = join.SetAction(JoinDomain);
  join.AddOption("--user NAME", arguments.account.user,
                 "Create the account as this user of the domain; reads the password from standard "
                 "input");
  join.AddOption("--name HOST", arguments.account.server_name,
                 "With --user: the name by which clients reach the cluster (default: godwit)");
  join.AddOption("--ou DN", arguments.account.organizational_unit,
                 "With --user: the account's organizational unit");
  join.AddFlag("--reuse-account", arguments.account.reuses_account,
               "With --user: take over an existing account, which locks out its current server");
  join.AddOption("--keytab FILE", arguments.keytab_path, "Use these keys of an existing account");
  join.AddRequired("--realm REALM", arguments.account.realm, "The domain's DNS name");
  join.AddOption("--controller HOST", arguments.controllers,
                 "An LDAP server's DNS name; repeatable (default: the domain's SRV records)");
  join.AddFlag("--discard-old-keys", arguments.discards_old_keys,
               "Refuse the tickets that were issued for the keys that this replaces");

  domain
      .AddCommand("status", "Show the domain, and test the keys at one of its controllers",
                  "godwit domain status")
      .SetAction(ShowDomainStatus);
  domain
      .AddCommand("rotate-password", "Give the computer account a new random password",
                  "godwit domain rotate-password")
      .SetAction(RotatePassword);
  domain
      .AddCommand("leave", "Delete the keys, and end the sessions of the domain's users",
                  "godwit domain leave")
      .SetAction(LeaveDomain);
}

}  // namespace godwit::cli
