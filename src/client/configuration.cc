#include "client/configuration.h"

#include <fstream>
#include <mutex>
#include <sstream>

#include "platform/host/setting.h"
#include "platform/tls/certificates.h"

namespace godwit::client {

struct AuthorityFile {
  std::filesystem::path path;  // Absolute.
  std::string server_name;
  std::mutex mutex;
  std::string loaded_content;
};

namespace {

using platform::Setting;

platform::Endpoint ResolveAddress(const Setting& setting) {
  const auto endpoint = platform::Endpoint::Resolve(setting.GetString());
  if (!endpoint) setting.ReportError("host:port, with an IP address or a name that resolves");
  return endpoint.value_or(platform::Endpoint());
}

// Returns "" if the file cannot be read.
std::string ReadContent(const std::filesystem::path& path) {
  std::ostringstream content;
  content << std::ifstream(path).rdbuf();
  return std::move(content).str();
}

}  // namespace

void ReloadAuthority(const Configuration& configuration) {
  if (!configuration.authority_file) return;
  AuthorityFile& file = *configuration.authority_file;
  const std::scoped_lock lock(file.mutex);
  std::string content = ReadContent(file.path);
  if (content == file.loaded_content) return;
  const auto tls = platform::TlsContext::CreateForClient(file.path, file.server_name);
  if (!tls) return;
  configuration.tls.ReplaceWith(*tls);
  file.loaded_content = std::move(content);
}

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

  const auto authority_file = std::make_shared<AuthorityFile>();
  authority_file->path = std::filesystem::absolute(ca_file);
  authority_file->server_name = server_name;
  authority_file->loaded_content = ReadContent(ca_file);
  const auto tls = platform::TlsContext::CreateForClient(ca_file, server_name);
  if (!tls) return Fail(tls.error());
  return Configuration{user,           password,      *tls,          public_addresses,
                       node_addresses, kerberos_host, authority_file};
}

}  // namespace godwit::client
