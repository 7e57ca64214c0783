#include <algorithm>
#include <filesystem>

#include <fmt/format.h>

#include "apps/godwit/admin_requests.h"
#include "apps/godwit/commands.h"
#include "apps/godwit/migration/parameter_table.h"
#include "apps/godwit/migration/plan.h"
#include "apps/godwit/output.h"
#include "identity/id_map.h"
#include "identity/names.h"

namespace godwit::cli {
namespace {

using migration::GuestAccess;
using migration::Omission;
using migration::Plan;
using migration::SharePlan;
using proto::AdminRequest;

struct MigrationArguments {
  std::string path;
  std::vector<std::string> ignored_names;
  std::vector<std::string> domain_sids;
};

Result<Plan, Error> ReadPlan(const MigrationArguments& arguments) {
  migration::Options options;
  for (const std::string& name : arguments.ignored_names) {
    options.ignored_keys.emplace(migration::ResolveSynonym(migration::NormalizeName(name)));
  }
  for (const std::string& argument : arguments.domain_sids) {
    const std::size_t end = argument.find('=');
    const auto sid = identity::NormalizeSid(argument.substr(end + 1));
    if (end == std::string::npos || !sid) {
      return FailUsage(fmt::format("--domain-sid {:?} is invalid; expected DOMAIN=SID", argument));
    }
    options.domain_sids[migration::NormalizeName(argument.substr(0, end))] = *sid;
  }
  const auto parameters =
      migration::ReadSmbConf(arguments.path, !options.ignored_keys.contains("include"));
  if (!parameters) return Fail(parameters.error());
  if (parameters->empty()) return FailUsage(fmt::format("{:?} has no settings", arguments.path));
  return migration::BuildPlan(*parameters, options);
}

std::string DescribeLine(const migration::Parameter& parameter) {
  if (parameter.IsHeader()) return fmt::format("[{}]", parameter.section);
  return fmt::format("[{}] {} = {}", parameter.section, parameter.name, parameter.value);
}

const char* GetGuestAccessName(GuestAccess access) {
  constexpr const char* kNames[] = {"no", "yes", "write"};
  return kNames[ToInteger(access)];
}

void PrintOmissions(const Plan& plan, bool needs_action, std::string_view heading) {
  bool has_heading = false;
  for (const Omission& omission : plan.omissions) {
    if (omission.needs_action != needs_action) continue;
    if (!std::exchange(has_heading, true)) fmt::print("\n{}\n", heading);
    fmt::print("  {}: {}\n      {}{}\n", EscapeText(omission.parameter.location),
               EscapeText(DescribeLine(omission.parameter)),
               omission.protects_data ? "PROTECTS DATA: " : "", EscapeText(omission.reason));
  }
}

std::string JoinNames(const std::vector<migration::ListEntry>& entries) {
  std::vector<std::string> names(entries.size());
  std::ranges::transform(entries, names.begin(), &migration::ListEntry::name);
  return fmt::to_string(fmt::join(names, ","));
}

std::string DescribePath(const SharePlan& share) {
  return share.path + (share.has_home_directories ? "/%U" : "");
}

void PrintPlan(const Plan& plan) {
  Table shares = {{"SHARE", "PATH", "GROUP", "GUESTS", "HIDES", "WRITE", "READ"}};
  for (const SharePlan& share : plan.shares) {
    shares.push_back({share.header.section, DescribePath(share), share.group,
                      GetGuestAccessName(share.guest_access),
                      share.hides_unreadable_entries ? "unreadable" : "",
                      JoinNames(share.write_list), JoinNames(share.read_list)});
  }
  PrintTable(std::move(shares));
  for (const auto& [parameter, range] : plan.ranges) {
    fmt::print("\nID range: domain_sid={} first_id={} last_id={} first_rid={}\n",
               range.domain_sid(), range.first_id(), range.last_id(), range.first_relative_id());
  }
  PrintOmissions(plan, /*needs_action=*/false, "Not carried over:");
  PrintOmissions(plan, /*needs_action=*/true, "Not carried over, and needs action:");
}

void PrintJsonPlan(const Plan& plan) {
  boost::json::array shares;
  for (const SharePlan& share : plan.shares) shares.emplace_back(share.header.section);
  boost::json::array omissions;
  for (const Omission& omission : plan.omissions) {
    const migration::Parameter& parameter = omission.parameter;
    omissions.push_back({{"location", parameter.location},
                         {"section", parameter.section},
                         {"name", parameter.name},
                         {"value", parameter.value},
                         {"reason", omission.reason},
                         {"needs_action", omission.needs_action},
                         {"protects_data", omission.protects_data}});
  }
  PrintJson({{"shares", shares}, {"range_count", plan.ranges.size()}, {"omissions", omissions}});
}

// Sends a plan's changes, and leaves in it what the cluster has accepted.
class Applier {
 public:
  Applier(Context& context, Plan& plan) : context_(context), plan_(plan) {}

