#pragma once

#include <set>
#include <string>
#include <vector>

#include "apps/godwitd/node_credentials.h"
#include "effects/storage.h"
#include "identity/cryptography.h"
#include "node/daemon_control.h"
#include "platform/host/child_process.h"

namespace godwit::daemon {

// Changes a running daemon's configuration, from its file and from the cluster-wide settings. An
// invalid file changes nothing, and stops nothing. Belongs to the record loop.
class Reconfigurator final : public node::DaemonControl {
 public:
  struct Handlers {
    // Receives the configuration with the cluster-wide settings. It must use only the keys that
    // need no restart.
    Function<void(const Configuration& effective)> apply;
    Callback handle_certificate_load;
    Function<void(NodeId id, const Configuration& reloaded)> add_node;
    Function<void(const std::set<NodeId>& ids)> revoke_nodes;
    Callback restart;
  };

  // Every user of a TLS context in `credentials` gets the reloaded one.
  Reconfigurator(Environment environment, platform::EventLoop& loop, Storage& storage,
                 identity::Cryptography& cryptography, const Configuration& configuration,
                 NodeCredentials credentials, Handlers handlers);

  // As RunAction with RELOAD, for SIGHUP.
  void StartReload() { tasks_.Spawn(LogReload()); }

  // Adds to `godwit doctor` what the file would do at the next start.
  Task<> DiagnoseFile(proto::NodeDiagnosis& diagnosis);

  Result<void, std::string> CheckSetting(const std::string& key,
                                         const std::string& value) const override;
  void ApplySettings(const node::SettingValues& values) override;
  node::SettingValues GetEffectiveSettings() const override;
  Task<proto::NodeActionResponse::Outcome> RunAction(
      proto::NodeActionRequest::Action action) override;
  node::FencingDigests GetFencingDigests() const override;
  void HandleView(const cluster_log::View& view) override;

 private:
  struct Files {
    Configuration configuration;
    NodeCredentials credentials;
  };

  Task<Result<Files, std::string>> ReadFiles();
  Task<Result<void, std::string>> Reload();
  Task<> LogReload();
  Task<Result<void, std::string>> Restart();
  void ApplyConfiguration();
  std::vector<std::string> ListKeysThatNeedRestart(const Files& files) const;

  Environment environment_;
  Storage& storage_;
  identity::Cryptography& cryptography_;
  platform::ProcessLauncher launcher_;
  Handlers handlers_;
  const Files started_;
  Files loaded_;
  node::SettingValues cluster_values_;
  Configuration effective_;
  std::set<NodeId> node_ids_;
  std::set<NodeId> revoked_ids_;
  TaskScope tasks_;
};

}  // namespace godwit::daemon
