#pragma once

// The rules by which a volume root gets its file system ID, and may be served with it. No I/O.

#include <optional>
#include <set>
#include <vector>

#include "volumes/registry/volume_survey.h"

namespace godwit::identity {

// Fails if another root has the subject's device but not its ID, or its ID but not its device, or
// if a failed probe leaves that open.
RequestResult<> CheckConflicts(const VolumeRoot& subject, const VolumeSurvey& survey);

enum class RegistrationMode : std::uint8_t {
  kNew,        // The subject has no record.
  kConfirmed,  // Its record is not registered, and its directory has the record's volume ID.
  kAdopted,    // The administrator says that its directory is the right one.
};

struct IdSelection {
  // Returns the IDs under which clients may have files of the subject's device open, as after the
  // removal of a share or the renaming of its directory.
  std::set<std::uint32_t> ListUnprovenIds() const;
  // Returns the IDs under which clients can connect to the device of an adopted subject.
  std::set<std::uint32_t> ListConnectableIds() const;
  // Returns the roots for FindSecondMount; none if its result would not matter.
  std::vector<VolumeRoot> ListSecondMountCandidates() const;
  // Returns the records to register: the subject's, those whose ID an adoption corrects, and
  // those that its confirmation confirms too.
  RequestResult<std::vector<VolumeRoot>> SelectRoots() const;

  // Returns true if the subject's files may have had an ID other than `id`.
  bool MayReplaceId(std::uint32_t id) const;

  RegistrationMode mode = RegistrationMode::kNew;
  VolumeRoot subject;  // With the ID of its record, if it has one.
  // The subject's record is registered and describes its directory, so clients can connect.
  bool is_served = false;
  bool has_unchanged_id = false;  // See HasUnchangedId.
  bool is_local = false;          // Its file system cannot have a second device.
  std::optional<std::uint32_t> requested_id;
  std::vector<VolumeRoot> other_roots;
  std::set<std::uint32_t> issued_ids;
  VolumeSurvey survey;                     // Of `other_roots`.
  VolumeUse use;                           // Of ListUnprovenIds.
  std::optional<VolumeRoot> second_mount;  // The result of FindSecondMount.
};

}  // namespace godwit::identity
