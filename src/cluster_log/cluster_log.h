#pragma once

#include <atomic>
#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "cluster_log/entry.h"
#include "cluster_log/log_error.h"
#include "effects/file_system.h"

namespace godwit::cluster_log {

class StagedFile;

// What a reader has seen, so that its next read costs O(log n) lookups for n new entries.
struct Cursor {
  LogIndex tail_index = 0;
  LogIndex state_index = 0;
  bool was_tail = false;  // Otherwise a lost file can follow `tail_index`, and the read lists.
};

struct StateChanges {
  Cursor cursor;
  std::vector<ClusterState> states;  // Oldest first.
  // Compaction has deleted states between the old cursor and `states`. A commit waits for every
  // member, so a node that was a member throughout misses no view this way.
  bool has_gap = false;
};

// The append-only log on the shared storage. Of all writers that offer an entry for one index,
// exactly one wins, and nobody holds a lock. Compaction deletes the entries below a snapshot, and a
// paused writer can then link one of their names again. So every method lists the snapshots after
// it has read, linked or missed an entry, and discards a result that the newest one covers.
//
// Every method blocks. The object has no state: construct one inside each Storage job.
class ClusterLog {
 public:
  // `cluster_directory` is an absolute path outside every share.
  ClusterLog(FileSystem& file_system, std::string cluster_directory)
      : file_system_(file_system), cluster_directory_(std::move(cluster_directory)) {}

  // Initializes the cluster directory, which must exist. Leaves an existing cluster unchanged.
  // A daemon never calls this: it could not tell a new cluster from unmounted storage.
  LogResult<> CreateCluster(std::uint64_t cluster_id, NodeModes modes = {});

  // Returns a state that was the latest at some moment during the call.
  LogResult<ClusterState> ReadState();

  // Returns every state after `cursor`, up to one that was the latest during the call.
  LogResult<StateChanges> ReadStateChanges(Cursor cursor);

  // Returns an index that was the last during the call. Requires: `known_index` was appended.
  LogResult<LogIndex> FindTailIndex(LogIndex known_index);

  // Returns nullopt if `index` is past the tail. Fails with kCompacted if the caller must continue
  // from the snapshot.
  LogResult<std::optional<Entry>> ReadEntry(LogIndex index);

  // These append durably at the tail, after any batches, and return the new state. They fail with
  // kConflict unless `base` is still the latest state. `view.generation` is ignored. On a full
  // volume they use a file of the reserve, or for a failover or a stop also of the failover
  // reserve. Another thread can set `is_withdrawn` meanwhile.
  LogResult<ClusterState> AppendView(const ClusterState& base, View view,
                                     const std::atomic<bool>& is_withdrawn = false);
  LogResult<ClusterState> AppendAddresses(const ClusterState& base, AddressAssignment addresses);

  // Appends durably at exactly `index`. Fails with kConflict if another entry has that index, or
  // if the latest view before it is not `generation`. Requires: entry `index - 1` exists.
  LogResult<> AppendBatch(LogIndex index, Generation generation, std::string payload);

  // Preallocates the files with which states can be appended on a full volume.
  LogResult<> ReplenishReserve(std::size_t member_count);

  // Makes every visible entry durable.
  LogResult<> SyncEntries();

  // Stores `snapshot` durably, then deletes older snapshots and the entries below its index, except
  // that of its latest state. Safe on any node at any time, also concurrently.
  // Requires: its entry was appended.
  LogResult<> CompactEntries(Snapshot snapshot);

  // Returns the latest snapshot; without one, index 0 and no data.
  LogResult<Snapshot> ReadSnapshot();

  // Repeats the view of `state` at `view_index`, appends `payload` as a batch and as its snapshot,
  // and deletes all earlier entries. Requires: `view_index` is kRecoveryIndexGap or more beyond the
  // tail, and `state` is the latest but for its modes.
  LogResult<> ContinueAt(LogIndex view_index, ClusterState state, std::string payload);
  // The same, but keeps what an earlier call has left. If `state` is that of entry 0, calls with
  // equal arguments can be repeated, also concurrently.
  LogResult<> PublishContinuation(LogIndex view_index, ClusterState state, std::string payload);

 private:
  template <typename Read>
  auto ReadFromStart(LogIndex known_index, Read read);
  LogResult<LogIndex> FindSnapshotIndex();
  LogResult<> PublishEntry(const StagedFile& file, LogIndex index);
  LogResult<ClusterState> AppendState(const ClusterState& base, ClusterState state,
                                      const std::atomic<bool>& is_withdrawn);

  FileSystem& file_system_;
  std::string cluster_directory_;
};

}  // namespace godwit::cluster_log
