#include "identity/volume_records.h"

#include <algorithm>

#include <absl/container/btree_map.h>
#include <absl/strings/escaping.h>
#include <boost/unordered/unordered_flat_set.hpp>
#include <xxhash.h>

#include "identity/id_map.h"
#include "identity/shares.h"

namespace godwit::identity {
namespace {

// By the hexadecimal form of a volume ID. Only `volume_id` is set.
constexpr Table<proto::VolumeBinding> kVolumeSuccessors{persistent::kVolumeSuccessorPrefix};

std::uint64_t FindLatestVolumeId(const Records& records, std::uint64_t id) {
  while (const auto successor = records.FindRecord(kVolumeSuccessors, fmt::format("{:x}", id)))
    id = successor->volume_id();
  return id;
}

// Keys ignore letter case, but paths do not.
std::string GetNestedRecordName(const VolumeRoot& root) {
  return absl::BytesToHexString(root.path);
}

// Returns zero if no record is registered. A restore replaces the state but not the allocator, so
// their revisions differ if it has undone a registration.
std::uint64_t GetCurrentEpoch(const Records& records) {
  const auto state = records.FindRecord(kVolumeState, "");
  return state && state->revision() == ReadAllocator(records).volume_revision() ? state->epoch()
                                                                                : 0;
}

void UpdateBindings(const Records& records, const std::vector<VolumeRoot>& registered_roots,
                    proto::IdAllocator& allocator) {
  boost::unordered_flat_set<std::uint64_t> recorded_ids;
  for (const VolumeRoot& root : ListVolumeRoots(records)) {
    // An adoption replaces the record's volume ID, whose binding must not outlive a change of the
    // file system ID: a restore would return to that ID without a new generation.
    const bool has_new_id = std::ranges::any_of(registered_roots, [&](const VolumeRoot& other) {
      return other.HasSameRecord(root) && other.file_system_id != root.file_system_id;
    });
    if (!has_new_id) recorded_ids.insert(root.volume.id);
  }
  absl::btree_map<std::uint64_t, std::uint32_t> ids;
  for (const proto::VolumeBinding& binding : allocator.volume_bindings()) {
    if (recorded_ids.contains(binding.volume_id()))
      ids[binding.volume_id()] = binding.file_system_id();
  }
  for (const VolumeRoot& root : registered_roots) {
    if (root.volume.id != 0) ids[root.volume.id] = root.file_system_id;
  }
  allocator.clear_volume_bindings();
  for (const auto& [volume_id, file_system_id] : ids) {
    proto::VolumeBinding& binding = *allocator.add_volume_bindings();
    binding.set_volume_id(volume_id);
    binding.set_file_system_id(file_system_id);
  }
}

void PutRootEntry(Records& records, const VolumeRoot& root, std::uint64_t epoch) {
  proto::ShareEntry entry;
  if (!root.IsNested()) entry = records.FindRecord(kShares, root.share_name).value();
  entry.set_path(root.path);
  entry.set_file_system_id(root.file_system_id);
  entry.set_volume_id(root.volume.id);
  entry.set_colocated_path(root.volume.colocated_path);
  entry.set_is_mount_point(root.is_mount_point);
  entry.set_is_second_mount(root.is_second_mount);
  entry.set_registration_epoch(epoch);
  if (root.IsNested()) return records.PutRecord(kNestedVolumes, GetNestedRecordName(root), entry);
  records.PutRecord(kShares, root.share_name, entry);
}

}  // namespace

std::string DescribeRoot(const VolumeRoot& root) {
  return root.IsNested() ? fmt::format("the volume at path={:?}", root.path)
                         : fmt::format("share={:?}", root.share_name);
}

std::vector<VolumeRoot> ListVolumeRoots(const Records& records) {
  const std::uint64_t epoch = GetCurrentEpoch(records);
  std::vector<VolumeRoot> roots;
  for (const Table<proto::ShareEntry> table : {kShares, kNestedVolumes}) {
    records.ScanRecords(table, "", [&](const proto::ShareEntry& entry) {
      roots.push_back({.share_name = entry.name(),
                       .path = entry.path(),
                       .file_system_id = entry.file_system_id(),
                       .volume = GetVolumeIdentity(entry),
                       .is_mount_point = entry.is_mount_point(),
                       .is_second_mount = entry.is_second_mount(),
                       .is_registered = epoch != 0 && entry.registration_epoch() == epoch});
      // A record from a backup can have a volume ID that its directory no longer has.
      if (VolumeRoot& root = roots.back(); !root.is_registered)
        root.volume.id = FindLatestVolumeId(records, root.volume.id);
      return true;
    });
  }
  return roots;
}

std::uint64_t HashVolumeRoots(const Records& records) {
  std::uint64_t hash = GetCurrentEpoch(records);
  const auto add_record = [&hash](std::string_view name, const std::string& value) {
    hash = XXH3_64bits_withSeed(name.data(), name.size(), hash);
    hash = XXH3_64bits_withSeed(value.data(), value.size(), hash);
  };
  records.ScanEncodedRecords(kShares, add_record);
  records.ScanEncodedRecords(kNestedVolumes, add_record);
  records.ScanEncodedRecords(kVolumeSuccessors, add_record);
  return hash;
}

std::set<std::uint32_t> ListIssuedFileSystemIds(const Records& records) {
  const auto allocator = records.FindRecord(kAllocator, "").value_or(proto::IdAllocator());
  return {allocator.file_system_ids().begin(), allocator.file_system_ids().end()};
}

bool HasUnchangedId(const Records& records, const VolumeRoot& root) {
  const auto allocator = records.FindRecord(kAllocator, "").value_or(proto::IdAllocator());
  return std::ranges::any_of(allocator.volume_bindings(), [&](const proto::VolumeBinding& binding) {
    return binding.volume_id() == root.volume.id && binding.file_system_id() == root.file_system_id;
  });
}

void PutRegisteredRoots(Records& records, const std::vector<VolumeRoot>& roots,
                        std::uint64_t revision) {
  const std::uint64_t epoch = GetCurrentEpoch(records);
  proto::VolumeState state;
  state.set_epoch(epoch == 0 ? revision : epoch);
  state.set_revision(revision);
  records.PutRecord(kVolumeState, "", state);

  proto::IdAllocator allocator = ReadAllocator(records);
  allocator.set_volume_revision(revision);
  for (const VolumeRoot& root : roots) {
    if (std::ranges::count(allocator.file_system_ids(), root.file_system_id) == 0)
      allocator.add_file_system_ids(root.file_system_id);
  }
  UpdateBindings(records, roots, allocator);
  records.PutRecord(kAllocator, "", allocator);
  for (const VolumeRoot& root : roots) PutRootEntry(records, root, state.epoch());
}

void PutVolumeSuccessor(Records& records, const std::set<std::uint64_t>& pruned_ids,
                        std::uint64_t volume_id) {
  proto::VolumeBinding successor;
  successor.set_volume_id(volume_id);
  for (const std::uint64_t id : pruned_ids)
    records.PutRecord(kVolumeSuccessors, fmt::format("{:x}", id), successor);
}

void DeleteNestedRoot(Records& records, const VolumeRoot& root) {
  records.DeleteRecord(kNestedVolumes, GetNestedRecordName(root));
}

}  // namespace godwit::identity
