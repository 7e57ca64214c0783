#pragma once

#include <filesystem>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "base/ids.h"
#include "base/status.h"
#include "platform/network/endpoint.h"
#include "platform/tls/tls_context.h"

namespace godwit::client {

struct AuthorityFile;

// How to reach a cluster. Any number of sessions, on any threads, can share one.
struct Configuration {
  std::string user;
  std::string password;
  platform::TlsContext tls;
  // Together they have at least one address.
  std::vector<platform::Endpoint> public_addresses;
  std::map<NodeId, platform::Endpoint> node_addresses;
  // Unless it is empty, a Kerberos ticket for cifs/`kerberos_host` replaces the user and password.
  std::string kerberos_host;
  std::shared_ptr<AuthorityFile> authority_file;  // The source of `tls`, or null.
};

// Makes `configuration.tls` trust the present content of its ca_file, unless that is invalid.
void ReloadAuthority(const Configuration& configuration);

// Reads a client.toml and its CA certificate, and resolves its host names; see docs/protocol.md.
// The error names the file, the key and the expected value.
Result<Configuration, std::string> ReadConfiguration(const std::filesystem::path& path);

}  // namespace godwit::client
