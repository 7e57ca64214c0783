#pragma once

#include <filesystem>
#include <optional>
#include <string>

#include "base/ids.h"
#include "base/status.h"
#include "base/time.h"

struct x509_st;

namespace godwit::platform {

// The subject alternative name of every node certificate, which clients verify.
inline constexpr char kClusterDnsName[] = "godwit";

// A certificate and its P-256 private key, as PEM files.
struct CertificateFiles {
  std::filesystem::path certificate;
  std::filesystem::path private_key;
};

struct CertificateInfo {
  std::optional<NodeId> node_id;  // Absent in the authority's certificate.
  WallTime expiry_time;
};

// Both functions write the private key with mode 0600 and never replace a file. The output
// directory must exist. An error names the file and the cause.
Result<void, std::string> CreateCertificateAuthority(const CertificateFiles& output);
Result<void, std::string> CreateNodeCertificate(const CertificateFiles& authority, NodeId node_id,
                                                const CertificateFiles& output);

Result<CertificateInfo, std::string> ReadCertificateInfo(const std::filesystem::path& certificate);

// Returns N if the subject's common name is "node-N".
std::optional<NodeId> GetCertificateNodeId(const x509_st& certificate);

}  // namespace godwit::platform
