#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "cluster_log/entry.h"
#include "cluster_log/log_error.h"
#include "effects/file_system.h"

namespace godwit::cluster_log {

// What a reader has seen, so that its next read costs O(log n) lookups for n new entries.
struct Cursor {
  LogIndex tail_index = 0;
  LogIndex state_index = 0;
};

struct StateChanges {
  Cursor cursor;
  std::vector<ClusterState> states;  // Oldest first.
};

// The append-only log on the shared storage. Of all writers that offer an entry for one index,
// exactly one wins, and nobody holds a lock.
//
// Every method blocks. The object has no state: construct one inside each Storage job.
class ClusterLog {
 public:
  // `cluster_directory` is an absolute path outside every share.
  ClusterLog(FileSystem& file_system, std::string cluster_directory)
      : file_system_(file_system), cluster_directory_(std::move(cluster_directory)) {}

  // Initializes the cluster directory, which must exist. Leaves an existing cluster unchanged.
  // A daemon never calls this: it could not tell a new cluster from unmounted storage.
  LogResult<> CreateCluster(std::uint64_t cluster_id);

  // Returns a state that was the latest at some moment during the call.
  LogResult<ClusterState> ReadState();

  // Returns every state after `cursor`, up to one that was the latest during the call.
  LogResult<StateChanges> ReadStateChanges(Cursor cursor);

  // Returns nullopt if `index` is past the tail. Fails with kCompacted if the caller must continue
  // from the snapshot.
  LogResult<std::optional<Entry>> ReadEntry(LogIndex index);

  // These append durably at the tail, after any batches, and return the new state. They fail with
  // kConflict unless `base` is still the latest state. `view.generation` is ignored.
  LogResult<ClusterState> AppendView(const ClusterState& base, View view);
  LogResult<ClusterState> AppendAddresses(const ClusterState& base, AddressAssignment addresses);

  // Appends durably at exactly `index`. Fails with kConflict if another entry has that index, or
  // if the latest view before it is not `generation`. Requires: entry `index - 1` exists.
  LogResult<> AppendBatch(LogIndex index, Generation generation, std::string payload);

  // Makes every visible entry durable.
  LogResult<> SyncEntries();

  // Stores `snapshot` durably, then empties the batches below its index and deletes older
  // snapshots. Safe on any node at any time, also concurrently. Requires: its entry exists.
  LogResult<> CompactEntries(Snapshot snapshot);

  // Returns the latest snapshot; without one, index 0 and no data.
  LogResult<Snapshot> ReadSnapshot();

 private:
  LogResult<ClusterState> AppendState(const ClusterState& base, ClusterState state);

  FileSystem& file_system_;
  std::string cluster_directory_;
};

}  // namespace godwit::cluster_log
