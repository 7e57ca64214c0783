#pragma once

#include <string>

#include "apps/godwitd/configuration.h"
#include "node/daemon_control.h"
#include "platform/host/setting.h"

// A *tunable* is a key that the configuration file can set for one node, and `godwit config set`
// for all. None names a program or a file, so an administrator's password gives no access to a
// host.
namespace godwit::daemon {

// Changes the tunables that `root` has.
void ReadTunables(const platform::Setting& root, Configuration& configuration);

// Returns every tunable.
node::SettingValues DescribeTunables(const Configuration& configuration);

// After an error, the tunable's value is arbitrary.
Result<void, std::string> SetTunable(const std::string& key, const std::string& value,
                                     Configuration& configuration);

}  // namespace godwit::daemon
