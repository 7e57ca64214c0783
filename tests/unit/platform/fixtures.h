#pragma once

#include <cstdlib>
#include <filesystem>
#include <functional>
#include <string>

#include "base/check.h"
#include "platform/runtime/event_loop.h"
#include "platform/tls/certificates.h"
#include "platform/tls/tls_context.h"

namespace godwit::platform {

class TemporaryDirectory {
 public:
  TemporaryDirectory() {
    std::string pattern = std::filesystem::temp_directory_path() / "godwit-test-XXXXXX";
    GODWIT_CHECK(mkdtemp(pattern.data()) != nullptr, "cannot create {}", pattern);
    path_ = pattern;
  }
  TemporaryDirectory(const TemporaryDirectory&) = delete;
  TemporaryDirectory& operator=(const TemporaryDirectory&) = delete;
  ~TemporaryDirectory() { std::filesystem::remove_all(path_); }

  const std::filesystem::path& GetPath() const { return path_; }

 private:
  std::filesystem::path path_;
};

// One cluster's certificate authority.
class TestAuthority {
 public:
  TestAuthority() { GODWIT_CHECK(CreateCertificateAuthority(files_), "cannot create a CA"); }

  const CertificateFiles& GetFiles() const { return files_; }

  // Creates the node's certificate on first use.
  TlsFiles GetNodeFiles(NodeId id) const {
    const CertificateFiles node{directory_.GetPath() / fmt::format("{}.pem", id),
                                directory_.GetPath() / fmt::format("{}.key", id)};
    GODWIT_CHECK(exists(node.certificate) || CreateNodeCertificate(files_, id, node),
                 "cannot create a certificate for node={}", id);
    return {files_.certificate, node.certificate, node.private_key};
  }

 private:
  TemporaryDirectory directory_;
  CertificateFiles files_{directory_.GetPath() / "ca.pem", directory_.GetPath() / "ca.key"};
};

inline void RunFor(EventLoop& loop, Duration duration) {
  Timer timer(loop);
  timer.Start(duration, [&] { loop.Stop(); });
  loop.Run();
}

// Returns false if `condition` does not hold within a minute.
[[nodiscard]] inline bool RunUntil(EventLoop& loop, const std::function<bool()>& condition) {
  const Time deadline = loop.GetTime() + 60s;
  while (!condition() && loop.GetTime() < deadline) RunFor(loop, 200us);
  return condition();
}

}  // namespace godwit::platform
