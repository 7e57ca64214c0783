#pragma once

#include <deque>
#include <optional>
#include <string>

#include "locking/caching.h"
#include "records/lock_service.h"
#include "simulation/cluster/cluster.h"

namespace godwit::simulation {

// What one client believes about its lease, and what it has cached under that.
struct ClientCache {
  // False once its client has lost the connection, or has let a break time out.
  bool IsProtected(Duration now) const;

  Daemon* daemon = nullptr;  // Null while its handle has no connection.
  locking::Caching caching = locking::Caching::kNone;
  Duration grant_time{};
  Duration break_time = kNever;      // Of an unacknowledged notification.
  std::optional<std::size_t> value;  // The index of the write whose data it has.
  // From the answer to a lock request until the client requests its unlock or close.
  std::optional<std::uint64_t> lock_offset;
  std::uint64_t lock_count = 0;   // Of such periods.
  int request_count = 0;          // In progress.
  Duration request_end_time{};    // Of the latest.
  bool is_lock_bypassed = false;  // Another client has read its range in one of them.
  // Of the latest reconnection that can have included a lock. It is kNever during that request.
  Duration lock_reconnection_end_time = Duration::min();
};

// Checks the promises of leases on one file, whose data is the index of its latest write:
// - No read, cached or not, misses a write that was complete before it. A cached write is complete
//   at once, unless its cache loses its protection before it is flushed.
// - No cache outlasts another client's change.
// - No open is granted while another client caches writes.
// - A handle that reconnects has kept other clients from its locked range throughout.
class CacheModel {
 public:
  CacheModel(Cluster& cluster, std::string path) : cluster_(cluster), path_(std::move(path)) {}

  const std::string& GetPath() const { return path_; }
  ClientCache& AddCache() { return caches_.emplace_back(); }
  // Returns those with a lock, except `excluded`.
  std::vector<ClientCache*> ListLockHolders(const ClientCache& excluded);

  // Counts a request on the file as in progress until the result is destroyed.
  records::ScopedLock TrackRequest(ClientCache& cache);
  // For the requests of the clients that have no cache.
  records::ScopedLock TrackRequest() { return TrackRequest(caches_.front()); }
  bool HasOtherRequestSince(const ClientCache& cache, Duration time) const;
  // Returns true if a client other than that of `cache` can have restored a lock since `time`.
  bool HasLockRestorationSince(const ClientCache& cache, Duration time) const;

  // Returns the write's index. A truncation is a write too. `writer` is null without a lease.
  std::size_t StartWrite(const ClientCache* writer, bool is_cached);
  void CompleteWrite(std::size_t index);
  // The write's client has given its data up.
  void DiscardWrite(std::size_t index) { writes_[index].is_cached = false; }

  static std::string EncodeValue(std::size_t index);
  // Returns the index, unless the file was empty.
  std::optional<std::size_t> CheckRead(std::string_view data, Duration start_time);
  void CheckCache(const ClientCache& cache);
  // The answer to a client without an `opener` can arrive after its session has been lost.
  void CheckOpen(const ClientCache* opener, Duration request_time);
  void CheckLock(const ClientCache& cache);
  // For a cache that is protected again, although it has not been since `loss_time`.
  void CheckRestoredCache(const ClientCache& cache, Duration loss_time);
  // For a lost cache whose writes a node would have accepted at `time`.
  void CheckLostCache(const ClientCache& cache, Duration time);

 private:
  struct Write {
    const ClientCache* writer = nullptr;
    bool is_cached = false;  // Until it is flushed or discarded.
    Duration start_time{};
    Duration end_time = kNever;
  };

  Duration GetTime() const { return cluster_.GetSimulation().GetTime(); }
  Duration GetEndTime(const Write& write) const;
  void CheckValue(std::size_t index, Duration time, std::string_view reader);

  Cluster& cluster_;
  std::string path_;
  std::deque<ClientCache> caches_{1};
  std::deque<Write> writes_;
  Duration last_open_time_{};
};

}  // namespace godwit::simulation
