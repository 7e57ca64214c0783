#include "access/traversal.h"

namespace godwit::access {

using enum AccessMask;

bool AllowsExecutionWithoutReading(const Ace& ace) {
  return ace.type == AceType::kAllow &&
         (MapGenericRights(ace.access) & (kExecute | kReadData)) == kExecute;
}

Acl KeepTraversalFromFiles(const Acl& dacl, bool is_directory,
                           absl::FunctionRef<bool(const Ace&)> is_selected) {
  Acl result;
  for (Ace ace : dacl) {
    if (AllowsExecutionWithoutReading(ace) && is_selected(ace)) {
      if (is_directory) {
        result.push_back(ace);
        result.back().flags &= ~Ace::kObjectInherit;
      }
      ace.access = MapGenericRights(ace.access) & ~kExecute;
      if (HasAll(kFileExecute, ace.access)) continue;
    }
    result.push_back(std::move(ace));
  }
  return result;
}

}  // namespace godwit::access
