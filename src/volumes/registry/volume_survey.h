#pragma once

// Finds out on which of this host's devices the volume roots are. These functions block. They
// consult the mount table first, so that they touch no unrelated volume, which might not answer.

#include <optional>
#include <span>
#include <vector>

#include "identity/volume_records.h"
#include "volumes/registry/mount_search.h"

namespace godwit::identity {

// The daemon cannot serve a directory that it may not open.
bool IsAbsenceError(std::errc error);

// Returns the directory's metadata, or nullopt if it is missing or not on the root's volume.
SystemResult<std::optional<FileMetadata>> ProbeRoot(FileSystem& file_system,
                                                    const VolumeRoot& root);

// A root whose volume this host has or may have, relative to the subject of a survey.
struct SurveyedRoot {
  VolumeRoot root;
  // After an error, it says only that the mount table shows the same file system.
  bool is_on_same_device = false;
  std::optional<std::errc> error;
};

using VolumeSurvey = std::vector<SurveyedRoot>;

enum class SurveyPurpose : std::uint8_t {
  kSelection,
  // Omits the roots on the subject's mount that add no evidence to one that was found on its
  // device.
  kAddition,
  kVerification,  // Omits the roots that agree with the subject in ID and mount.
};

// Probes those of `roots` that are on the file system of `subject`, which is on `device`, and
// those that have the ID of the subject or of one of them.
SystemResult<VolumeSurvey> SurveyRoots(FileSystem& file_system, const VolumeRoot& subject,
                                       std::uint64_t device, std::span<const VolumeRoot> roots,
                                       SurveyPurpose purpose);

SystemResult<bool> IsOnLocalMount(FileSystem& file_system, const std::string& path);

// Returns one of `candidates` that is on the same network storage as `subject`, through another
// mount. The proof is that `probe`, stored through one mount, appears in the other. Touches every
// mount of the subject's type that has a candidate. Fails if the volume of one is missing, or, for
// a share, if one is too large to rule out.
RequestResult<std::optional<VolumeRoot>> FindSecondMount(FileSystem& file_system,
                                                         const VolumeRoot& subject,
                                                         std::span<const VolumeRoot> candidates,
                                                         const MountProbe& probe);

// Requires: `roots` are on one file system.
SystemResult<RootAliases> ListRootAliases(FileSystem& file_system,
                                          std::span<const VolumeRoot> roots);

}  // namespace godwit::identity
