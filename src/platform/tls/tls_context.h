#pragma once

#include <filesystem>
#include <memory>
#include <string>

#include "base/status.h"
#include "platform/tls/certificates.h"

struct ssl_ctx_st;

namespace godwit::platform {

// The PEM files of one node.
struct TlsFiles {
  std::filesystem::path ca_certificate;
  std::filesystem::path certificate;
  std::filesystem::path private_key;
};

// TLS 1.3 settings and credentials. Cheap to copy and usable from any thread. An error names the
// file and the cause.
class TlsContext {
 public:
  // Trusts a server whose certificate has `server_name` and is signed by `ca_certificate`,
  // whatever its address, because addresses move between nodes.
  static Result<TlsContext, std::string> CreateForClient(
      const std::filesystem::path& ca_certificate,
      const std::string& server_name = kClusterDnsName);
  // Accepts clients, which present no certificate.
  static Result<TlsContext, std::string> CreateForServer(const TlsFiles& files);
  // Connects to and accepts other nodes; both sides present a certificate.
  static Result<TlsContext, std::string> CreateForPeer(const TlsFiles& files);

  ssl_ctx_st* GetNativeHandle() const { return context_.get(); }

 private:
  TlsContext();

  std::shared_ptr<ssl_ctx_st> context_;
};

}  // namespace godwit::platform