  CommandTask ApplyPlan() {
    if (auto read = co_await ReadCluster(); !read) co_return read;
    // The ranges come first, because a share's lists can make the cluster allocate IDs.
    for (migration::RangePlan& range : std::exchange(plan_.ranges, {})) {
      const auto is_equal = [&](const proto::IdRange& other) {
        return other.SerializeAsString() == range.range.SerializeAsString();
      };
      AdminRequest request;
      *request.mutable_id_range_add() = range.range;
      if (std::ranges::any_of(ranges_, is_equal) || co_await TryChange(request, range.parameter)) {
        plan_.ranges.push_back(std::move(range));
      }
    }
    for (SharePlan& share : std::exchange(plan_.shares, {})) {
      if (co_await ApplyShare(share)) plan_.shares.push_back(std::move(share));
    }
    co_return result_;
  }

 private:
  CommandTask ReadCluster() {
    const auto shares = co_await FetchShares(context_);
    if (!shares) co_return Fail(shares.error());
    for (const proto::ShareEntry& share : shares->share_list().shares()) {
      shares_[identity::FoldName(share.name())] = share;
    }
    const auto groups = co_await FetchGroups(context_);
    if (!groups) co_return Fail(groups.error());
    for (const proto::GroupEntry& group : groups->group_list().groups()) {
      gids_[identity::FoldName(group.name())] = group.gid();
    }
    AdminRequest request;
    request.mutable_id_map_list();
    const auto mappings = co_await context_.session.SendAdminRequest(std::move(request));
    if (!mappings) co_return Fail(mappings.error());
    ranges_.assign(mappings->id_map_list().ranges().begin(),
                   mappings->id_map_list().ranges().end());
    co_return {};
  }

  Task<bool> ApplyShare(SharePlan& share) {
    const migration::Parameter& header = share.header;
    const auto entry = shares_.find(identity::FoldName(header.section));
    const proto::ShareEntry existing = entry == shares_.end() ? proto::ShareEntry() : entry->second;
    const std::string existing_path =
        existing.path() + (existing.has_home_directories() ? "/%U" : "");
    AdminRequest request;
    proto::ShareSetRequest& fields = *request.mutable_share_set();
    fields.set_name(header.section);
    if (entry == shares_.end()) {
      fields.set_create(true);
      fields.set_path(share.path);
      fields.set_has_home_directories(share.has_home_directories);
    } else if (std::filesystem::path(existing_path) / "" !=
               (std::filesystem::path(DescribePath(share)) / "").lexically_normal()) {
      Omit(header, fmt::format("a share with this name has path={:?}", existing_path));
      co_return false;
    }
    if (existing.recycle_days() == 0) fields.set_recycle_days(share.recycle_days);
    // By default every user would get the directory's group, which Samba gives only its members.
    if (entry == shares_.end() || share.group.empty()) fields.set_gid(identity::kNoShareGid);
    fields.set_checks_traversal(true);  // As Samba does.
    if (share.has_home_directories) fields.set_requires_existing_home(true);
    fields.set_allows_guests(share.guest_access != GuestAccess::kNone);
    fields.set_allows_guest_writes(share.guest_access == GuestAccess::kWrite);
    if (share.is_continuously_available) fields.set_is_continuously_available(true);
    if (!share.blocked_names.empty()) fields.set_blocked_names(share.blocked_names);
    if (share.is_dfs_root) fields.set_is_dfs_root(true);
    if (share.hides_unreadable_entries) fields.set_hides_unreadable_entries(true);
    if (const auto gid = gids_.find(identity::FoldName(share.group)); gid != gids_.end()) {
      fields.set_gid(gid->second);
    } else if (!share.group.empty()) {
      Omit(header, fmt::format("`force group`: group={:?} does not exist; add it, or see `godwit "
                               "share set --gid`",
                               std::exchange(share.group, "")));
    }
    if (!co_await TryChange(request, header)) co_return false;
    KeepDecidedWriters(existing, share);
    const auto lists_every_user = [](const auto& list, auto... projection) {
      return std::ranges::count(list, identity::kEveryUser, projection...) > 0;
    };
    if ((lists_every_user(existing.write_list()) || lists_every_user(existing.read_list())) &&
        !lists_every_user(share.write_list, &migration::ListEntry::name) &&
        !lists_every_user(share.read_list, &migration::ListEntry::name)) {
      std::vector<migration::ListEntry> every_user{{std::string(identity::kEveryUser)}};
      co_await ApplyList(header, every_user, proto::ShareAccessRequest::NONE);
    }
    co_await ApplyList(header, share.write_list, proto::ShareAccessRequest::WRITE);
    co_await ApplyList(header, share.read_list, proto::ShareAccessRequest::READ);
    co_return true;
  }

