#include "apps/godwit/migration/share_access.h"

#include <algorithm>

#include <absl/strings/match.h>
#include <absl/strings/str_replace.h>
#include <fmt/format.h>

#include "identity/names.h"

namespace godwit::cli::migration {
namespace {

constexpr std::string_view kGroupPrefixes = "@+&";

using AccessRequest = proto::ShareAccessRequest;

struct Principal : ListEntry {
  std::pair<std::string, AccessRequest::Kind> GetKey() const {
    return {identity::FoldName(name), kind};
  }
};

// To Samba a name without a prefix is only a user, and one with a prefix only a group.
AccessRequest::Kind GetKind(std::string_view element) {
  if (element.starts_with("S-1-")) return AccessRequest::ANY;
  return kGroupPrefixes.find(element.front()) == std::string_view::npos ? AccessRequest::USER
                                                                        : AccessRequest::GROUP;
}

// True for a group, and for a domain's user, which has several spellings.
bool MayHaveOtherNames(const Principal& principal) {
  return principal.kind != AccessRequest::USER || absl::StrContains(principal.name, '\\');
}

struct NameList {
  bool HasName(const Principal& principal) const { return principals.contains(principal.GetKey()); }

  const Parameter* parameter = nullptr;  // Null if the list is absent or empty.
  std::map<std::pair<std::string, AccessRequest::Kind>, Principal> principals;
  bool has_unknown_members = false;  // It has a group, or an entry that was omitted.
};

NameList ReadNameList(const ShareParameters& parameters, std::string_view key,
                      const std::string& share_name, const NameRules& rules,
                      std::vector<Omission>& omissions) {
  NameList list;
  const auto entry = parameters.find(key);
  if (entry == parameters.end()) return list;
  for (const std::string& element : SplitList(entry->second->value)) {
    list.parameter = entry->second;
    const std::string name = ConvertName(absl::StrReplaceAll(element, {{"%S", share_name}}), rules);
    // To Samba, "*" is a name that nobody has.
    if (absl::StrContains(name, '%') || name == identity::kEveryUser || element.starts_with('&')) {
      omissions.push_back({*list.parameter,
                           fmt::format("share {:?}: {:?} is no user or group", share_name, element),
                           /*needs_action=*/true});
      list.has_unknown_members = true;
      continue;
    }
    const Principal principal{{name, GetKind(element)}};
    list.principals[principal.GetKey()] = principal;
    list.has_unknown_members |= MayHaveOtherNames(principal);
  }
  return list;
}

}  // namespace

std::string ConvertName(std::string_view name, const NameRules& rules) {
  name.remove_prefix(std::min(name.find_first_not_of(kGroupPrefixes), name.size()));
  const std::size_t end = name.find(rules.domain_separator);
  if (end == std::string_view::npos) return std::string(name);
  const std::string_view account = name.substr(end + rules.domain_separator.size());
  if (NormalizeName(name.substr(0, end)) == rules.local_domain) return std::string(account);
  return fmt::format("{}\\{}", name.substr(0, end), account);
}

void PlanShareLists(const ShareParameters& parameters, bool is_read_only, const NameRules& rules,
                    SharePlan& share, std::vector<Omission>& omissions) {
  const std::string& share_name = share.header.section;
  NameList valid = ReadNameList(parameters, "validusers", share_name, rules, omissions);
  const NameList readers = ReadNameList(parameters, "readlist", share_name, rules, omissions);
  const NameList writers = ReadNameList(parameters, "writelist", share_name, rules, omissions);
  if (valid.parameter == nullptr) {
    const Principal every_user{{std::string(identity::kEveryUser)}};
    valid.principals = writers.principals;
    valid.principals[every_user.GetKey()] = every_user;
  }
  const auto omit_write_access = [&](const NameList& list, const Principal& principal,
                                     std::string_view cause) {
    omissions.push_back({*list.parameter,
                         fmt::format("share {:?}: {:?} gets no write access, because {}; see "
                                     "`godwit share access`",
                                     share_name, principal.name, cause),
                         /*needs_action=*/true, /*protects_data=*/false, std::string(share_name),
                         principal.name});
  };

  for (const auto& [key, principal] : valid.principals) {
    bool can_write = writers.HasName(principal);
    if (!can_write && !is_read_only && !readers.HasName(principal)) {
      const bool may_overlap = MayHaveOtherNames(principal) || readers.has_unknown_members;
      can_write = readers.parameter == nullptr || !may_overlap;
      if (!can_write) omit_write_access(readers, principal, "this list may overlap it");
    }
    (can_write ? share.write_list : share.read_list).push_back(principal);
  }
  for (const auto& [key, principal] : writers.principals) {
    if (valid.HasName(principal)) continue;
    omit_write_access(writers, principal, "`valid users` does not name it");
  }
}

}  // namespace godwit::cli::migration
