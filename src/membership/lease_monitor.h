#pragma once

#include <map>
#include <optional>

#include "effects/environment.h"
#include "effects/poll_timer.h"
#include "effects/storage.h"
#include "membership/failure_detector.h"
#include "membership/incarnation_storage.h"
#include "membership/local_node.h"
#include "membership/options.h"
#include "membership/throttled_warning.h"

namespace godwit::membership {

// Reads the lease counters of members that are late or suspended, and revokes the leases of evicted
// nodes. Methods that take a member require that the view lists it.
class LeaseMonitor {
 public:
  LeaseMonitor(Environment environment, const LocalNode& node, const Options& options,
               Storage& storage, const IncarnationStorage& incarnations,
               const FailureDetector& detector)
      : environment_(environment),
        node_(node),
        options_(options),
        storage_(storage),
        incarnations_(incarnations),
        detector_(detector),
        poll_timer_(environment_.scheduler) {}

  void Start() { tasks_.Spawn(PollLeaseFiles()); }
  void HandleView();
  // For each new state in the log: a takeover may rely only on later observations.
  void RestartTakeoverTimeout();

  // `counter` is from a heartbeat.
  void HandleAnnouncement(Member member, std::uint64_t counter);
  // `member` can no longer reach the storage, and so its lease file.
  void HandleFence(Member member);

  // Returns whether `member` is evicted and will never have a lease again.
  bool HasLeaseEnded(Member member) const;
  // Returns whether successful reads have found one value for kTakeoverTimeout.
  bool HasCounterStopped(Member member) const;
  // Returns whether a read within kSilenceTimeout has found a new value.
  bool IsCounterAdvancing(Member member) const;
  // Returns when the reads that are in progress began.
  std::optional<Time> GetReadStartTime() const { return read_start_time_; }

 private:
  struct Sample {
    std::uint64_t counter = 0;
    Time first_seen_time;
  };

  struct Observation {
    std::optional<Sample> announced;
    std::optional<Sample> stored;
    Time last_read_time;
    Time advance_time = Time::min();
    Duration unchanged_duration{};
    std::optional<Time> eviction_time;  // When this node saw the eviction.
    std::optional<Time> fence_time;
    std::optional<Time> last_renewal_time;  // An upper bound; set by the revocation.
  };

  // One lease file's part of a job.
  struct Probe {
    bool should_revoke = false;
    std::optional<Descriptor> file;
    cluster_log::LogResult<std::uint64_t> counter;
  };

  Task<> PollLeaseFiles();
  void SelectProbes();
  bool IsTarget(Member member, const Observation& observation) const;
  void RunProbe(FileSystem& file_system, Member member, Probe& probe) const;
  void RecordCounter(Observation& observation, std::uint64_t counter, bool is_revoked);

  Environment environment_;
  const LocalNode& node_;
  const Options& options_;
  Storage& storage_;
  const IncarnationStorage& incarnations_;
  const FailureDetector& detector_;
  std::map<Member, Observation> observations_;
  // A file stays open from one read to the next. On CephFS each lookup would take the owner's
  // capabilities, and its renewals would block if this host failed before it returned them.
  std::map<Member, Probe> probes_;
  std::optional<Time> read_start_time_;
  PollTimer poll_timer_;
  ThrottledWarning warning_{environment_};
  TaskScope tasks_;
};

}  // namespace godwit::membership
