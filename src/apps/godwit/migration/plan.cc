#include "apps/godwit/migration/plan.h"

#include <deque>
#include <fstream>

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <absl/strings/str_join.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include "apps/godwit/migration/parameter_table.h"
#include "apps/godwit/migration/parent_directories.h"
#include "apps/godwit/migration/share_access.h"
#include "base/parse_integer.h"
#include "identity/names.h"

namespace godwit::cli::migration {
namespace {

constexpr std::string_view kIdMapPrefix = "idmapconfig";
constexpr std::string_view kIgnoredVetoKey = "ignored vetofiles";
constexpr std::uint32_t kRecycleDays = 3650;  // Samba's bin never expires.

tl::unexpected<Error> FailValue(const Parameter& parameter, std::string_view expected) {
  return FailUsage(fmt::format("{}: {}={:?} is invalid; expected {}", parameter.location,
                               parameter.name, parameter.value, expected));
}

std::optional<bool> ParseBoolean(const Parameter& parameter) {
  const std::string text = absl::AsciiStrToLower(parameter.value);
  if (text != "yes" && text != "true" && text != "on" && text != "1") {
    if (text != "no" && text != "false" && text != "off" && text != "0") return std::nullopt;
    return false;
  }
  return true;
}

const Parameter* FindParameter(const ShareParameters& parameters, std::string_view key) {
  const auto entry = parameters.find(key);
  return entry == parameters.end() ? nullptr : entry->second;
}

std::string GetValue(const ShareParameters& parameters, std::string_view key) {
  const Parameter* parameter = FindParameter(parameters, key);
  if (parameter == nullptr) return "";
  const std::string& value = parameter->value;
  const bool is_quoted = value.size() >= 2 && value.starts_with('"') && value.ends_with('"');
  return is_quoted ? value.substr(1, value.size() - 2) : value;
}

// Requires: the value is valid.
bool GetFlag(const ShareParameters& parameters, std::string_view key, bool default_value) {
  const Parameter* parameter = FindParameter(parameters, key);
  if (parameter == nullptr) return default_value;
  const bool is_inverted = key == "readonly" && parameter->key != key;
  return ParseBoolean(*parameter) != is_inverted;
}

// In [homes], the share has its user's name.
bool IsUserVariable(std::string_view text, bool is_homes_section) {
  return text == "%U" || text == "%u" || (is_homes_section && text == "%S");
}

// Returns the parent of a path that ends in the user's name.
std::optional<std::string> FindHomeParent(std::string path, bool is_homes_section) {
  if (path.ends_with('/')) path.pop_back();
  const std::size_t end = path.rfind('/');
  if (end == std::string::npos || !IsUserVariable(path.substr(end + 1), is_homes_section))
    return std::nullopt;
  return path.substr(0, end);
}

// `valid users = %S` admits each user to its own directory.
bool AdmitsOwner(const std::string& valid_users, bool is_homes_section) {
  return std::ranges::any_of(SplitList(valid_users), [&](std::string_view element) {
    if (element.starts_with("%D%w")) element.remove_prefix(4);
    return IsUserVariable(element, is_homes_section);
  });
}

// A comma separates Godwit's patterns, so any character matches in its place.
std::string ConvertVetoPatterns(std::string patterns) {
  std::ranges::replace(patterns, ',', '?');
  return absl::StrJoin(absl::StrSplit(patterns, '/', absl::SkipWhitespace()), ",");
}

class Planner {
 public:
  explicit Planner(const Options& options) : options_(options) {}

  CommandResult AddParameter(const Parameter& parameter) {
    const bool is_global = parameter.section == kGlobalSection;
    Share* share = is_global ? nullptr : &FindOrAddShare(parameter);
    ShareParameters& parameters = is_global ? defaults_ : share->parameters;
    if (parameter.IsHeader()) return {};
    const std::string key(ResolveSynonym(parameter.key));
    const bool is_flag = key == "readonly" || key == "guestok" || key == "available" ||
                         key == "-valid" || key == "printable" || key == "hideunreadable" ||
                         key == "msdfsroot" || key == "continuousavailability";
    if (is_flag && !ParseBoolean(parameter).has_value()) return FailValue(parameter, "yes or no");

    if (options_.ignored_keys.contains(key)) {
      const bool is_veto = key == "vetofiles";
      if (is_veto) parameters[std::string(kIgnoredVetoKey)] = &parameter;
      Omit(parameter, is_veto
                          ? "ignored as requested; --block-names refuses new files with these names"
                          : "ignored as requested");
    } else if (IsShareParameter(key)) {
      parameters[key] = &parameter;
    } else if (key == "copy" && !is_global) {
      const auto source = share_indexes_.find(identity::FoldName(parameter.value));
      if (source == share_indexes_.end()) return FailValue(parameter, "an earlier share's name");
      // The share's own lines stay, also those that precede this one.
      ShareParameters copied = shares_[source->second].parameters;
      std::erase_if(parameters, [&](const auto& entry) { return !share->IsOwn(*entry.second); });
      parameters.merge(copied);
    } else if (is_global && key.starts_with(kIdMapPrefix) && absl::StrContains(key, ':')) {
      const std::size_t end = key.find(':');
      const std::string domain = key.substr(kIdMapPrefix.size(), end - kIdMapPrefix.size());
      id_maps_[domain][key.substr(end + 1)] = &parameter;
    } else {
      if (CanRestrictAccess(key)) parameters[key] = &parameter;
      if (is_global) globals_[key] = &parameter;
      if (key == "winbindseparator" || key == "restrictanonymous") return {};
      Omit(parameter, ExplainOmission(parameter));
    }
    return {};
  }

