#include "inspection/absent_nodes.h"

namespace godwit::inspection {
namespace {

bool IsAbsent(const records::BucketMap& buckets, NodeId node) {
  return buckets.IsParticipant(node) && !buckets.IsPresent(node);
}

}  // namespace

void DescribeAbsentNodes(records::RecordManager& records, proto::ClusterStatusResponse& status) {
  for (proto::ClusterStatusResponse::Node& entry : *status.mutable_nodes()) {
    const auto node = static_cast<NodeId>(entry.id());
    if (!IsAbsent(records.GetBuckets(), node)) continue;
    entry.mutable_absence()->set_is_complete(records.GetBounds().IsComplete(node));
    entry.mutable_absence()->set_record_count(records.GetBounds().GetScopes(node).size());
  }
}

void DescribeBounds(records::RecordManager& records, const records::RecordKey& key,
                    proto::InspectResponse& report) {
  constexpr locking::RangeLock kRead{{0, UINT64_MAX}, locking::RangeMode::kRead};
  for (const NodeId node : records.GetBuckets().GetParticipants()) {
    if (!IsAbsent(records.GetBuckets(), node)) continue;
    const locking::Scope* scope = records.GetBounds().FindScope(node, key);
    const bool is_complete = records.GetBounds().IsComplete(node);
    if (scope == nullptr && is_complete) continue;
    proto::InspectResponse::Bound& bound = *report.add_bounds();
    bound.set_node_id(ToInteger(node));
    bound.set_is_complete(is_complete);
    if (scope == nullptr) continue;
    bound.set_access(ToInteger(scope->mode.access));
    bound.set_share_mode(ToInteger(scope->mode.share));
    bound.set_has_exclusive_locks(scope->HasRangeConflict(kRead));
  }
}

}  // namespace godwit::inspection
