#pragma once

#include <atomic>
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

// Returns a digest of the contents of the two certificate files.
std::string ComputeTlsFingerprint(const TlsFiles& files);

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

  // Fails unless a peer with this context would accept it. Requires: it is from CreateForPeer.
  Result<void, std::string> VerifyOwnCertificate() const;

  // Gives the credentials of `other` to this context and all its copies, for their next handshakes.
  void ReplaceWith(const TlsContext& other) const { *context_ = other.GetNativeHandle(); }

  std::shared_ptr<ssl_ctx_st> GetNativeHandle() const { return *context_; }

 private:
  TlsContext();

  std::shared_ptr<std::atomic<std::shared_ptr<ssl_ctx_st>>> context_;
};

}  // namespace godwit::platform
