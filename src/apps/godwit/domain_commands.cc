#include <set>

#include <fmt/format.h>

#include "apps/godwit/admin_requests.h"
#include "apps/godwit/commands.h"
#include "apps/godwit/output.h"
#include "domain/keytab.h"

namespace godwit::cli {
namespace {

using proto::AdminRequest;

struct JoinArguments {
  std::string keytab_path;
  std::string realm;
  std::vector<std::string> controllers;
  bool discards_old_keys = false;
};

CommandTask JoinDomain(Context& context, const JoinArguments& arguments) {
  auto keytab = domain::ReadKeytab(arguments.keytab_path);
  if (!keytab) {
    co_return FailUsage(
        fmt::format("cannot read --keytab {:?}: {}", arguments.keytab_path, keytab.error()));
  }
  AdminRequest request;
  proto::DomainJoinRequest& join = *request.mutable_domain_join();
  join.set_realm(arguments.realm);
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

CommandTask ShowStatus(Context& context) {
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
      "join", "Join the whole cluster with an existing computer account, or replace its keys",
      "godwit domain join --keytab files.keytab --realm CORP.EXAMPLE.COM");
  JoinArguments& arguments = join.SetAction(JoinDomain);
  join.AddRequired("--keytab FILE", arguments.keytab_path, "The keys of the computer account");
  join.AddRequired("--realm REALM", arguments.realm, "The domain's DNS name");
  join.AddOption("--controller HOST", arguments.controllers,
                 "An LDAP server's DNS name; repeatable (default: the domain's SRV records)");
  join.AddFlag("--discard-old-keys", arguments.discards_old_keys,
               "Refuse the tickets that were issued for the keys that this replaces");

  domain
      .AddCommand("status", "Show the domain, and test the keys at one of its controllers",
                  "godwit domain status")
      .SetAction(ShowStatus);
  domain
      .AddCommand("leave", "Delete the keys, and end the sessions of the domain's users",
                  "godwit domain leave")
      .SetAction(LeaveDomain);
}

}  // namespace godwit::cli
