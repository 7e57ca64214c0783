#include "volumes/registry/id_change.h"

#include <absl/strings/escaping.h>

namespace godwit::identity {
namespace {

// Named "". Only `file_system_ids` is set.
constexpr Table<proto::IdAllocator> kIdMarker{"volume-id-change"};
// By GetOwnerName. Only `path` and `volume_id` are set.
constexpr Table<proto::ShareEntry> kMarkerOwners{"marker-owner/"};

std::string GetOwnerName(const VolumeRoot& owner) {
  return fmt::format("{:x}/{}", owner.volume.id, absl::BytesToHexString(owner.path));
}

}  // namespace

std::set<std::uint32_t> ListReplacedIds(const IdSelection& selection, std::uint32_t new_id) {
  if (selection.mode != RegistrationMode::kAdopted) return {};
  std::set<std::uint32_t> ids;
  if (selection.is_served) ids.insert(selection.subject.file_system_id);
  for (const SurveyedRoot& other : selection.survey) {
    if (other.is_on_same_device && other.root.is_registered) ids.insert(other.root.file_system_id);
  }
  ids.erase(new_id);
  return ids;
}

std::set<std::uint32_t> ListMarkedIds(const Records& records) {
  const auto marker = records.FindRecord(kIdMarker, "").value_or(proto::IdAllocator());
  return {marker.file_system_ids().begin(), marker.file_system_ids().end()};
}

std::vector<VolumeRoot> ListMarkerOwners(const Records& records) {
  std::vector<VolumeRoot> owners;
  records.ScanRecords(kMarkerOwners, "", [&](const proto::ShareEntry& entry) {
    owners.push_back({.path = entry.path(), .volume = {entry.volume_id()}});
    return true;
  });
  return owners;
}

std::uint64_t GetVolumeRevision(const Records& records) {
  return records.FindRecord(kAllocator, "").value_or(proto::IdAllocator()).volume_revision();
}

void MarkIds(Records& records, std::set<std::uint32_t> ids, const VolumeRoot& owner,
             std::uint64_t revision) {
  proto::ShareEntry entry;
  entry.set_path(owner.path);
  entry.set_volume_id(owner.volume.id);
  records.PutRecord(kMarkerOwners, GetOwnerName(owner), entry);
  ids.merge(ListMarkedIds(records));
  proto::IdAllocator marker;
  marker.mutable_file_system_ids()->Add(ids.begin(), ids.end());
  records.PutRecord(kIdMarker, "", marker);
  PutRegisteredRoots(records, {}, revision);
}

void RemoveIdMarker(Records& records, std::uint64_t revision) {
  if (records.FindEncodedRecord(kIdMarker, "") == nullptr) return;
  records.DeleteRecord(kIdMarker, "");
  for (const VolumeRoot& owner : ListMarkerOwners(records))
    records.DeleteRecord(kMarkerOwners, GetOwnerName(owner));
  PutRegisteredRoots(records, {}, revision);
}

}  // namespace godwit::identity
