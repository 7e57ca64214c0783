#include "records/master/withheld_grants.h"

#include <algorithm>

#include "records/protocol/entry_origin.h"

namespace godwit::records {

void WithheldGrants::AddGrant(const RecordKey& key, locking::Resolution resolution,
                              Version version) {
  grants_.push_back({key, std::move(resolution), version});
  environment_.counters.Increment("records.grants_withheld");
  ScheduleReleases();
}

void WithheldGrants::HandleMessage(NodeId sender, const wire::RecordMessage& message) {
  if (message.are_hand_offs_recorded()) report_epochs_[ToInteger(sender)] = Epoch{message.epoch()};
}

// In a bucket that has moved, the origin reports its request as a waiter.
void WithheldGrants::HandleChange(std::span<const NodeId> dead_nodes) {
  grants_.remove_if([&](const Grant& grant) {
    const NodeId origin = GetOrigin(grant.resolution.id);
    if (buckets_.HasJustMoved(grant.key) || std::ranges::count(dead_nodes, origin) > 0) return true;
    if (!buckets_.IsPresent(origin)) return false;
    data_master_.SendResolution(grant.resolution, grant.version);
    return true;
  });
  ScheduleReleases();
}

void WithheldGrants::ScheduleReleases() {
  if (!grants_.empty() && buckets_.IsFenceLate() && !release_timer_.IsPending())
    release_timer_.Start({}, [this] { ReleaseGrants(); });
}

void WithheldGrants::ReleaseGrants() {
  std::vector<Grant> released;
  grants_.remove_if([&](const Grant& grant) {
    const NodeId origin = GetOrigin(grant.resolution.id);
    if (!buckets_.HasLeaseEnded(origin) ||
        report_epochs_[ToInteger(origin)] <= data_master_.GetSuccessorEpoch()) {
      return false;
    }
    released.push_back(grant);
    return true;
  });
  for (const Grant& grant : released) {
    wire::Operation operation;
    Encode(locking::RangeEntry{.id = grant.resolution.id, .lock = grant.resolution.lock.value()},
           *operation.mutable_release());
    environment_.counters.Increment("records.withheld_grants_released");
    location_master_.SubmitOperation(grant.key, {std::move(operation)});
  }
}

}  // namespace godwit::records