  Result<Plan, Error> BuildPlan() && {
    if (const auto read = ReadShareAcls(); !read) return Fail(read.error());
    const NameRules rules = GetNameRules();
    for (const Share& share : shares_) PlanShare(share, rules);
    for (const auto& [domain, parameters] : id_maps_) {
      if (const auto planned = PlanRange(domain, parameters); !planned)
        return Fail(planned.error());
    }
    return std::move(plan_);
  }

 private:
  struct Share {
    bool IsOwn(const Parameter& parameter) const {
      return identity::FoldName(parameter.section) == identity::FoldName(header->section);
    }

    const Parameter* header;
    ShareParameters parameters;
  };

  // A share gets the defaults that precede its first header.
  Share& FindOrAddShare(const Parameter& parameter) {
    const auto [entry, is_new] =
        share_indexes_.try_emplace(identity::FoldName(parameter.section), shares_.size());
    if (is_new) shares_.push_back({&parameter, defaults_});
    return shares_[entry->second];
  }

  void Omit(const Parameter& parameter, std::string reason, bool needs_action = false) {
    plan_.omissions.push_back(
        {parameter, std::move(reason), needs_action, ProtectsData(parameter)});
  }

  NameRules GetNameRules() const {
    NameRules rules;
    if (const std::string separator = GetValue(globals_, "winbindseparator"); !separator.empty()) {
      rules.domain_separator = separator;
    }
    const std::string security = NormalizeName(GetValue(globals_, "security"));
    const std::string role = NormalizeName(GetValue(globals_, "serverrole"));
    const bool is_in_domain = security == "ads" || security == "domain" ||
                              (!role.empty() && role != "auto" && !role.starts_with("standalone"));
    if (!is_in_domain) rules.local_domain = NormalizeName(GetValue(globals_, "workgroup"));
    return rules;
  }

  CommandResult ReadShareAcls() {
    if (options_.ignored_keys.contains("sharesec")) return {};
    const std::string directory = GetValue(globals_, "statedirectory");
    const std::string path = (directory.empty() ? "/var/lib/samba" : directory) + "/share_info.tdb";
    std::ifstream file(path, std::ios::binary);
    if (!file)
      return errno == ENOENT
                 ? CommandResult()
                 : FailSystemCall("read the share permissions (see --ignore sharesec) in", path);
    const std::string bytes(std::istreambuf_iterator<char>(file), {});
    // The database stores its keys as they are. One of a deleted record errs on the safe side.
    constexpr std::string_view kKeyPrefix = "SECDESC/";
    for (std::size_t offset = bytes.find(kKeyPrefix); offset != std::string::npos;
         offset = bytes.find(kKeyPrefix, offset + 1)) {
      names_with_share_acl_.insert(identity::FoldName(bytes.c_str() + offset + kKeyPrefix.size()));
    }
    return {};
  }

  const Parameter* FindRestriction(const ShareParameters& parameters) const {
    for (const auto& [key, parameter] : parameters) {
      if (key != kIgnoredVetoKey && RestrictsAccess(*parameter)) return parameter;
    }
    for (const auto& [key, parameter] : globals_) {
      if (AppliesToServer(key) && RestrictsAccess(*parameter)) return parameter;
    }
    return nullptr;
  }

