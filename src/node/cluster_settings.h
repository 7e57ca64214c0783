#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "identity/cryptography.h"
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

  // Returns an empty name if there is none.
  Task<std::string> GetHelpDeskGroup();

  Task<sessions::AdminResult> ListSettings();
  Task<sessions::AdminResult> SetSetting(const proto::SettingSetRequest& request);

  Task<sessions::AdminResult> TestFencing(std::uint32_t node_id);
  // Warns of the examined nodes that have passed no test with their present agent and parameters.
  void AddFencingWarning(proto::InspectResponse& report) const;

 private:
  // Returns the entries whose keys begin with `prefix`, without it.
  SettingValues ReadEntries(std::string_view prefix) const;
  // Without `value`, deletes the entry.
  Task<sessions::AdminResult> WriteEntry(std::string key, std::optional<std::string> value);

  persistent::DatabaseService& databases_;
  identity::Cryptography& cryptography_;
  ClusterAdministration& cluster_;
  DaemonControl* daemon_;
  SettingValues applied_values_;
};

}  // namespace godwit::node
