#include "apps/godwit/cluster/generator.h"

#include <boost/algorithm/hex.hpp>
#include <fmt/format.h>

#include "apps/godwit/cluster/host_names.h"
#include "apps/godwit/cluster/setting_overrides.h"
#include "apps/godwit/local_file.h"
#include "apps/godwit/text_input.h"
#include "platform/tls/certificates.h"
#include "platform/tls/random.h"

namespace godwit::cli {
namespace {

constexpr char kAdministrator[] = "admin";

// Relative to a node's directory.
constexpr char kPasswordFile[] = "admin.password";
constexpr char kSecretFile[] = "cluster.secret";

struct Credentials {
  platform::CertificateFiles authority;
  std::string password = boost::algorithm::hex_lower(platform::GenerateRandomBytes(16));
  std::string cluster_secret = boost::algorithm::hex_lower(platform::GenerateRandomBytes(32));
};

// Creates the array if `table` lacks it.
toml::array& GetArray(toml::table& table, std::string_view key) {
  if (!table[key].is_array()) table.insert_or_assign(key, toml::array());
  return *table[key].as_array();
}

// Windows connects only to 445. A cluster on loopback addresses must run without privileges.
toml::table BuildSmbTable(const platform::Endpoint& client_address) {
  const int unprivileged_port = client_address.GetPort() + 1;
  if (IsLoopbackAddress(client_address.GetAddress()))
    return toml::table{{"port", unprivileged_port}};
  return toml::table{{"port", 445}, {"additional_port", unprivileged_port}};
}

toml::table BuildNodeConfiguration(const ClusterDefinition& definition, NodeId id) {
  const std::filesystem::path& storage = definition.storage_directory;
  toml::table configuration{
      {"node_id", ToInteger(id)},
      {"state_directory", definition.state_directory.string()},
      {"cluster",
       toml::table{
           {"directory", (storage / "cluster").string()},
           {"secret_file", kSecretFile},
       }},
      {"tls", toml::table{{"ca_certificate", kCaFile},
                          {"certificate", kCertificateFile},
                          {"private_key", kKeyFile}}},
      {"bootstrap", toml::table{{"administrator", kAdministrator},
                                {"password_file", kPasswordFile},
                                {"shares", toml::table{{"data", (storage / "data").string()}}}}},
      {"smb", BuildSmbTable(definition.nodes.front().client_address)}};
  for (std::size_t index = 0; index < definition.nodes.size(); ++index) {
    AppendNodeTable(static_cast<NodeId>(index), definition.nodes[index], configuration);
  }
  return configuration;
}

std::optional<platform::Endpoint> ParsePublicEndpoint(const NodeDefinition& node,
                                                      const std::string& text) {
  const std::size_t slash_index = text.find('/');
  if (slash_index == std::string::npos) return std::nullopt;
  return platform::Endpoint::Parse(text.substr(0, slash_index), node.client_address.GetPort());
}

void AppendClientAddresses(NodeId id, const NodeDefinition& node, toml::table& configuration) {
  GetArray(configuration, "nodes")
      .push_back(toml::table{{"id", ToInteger(id)}, {"address", node.client_address.ToString()}});
  toml::array& public_addresses = GetArray(configuration, "public_addresses");
  for (const std::string& address : node.public_addresses)
    public_addresses.push_back(ParsePublicEndpoint(node, address)->ToString());
}

toml::table BuildClientConfiguration(const ClusterDefinition& definition,
                                     const Credentials& credentials) {
  toml::table configuration{{"user", kAdministrator},
                            {"password", credentials.password},
                            {"ca_file", kAuthorityCertificate}};
  for (std::size_t index = 0; index < definition.nodes.size(); ++index) {
    AppendClientAddresses(static_cast<NodeId>(index), definition.nodes[index], configuration);
  }
  return configuration;
}

CommandResult WriteNodeFiles(const ClusterLayout& layout, NodeId id, const Credentials& credentials,
                             const toml::table& configuration) {
  const std::filesystem::path directory = layout.GetNodeDirectory(id);
  create_directories(directory);
  copy_file(credentials.authority.certificate, directory / kCaFile);
  const auto created =
      platform::CreateNodeCertificate(credentials.authority, id, layout.GetNodeCertificate(id));
  if (!created) return FailLocally(created.error());
  const std::pair<std::filesystem::path, std::string> files[] = {
      {directory / kPasswordFile, credentials.password + "\n"},
      {directory / kSecretFile, credentials.cluster_secret + "\n"},
      {layout.GetNodeConfiguration(id), FormatToml(configuration)}};
  for (const auto& [path, contents] : files) {
    if (auto written = WritePrivateFile(path, contents); !written) return written;
  }
  return {};
}

// After an incomplete replacement of the secret, any copy can be the retired one.
CommandResult CheckSecretsAreEqual(const ClusterLayout& layout, const std::vector<NodeId>& ids) {
  constexpr std::size_t kMaxFileSize = 65536;
  const std::string first_path = layout.GetNodeDirectory(ids.front()) / kSecretFile;
  const auto expected = ReadTextFile(first_path, kMaxFileSize);
  if (!expected) return Fail(expected.error());
  for (const NodeId id : ids) {
    const std::string path = layout.GetNodeDirectory(id) / kSecretFile;
    const auto secrets = ReadTextFile(path, kMaxFileSize);
    if (!secrets) return Fail(secrets.error());
    if (*secrets != *expected) {
      return FailLocally(fmt::format("{:?} and {:?} differ; expected the current secret in both",
                                     first_path, path));
    }
  }
  return {};
}

}  // namespace

std::optional<NodeDefinition> NodeDefinition::Create(std::string_view address,
                                                     std::uint16_t first_port) {
  const auto get_endpoint = [&](int port_offset) {
    return platform::Endpoint::Parse(address, static_cast<std::uint16_t>(first_port + port_offset));
  };
  if (!get_endpoint(0)) return std::nullopt;
  return NodeDefinition{*get_endpoint(0), *get_endpoint(1), *get_endpoint(5)};
}

CommandResult NodeDefinition::AddPublicAddress(const std::string& text) {
  if (!ParsePublicEndpoint(*this, text)) {
    return FailUsage(
        fmt::format("--public-address {:?} is invalid; expected ADDRESS/PREFIX_LENGTH", text));
  }
  public_addresses.push_back(text);
  return {};
}

CommandResult GenerateClusterFiles(const ClusterLayout& layout,
                                   const ClusterDefinition& definition) {
  std::map<NodeId, toml::table> configurations;
  for (std::size_t index = 0; index < definition.nodes.size(); ++index) {
    const auto id = static_cast<NodeId>(index);
    configurations[id] = BuildNodeConfiguration(definition, id);
    auto applied = ApplySettingOverrides(definition.setting_overrides, id, configurations[id]);
    if (!applied) return applied;
  }

  const Credentials credentials{layout.GetAuthority()};
  create_directories(credentials.authority.certificate.parent_path());
  if (const auto created = platform::CreateCertificateAuthority(credentials.authority); !created) {
    return FailLocally(created.error());
  }
  for (const auto& [id, configuration] : configurations) {
    if (auto written = WriteNodeFiles(layout, id, credentials, configuration); !written) {
      return written;
    }
  }
  return WritePrivateFile(layout.GetClientConfiguration(),
                          FormatToml(BuildClientConfiguration(definition, credentials)));
}

void AppendNodeTable(NodeId id, const NodeDefinition& node, toml::table& configuration) {
  toml::array public_addresses;
  for (const std::string& address : node.public_addresses) public_addresses.push_back(address);
  GetArray(configuration, "nodes")
      .push_back(toml::table{{"id", ToInteger(id)},
                             {"peer_address", node.peer_address.ToString()},
                             {"control_address", node.control_address.ToString()},
                             {"client_address", node.client_address.ToString()},
                             {"public_addresses", public_addresses}});
}

CommandResult GenerateNodeCredentials(const ClusterLayout& layout, NodeId id,
                                      const std::vector<NodeId>& other_ids) {
  if (auto checked = CheckSecretsAreEqual(layout, other_ids); !checked) return checked;
  const std::filesystem::path directory = layout.GetNodeDirectory(id);
  create_directories(directory);
  // A removed node keeps an old authority.
  copy_file(layout.GetAuthority().certificate, directory / kCaFile,
            std::filesystem::copy_options::overwrite_existing);
  for (const char* name : {kPasswordFile, kSecretFile}) {
    copy_file(layout.GetNodeDirectory(other_ids.front()) / name, directory / name,
              std::filesystem::copy_options::overwrite_existing);
  }
  // An earlier attempt with an invalid argument may have left these.
  for (const char* name : {kCertificateFile, kKeyFile}) remove(directory / name);
  const auto created =
      platform::CreateNodeCertificate(layout.GetAuthority(), id, layout.GetNodeCertificate(id));
  if (!created) return FailLocally(created.error());
  return {};
}

CommandResult AddNodeToClientConfiguration(const ClusterLayout& layout, NodeId id,
                                           const NodeDefinition& node) {
  return ReadToml(layout.GetClientConfiguration()).and_then([&](toml::table configuration) {
    AppendClientAddresses(id, node, configuration);
    return WritePrivateFile(layout.GetClientConfiguration(), FormatToml(configuration));
  });
}

}  // namespace godwit::cli