  void PlanShare(const Share& share, const NameRules& rules) {
    auto [header, parameters] = share;
    const std::string name = identity::FoldName(header->section);
    const bool is_homes_section = name == "homes";
    const auto home_parent = FindHomeParent(GetValue(parameters, "path"), is_homes_section);
    const std::string path = home_parent.value_or(GetValue(parameters, "path"));
    if (name == "ipc$") return Omit(*header, "not needed: Godwit provides it");
    if (name == "printers" || GetFlag(parameters, "printable", false)) {
      return Omit(*header, "Godwit serves no printers");
    }
    if (!GetFlag(parameters, "available", true) || !GetFlag(parameters, "-valid", true)) {
      return Omit(*header, "it is not available");
    }
    if ((is_homes_section && !home_parent) || absl::StrContains(path, '%')) {
      return Omit(*header,
                  "a share's path is fixed, apart from the user's name at its end; set `path = "
                  "DIRECTORY/%U`, or see `godwit share add --home-directories`",
                  /*needs_action=*/true);
    }
    if (!path.starts_with('/')) return Omit(*header, "it has no absolute path", true);
    if (const Parameter* parameter = FindRestriction(parameters)) {
      return Omit(*header,
                  fmt::format("without `{0}` it would allow more than Samba does; replace that "
                              "restriction, then add --ignore {0:?}",
                              parameter->name),
                  /*needs_action=*/true);
    }
    if (names_with_share_acl_.contains(name)) {
      return Omit(*header,
                  "Samba has stored share permissions for it, which `sharesec --view` shows; "
                  "replace them, then add --ignore sharesec",
                  /*needs_action=*/true);
    }
    if (const auto parent = FindClosedParent(path);
        parent && !options_.ignored_keys.contains("parents")) {
      return Omit(*header,
                  fmt::format("Samba refuses whoever may not pass the directory {:?}; replace that "
                              "restriction with `valid users`, then add --ignore parents",
                              parent->native()),
                  /*needs_action=*/true);
    }

    SharePlan& plan = plan_.shares.emplace_back(SharePlan{.header = *header, .path = path});
    plan.has_home_directories = home_parent.has_value();
    if (home_parent && AdmitsOwner(GetValue(parameters, "validusers"), is_homes_section))
      parameters.erase("validusers");
    if (HasModule(GetValue(parameters, "vfsobjects"), "recycle")) plan.recycle_days = kRecycleDays;
    plan.blocked_names = ConvertVetoPatterns(GetValue(parameters, kIgnoredVetoKey));
    PlanShareLists(parameters, GetFlag(parameters, "readonly", true), rules, plan, plan_.omissions);
    plan.is_dfs_root = GetFlag(parameters, "msdfsroot", false);
    plan.is_continuously_available = GetFlag(parameters, "continuousavailability", false);
    plan.hides_unreadable_entries = GetFlag(parameters, "hideunreadable", false);
    // The guest account is an ordinary user to Samba's lists.
    if (GetFlag(parameters, "guestok", false) && GetValue(globals_, "restrictanonymous") != "2") {
      if (std::ranges::count(plan.write_list, identity::kEveryUser, &ListEntry::name) > 0) {
        plan.guest_access = GuestAccess::kWrite;
      } else if (std::ranges::count(plan.read_list, identity::kEveryUser, &ListEntry::name) > 0) {
        plan.guest_access = GuestAccess::kRead;
      } else {
        Omit(*FindParameter(parameters, "guestok"),
             fmt::format("share {:?} admits no guests, because it has `valid users`",
                         header->section));
      }
    }
    if (const std::string group = GetValue(parameters, "forcegroup"); group.starts_with('+')) {
      Omit(*FindParameter(parameters, "forcegroup"), "a share's group applies to all its users");
    } else {
      plan.group = ConvertName(group, rules);
    }
  }

  CommandResult PlanRange(const std::string& domain, const ShareParameters& parameters) {
    const std::string backend = NormalizeName(GetValue(parameters, "backend"));
    const Parameter* range = FindParameter(parameters, "range");
    const bool is_rid = backend == "rid" && range != nullptr;
    for (const auto& [key, parameter] : parameters) {
      if (is_rid && (key == "backend" || key == "range" || key == "base_rid")) continue;
      Omit(*parameter, backend == "autorid"
                           ? "give each line of `net idmap get ranges` to `godwit idmap range add`"
                           : "import the existing IDs with `godwit idmap import`");
    }
    if (!is_rid) return {};

    const std::pair<std::string, std::string> bounds =
        absl::StrSplit(NormalizeName(range->value), absl::MaxSplits('-', 1));
    const auto first_id = ParseInteger<std::uint32_t>(bounds.first);
    const auto last_id = ParseInteger<std::uint32_t>(bounds.second);
    if (!first_id || !last_id || *first_id > *last_id) return FailValue(*range, "FIRST_ID-LAST_ID");
    RangePlan plan{*range};
    plan.range.set_first_id(*first_id);
    plan.range.set_last_id(*last_id);
    if (const Parameter* base = FindParameter(parameters, "base_rid")) {
      const auto first_relative_id = ParseInteger<std::uint32_t>(base->value);
      if (!first_relative_id) return FailValue(*base, "only digits");
      plan.range.set_first_relative_id(*first_relative_id);
    }
    if (const auto sid = options_.domain_sids.find(domain); sid != options_.domain_sids.end()) {
      plan.range.set_domain_sid(sid->second);
      plan_.ranges.push_back(std::move(plan));
    } else {
      Omit(*range,
           fmt::format("add --domain-sid {}=SID, with the SID that `net getdomainsid` prints",
                       absl::AsciiStrToUpper(domain)),
           /*needs_action=*/true);
    }
    return {};
  }

  const Options& options_;
  ShareParameters defaults_;
  ShareParameters globals_;                     // Those that are not carried over.
  std::set<std::string> names_with_share_acl_;  // Folded.
  std::deque<Share> shares_;
  std::map<std::string, std::size_t> share_indexes_;  // By folded name.
  std::map<std::string, ShareParameters> id_maps_;    // By domain.
  Plan plan_;
};

}  // namespace

Result<Plan, Error> BuildPlan(const std::vector<Parameter>& parameters, const Options& options) {
  Planner planner(options);
  for (const Parameter& parameter : parameters) {
    if (const auto added = planner.AddParameter(parameter); !added) return Fail(added.error());
  }
  return std::move(planner).BuildPlan();
}

}  // namespace godwit::cli::migration
