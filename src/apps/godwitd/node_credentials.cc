#include "apps/godwitd/node_credentials.h"

#include <fstream>

#include "platform/certificates.h"
#include "platform/system_error.h"

namespace godwit::daemon {
namespace {

constexpr std::string_view kUtf8ByteOrderMark = "\xEF\xBB\xBF";

Result<std::string, std::string> ReadPassword(const std::filesystem::path& path) {
  std::ifstream file(path);
  if (!file) {
    return Fail(fmt::format("cannot read bootstrap.password_file {:?}: {}", path.native(),
                            platform::DescribeErrno()));
  }
  std::string password;
  std::getline(file, password);
  if (password.starts_with(kUtf8ByteOrderMark)) password.erase(0, kUtf8ByteOrderMark.size());
  if (password.ends_with('\r')) password.pop_back();
  if (password.empty() || password.find('\0') != std::string::npos) {
    return Fail(
        fmt::format("bootstrap.password_file is {:?}; expected a file whose first line is a "
                    "password in UTF-8",
                    path.native()));
  }
  return password;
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
  const auto peer_tls = platform::TlsContext::CreateForPeer(configuration.tls);
  if (!peer_tls) return Fail(peer_tls.error());
  const auto server_tls = platform::TlsContext::CreateForServer(configuration.tls);
  if (!server_tls) return Fail(server_tls.error());
  if (const auto checked = CheckCertificate(configuration); !checked) return Fail(checked.error());
  if (!configuration.bootstrap) return NodeCredentials{*peer_tls, *server_tls};
  const auto password = ReadPassword(configuration.bootstrap->password_file);
  if (!password) return Fail(password.error());
  return NodeCredentials{*peer_tls, *server_tls, *password};
}

}  // namespace godwit::daemon
