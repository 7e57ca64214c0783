#pragma once

#include <optional>

#include "base/ids.h"
#include "records/record_key.h"

namespace godwit::records {
class RecordManager;
}  // namespace godwit::records

namespace godwit::files {

// Returns true if the bounds of the absent `node` allow it a handle with write access to `file`, or
// are incomplete. Returns nullopt if the node is present or dead.
std::optional<bool> MayAbsentNodeWrite(records::RecordManager& records, NodeId node,
                                       records::RecordKey file);

}  // namespace godwit::files
