#pragma once

#include <optional>

#include "base/ids.h"
#include "records/record_key.h"

namespace godwit::records {
class RecordManager;
}  // namespace godwit::records

namespace godwit::files {

// Returns true if the bounds of the absent `node` allow it a handle with write access to `file`, or
// are incomplete, as for a silent node that is still present. Returns nullopt if it is dead.
std::optional<bool> MayAbsentNodeWrite(records::RecordManager& records, NodeId node,
                                       records::RecordKey file);

}  // namespace godwit::files
