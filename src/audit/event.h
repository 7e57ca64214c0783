#pragma once

#include <array>
#include <memory>
#include <optional>
#include <string>
#include <string_view>

#include "base/status.h"
#include "base/time.h"

namespace godwit::audit {

// The types of frequent changes of files, which are written with the next sync.
inline constexpr std::string_view kCreateType = "create";
inline constexpr std::string_view kWriteType = "write";
inline constexpr std::string_view kAttributesType = "set_attributes";

inline constexpr std::string_view kBlockedType = "blocked";
// The other types are the names of an administrator's requests.
inline constexpr auto kFixedTypes = std::to_array<std::string_view>(
    {kCreateType, kWriteType, kAttributesType, kBlockedType, "logon", "change_rate", "delete",
     "cancel_delete", "rename", "link", "set_acl", "backup_open", "node_start", "gap"});

// One line of the audit log; docs/audit.md lists the types. A field that does not apply is empty.
struct Event {
  std::string_view type;  // Refers to static storage.
  std::string user;
  std::string sid;  // Empty for a guest and a failed logon.
  std::string client_address;
  std::string share;
  std::string path;
  std::string new_path;
  std::string detail;
  Status status = Status::kSuccess;
  std::string share_directory;  // The share's name can be removed or reused.
  WallTime time;                // AuditLog sets it.
  // A gap lasts from then until `time`. Without it, any earlier event can be missing.
  std::optional<WallTime> since;
  // Held while its change is in progress; see AuditLog::GetChangeToken.
  std::shared_ptr<const void> change_token;
};

}  // namespace godwit::audit
