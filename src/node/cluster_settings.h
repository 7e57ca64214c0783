#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "identity/cryptography.h"
#include "identity/principal_lookup.h"
#include "node/cluster_administration.h"
#include "node/daemon_control.h"
#include "persistent/database_service.h"

namespace godwit::node {

// What the reserved database stores about the daemons: the settings that apply to all of them, and
// the fence tests that have passed.
class ClusterSettings {
 public:
  // If `daemon` is null, requests fail with kNotSupported.
  ClusterSettings(persistent::DatabaseService& databases, identity::Cryptography& cryptography,
                  ClusterAdministration& cluster, DaemonControl* daemon)
      : databases_(databases), cryptography_(cryptography), cluster_(cluster), daemon_(daemon) {}

  // Runs before each change of a setting is acknowledged, so a setting is in force on
  // every member when its command returns.
  void HandleReservedChange();

  // Returns the SID of the help desk's group, or "" if there is none. The first group that is found
  // under that name keeps the role when another takes its name, unless `should_look_up`.
  Task<std::string> FindHelpDeskSid(bool should_look_up);
  // Must precede all other calls.
  void SetPrincipalLookup(identity::PrincipalLookup& principals) { principals_ = &principals; }

  // Commits a transaction in the background. A replica then proves a rollback of the log to before
  // the latest change of a node's mode, even after a compaction has deleted the views.
  void RecordModeChange();

  Task<sessions::AdminResult> ListSettings();
  Task<sessions::AdminResult> SetSetting(const proto::SettingSetRequest& request);

  Task<sessions::AdminResult> TestFencing(std::uint32_t node_id);
  // Renews the digests of the valid tests with the first cluster secret.
  Task<sessions::AdminResult> ResealFenceTests();
  // Warns of the examined nodes that have passed no test with their present agent and parameters.
  void AddFencingWarning(proto::InspectResponse& report) const;
  // Reports a stored password that this node's secrets do not decrypt.
  void AddSecretProblem(proto::InspectResponse& report) const;

 private:
  // Returns the entries whose keys begin with `prefix`, without it.
  SettingValues ReadEntries(std::string_view prefix) const;
  Task<sessions::AdminResult> WriteEntry(std::string key, std::string value);

  persistent::DatabaseService& databases_;
  identity::Cryptography& cryptography_;
  ClusterAdministration& cluster_;
  DaemonControl* daemon_;
  identity::PrincipalLookup* principals_ = nullptr;
  SettingValues applied_values_;
  TaskScope help_desk_task_;
  TaskScope mode_tasks_;
};

}  // namespace godwit::node
