#pragma once

#include <memory>
#include <span>

#include "simulation/cluster/client_session.h"

namespace godwit::simulation {

// What clients do, and what they may observe, whatever faults occur. One instance serves all
// clients, so it knows what any of them was told.
class Workload {
 public:
  virtual ~Workload() = default;

  // Runs a short sequence of requests, and closes the handles that it opened.
  virtual Task<> RunIteration(ClientSession& session) = 0;

  // Runs on the healthy cluster, after every other session has ended.
  virtual Task<> CheckFinalState(ClientSession& session) = 0;
};

// Opens and locks each of `files` exclusively. Only a leaked entry can cause a refusal, which is a
// violation; CheckLockHistory reports that of a lock.
Task<> CheckFilesAreUnused(Cluster& cluster, ClientSession& session,
                           std::span<const OpenArguments> files);

// Random share modes, locks, waits, reads and writes on a few files, for CheckLockHistory.
std::unique_ptr<Workload> CreateLockWorkload(Cluster& cluster);

// All clients wait for one lock, so that it is handed off while faults occur.
std::unique_ptr<Workload> CreateQueueWorkload(Cluster& cluster);

// Counters in a file, incremented under a lock or a share mode. No saved increment is lost.
std::unique_ptr<Workload> CreateCounterWorkload(Cluster& cluster);

// Overlapping writes, with and without locks, truncations and overwrites of one file. The volume
// reports a late one.
std::unique_ptr<Workload> CreateOverwriteWorkload(Cluster& cluster);

// Readers that deny writing get the content that the storage has, after writes that leave the
// times of the file unchanged, and after direct changes.
std::unique_ptr<Workload> CreatePartWorkload(Cluster& cluster);

// Saves by renaming a temporary file. Readers get a complete version that no save has superseded.
std::unique_ptr<Workload> CreateDocumentWorkload(Cluster& cluster);

// Creates, renames and deletes open files. A handle keeps its file, and names stay unique.
std::unique_ptr<Workload> CreateNameWorkload(Cluster& cluster);

// Deletes files that other clients have open. No later stat finds one.
std::unique_ptr<Workload> CreateDeletionWorkload(Cluster& cluster);

// Changes a few names and files, and stats and lists them. No name, size or time is ever stale.
std::unique_ptr<Workload> CreateTreeWorkload(Cluster& cluster);

// Mirrors a directory tree through a watch. Every change of a name gets an event or an overflow.
std::unique_ptr<Workload> CreateWatchWorkload(Cluster& cluster);

// Clients cache reads and writes under leases, beside clients without. See CacheModel.
std::unique_ptr<Workload> CreateCacheWorkload(Cluster& cluster);

// Clients cache a directory's listing under leases, while others change its entries.
std::unique_ptr<Workload> CreateListingWorkload(Cluster& cluster);

// A counter in two persistent keys. A commit is atomic, applied once, and visible on every node.
std::unique_ptr<Workload> CreateTransactionWorkload(Cluster& cluster);

}  // namespace godwit::simulation
