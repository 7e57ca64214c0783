#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "simulation/simulation.h"

namespace godwit::simulation {

class Cluster;

// Fails random storage calls on the share. They cost no node its membership, so they are no entries
// of the fault history, and overlap with every fault of FaultGenerator.
class ShareFaults {
 public:
  // Selects the types and the rate of this run's errors. Many runs have none.
  explicit ShareFaults(Cluster& cluster);

  // Injects errors from now until `duration` has passed.
  void Start(Duration duration) { end_time_ = simulation_.GetTime() + duration; }

  std::optional<FileFault> DrawFault(const FileCall& call);

  // Returns the first time from `start` at which a removal of `path`, in any letter case, took
  // effect, or kNever.
  Duration FindRemovalTime(std::string_view path, Duration start) const;

  // `counter` must have static storage duration.
  void RecordError(std::string_view counter, NodeId node);
  bool HasErrorSince(Duration time) const { return last_error_time_ >= time; }

  // These concern the errors that report a lost write: those of a write, truncation, sync or close,
  // and failed writebacks. A path can have any letter case.
  void RecordFailedCall(const FileCall& call);
  bool HasWriteErrorSince(Duration time) const;
  bool HasWriteErrorSince(Duration time, std::string_view path) const;

 private:
  enum class Type : std::uint8_t {
    kFailure,         // Before or after the call takes effect.
    kRetransmission,  // The call takes effect, and returns the error of its second execution.
    kFailedSync,      // The file's unsynced data is lost, and the next sync succeeds.
    kFailedWriteback  // The same at a later moment, which only one sync or close reports.
  };

  std::optional<FileFault> DrawError(const FileCall& call);
  void ScheduleWritebackFailure(const FileCall& write);

  Cluster& cluster_;
  Simulation& simulation_;
  Random& random_;
  std::vector<Type> types_;
  double probability_ = 0;
  Duration end_time_{};
  Duration last_error_time_ = Duration::min();
  std::set<std::pair<std::string, Duration>> removals_;  // With paths in lowercase.
  std::map<std::string, Duration> write_error_times_;    // The latest, by such a path.
};

}  // namespace godwit::simulation
