#pragma once

#include <string>
#include <vector>

#include <toml++/toml.h>

#include "apps/godwit/cluster/layout.h"
#include "apps/godwit/errors.h"
#include "platform/network/endpoint.h"

namespace godwit::cli {

struct NodeDefinition {
  // Returns nothing unless `address` is an IP address. The ports are `first_port` + 0, 1 and 5.
  static std::optional<NodeDefinition> Create(std::string_view address, std::uint16_t first_port);

  // Fails unless `text` is ADDRESS/PREFIX_LENGTH.
  CommandResult AddPublicAddress(const std::string& text);

  platform::Endpoint peer_address;
  platform::Endpoint control_address;
  platform::Endpoint client_address;
  std::vector<std::string> public_addresses;
};

struct ClusterDefinition {
  std::vector<NodeDefinition> nodes;  // Indexed by ID.
  // Has the subdirectories `cluster` and `data`. Absolute, or relative to a node's directory.
  std::filesystem::path storage_directory;
  std::filesystem::path state_directory;
  std::vector<std::string> setting_overrides;
};

// Writes a new certificate authority, administrator and client.toml, and for each node a directory
// with everything that its daemon reads. client.toml is last, so it marks a complete directory.
CommandResult GenerateClusterFiles(const ClusterLayout& layout,
                                   const ClusterDefinition& definition);

// Appends `node` to the `[[nodes]]` tables of a node's configuration.
void AppendNodeTable(NodeId id, const NodeDefinition& node, toml::table& configuration);

// Creates the directory of an added node, with a new certificate and the secrets of `other_ids`.
CommandResult GenerateNodeCredentials(const ClusterLayout& layout, NodeId id,
                                      const std::vector<NodeId>& other_ids);

CommandResult AddNodeToClientConfiguration(const ClusterLayout& layout, NodeId id,
                                           const NodeDefinition& node);

}  // namespace godwit::cli
