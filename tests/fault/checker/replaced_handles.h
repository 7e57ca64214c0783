#pragma once

#include "fault/checker/rules.h"

namespace godwit::fault {

// Returns true for an open whose file can be replaced while its handle exists.
inline bool CanLoseName(const Operation& open) {
  return open.kind == OperationKind::kOpen && open.object.type == ObjectType::kReplacedFile &&
         (open.share_access & kDeleteAccess) != 0;
}

// Checks the share modes of the kReplace and the kOpens of one file. CheckLocks cannot tell whether
// two handles of a name have the same file, if one of them CanLoseName.
void CheckHandlesOfFile(const CheckContext& context, std::span<const OperationIndex> indices);

}  // namespace godwit::fault
