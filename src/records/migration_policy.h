#pragma once

#include <array>
#include <cstdint>

#include "effects/environment.h"
#include "records/options.h"
#include "records/record.h"

namespace godwit::records {

// Decides whether a data master answers a batch with the record or executes it. Either answer is
// correct; the choice affects only speed.
class MigrationPolicy {
 public:
  MigrationPolicy(Environment environment, const Options& options)
      : environment_(environment), options_(options) {}

  bool ShouldMigrate(Record& record, const wire::BatchRequest& request);

  void CountLocalOperation(Record& record) const {
    if (record.usage) UpdateDominance(*record.usage, environment_.self.id, 1);
  }

  // Returns the number of operations that this node executed for others in the last interval.
  std::uint32_t GetLoad();
  void SetPeerLoad(NodeId peer, std::uint32_t load) { peer_loads_[ToInteger(peer)] = load; }

 private:
  static void UpdateDominance(RecordUsage& usage, NodeId node, int operation_count);
  bool TryShedLoad(RecordUsage& usage, NodeId requester);

  Environment environment_;
  Options options_;
  LoadMeter load_;
  std::array<std::uint32_t, kMaxNodeCount> peer_loads_{};
};

}  // namespace godwit::records
