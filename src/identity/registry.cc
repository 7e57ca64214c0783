#include "identity/registry.h"

namespace godwit::identity {

Registry::Registry(const Dependencies& dependencies)
    : dependencies_(dependencies),
      passwords_(dependencies.environment, dependencies.storage, dependencies.cryptography),
      commit_mutex_(dependencies.environment.scheduler, /*permit_count=*/1) {}

Task<Records> Registry::ReadRecords() {
  co_await dependencies_.databases.WaitUntilReadable(persistent::kReservedDatabase, "");
  co_return Records(dependencies_.databases.GetStore());
}

Task<RequestResult<>> Registry::CommitChange(Change change, std::uint64_t guard_id) {
  return commit_mutex_.RunWithPermit(CommitWithRetries(change, guard_id));
}

Task<RequestResult<ShareDirectory>> Registry::InspectDirectory(const std::string& path) {
  return dependencies_.storage.Run(MakeRootJobKey(path), [this, path](FileSystem& file_system) {
    return InspectShareDirectory(file_system, path, dependencies_.cluster_directory,
                                 dependencies_.private_paths);
  });
}

Task<RequestResult<>> Registry::IdentifyDirectory(const std::string& path, VolumeIdentity& volume) {
  const std::uint64_t id = GenerateRandomId();
  const auto stored = co_await dependencies_.storage.Run([&](FileSystem& file_system) {
    SystemResult<> prepared;
    if (dependencies_.prepare_root_change) {
      prepared = file_system.OpenRoot(path).and_then([&](Descriptor root) {
        return dependencies_.prepare_root_change(file_system, *ScopedDescriptor(file_system, root));
      });
    }
    return prepared.and_then(
        [&] { return StoreVolumeId(file_system, path, id, dependencies_.cluster_directory); });
  });
  if (!stored) {
    const bool is_full =
        stored.error() == std::errc::no_space_on_device || stored.error() == std::errc{EDQUOT};
    co_return FailRequest(is_full ? Status::kDiskFull : Status::kUnexpectedIoError,
                          "cannot store a volume ID in path={:?}: {}", path,
                          std::make_error_code(stored.error()).message());
  }
  volume = *stored;
  co_return {};
}

std::uint64_t Registry::GenerateRandomId() const {
  std::uint64_t id = 0;
  GetCryptography().GenerateRandomBytes(sizeof(id)).copy(reinterpret_cast<char*>(&id), sizeof(id));
  return id | 1;
}

Task<RequestResult<>> Registry::CommitWithRetries(Change change, std::uint64_t guard_id) {
  while (true) {
    Records records = co_await ReadRecords();
    RequestResult<> result = change(records);
    if (!result || !records.HasChanges()) co_return result;
    result = co_await dependencies_.databases.CommitTransaction(
        std::move(records).BuildCommit(
            dependencies_.cryptography.GenerateRandomBytes(persistent::kTransactionIdSize)),
        guard_id);
    if (result || result.error().status != Status::kCompareFailed) co_return result;
    dependencies_.environment.counters.Increment("identity.change_retried");
  }
}

}  // namespace godwit::identity
