#pragma once

#include <string_view>

#include "apps/godwit/migration/smb_conf.h"

// What the migration knows about Samba's parameters. Each is named by its Parameter::key.
namespace godwit::cli::migration {

// Returns the key of the usual name, such as "guestok" for "public".
std::string_view ResolveSynonym(std::string_view key);

// Returns whether the plan of a share uses the parameter. `key` is that of its usual name.
bool IsShareParameter(std::string_view key);

// Returns whether some value of the parameter limits access in a way that no share's lists can.
bool CanRestrictAccess(std::string_view key);
bool RestrictsAccess(const Parameter& parameter);

// Returns true also if it otherwise keeps data from disclosure, loss or untraceable changes.
bool ProtectsData(const Parameter& parameter);
// Returns whether the global value applies to every share, whatever the share's own is.
bool AppliesToServer(std::string_view key);

// Returns why a parameter is not carried over, and what replaces it.
std::string ExplainOmission(const Parameter& parameter);

// Returns true if `modules`, a value of `vfs objects`, has the module `name`.
bool HasModule(const std::string& modules, std::string_view name);

}  // namespace godwit::cli::migration
