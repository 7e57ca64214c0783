#include "volumes/registry/volume_selection.h"

#include <algorithm>

namespace godwit::identity {
namespace {

constexpr std::size_t kMaxConfirmedRootCount = 1000;  // In one transaction.
constexpr char kAdoptionCommand[] = "`godwit share set NAME --adopt-directory`";

// A directory without a volume ID may be the one below a missing mount. That root is refused
// itself, and counts only against its like.
bool IsEvidenceFor(const VolumeRoot& subject, const VolumeRoot& other) {
  return other.volume.id != 0 || subject.volume.id == 0;
}

const SurveyedRoot* FindOnOtherDevice(const VolumeRoot& subject, std::uint32_t id,
                                      const VolumeSurvey& survey) {
  const auto found = std::ranges::find_if(survey, [&](const SurveyedRoot& other) {
    return other.root.file_system_id == id && !other.is_on_same_device &&
           IsEvidenceFor(subject, other.root);
  });
  return found == survey.end() ? nullptr : &*found;
}

RequestResult<> DescribeConflict(const VolumeRoot& subject, const SurveyedRoot& other) {
  if (other.error) {
    return FailRequest(Status::kUnexpectedIoError, "cannot compare path={:?} with {}: {}",
                       subject.path, DescribeRoot(other.root),
                       std::make_error_code(*other.error).message());
  }
  if (other.is_on_same_device) {
    return FailRequest(Status::kInvalidParameter,
                       "path={:?} has file_system_id={}, but {} is on the same file system with "
                       "file_system_id={}; run {} for either",
                       subject.path, subject.file_system_id, DescribeRoot(other.root),
                       other.root.file_system_id, kAdoptionCommand);
  }
  return FailRequest(Status::kInvalidParameter,
                     "path={:?} and {} have file_system_id={}, but are on different file systems; "
                     "run {} for the one that was moved or added last, with `--file-system-id {}` "
                     "only if both mounts reach the same files",
                     subject.path, DescribeRoot(other.root), subject.file_system_id,
                     kAdoptionCommand, subject.file_system_id);
}

bool HasSecondMount(const IdSelection& selection, std::uint32_t id) {
  const auto is_match = [id](const VolumeRoot& root) {
    return root.file_system_id == id && root.is_second_mount;
  };
  return std::ranges::any_of(selection.other_roots, is_match) ||
         ((selection.is_served || selection.mode == RegistrationMode::kConfirmed) &&
          is_match(selection.subject));
}

// Returns true if the subject's device is recorded as a second mount of `id`.
bool IsSecondMount(const IdSelection& selection, std::uint32_t id) {
  const VolumeRoot& subject = selection.subject;
  if ((selection.is_served || selection.mode == RegistrationMode::kConfirmed) &&
      subject.file_system_id == id && subject.is_second_mount) {
    return true;
  }
  return std::ranges::any_of(selection.survey, [id](const SurveyedRoot& other) {
    return other.is_on_same_device && other.root.file_system_id == id && other.root.is_second_mount;
  });
}

bool HasRegisteredNeighbor(const IdSelection& selection) {
  return std::ranges::any_of(selection.survey, [](const SurveyedRoot& other) {
    return other.is_on_same_device && !other.error && other.root.is_registered;
  });
}

bool HasOtherRoot(const IdSelection& selection, std::uint32_t id) {
  return std::ranges::count(selection.other_roots, id, &VolumeRoot::file_system_id) > 0;
}

// Returns an ID that the subject's device has and no other one has, preferably one in use.
std::optional<std::uint32_t> FindIdOfDevice(const IdSelection& selection) {
  std::vector<std::uint32_t> ids(selection.use.ids_on_device.begin(),
                                 selection.use.ids_on_device.end());
  for (const bool has_volume_id : {true, false}) {
    for (const auto& [root, is_on_same_device, error] : selection.survey) {
      if (is_on_same_device && !error && root.is_registered &&
          (root.volume.id != 0) == has_volume_id) {
        ids.push_back(root.file_system_id);
      }
    }
  }
  if (selection.is_served) ids.push_back(selection.subject.file_system_id);
  const auto found = std::ranges::find_if(ids, [&](std::uint32_t id) {
    return IsSecondMount(selection, id) ||
           ((HasSecondMount(selection, id) || !selection.use.ids_on_other_devices.contains(id)) &&
            FindOnOtherDevice(selection.subject, id, selection.survey) == nullptr);
  });
  return found == ids.end() ? std::nullopt : std::optional(*found);
}

RequestResult<VolumeRoot> ApplyRequestedId(const IdSelection& selection, std::uint32_t id) {
  VolumeRoot root = selection.subject;
  const std::optional<std::uint32_t> device_id = FindIdOfDevice(selection);
  if (device_id && id != *device_id && selection.mode != RegistrationMode::kAdopted) {
    return FailRequest(Status::kInvalidParameter,
                       "path={:?} is on a file system that has an ID; expected file_system_id={}",
                       root.path, *device_id);
  }
  const bool is_elsewhere =
      HasOtherRoot(selection, id) ||
      (!selection.is_local && selection.use.ids_on_other_devices.contains(id));
  if (id != device_id && !is_elsewhere && selection.issued_ids.contains(id)) {
    return FailRequest(Status::kInvalidParameter,
                       "file_system_id={} was used by a removed share; expected the ID of an "
                       "existing share, or an unused one",
                       id);
  }
  root.file_system_id = id;
  root.is_second_mount = id == device_id && HasRegisteredNeighbor(selection)
                             ? IsSecondMount(selection, id)
                             : is_elsewhere;
  return root;
}

RequestResult<VolumeRoot> SelectSubjectId(const IdSelection& selection) {
  if (selection.requested_id) return ApplyRequestedId(selection, *selection.requested_id);
  VolumeRoot root = selection.subject;
  std::optional<std::uint32_t> id = FindIdOfDevice(selection);
  if (!id && selection.second_mount) id = selection.second_mount->file_system_id;
  if (selection.mode == RegistrationMode::kConfirmed) {
    const std::uint32_t stored_id = root.file_system_id;
    const bool is_unused = !selection.issued_ids.contains(stored_id);
    // Without a volume ID, this node cannot know that it has the right directory.
    if (is_unused && root.volume.id == 0) id = stored_id;
    if (!id && (is_unused || HasSecondMount(selection, stored_id))) id = stored_id;
    if (!id && selection.has_unchanged_id &&
        !selection.use.ids_on_other_devices.contains(stored_id)) {
      id = stored_id;
    }
    // An earlier release did not record whether the administrator chose such an ID.
    const SurveyedRoot* other = FindOnOtherDevice(root, stored_id, selection.survey);
    if (!id && other != nullptr) id = stored_id;
  }
  if (!id) {
    id = 0;
    while (selection.issued_ids.contains(*id) || HasOtherRoot(selection, *id)) ++*id;
  }
  root.file_system_id = *id;
  const std::optional<VolumeRoot>& first = selection.second_mount;
  root.is_second_mount = IsSecondMount(selection, *id) ||
                         (first && first->file_system_id == *id && !first->is_second_mount);
  return root;
}

}  // namespace

RequestResult<> CheckConflicts(const VolumeRoot& subject, const VolumeSurvey& survey) {
  for (const SurveyedRoot& other : survey) {
    if (other.is_on_same_device && other.root.is_registered &&
        other.root.file_system_id != subject.file_system_id && IsEvidenceFor(subject, other.root)) {
      return DescribeConflict(subject, other);
    }
  }
  const SurveyedRoot* other = FindOnOtherDevice(subject, subject.file_system_id, survey);
  if (other == nullptr || subject.is_second_mount) return {};
  return DescribeConflict(subject, *other);
}

std::set<std::uint32_t> IdSelection::ListUnprovenIds() const {
  if (mode != RegistrationMode::kAdopted && HasRegisteredNeighbor(*this)) return {};
  return issued_ids;
}

std::set<std::uint32_t> IdSelection::ListConnectableIds() const {
  if (mode != RegistrationMode::kAdopted) return {};
  std::set<std::uint32_t> ids;
  if (is_served) ids.insert(subject.file_system_id);
  for (const SurveyedRoot& other : survey) {
    if (other.is_on_same_device && other.root.is_registered) ids.insert(other.root.file_system_id);
  }
  return ids;
}

bool IdSelection::MayReplaceId(std::uint32_t id) const {
  const auto is_replaced = [&](const VolumeRoot& root) {
    return root.file_system_id != id && issued_ids.contains(root.file_system_id);
  };
  const auto is_corrected = [&](const SurveyedRoot& other) {
    return mode == RegistrationMode::kAdopted && other.is_on_same_device && is_replaced(other.root);
  };
  if (is_replaced(subject) || std::ranges::any_of(survey, is_corrected)) return true;

  std::set<std::uint32_t> retired_ids = issued_ids;
  for (const VolumeRoot& root : other_roots) {
    if (root.is_registered) retired_ids.erase(root.file_system_id);
  }
  // A second mount can join an existing ID after the removal of its last share.
  const bool is_new_device = mode == RegistrationMode::kNew && !HasRegisteredNeighbor(*this);
  return (is_new_device || !issued_ids.contains(id)) && !retired_ids.empty();
}

std::vector<VolumeRoot> IdSelection::ListSecondMountCandidates() const {
  if (requested_id || FindIdOfDevice(*this)) return {};
  std::vector<VolumeRoot> candidates;
  std::ranges::copy_if(other_roots, std::back_inserter(candidates), [&](const VolumeRoot& root) {
    // One volume that fails must not keep the existing shares of the others from being served.
    if (mode == RegistrationMode::kConfirmed) return root.file_system_id == subject.file_system_id;
    return root.is_registered;
  });
  for (const auto& [id, path] : use.ids_on_other_devices) {
    if (!HasOtherRoot(*this, id) && !use.copied_ids.contains(id))
      candidates.push_back({.path = path, .file_system_id = id});
  }
  return candidates;
}

RequestResult<std::vector<VolumeRoot>> IdSelection::SelectRoots() const {
  const auto root = SelectSubjectId(*this);
  if (!root) return Fail(root.error());
  std::vector<VolumeRoot> roots = {*root};
  VolumeSurvey corrected_survey = survey;
  for (auto& [other, is_on_same_device, error] : corrected_survey) {
    const bool is_corrected = mode == RegistrationMode::kAdopted && IsEvidenceFor(*root, other) &&
                              other.file_system_id != root->file_system_id;
    const bool is_confirmed = mode == RegistrationMode::kConfirmed && !other.is_registered &&
                              other.file_system_id == subject.file_system_id &&
                              other.volume.id != 0 && roots.size() < kMaxConfirmedRootCount;
    if (!is_on_same_device || error || !(is_corrected || is_confirmed)) continue;
    other.file_system_id = root->file_system_id;
    other.is_second_mount = root->is_second_mount;
    roots.push_back(other);
  }
  if (auto checked = CheckConflicts(*root, corrected_survey); !checked)
    return Fail(checked.error());
  std::set<std::uint32_t> used_ids = use.ids_on_device;
  // Without `requested_id`, a served root loses its ID only if another device has that too, and the
  // placeholders may be that device's.
  if (requested_id && is_served && use.placeholder_ids.contains(subject.file_system_id))
    used_ids.insert(subject.file_system_id);
  for (const std::uint32_t id : used_ids) {
    if (id == root->file_system_id) continue;
    return FailRequest(Status::kSharingViolation,
                       "path={:?} needs file_system_id={}, but clients use its file system with "
                       "file_system_id={}; disconnect them, or adopt the share that was moved",
                       root->path, root->file_system_id, id);
  }
  return roots;
}

}  // namespace godwit::identity
