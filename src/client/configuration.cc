#include "client/configuration.h"

#include "platform/host/setting.h"
#include "platform/tls/certificates.h"

namespace godwit::client {
namespace {

using platform::Setting;

platform::Endpoint ResolveAddress(const Setting& setting) {
  const auto endpoint = platform::Endpoint::Resolve(setting.GetString());
  if (!endpoint) setting.ReportError("host:port, with an IP address or a name that resolves");
  return endpoint.value_or(platform::Endpoint());
}

}  // namespace

Result<Configuration, std::string> ReadConfiguration(const std::filesystem::path& path) {
  auto file = platform::SettingsFile::Parse(path);
  if (!file) return Fail(file.error());
  const Setting root = file->GetRoot();

  std::vector<platform::Endpoint> public_addresses;
  for (const Setting& address : root["public_addresses"].GetElements()) {
    public_addresses.push_back(ResolveAddress(address));
  }
  std::map<NodeId, platform::Endpoint> node_addresses;
  for (const Setting& node : root["nodes"].GetElements()) {
    const auto id = static_cast<NodeId>(node["id"].GetInteger(0, kMaxNodeCount - 1));
    if (!node_addresses.emplace(id, ResolveAddress(node["address"])).second) {
      node["id"].ReportError("a unique ID");
    }
  }
  if (public_addresses.empty() && node_addresses.empty()) {
    root["public_addresses"].ReportError("at least one address, here or in a [[nodes]] table");
  }
  const Setting host = root["kerberos_host"];
  const std::string kerberos_host = host.IsPresent() ? host.GetString() : "";
  if (host.IsPresent() && (root["user"].IsPresent() || root["password"].IsPresent())) {
    host.ReportError("either this key, or user and password");
  }
  const std::string user = host.IsPresent() ? "" : root["user"].GetString();
  const std::string password = host.IsPresent() ? "" : root["password"].GetString();
  const std::filesystem::path ca_file = root["ca_file"].GetPath();
  const Setting name = root["server_name"];
  const std::string server_name = name.IsPresent() ? name.GetString() : platform::kClusterDnsName;
  if (const auto checked = file->CheckSettings(); !checked) return Fail(checked.error());

  const auto tls = platform::TlsContext::CreateForClient(ca_file, server_name);
  if (!tls) return Fail(tls.error());
  return Configuration{user, password, *tls, public_addresses, node_addresses, kerberos_host};
}

}  // namespace godwit::client
