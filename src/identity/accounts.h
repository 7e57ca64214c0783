#pragma once

// What users and groups have in common: one namespace, and a SID each.

#include <optional>
#include <string>
#include <string_view>

#include "identity/records.h"

namespace godwit::identity {

struct Account {
  std::string name;
  std::string sid;
};

// `name` may be qualified with the local domain. An account whose own name has that form comes
// first.
template <typename Record>
std::optional<Record> FindByName(const Records& records, Table<Record> table,
                                 std::string_view name) {
  if (auto record = records.FindRecord(table, name)) return record;
  const auto local_name = RemoveLocalDomain(name);
  return local_name ? records.FindRecord(table, *local_name) : std::nullopt;
}

std::optional<Account> FindAccount(const Records& records, std::string_view name);

// `kind` is "user", "group" or both.
tl::unexpected<persistent::Error> DescribeAbsentAccount(std::string_view kind,
                                                        std::string_view name);

// Reserves `name` and `sid` for a new account, whose record the caller puts. An empty `sid` is
// generated. Fails with kObjectNameCollision if another account has either.
RequestResult<Account> RegisterAccount(Records& records, std::string_view kind,
                                       const std::string& name, const std::string& sid);

// Also removes the account from every share's lists. Its ID mapping remains, as its files do.
void UnregisterAccount(Records& records, const Account& account);

}  // namespace godwit::identity