  // A name that the plan could not give write access has it if the administrator has decided so.
  // kEveryUser is no such decision: it includes each user of Samba's `read list`.
  void KeepDecidedWriters(const proto::ShareEntry& existing, SharePlan& share) {
    for (const std::string& name : existing.write_list()) {
      if (name == identity::kEveryUser) continue;
      const auto is_name = [&](const std::string& other) {
        return identity::FoldName(other) == identity::FoldName(name);
      };
      const auto is_decided = [&](const Omission& omission) {
        return omission.share == share.header.section && is_name(omission.undecided_writer);
      };
      if (std::erase_if(plan_.omissions, is_decided) == 0) continue;
      std::erase_if(share.read_list, [&](const auto& entry) { return is_name(entry.name); });
      share.write_list.push_back({name});
    }
  }

  // One request per name, so that an unknown one does not keep the others out.
  Task<> ApplyList(const migration::Parameter& header, std::vector<migration::ListEntry>& entries,
                   proto::ShareAccessRequest::Access access) {
    for (migration::ListEntry& entry : std::exchange(entries, {})) {
      AdminRequest request;
      request.mutable_share_access()->set_share(header.section);
      request.mutable_share_access()->set_user(entry.name);
      request.mutable_share_access()->set_kind(entry.kind);
      request.mutable_share_access()->set_access(access);
      if (co_await TryChange(request, header)) entries.push_back(std::move(entry));
    }
  }

  // A refusal becomes an omission. After the loss of the cluster, nothing more is sent.
  Task<bool> TryChange(const AdminRequest& request, const migration::Parameter& parameter) {
    if (!result_) co_return false;
    const CommandResult result = co_await SendChange(context_, request);
    if (result) co_return true;
    if (GetExitCode(result.error().status) == GetExitCode(Status::kSessionLost)) result_ = result;
    Omit(parameter, DescribeError(result.error()));
    co_return false;
  }

  void Omit(const migration::Parameter& parameter, std::string reason) {
    plan_.omissions.push_back({parameter, std::move(reason), /*needs_action=*/true});
  }

  Context& context_;
  Plan& plan_;
  CommandResult result_;
  std::map<std::string, proto::ShareEntry> shares_;  // Both by folded name.
  std::map<std::string, std::uint32_t> gids_;
  std::vector<proto::IdRange> ranges_;
};

CommandResult ShowPlan(const MigrationArguments& arguments) {
  return ReadPlan(arguments).map(PrintPlan);
}

CommandTask ApplyPlan(Context& context, const MigrationArguments& arguments) {
  auto plan = ReadPlan(arguments);
  if (!plan) co_return Fail(plan.error());
  if (auto applied = co_await Applier(context, *plan).ApplyPlan(); !applied) co_return applied;
  context.is_json ? PrintJsonPlan(*plan) : PrintPlan(*plan);
  if (std::ranges::any_of(plan->omissions, &Omission::needs_action)) {
    context.exit_code = kIncompleteExitCode;
  }
  co_return {};
}

void AddArguments(Command command, MigrationArguments& arguments) {
  command.AddRequired("FILE", arguments.path, "Samba's smb.conf; '-' is standard input");
  command.AddOption("--domain-sid DOMAIN=SID", arguments.domain_sids,
                    "The SID of a domain that has the ID mapping backend rid");
  command.AddOption("--ignore PARAMETER", arguments.ignored_names,
                    "Proceed as if the file lacked this parameter");
}

}  // namespace

void AddMigrationCommands(Command root) {
  Command migrate = root.AddCommand("migrate", "Take shares and ID ranges over from Samba");
  Command plan = migrate.AddCommand(
      "plan", "Show what an smb.conf would create, and what is not carried over; needs no cluster",
      "godwit migrate plan /etc/samba/smb.conf\ntestparm -s | godwit migrate plan -");
  AddArguments(plan, plan.SetLocalAction(ShowPlan));
  Command apply = migrate.AddCommand(
      "apply", "Create the shares and ID ranges of an smb.conf; can be repeated",
      "godwit migrate apply smb.conf --domain-sid CORP=S-1-5-21-7-8-9 --ignore 'hosts allow'");
  AddArguments(apply, apply.SetAction(ApplyPlan));
}

}  // namespace godwit::cli
