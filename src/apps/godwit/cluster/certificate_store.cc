#include "apps/godwit/cluster/certificate_store.h"

#include <sys/stat.h>

#include "apps/godwit/local_file.h"
#include "apps/godwit/text_input.h"
#include "platform/tls/tls_context.h"

namespace godwit::cli {
namespace {

using platform::CertificateFiles;
using Path = std::filesystem::path;

constexpr std::size_t kMaxPemSize = std::size_t{1} << 20;

CertificateFiles GetNextAuthority(const ClusterLayout& layout) {
  return {layout.root / "tls/next-ca.pem", layout.root / "tls/next-ca.key"};
}

CommandResult WriteTrustedCertificates(const ClusterLayout& layout, CertificateStore::NodeIds ids,
                                       const std::string& text) {
  std::vector<Path> paths = {layout.GetAuthority().certificate};
  for (const NodeId id : ids) paths.push_back(layout.GetNodeAuthority(id));
  for (const Path& path : paths) {
    auto file = FileReplacement::Create(path, S_IRUSR | S_IWUSR | S_IRGRP | S_IROTH);
    if (!file) return Fail(file.error());
    auto written = file->AppendBytes(text).and_then([&] { return file->Commit(); });
    if (!written) return written;
  }
  return {};
}

CommandResult IssueCertificate(const CertificateFiles& authority, const ClusterLayout& layout,
                               NodeId id) {
  const CertificateFiles files = layout.GetNodeCertificate(id);
  const CertificateFiles staged{files.certificate.string() + ".new",
                                files.private_key.string() + ".new"};
  remove(staged.certificate);
  remove(staged.private_key);
  const auto created = platform::CreateNodeCertificate(authority, id, staged);
  if (!created) return FailLocally(created.error());
  rename(staged.private_key, files.private_key);
  rename(staged.certificate, files.certificate);
  return {};
}

}  // namespace

std::string CertificateStore::ComputeFingerprint(NodeId id) const {
  return platform::ComputeTlsFingerprint(
      {layout.GetNodeAuthority(id), layout.GetNodeCertificate(id).certificate});
}

CommandResult CertificateStore::RenewCertificates(NodeIds ids) const {
  for (const NodeId id : ids) {
    if (auto issued = IssueCertificate(layout.GetAuthority(), layout, id); !issued) return issued;
  }
  return {};
}

CommandResult CertificateStore::AddNextAuthority(NodeIds ids) const {
  const CertificateFiles next = GetNextAuthority(layout);
  if (!IsReplacingAuthority()) {
    remove(next.private_key);
    const auto created = platform::CreateCertificateAuthority(next);
    if (!created) return FailLocally(created.error());
  }
  auto trusted = ReadTextFile(layout.GetAuthority().certificate, kMaxPemSize);
  if (!trusted) return Fail(trusted.error());
  return ReadTextFile(next.certificate, kMaxPemSize).and_then([&](const std::string& added) {
    // The first certificate stays that of ca.key, so that `cluster add-node` can still sign.
    if (!trusted->ends_with(added)) *trusted += added;
    return WriteTrustedCertificates(layout, ids, *trusted);
  });
}

CommandResult CertificateStore::SignWithNextAuthority(NodeIds ids) const {
  const CertificateFiles next = GetNextAuthority(layout);
  for (const NodeId id : ids) {
    const CertificateFiles files = layout.GetNodeCertificate(id);
    const auto context = platform::TlsContext::CreateForPeer(
        {next.certificate, files.certificate, files.private_key});
    if (context && context->VerifyOwnCertificate()) continue;
    if (auto issued = IssueCertificate(next, layout, id); !issued) return issued;
  }
  return {};
}

CommandResult CertificateStore::DropPreviousAuthority(NodeIds ids) const {
  const CertificateFiles next = GetNextAuthority(layout);
  return ReadTextFile(next.private_key, kMaxPemSize)
      .and_then(
          [&](const auto& key) { return WritePrivateFile(layout.GetAuthority().private_key, key); })
      .and_then([&] { return ReadTextFile(next.certificate, kMaxPemSize); })
      .and_then([&](const auto& text) { return WriteTrustedCertificates(layout, ids, text); })
      .map([&] {
        remove(next.certificate);
        remove(next.private_key);
      });
}

bool CertificateStore::IsReplacingAuthority() const {
  return exists(GetNextAuthority(layout).certificate);
}

}  // namespace godwit::cli
