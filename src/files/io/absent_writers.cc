#include "files/io/absent_writers.h"

#include "records/record_manager.h"

namespace godwit::files {

std::optional<bool> MayAbsentNodeWrite(records::RecordManager& records, NodeId node,
                                       records::RecordKey file) {
  if (!records.GetBuckets().IsParticipant(node)) return std::nullopt;
  if (!records.GetBounds().IsComplete(node)) return true;
  const locking::Scope* scope = records.GetBounds().FindScope(node, file);
  return scope != nullptr && HasAny(scope->mode.access, locking::Access::kWrite);
}

}  // namespace godwit::files
