#pragma once

#include <map>
#include <string>
#include <string_view>

#include "apps/godwit/migration/plan.h"

namespace godwit::cli::migration {

// The lines that are in force for one share, by the key of each parameter's usual name.
using ShareParameters = std::map<std::string, const Parameter*, std::less<>>;

// What the global section says about names.
struct NameRules {
  std::string domain_separator = "\\";
  std::string local_domain;  // The workgroup of a server that is in no domain.
};

// Returns the name as Godwit spells it, without Samba's prefixes for groups.
std::string ConvertName(std::string_view name, const NameRules& rules);

// Fills the lists of `share` from `valid users`, `read list` and `write list`.
//
// Samba intersects and subtracts those lists, while Godwit gives a user the highest access of its
// entries. Where the result depends on who is in which group, this chooses the lower access and
// adds an omission.
void PlanShareLists(const ShareParameters& parameters, bool is_read_only, const NameRules& rules,
                    SharePlan& share, std::vector<Omission>& omissions);

}  // namespace godwit::cli::migration
