#include "identity/bootstrap.h"

#include <array>
#include <vector>

#include "identity/id_map.h"
#include "identity/users.h"
#include "identity/volume_records.h"

namespace godwit::identity {
namespace {

std::string GenerateDomainSid(Cryptography& cryptography) {
  std::array<std::uint32_t, 3> subauthorities{};
  cryptography.GenerateRandomBytes(sizeof(subauthorities))
      .copy(reinterpret_cast<char*>(subauthorities.data()), sizeof(subauthorities));
  return fmt::format("S-1-5-21-{}", fmt::join(subauthorities, "-"));
}

}  // namespace

Task<RequestResult<>> BootstrapCluster(const Dependencies& dependencies, Registry& registry,
                                       const Bootstrap& bootstrap) {
  if ((co_await registry.ReadRecords()).FindRecord(kSettings, "")) co_return {};
  if (auto validated = ValidatePassword(bootstrap.password); !validated) co_return validated;

  std::vector<std::tuple<proto::ShareSetRequest, ShareDirectory, VolumeRoot>> shares;
  std::map<std::uint64_t, std::uint32_t> file_system_ids;  // By device.
  for (const auto& [name, path] : bootstrap.shares) {
    auto directory = co_await registry.InspectDirectory(path);
    if (!directory) co_return Fail(directory.error());
    file_system_ids.try_emplace(directory->device, file_system_ids.size());
    VolumeRoot root{.share_name = name,
                    .path = directory->path,
                    .file_system_id = file_system_ids.at(directory->device),
                    .is_mount_point = directory->is_mount_point};
    if (auto identified = co_await registry.IdentifyDirectory(root.path, root.volume); !identified)
      co_return identified;
    proto::ShareSetRequest share;
    share.set_name(name);
    share.add_write_list(bootstrap.administrator);
    shares.emplace_back(std::move(share), *directory, std::move(root));
  }
  proto::UserSetRequest user;
  user.set_name(bootstrap.administrator);
  user.set_create(true);
  user.set_password(bootstrap.password);
  user.set_is_administrator(true);
  // An unprivileged daemon owns every file that it creates.
  const std::uint32_t daemon_uid = co_await dependencies.storage.Run(
      [](FileSystem& file_system) { return file_system.GetUserId(); });
  if (daemon_uid != 0) user.set_uid(daemon_uid);
  const auto verifier = co_await registry.GetPasswordChecker().CreateVerifier(bootstrap.password);

  co_return co_await registry.CommitChange([&](Records& records) -> RequestResult<> {
    if (records.FindRecord(kSettings, "")) return {};  // Another node came first.
    records.PutRecord(kSettings, "", proto::IdentitySettings());
    records.PutRecord(kAllocator, "",
                      CreateAllocator(GenerateDomainSid(dependencies.cryptography)));
    RequestResult<> result = SetUser(records, user, verifier);
    std::vector<VolumeRoot> roots;
    for (const auto& [share, directory, root] : shares) {
      if (result) result = CreateShare(records, share, directory);
      roots.push_back(root);
    }
    if (result && !roots.empty()) PutRegisteredRoots(records, roots, registry.GenerateRandomId());
    return result;
  });
}

}  // namespace godwit::identity
