#pragma once

#include <map>
#include <string>
#include <vector>

#include "base/status.h"
#include "base/task.h"
#include "cluster_log/view.h"
#include "godwit/proto/admin.pb.h"

namespace godwit::node {

// Values as an administrator types them, by key.
using SettingValues = std::map<std::string, std::string>;

// For each node, one digest for each cluster secret, in their order.
using FencingDigests = std::map<NodeId, std::vector<std::string>>;

// What an administrator's requests need of the process around a node. Called on the record loop.
class DaemonControl {
 public:
  virtual ~DaemonControl() = default;

  virtual Result<void, std::string> CheckSetting(const std::string& key,
                                                 const std::string& value) const = 0;
  // `values` replace the previous ones, and override the configuration file.
  virtual void ApplySettings(const SettingValues& values) = 0;
  // Returns every key that can be set, with the value that is in force.
  virtual SettingValues GetEffectiveSettings() const = 0;

  virtual Task<proto::NodeActionResponse::Outcome> RunAction(
      proto::NodeActionRequest::Action action) = 0;

  // Returns digests of the agent and the parameters that fence each node; empty without an agent.
  virtual FencingDigests GetFencingDigests() const = 0;

  virtual void HandleView(const cluster_log::View& view) = 0;
};

}  // namespace godwit::node
