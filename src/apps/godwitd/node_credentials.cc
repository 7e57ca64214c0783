#include "apps/godwitd/node_credentials.h"

#include <fstream>

#include "platform/host/first_line.h"
#include "platform/runtime/system_error.h"
#include "platform/tls/certificates.h"

namespace godwit::daemon {
namespace {

constexpr std::size_t kMinClusterSecretSize = 32;

// Returns the first line of the file that the configuration key `key` names, and the second if it
// has `min_size` too.
Result<std::vector<std::string>, std::string> ReadSecrets(std::string_view key,
                                                          const std::filesystem::path& path,
                                                          std::size_t min_size) {
  std::ifstream file(path);
  if (!file) {
    return Fail(
        fmt::format("cannot read {} {:?}: {}", key, path.native(), platform::DescribeErrno()));
  }
  std::vector<std::string> secrets = {platform::ReadFirstLine(file), platform::ReadFirstLine(file)};
  if (secrets.front().size() < min_size || secrets.front().find('\0') != std::string::npos) {
    return Fail(
        fmt::format("{} is {:?}; expected a file whose first line has {} or more characters in "
                    "UTF-8, not UTF-16",
                    key, path.native(), min_size));
  }
  if (secrets.back().size() < min_size) secrets.pop_back();
  return secrets;
}

Result<void, std::string> CheckCertificate(const Configuration& configuration) {
  const std::filesystem::path& path = configuration.tls.certificate;
  const auto info = platform::ReadCertificateInfo(path);
  if (!info) return Fail(info.error());
  if (info->node_id != configuration.node_id) {
    return Fail(
        fmt::format("tls.certificate is {:?}; expected a certificate with the common name node-{}",
                    path.native(), configuration.node_id));
  }
  if (info->expiry_time < std::chrono::system_clock::now()) {
    return Fail(fmt::format("tls.certificate is {:?}; expected a certificate that has not expired",
                            path.native()));
  }
  return {};
}

}  // namespace

Result<NodeCredentials, std::string> LoadNodeCredentials(const Configuration& configuration) {
  const auto control_tls = platform::TlsContext::CreateForPeer(configuration.tls);
  if (!control_tls) return Fail(control_tls.error());
  const auto peer_tls = platform::TlsContext::CreateForPeer(configuration.tls);
  if (!peer_tls) return Fail(peer_tls.error());
  const auto server_tls = platform::TlsContext::CreateForServer(configuration.tls);
  if (!server_tls) return Fail(server_tls.error());
  if (const auto checked = CheckCertificate(configuration); !checked) return Fail(checked.error());
  const auto secrets =
      ReadSecrets("cluster.secret_file", configuration.secret_file, kMinClusterSecretSize);
  if (!secrets) return Fail(secrets.error());
  NodeCredentials credentials{*control_tls, *peer_tls,
                              *server_tls,  *secrets,
                              "",           platform::ComputeTlsFingerprint(configuration.tls)};
  if (!configuration.bootstrap) return credentials;
  const auto password = ReadSecrets("bootstrap.password_file",
                                    configuration.bootstrap->password_file, /*min_size=*/1);
  if (!password) return Fail(password.error());
  credentials.bootstrap_password = password->front();
  return credentials;
}

Result<NodeCredentials, std::string> LoadVerifiedNodeCredentials(
    const Configuration& configuration) {
  auto credentials = LoadNodeCredentials(configuration);
  if (!credentials) return credentials;
  const auto verified = credentials->peer_tls.VerifyOwnCertificate();
  if (verified) return credentials;
  return Fail(fmt::format(
      "tls.certificate is {:?}; expected a certificate that tls.ca_certificate accepts: {}",
      configuration.tls.certificate.native(), verified.error()));
}

}  // namespace godwit::daemon
