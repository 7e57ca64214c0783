#pragma once

#include <functional>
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
  // Fails with the cause if a node gives no answer. Empty if the nodes serve no files.
  std::function<Task<Result<VolumeUse, std::string>>(VolumeUseQuery)> find_volume_use;
  std::string snapshot_directory;  // Relative to each share's directory. Can be empty.
  // Completes in a later generation, or returns false after a timeout. Empty like
  // `find_volume_use`.
  std::function<Task<bool>()> advance_generation;
  // Runs in a Storage job before a directory gets a volume ID. Empty like `find_volume_use`.
  std::function<SystemResult<>(FileSystem&, Descriptor)> prepare_root_change;
  // The node's configuration, secrets and state, without symbolic links. No share may overlap them.
  std::vector<std::string> private_paths;
};

// For a job on a share's directory, of which clients can cause any number.
inline JobKey MakeRootJobKey(std::string_view path) {
  return {.file = MakePathJobKey(/*file_system_id=*/0, path).file};
}

// The asynchronous steps around a change of Records: reading, slow preparation, and the commit.
class Registry {
 public:
  using Change = absl::FunctionRef<RequestResult<>(Records&)>;

  explicit Registry(const Dependencies& dependencies);

  // The result has every change that was committed before the call.
  Task<Records> ReadRecords();

  // Changes with each node's commit.
  std::uint64_t GetVersion() const { return dependencies_.databases.GetReservedVersion(); }

  // Commits what `change` does to the latest records. It runs again whenever another node's change
  // came first. If it fails, nothing is committed. DatabaseService explains `guard_id`.
  Task<RequestResult<>> CommitChange(Change change, std::uint64_t guard_id = 0);

  Task<RequestResult<ShareDirectory>> InspectDirectory(const std::string& path);
  // Stores a new volume ID in the directory at `path`, and in `volume`.
  Task<RequestResult<>> IdentifyDirectory(const std::string& path, VolumeIdentity& volume);
  WallTime GetWallTime() const { return dependencies_.environment.scheduler.GetWallTime(); }
  std::uint64_t GenerateRandomId() const;  // Never zero.
  PasswordChecker& GetPasswordChecker() { return passwords_; }
  Cryptography& GetCryptography() const { return dependencies_.cryptography; }

 private:
  Task<RequestResult<>> CommitWithRetries(Change change, std::uint64_t guard_id);

  Dependencies dependencies_;
  PasswordChecker passwords_;
  Semaphore commit_mutex_;  // This node's changes would only invalidate each other.
};

}  // namespace godwit::identity
