#pragma once

#include <span>
#include <string_view>

#include "base/ids.h"

namespace godwit::records {
class RecordManager;
}  // namespace godwit::records

namespace godwit::files {

// Returns true if this node keeps a path below `directory` for a node that cannot be told of a
// rename: in the copy of a pending deletion, or in a link state. Takes time linear in the number of
// records, unless `evicted` is empty.
bool HasEvictedLinkBelow(records::RecordManager& records, std::string_view directory,
                         std::span<const Member> evicted);

}  // namespace godwit::files
