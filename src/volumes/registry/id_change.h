#pragma once

// The marker of a pending change of file system IDs. An adoption commits it, then asks the nodes
// whether clients use those IDs, and commits the change only at the same volume revision. A node
// that starts to serve a marked ID removes the marker, which changes the revision. So either the
// query sees that node's root, or the change fails. No node waits for a marker.

#include <cstdint>
#include <set>
#include <vector>

#include "volumes/registry/volume_selection.h"

namespace godwit::identity {

// Returns the IDs other than `new_id` under which clients can connect to the subject's device.
std::set<std::uint32_t> ListReplacedIds(const IdSelection& selection, std::uint32_t new_id);

std::set<std::uint32_t> ListMarkedIds(const Records& records);

// Returns the directory of each adoption that relies on the marker, with the volume ID that it has
// stored there and removes if it fails. That ID is zero if it could not be stored.
std::vector<VolumeRoot> ListMarkerOwners(const Records& records);

// Changes with every registration, and with every change of the marker.
std::uint64_t GetVolumeRevision(const Records& records);

// These change the volume revision to `revision`, which is random and not zero.
void MarkIds(Records& records, std::set<std::uint32_t> ids, const VolumeRoot& owner,
             std::uint64_t revision);
// Changes nothing if there is no marker.
void RemoveIdMarker(Records& records, std::uint64_t revision);

}  // namespace godwit::identity
