#pragma once

#include <string>

#include <absl/functional/function_ref.h>

#include "identity/domain_backend.h"
#include "identity/password_checker.h"
#include "identity/records.h"
#include "identity/shares.h"
#include "persistent/database_service.h"

namespace godwit::identity {

struct Dependencies {
  Environment environment;
  Storage& storage;
  persistent::DatabaseService& databases;
  Cryptography& cryptography;
  std::string cluster_directory;            // Without symbolic links. No share may overlap it.
  bool is_only_node = false;                // No other node is configured.
  DomainBackend* domain_backend = nullptr;  // Without one, the node cannot join a domain.
};

// The asynchronous steps around a change of Records: reading, slow preparation, and the commit.
class Registry {
 public:
  using Change = absl::FunctionRef<RequestResult<>(Records&)>;

  explicit Registry(const Dependencies& dependencies);

  // The result has every change that was committed before the call.
  Task<Records> ReadRecords();

  // Commits what `change` does to the latest records. It runs again whenever another node's change
  // came first. If it fails, nothing is committed.
  Task<RequestResult<>> CommitChange(Change change);

  Task<RequestResult<ShareDirectory>> InspectDirectory(const std::string& path);
  Task<SystemResult<bool>> CheckShareVolume(const proto::ShareEntry& share,
                                            const ShareDirectory& directory) {
    return dependencies_.storage.Run(
        [&](FileSystem& file_system) { return HasShareVolume(file_system, share, directory); });
  }
  // Stores a new volume ID in the directory, and in `directory.volume`.
  Task<RequestResult<>> IdentifyDirectory(ShareDirectory& directory);
  Task<DeviceMap> ReadShareDevices();
  PasswordChecker& GetPasswordChecker() { return passwords_; }
  Cryptography& GetCryptography() const { return dependencies_.cryptography; }

 private:
  Task<RequestResult<>> CommitWithRetries(Change change);

  Dependencies dependencies_;
  PasswordChecker passwords_;
  Semaphore commit_mutex_;  // This node's changes would only invalidate each other.
};

}  // namespace godwit::identity
